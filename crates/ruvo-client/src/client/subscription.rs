//! A bounded queue of events for each part of the app that follows changes.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};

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
    condition: Condvar,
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
    pub fn wait_for_event(&self, timeout: Duration) -> Option<Event> {
        self.process_id.require_current().ok()?;
        let mut state = self.queue.state.lock();
        self.queue.condition.wait_while_for(&mut state, |state| state.events.is_empty() && !state.is_closed, timeout);
        let event = state.events.pop_front()?;
        state.weight -= compute_weight(&event);
        Some(event)
    }
}

impl Iterator for Subscription {
    type Item = Event;

    fn next(&mut self) -> Option<Event> {
        self.wait_for_event(Duration::MAX)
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
        queue.condition.notify_all();
        true
    }
}

impl Drop for Subscriber {
    fn drop(&mut self) {
        if let Some(queue) = self.0.upgrade() {
            queue.state.lock().is_closed = true;
            queue.condition.notify_all();
        }
    }
}

fn compute_weight(event: &Event) -> usize {
    match event {
        Event::MessagesChanged { messages, .. } => 1 + messages.len(),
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
        assert!(subscription.wait_for_event(Duration::ZERO).is_none());
        subscriber.publish_events(&vec![Event::Connected; MAX_QUEUE_WEIGHT + 1]);
        subscriber.publish_events(&[Event::Stopped(Error::DeviceRevoked)]);
        drop(subscriber);
        assert!(matches!(subscription.collect::<Vec<_>>()[..], [Event::Lagged, Event::Stopped(_)]));
    }
}
