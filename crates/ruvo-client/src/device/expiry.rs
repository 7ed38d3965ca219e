//! Erases messages when the history says that it is due. `docs/disappearing-messages.md` has the rules.
//!
//! Expiry follows the relay's clock. Without a connection, the device estimates that from its own, and checks the estimate at
//! its next login.

use ruvo_history::StoreError;

use super::Device;
use super::context::Context;
use crate::Result;
use crate::store::tables::expiries::Expiry;

/// A smaller change of the offset between the clocks is not worth a write.
const MAX_OFFSET_ERROR_MS: u64 = 250;
/// A message that the device's clock has erased more than this before its expiry is fetched again.
const MAX_EARLINESS_MS: u64 = 10_000;

impl Device {
    /// Estimates the relay's time for the next call. Returns whether that call must follow [`Self::erase_expired_messages`].
    pub fn read_wall_clock(&mut self, wall_time_ms: u64) -> bool {
        let Context { expiry_clock, progress, store, .. } = &mut self.context;
        (expiry_clock.now_ms, expiry_clock.is_confirmed) = (progress.estimate_relay_time_ms(wall_time_ms), false);
        if expiry_clock.next_expiry_ms == 0 {
            expiry_clock.next_expiry_ms = store.expiries().find_next_time_ms().map_or(0, |it| it.unwrap_or(u64::MAX));
        }
        expiry_clock.has_expired(expiry_clock.next_expiry_ms)
    }

    /// The end of every transaction does that.
    pub fn erase_expired_messages(&mut self) -> Result<()> {
        self.run_transaction(|_| Ok(()))
    }

    /// Takes the clocks of a step. `relay_time_ms` is `None` without a login.
    pub(super) fn read_step_clocks(&mut self, wall_time_ms: u64, relay_time_ms: Option<u64>) -> Result<()> {
        let Some(now_ms) = relay_time_ms else {
            self.read_wall_clock(wall_time_ms);
            return Ok(());
        };
        let Context { expiry_clock, progress, store, history, .. } = &mut self.context;
        (expiry_clock.now_ms, expiry_clock.is_confirmed) = (now_ms, true);
        if progress.estimate_relay_time_ms(wall_time_ms).abs_diff(now_ms) > MAX_OFFSET_ERROR_MS {
            progress.relay_clock_offset_ms = now_ms.wrapping_sub(wall_time_ms) as i64;
        }
        if !std::mem::replace(&mut expiry_clock.are_erasures_confirmed, true) && store.expiries().has_erased_rows()? {
            let mut early_erasures = store.expiries().take(true, None)?;
            early_erasures.retain(|&(expires_at_ms, ..)| expires_at_ms > now_ms + MAX_EARLINESS_MS);
            history.run(store, |history| {
                early_erasures.iter().try_for_each(|&(_, id, message)| history.await_erased_message(id, message))
            })?;
        }
        Ok(())
    }

    /// Schedules the erasures that the history has reported, and performs all that are due.
    pub(super) fn run_erasures(&mut self) -> Result<()> {
        let Context { expiry_clock: clock, store, history, .. } = &mut self.context;
        let (mut due_erasures, later_erasures): (Vec<Expiry>, _) =
            history.take_erasures().into_iter().partition(|&(time_ms, ..)| clock.has_expired(time_ms));
        for expiry in later_erasures {
            store.expiries().insert(expiry, false)?;
            clock.next_expiry_ms = clock.next_expiry_ms.min(expiry.0);
        }
        if clock.has_expired(clock.next_expiry_ms) {
            if store.expiries().find_next_time_ms()?.is_some_and(|time_ms| clock.has_expired(time_ms)) {
                due_erasures.extend(store.expiries().take(false, Some(clock.now_ms))?);
            }
            clock.next_expiry_ms = store.expiries().find_next_time_ms()?.unwrap_or(u64::MAX);
        }
        for &expiry in due_erasures.iter().filter(|&&(time_ms, ..)| time_ms > 0 && !clock.is_confirmed) {
            store.expiries().insert(expiry, true)?;
            clock.are_erasures_confirmed = false;
        }
        let outbox = store.outbox();
        let is_in_outbox = |handle| outbox.contains_operation(handle).map_err(StoreError::new);
        history.run(store, |history| {
            due_erasures.iter().try_for_each(|&(_, id, message)| history.erase_message(id, message, is_in_outbox))
        })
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
