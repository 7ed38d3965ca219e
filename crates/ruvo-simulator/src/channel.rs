//! One direction of a connection.

use std::collections::VecDeque;
use std::time::Duration;

use crate::scheduler::{Scheduler, Time};
use crate::simulation::Task;

/// Messages in flight, in order of arrival. While its owner takes nothing, as during a partition, they accumulate as
/// they would in TCP's buffers.
pub struct Channel<T> {
    messages: VecDeque<(Time, T)>,
}

impl<T> Default for Channel<T> {
    fn default() -> Self {
        Self { messages: VecDeque::new() }
    }
}

impl<T> Channel<T> {
    /// Appends `message`, and schedules `task` for its arrival, which is after that of every earlier message.
    pub fn send_in_order(&mut self, message: T, latency: Duration, task: impl Into<Task>, scheduler: &mut Scheduler) {
        let last_arrival = self.messages.back().map_or(Time::ZERO, |(time, _)| *time);
        let arrival = last_arrival.max(scheduler.now + latency);
        self.messages.push_back((arrival, message));
        if arrival > last_arrival {
            scheduler.schedule_at(arrival, task);
        }
    }

    /// Removes the next message, if it has arrived.
    pub fn receive(&mut self, now: Time) -> Option<T> {
        self.messages.pop_front_if(|(time, _)| *time <= now).map(|(_, message)| message)
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    pub fn clear(&mut self) {
        self.messages.clear();
    }
}
