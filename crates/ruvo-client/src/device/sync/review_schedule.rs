//! Decides when all gaps are reviewed, so that the answers to thousands of requests do not cost a full review each.
//!
//! While few gaps are open, every change and every session causes one. With many, an answer closes only the gaps of its own
//! account at once. The rest follows once a part of the gaps has closed, or after a delay that grows with their number.

use std::collections::BTreeSet;

use ruvo_protocol::AccountId;
use web_time::{Duration, Instant};

use super::{HistorySync, REVIEW_INTERVAL};
use crate::Result;
use crate::device::context::Context;
use crate::profile::GapReview;

/// The open gaps from which a full review is postponed.
const MIN_GAP_COUNT: u64 = 256;
/// It is due once one in this many of the gaps of the last one has closed.
const CLOSED_GAP_DIVISOR: u64 = 4;
/// Its delay after a change, which is about a hundred times its duration.
const DELAY_PER_GAP_MS: u64 = 1;

/// How far two sessions' estimates of the relay's time may differ.
const MAX_CLOCK_ERROR_MS: u64 = 10_000;

/// What has changed since the last run, without needing a full review at once.
#[derive(Default)]
pub struct MinorChanges {
    has_any: bool,
    /// The accounts whose answer or device list has arrived.
    account_ids: BTreeSet<AccountId>,
}

impl MinorChanges {
    pub fn is_empty(&self) -> bool {
        !self.has_any
    }
}

impl HistorySync {
    /// Makes the next run examine the open gaps, or with many at least those of `account_id`.
    pub(in crate::device) fn schedule_minor_review(&mut self, account_id: Option<AccountId>) {
        self.minor_changes.has_any = true;
        self.minor_changes.account_ids.extend(account_id);
    }

    /// Sets `must_review` if a full review is due, and otherwise returns the accounts whose gaps must be reviewed.
    pub(super) fn plan_review(&mut self, context: &mut Context, is_first_run: bool) -> Result<BTreeSet<AccountId>> {
        let MinorChanges { has_any, account_ids } = std::mem::take(&mut self.minor_changes);
        let (now_ms, has_own_change) = (context.relay_time_ms, account_ids.contains(&context.account_id()));
        let Some(review) = &mut context.progress.gap_review else {
            self.must_review |= has_any || is_first_run;
            return Ok(BTreeSet::new());
        };
        let was_unfinished = *self.was_review_unfinished.get_or_insert(review.is_unfinished);
        if has_any {
            let gap_count = context.store.gaps().count_rows()?;
            review.due_at_ms = review.due_at_ms.min(now_ms + gap_count * DELAY_PER_GAP_MS);
            self.must_review |=
                gap_count <= MIN_GAP_COUNT.max(review.gap_count - review.gap_count / CLOSED_GAP_DIVISOR);
        }
        // The relay's time may have jumped back.
        let is_postponed =
            (now_ms + 1..=compute_periodic_time_ms(now_ms) + MAX_CLOCK_ERROR_MS).contains(&review.due_at_ms);
        self.must_review |= !is_postponed || has_own_change || (is_first_run && was_unfinished);
        Ok(if self.must_review { BTreeSet::new() } else { account_ids })
    }

    pub(super) fn record_full_review(&mut self, context: &mut Context) -> Result<()> {
        let (gap_count, due_at_ms) =
            (context.store.gaps().count_rows()?, compute_periodic_time_ms(context.relay_time_ms));
        context.progress.gap_review = (gap_count > MIN_GAP_COUNT).then_some(GapReview {
            due_at_ms,
            gap_count,
            cutoff_version: None,
            is_unfinished: true,
        });
        self.must_review = false;
        Ok(())
    }

    /// Stores whether this session has work for a review in memory, which the next one would have to find again.
    pub(in crate::device) fn record_unfinished_review(&mut self, context: &mut Context) {
        let Some(review) = &mut context.progress.gap_review else { return };
        let was_unfinished = *self.was_review_unfinished.get_or_insert(review.is_unfinished);
        review.is_unfinished = self.must_review
            || !self.minor_changes.is_empty()
            || self.send_counts.is_awaited()
            || self.distant_requests.has_postponed_account()
            || self.cutoffs.is_signing()
            || context.directory.has_requests()
            || (was_unfinished && self.next_review_at.is_none());
    }

    /// Returns when a review is due, given the time of the last step.
    pub(in crate::device) fn poll_timeout(&self, context: &Context, now: Instant) -> Option<Instant> {
        let delay_ms = context.progress.gap_review.map(|review| review.due_at_ms.saturating_sub(context.relay_time_ms));
        let postponed_at = delay_ms.map(|delay_ms| now + Duration::from_millis(delay_ms));
        self.next_review_at.into_iter().chain(postponed_at).filter(|&review_at| review_at > now).min()
    }
}

fn compute_periodic_time_ms(relay_time_ms: u64) -> u64 {
    relay_time_ms + REVIEW_INTERVAL.as_millis() as u64
}
