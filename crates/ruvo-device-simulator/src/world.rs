//! The event loop of a seed: it polls the clients' futures, carries their frames, and runs the relay's nodes.
//!
//! The world is local to the thread, because a client's blocking call reaches it through [`Executor`]. It is never
//! borrowed while a client's code runs.

mod network;
mod object_store;
mod relay;
mod scheduler;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use ruvo_client::runtime::{BoxFuture, Executor, HttpRequest, HttpResponse, Transport};

use self::network::Network;
use self::object_store::ObjectStore;
pub use self::relay::{Backup, Relay};
pub use self::scheduler::Scheduler;
use self::scheduler::Task;
use crate::record::DeviceNumber;
use crate::scenario::Scenario;
use crate::system::{self, Time};

/// The tasks between two readings of the CPU time, which need a system call.
const CPU_CHECK_INTERVAL: u64 = 64;

thread_local! {
    static WORLD: RefCell<Option<World>> = const { RefCell::new(None) };
}

pub struct World {
    pub scheduler: Scheduler,
    pub network: Network,
    pub relay: Relay,
    pub object_store: ObjectStore,
    /// By device.
    pub processes: Vec<Process>,
    /// The device whose code is running.
    current_device: DeviceNumber,
    futures: BTreeMap<u64, SpawnedFuture>,
    future_count: u64,
    woken_futures: (Sender<u64>, Receiver<u64>),
    /// A count of tasks would not end a livelock, whose steps get slower as its operations accumulate.
    cpu_timeout: Duration,
    popped_task_count: u64,
}

pub struct Process {
    pub clock_offset_ms: i64,
    /// Runs after each poll of one of the device's futures.
    pub observer: Option<Box<dyn FnMut()>>,
    span: tracing::Span,
}

struct SpawnedFuture {
    device: DeviceNumber,
    future: BoxFuture,
    waker: Waker,
    is_scheduled: bool,
}

struct FutureWaker(u64, Sender<u64>);

impl Wake for FutureWaker {
    fn wake(self: Arc<Self>) {
        // The world may have ended.
        let _ = self.1.send(self.0);
    }
}

/// Creates the thread's world, and starts its relay. It panics once the thread has used `cpu_timeout`.
pub fn start(scenario: &Scenario, cpu_timeout: Duration) {
    let mut scheduler = Scheduler::new(scenario.seed);
    WORLD.set(Some(World {
        relay: Relay::bootstrap(scenario, &mut scheduler),
        scheduler,
        network: Network::default(),
        object_store: ObjectStore::default(),
        processes: Vec::new(),
        current_device: 0,
        futures: BTreeMap::new(),
        future_count: 0,
        woken_futures: channel(),
        cpu_timeout,
        popped_task_count: 0,
    }));
    ruvo_client::runtime::set_thread_executor(&WorldExecutor);
}

/// Ends the world, and returns its trace hash and its counters. No client may be open.
pub fn take_results() -> (u64, BTreeMap<String, u64>) {
    let World { scheduler, .. } = WORLD.take().expect("the world has started");
    (scheduler.trace_hash, scheduler.counters)
}

pub fn access<T>(function: impl FnOnce(&mut World) -> T) -> T {
    WORLD.with_borrow_mut(|world| function(world.as_mut().expect("the world has started")))
}

pub fn increment_counter(name: &str) {
    access(|world| *world.scheduler.counters.entry(name.to_owned()).or_default() += 1);
}

/// Adds the process of the next device.
pub fn add_process(device_name: &str) {
    let span = tracing::error_span!("device", message = %device_name);
    access(|world| world.processes.push(Process { clock_offset_ms: 0, observer: None, span }));
}

/// Runs `function` with the clock of `device`, which also owns the futures that it spawns.
pub fn run_as<T>(device: DeviceNumber, function: impl FnOnce() -> T) -> T {
    let switch_device = |device: DeviceNumber| {
        access(|world| {
            system::set_clock_offset(world.processes[device].clock_offset_ms);
            std::mem::replace(&mut world.current_device, device)
        })
    };
    let previous_device = switch_device(device);
    let output = function();
    switch_device(previous_device);
    output
}

/// Drops the futures of `device` without polling them again.
pub fn kill_process(device: DeviceNumber) {
    let futures: Vec<_> = access(|world| world.futures.extract_if(.., |_, it| it.device == device).collect());
    drop(futures);
}

pub fn run_for(duration: Duration) {
    WorldExecutor.block_until(duration, &mut || false);
}

impl World {
    fn pop_task(&mut self, limit: Time) -> Option<Task> {
        for future_id in self.woken_futures.1.try_iter() {
            if let Some(spawned) = self.futures.get_mut(&future_id).filter(|spawned| !spawned.is_scheduled) {
                spawned.is_scheduled = true;
                let delay = self.scheduler.draw_duration(10..=2_000);
                self.scheduler.schedule_after(delay, Task::Poll(future_id));
            }
        }
        self.popped_task_count += 1;
        assert!(
            !self.popped_task_count.is_multiple_of(CPU_CHECK_INTERVAL) || system::read_cpu_time() <= self.cpu_timeout,
            "livelock: the seed exceeds its --cpu-timeout of {:?} at the virtual time {:.3?}",
            self.cpu_timeout,
            system::get_time(),
        );
        self.scheduler.pop_task(limit)
    }
}

fn run_task(task: Task) {
    match task {
        Task::Poll(future_id) => poll_future(future_id),
        Task::Wake(waker) => waker.wake(),
        Task::ReceiveAtDevice(link, frame) => access(|world| world.network.receive_at_device(link, frame)),
        Task::ReceiveAtNode(node_id, input) => {
            access(|world| world.relay.run_round(node_id, input, &mut world.network, &mut world.scheduler));
        }
    }
}

fn poll_future(future_id: u64) {
    let Some(mut spawned) = access(|world| world.futures.remove(&future_id)) else { return };
    let device = spawned.device;
    let _span = access(|world| world.processes[device].span.clone()).entered();
    run_as(device, || {
        if spawned.future.as_mut().poll(&mut Context::from_waker(&spawned.waker)).is_pending() {
            access(|world| world.futures.insert(future_id, SpawnedFuture { is_scheduled: false, ..spawned }));
        }
        run_observer(device);
    });
}

fn run_observer(device: DeviceNumber) {
    if let Some(mut observer) = access(|world| world.processes[device].observer.take()) {
        observer();
        access(|world| world.processes[device].observer = Some(observer));
    }
}

struct WorldExecutor;

impl Executor for WorldExecutor {
    fn create_transport(&self) -> Box<dyn Transport> {
        Box::new(network::SimulatedTransport::default())
    }

    fn send_http_request(&self, request: HttpRequest) -> BoxFuture<Result<HttpResponse, String>> {
        Box::pin(object_store::exchange(request))
    }

    fn spawn(&self, future: BoxFuture) {
        access(|world| {
            world.future_count += 1;
            let waker = Waker::from(Arc::new(FutureWaker(world.future_count, world.woken_futures.0.clone())));
            waker.wake_by_ref();
            let spawned = SpawnedFuture { device: world.current_device, future, waker, is_scheduled: false };
            world.futures.insert(world.future_count, spawned);
        });
    }

    fn sleep(&self, duration: Duration) -> BoxFuture {
        let (end_time, mut is_scheduled) = (system::get_time().saturating_add(duration), false);
        Box::pin(poll_fn(move |context| {
            if system::get_time() >= end_time {
                return Poll::Ready(());
            }
            if !std::mem::replace(&mut is_scheduled, true) {
                access(|world| world.scheduler.schedule_at(end_time, Task::Wake(context.waker().clone())));
            }
            Poll::Pending
        }))
    }

    fn block_until(&self, timeout: Duration, is_done: &mut dyn FnMut() -> bool) {
        let limit = system::get_time().saturating_add(timeout);
        while !is_done()
            && let Some(task) = access(|world| world.pop_task(limit))
        {
            run_task(task);
        }
    }
}
