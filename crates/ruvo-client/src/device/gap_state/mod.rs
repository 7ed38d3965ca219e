//! What the stored gaps and answers mean. `sync` opens and closes them.
//!
//! - `answers` has the rules by which answers close a gap.
//! - `gap_view` decides which conversations are affected.
//! - `cutoff_waits` bounds the wait for a key cutoff that may never arrive.

mod answers;
mod cutoff_waits;
mod gap_view;

pub use cutoff_waits::{has_wait_timed_out, start_wait};
pub use gap_view::GapView;
use ruvo_history::Member;
use ruvo_protocol::AccountId;

use super::context::Context;

/// How long a device waits for the first devices that it asked before it also asks others.
pub const ANSWER_TIMEOUT_MS: u64 = 3_600_000;
pub const MAX_SMALL_GROUP_MEMBER_COUNT: usize = 32;

/// Returns those of a group's `members` that supply other members' operations without being named.
pub fn list_suppliers(members: &[Member]) -> impl Iterator<Item = AccountId> {
    let is_small = is_small_group(members);
    members.iter().filter(move |member| is_small || member.is_admin).map(|member| member.account_id)
}

pub fn is_small_group(members: &[Member]) -> bool {
    members.len() <= MAX_SMALL_GROUP_MEMBER_COUNT
}

/// Returns the reading of the sync clock that lies `age_ms` in the past.
pub fn compute_past_time(context: &Context, age_ms: u64) -> u64 {
    context.progress.read_sync_time(context.relay_time_ms).saturating_sub(age_ms)
}
