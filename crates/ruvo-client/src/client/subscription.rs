//! A bounded queue of events for each part of the app that follows changes.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use futures_util::FutureExt;
use parking_lot::Mutex;
use tokio::sync::Notify;

#[cfg(not(target_family = "wasm"))]
use super::runtime::{await_with_timeout, block_on};
use crate::Event;
use crate::process::ProcessId;

/// The events and message identities that one subscription holds: a few MiB.
const MAX_QUEUE_WEIGHT: usize = 1 << 15;

/// The events since [`Client::subscribe`](crate::Client::subscribe). As an iterator it blocks for each event, and ends
/// when the client is dropped. A slow reader never delays the client: it gets [`Event::Lagged`] instead. In the
/// child of a `fork` it has ended.
pub struct Subscription {
    queue: Arc<Queue>,
    /// That of the client.
    process_id: ProcessId,
}

/// The client's side of a subscription.
pub struct Subscriber(Weak<Queue>);

#[derive(Default)]
struct Queue {
    state: Mutex<QueueState>,
    change: Notify,
}

#[derive(Default)]
struct QueueState {
    events: VecDeque<Event>,
    weight: usize,
    is_closed: bool,
}

impl Subscription {
    pub(super) fn new(process_id: ProcessId) -> (Self, Subscriber) {
        let queue = Arc::default();
        let subscriber = Subscriber(Arc::downgrade(&queue));
        (Self { queue, process_id }, subscriber)
    }

    /// Returns the next event, or `None` after `timeout` or once the client is dropped.
    #[cfg(not(target_family = "wasm"))]
    pub fn wait_for_event(&self, timeout: std::time::Duration) -> Option<Event> {
        block_on(await_with_timeout(timeout, self.next_event())).flatten()
    }

    /// Returns the next event, or `None` once the client is dropped. Dropping the future loses no event.
    pub async fn next_event(&self) -> Option<Event> {
        self.process_id.require_current().ok()?;
        loop {
            let change = self.queue.change.notified();
            {
                let mut state = self.queue.state.lock();
                if let Some(event) = state.events.pop_front() {
                    state.weight -= compute_weight(&event);
                    return Some(event);
                } else if state.is_closed {
                    return None;
                }
            }
            change.await;
        }
    }

    /// Returns the next event if one is queued.
    pub fn take_event(&self) -> Option<Event> {
        self.next_event().now_or_never().flatten()
    }
}

#[cfg(not(target_family = "wasm"))]
impl Iterator for Subscription {
    type Item = Event;

    fn next(&mut self) -> Option<Event> {
        block_on(self.next_event())
    }
}

impl Subscriber {
    /// Queues `events`, and returns false if the subscription was dropped.
    pub fn publish_events(&self, events: &[Event]) -> bool {
        let Some(queue) = self.0.upgrade() else { return false };
        let mut state = queue.state.lock();
        for event in events {
            if state.weight > MAX_QUEUE_WEIGHT {
                (state.events, state.weight) = ([Event::Lagged].into(), compute_weight(&Event::Lagged));
            }
            state.weight += compute_weight(event);
            state.events.push_back(event.clone());
        }
        drop(state);
        queue.change.notify_waiters();
        true
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        if let Some(queue) = self.0.upgrade() {
            queue.state.lock().is_closed = true;
            queue.change.notify_waiters();
        }
    }
}

fn compute_weight(event: &Event) -> usize {
    match event {
        Event::MessagesChanged { messages, .. } => 1 + messages.len(),
        Event::Signal(signal) => 1 + signal.content.body.len() / size_of::<crate::Identity>(),
        _ => 1,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Error;

    #[test]
    fn full_queue_reports_the_loss_and_keeps_the_latest_events() {
        let (subscription, subscriber) = Subscription::new(ProcessId::current());
        assert!(subscription.wait_for_event(std::time::Duration::ZERO).is_none());
        subscriber.publish_events(&vec![Event::Connected; MAX_QUEUE_WEIGHT + 1]);
        subscriber.publish_events(&[Event::Stopped(Error::DeviceRevoked)]);
        drop(subscriber);
        assert!(matches!(subscription.collect::<Vec<_>>()[..], [Event::Lagged, Event::Stopped(_)]));
    }
}
