//! Erases messages when the history says that it is due. `docs/disappearing-messages.md` has the rules.
//!
//! Expiry follows the relay's clock. Without a connection, the device bounds that with its own clocks, and checks the result at
//! its next login.

use std::collections::BTreeMap;

use ruvo_history::StoreError;
use ruvo_protocol::Now;

use super::Device;
use super::context::Context;
use crate::store::Durability;
use crate::store::tables::expiries::Expiry;
use crate::{Event, Result};

/// A message that the device's clocks have hidden or erased more than this before its expiry is shown or fetched again.
const MAX_EARLINESS_MS: u64 = 10_000;
/// The messages that one change erases, which bounds how long other callers wait for the device.
const MAX_ERASURE_COUNT: usize = 1_024;

impl Device {
    /// Estimates the relay's time for the next call. Returns whether that call must follow [`Self::erase_due_messages`].
    pub fn read_clocks(&mut self, now: Now, uptime_ms: Option<u64>) -> bool {
        let Context { expiry_clock, progress, store, .. } = &mut self.context;
        expiry_clock.estimate_time(progress, now, uptime_ms);
        if expiry_clock.next_expiry_ms == 0 {
            expiry_clock.next_expiry_ms = store.expiries().find_next_time_ms().map_or(0, |it| it.unwrap_or(u64::MAX));
        }
        self.is_erasure_due()
    }

    pub fn is_erasure_due(&self) -> bool {
        self.context.expiry_clock.is_erasure_due()
    }

    /// Erases the next [`MAX_ERASURE_COUNT`]. The files are overwritten after the last.
    pub fn erase_due_messages(&mut self) -> Result<()> {
        if !self.is_erasure_due() {
            return Ok(());
        }
        self.commit_separately(Durability::Deferred, Self::run_scheduled_erasures)?;
        if self.is_erasure_due() { Ok(()) } else { self.run_transaction(|_| Ok(())) }
    }

    /// Takes the clocks of a step. `relay_time_ms` is `None` without a login.
    pub(super) fn read_step_clocks(
        &mut self,
        now: Now,
        uptime_ms: Option<u64>,
        relay_time_ms: Option<u64>,
    ) -> Result<()> {
        let Some(now_ms) = relay_time_ms else {
            self.read_clocks(now, uptime_ms);
            return Ok(());
        };
        let Context { expiry_clock, progress, store, history, events, .. } = &mut self.context;
        if expiry_clock.now_ms > now_ms + MAX_EARLINESS_MS {
            let mut hidden_messages = BTreeMap::<_, Vec<_>>::new();
            for (_, id, message) in store.expiries().list(now_ms..=expiry_clock.now_ms)? {
                hidden_messages.entry(id).or_default().push(message);
            }
            for (conversation_id, messages) in hidden_messages {
                events.extend([
                    Event::MessagesChanged { conversation_id, messages },
                    Event::ConversationChanged(conversation_id),
                ]);
            }
        }
        expiry_clock.confirm_time(progress, now_ms, now, uptime_ms);
        if !std::mem::replace(&mut expiry_clock.are_erasures_confirmed, true) && store.expiries().has_erased_rows()? {
            let mut early_erasures = store.expiries().take_erased()?;
            early_erasures.retain(|&(expires_at_ms, ..)| expires_at_ms > now_ms + MAX_EARLINESS_MS);
            history.run(store, |history| {
                early_erasures.iter().try_for_each(|&(_, id, message)| history.await_erased_message(id, message))
            })?;
        }
        Ok(())
    }

    /// Performs up to [`MAX_ERASURE_COUNT`] of the erasures that the history has reported and that are due, and schedules the others.
    pub(super) fn run_reported_erasures(&mut self) -> Result<()> {
        let Context { expiry_clock: clock, store, history, .. } = &mut self.context;
        let mut due_erasures = Vec::<Expiry>::new();
        for expiry in history.take_erasures() {
            if expiry.0 <= clock.earliest_ms && due_erasures.len() < MAX_ERASURE_COUNT {
                due_erasures.push(expiry);
            } else {
                store.expiries().insert(expiry, false)?;
                clock.next_expiry_ms = clock.next_expiry_ms.min(expiry.0);
            }
        }
        self.run_erasures(due_erasures)
    }

    /// Performs up to [`MAX_ERASURE_COUNT`] of the scheduled erasures that are due.
    pub(super) fn run_scheduled_erasures(&mut self) -> Result<()> {
        let Context { expiry_clock: clock, store, .. } = &mut self.context;
        if !clock.is_erasure_due() {
            return Ok(());
        }
        let due_erasures = store.expiries().take_due(clock.earliest_ms, MAX_ERASURE_COUNT)?;
        clock.next_expiry_ms = store.expiries().find_next_time_ms()?.unwrap_or(u64::MAX);
        self.run_erasures(due_erasures)
    }

    fn run_erasures(&mut self, due_erasures: Vec<Expiry>) -> Result<()> {
        let Context { expiry_clock: clock, store, history, .. } = &mut self.context;
        for &expiry in due_erasures.iter().filter(|&&(time_ms, ..)| time_ms > 0 && !clock.is_confirmed) {
            store.expiries().insert(expiry, true)?;
            clock.are_erasures_confirmed = false;
        }
        let outbox = store.outbox();
        let is_in_outbox = |handle| outbox.contains_operation(handle).map_err(StoreError::new);
        let messages = due_erasures.into_iter().map(|(_, id, message)| (id, message));
        history.run(store, |history| history.erase_messages(messages, is_in_outbox))
    }

    /// Finds the erasures and the mutes among the operations that an earlier version has stored.
    pub(super) fn search_earlier_conversations(&mut self) -> Result<()> {
        let ids = self.context.store.consent().list_unsearched_conversations()?;
        if ids.is_empty() {
            return Ok(());
        }
        self.run_transaction(|Self { context: Context { history, store, .. }, .. }| {
            history.run(store, |history| ids.iter().try_for_each(|&id| history.replay_erasures(id)))?;
            store.consent().mark_conversations_searched()
        })
    }
}
