//! Proves that the device has applied everything that its mailbox held when an operation was created. Checks of
//! the groups' heads are tracked in the same way.

use std::collections::VecDeque;

/// One check covers all entries that exist when it starts, and any number may be in flight.
#[derive(Default)]
pub struct MailboxChecks {
    /// The last outbox position that a passed check covers.
    checked_position: i64,
    /// The ID of each check in flight, with the last position that it covers.
    running_checks: VecDeque<(u64, i64)>,
    /// Whether the mailbox is applied through the last login.
    has_caught_up: bool,
}

impl MailboxChecks {
    /// `passed_check_id` is `None` until the mailbox is applied through the last login.
    pub fn update(&mut self, passed_check_id: Option<u64>) {
        self.has_caught_up = passed_check_id.is_some();
        while let Some((_, position)) = self.running_checks.pop_front_if(|check| Some(check.0) <= passed_check_id) {
            self.checked_position = position;
        }
    }

    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    pub fn covers(&self, position: i64) -> bool {
        self.has_caught_up && position <= self.checked_position
    }

    /// Starts a check that covers `last_position`, unless an earlier one covers `position`. `start_check` returns its ID.
    pub fn request(&mut self, start_check: impl FnOnce() -> u64, position: i64, last_position: i64) {
        if self.running_checks.back().map_or(self.checked_position, |check| check.1) < position {
            self.running_checks.push_back((start_check(), last_position));
        }
    }
}
