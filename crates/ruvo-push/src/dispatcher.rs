//! The thread that moves wake-ups from the queue to the gateway.

use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use ruvo_protocol::DeviceAddress;
use tokio::sync::{Notify, oneshot};
use tokio::task::JoinSet;

use crate::backoff::Backoff;
use crate::queue::{Entry, Queue};
use crate::webhook::{Outcome, Webhook};
use crate::{PushConfig, StartError, Statistics, Token, WakeUp};

/// The least time between two rounds of requests. Wake-ups accumulate meanwhile, so a fast gateway gets batches too.
const ROUND_INTERVAL: Duration = Duration::from_millis(10);

/// Sends wake-ups in the background. No call waits for the network. Dropping it discards the unsent wake-ups.
pub struct Dispatcher {
    shared: Arc<Shared>,
    /// The thread ends when the sender is dropped.
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

struct Shared {
    queue: Mutex<Queue>,
    submission: Notify,
}

impl Dispatcher {
    /// Starts the thread. It calls `on_invalid_token` for each token that the gateway can never deliver to.
    pub fn start(
        config: &PushConfig,
        on_invalid_token: impl FnMut(DeviceAddress, Token) + Send + 'static,
    ) -> Result<Self, StartError> {
        let shared = Arc::new(Shared { queue: Mutex::new(Queue::new(config.clone())), submission: Notify::new() });
        let worker = Worker {
            shared: Arc::clone(&shared),
            webhook: Arc::new(Webhook::new(config)?),
            backoff: Backoff::new(config, Instant::now()),
            requests: JoinSet::new(),
            max_request_count: config.max_request_count,
            on_invalid_token: Box::new(on_invalid_token),
        };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().map_err(StartError::Thread)?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = std::thread::Builder::new().name("ruvo-push".to_owned()).spawn(move || {
            runtime.spawn(worker.run());
            let _ = runtime.block_on(stop_receiver);
            // A name lookup may still be blocking.
            runtime.shutdown_background();
        });
        Ok(Self { shared, thread: Some((stop_sender, thread.map_err(StartError::Thread)?)) })
    }

    /// Queues `wake_up`, or merges it with the device's waiting one.
    pub fn submit(&self, wake_up: WakeUp) {
        self.shared.queue.lock().submit(wake_up, Instant::now());
        self.shared.submission.notify_one();
    }

    /// Discards the waiting wake-up of `device`. One in flight may still arrive, but is not retried.
    pub fn cancel(&self, device: DeviceAddress) {
        self.shared.queue.lock().cancel(device);
    }

    /// Sends the waiting wake-up of `device`, and any retry of one in flight, to `token`.
    pub fn replace_token(&self, device: DeviceAddress, token: Token) {
        self.shared.queue.lock().replace_token(device, token);
    }

    /// Returns the current counts.
    pub fn get_statistics(&self) -> Statistics {
        self.shared.queue.lock().statistics
    }
}

impl Drop for Dispatcher {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.thread.take() {
            drop(stop_sender);
            // A panic was already printed.
            let _ = thread.join();
        }
    }
}

struct CompletedRequest {
    batch: Vec<Entry>,
    /// Whether `batch` is a part of a refused one.
    is_part: bool,
    started_at: Instant,
    outcome: Outcome,
}

struct Worker {
    shared: Arc<Shared>,
    webhook: Arc<Webhook>,
    backoff: Backoff,
    requests: JoinSet<CompletedRequest>,
    max_request_count: usize,
    on_invalid_token: Box<dyn FnMut(DeviceAddress, Token) + Send>,
}

impl Worker {
    async fn run(mut self) {
        loop {
            while let Some(request) = self.requests.try_join_next() {
                self.complete_request(request.expect("a request does not panic"));
            }
            let now = Instant::now();
            self.start_requests(now);
            tokio::time::sleep(ROUND_INTERVAL).await;
            let due_at = self.shared.queue.lock().find_next_due_time(now).filter(|_| self.has_free_slot());
            let start_at = due_at.unwrap_or(now).max(self.backoff.resume_at());
            tokio::select! {
                Some(request) = self.requests.join_next() => {
                    self.complete_request(request.expect("a request does not panic"));
                }
                () = self.shared.submission.notified() => {}
                () = tokio::time::sleep_until(start_at.into()), if due_at.is_some() => {}
            }
        }
    }

    /// A failing gateway gets one request at a time.
    fn has_free_slot(&self) -> bool {
        self.requests.len() < if self.backoff.is_failing() { 1 } else { self.max_request_count }
    }

    fn start_requests(&mut self, now: Instant) {
        while self.has_free_slot() && self.backoff.resume_at() <= now {
            let part = self.shared.queue.lock().take_batch_part();
            let is_part = part.is_some();
            let batch = part.unwrap_or_else(|| self.shared.queue.lock().take_batch(now));
            if batch.is_empty() {
                return;
            }
            let webhook = Arc::clone(&self.webhook);
            self.requests.spawn(async move {
                CompletedRequest { outcome: webhook.post_batch(&batch).await, batch, is_part, started_at: now }
            });
        }
    }

    fn complete_request(&mut self, CompletedRequest { batch, is_part, started_at, outcome }: CompletedRequest) {
        let batch_size = batch.len() as u64;
        let rejected_count = match outcome {
            Outcome::Accepted { invalid_tokens } => {
                let mut invalid_count = 0;
                for Entry { wake_up, .. } in &batch {
                    if invalid_tokens.contains(wake_up.token.as_str()) {
                        invalid_count += 1;
                        (self.on_invalid_token)(wake_up.device, wake_up.token.clone());
                    }
                }
                self.backoff.record_success(started_at);
                invalid_count
            }
            Outcome::Rejected(status) => {
                // A pause for each part would let a few bad tokens delay every wake-up.
                if !is_part {
                    tracing::warn!(%status, batch_size, "the push gateway refused a batch; a wake-up that it refuses alone is dropped");
                    self.backoff.record_failure(started_at, None, Instant::now());
                }
                if batch_size > 1 {
                    return self.shared.queue.lock().divide_batch(batch);
                }
                batch_size
            }
            Outcome::Failed { reason, retry_after } => {
                tracing::warn!(reason, batch_size, "a request to the push gateway failed and will be retried");
                self.backoff.record_failure(started_at, retry_after, Instant::now());
                return self.shared.queue.lock().requeue_batch(batch, Instant::now());
            }
        };
        let mut queue = self.shared.queue.lock();
        queue.complete_batch(&batch);
        queue.statistics.rejected_count += rejected_count;
        queue.statistics.delivered_count += batch_size - rejected_count;
    }
}
