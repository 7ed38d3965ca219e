//! The conversations that wake no device of an account.

use std::collections::BTreeMap;

use bytes::Bytes;
use ruvo_protocol::limits::MAX_MUTE_COUNT;
use ruvo_protocol::wire::{Error, ErrorCode, Mute};

use crate::check_limit;

/// A last-writer-wins register for each source, ascending by source.
#[derive(Clone, Default)]
pub struct Mutes(Box<[([u8; 16], Register)]>);

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Register {
    timestamp: u64,
    is_muted: bool,
}

impl Mutes {
    /// Whether the group `group_id` is muted or, if that is empty, the direct conversation with `sender_account_id`.
    pub fn contains(&self, sender_account_id: &[u8], group_id: &[u8]) -> bool {
        let source_id = if group_id.is_empty() { sender_account_id } else { group_id };
        self.0.binary_search_by(|(id, _)| id[..].cmp(source_id)).is_ok_and(|index| self.0[index].1.is_muted)
    }

    /// Returns the registers after `changes`.
    pub(crate) fn merge(&self, changes: &[Mute]) -> Result<Self, Error> {
        let mut registers = BTreeMap::from_iter(self.0.iter().copied());
        for &Mute { ref source_id, is_muted, timestamp } in changes {
            let build_error = |_| Error::new(ErrorCode::Malformed, "source_id does not have 16 bytes");
            let register = registers.entry(source_id[..].try_into().map_err(build_error)?).or_default();
            *register = Register { timestamp, is_muted }.max(*register);
        }
        let mut registers = Vec::from_iter(registers);
        check_limit("muted conversation count", registers.iter().filter(|it| it.1.is_muted).count(), MAX_MUTE_COUNT)?;
        if registers.len() > MAX_MUTE_COUNT {
            registers.sort_by_key(|(_, register)| std::cmp::Reverse((register.is_muted, register.timestamp)));
            registers.truncate(MAX_MUTE_COUNT);
            registers.sort_unstable();
        }
        Ok(Self(registers.into()))
    }

    pub(crate) fn to_wire(&self) -> Vec<Mute> {
        let build_mute = |&(id, Register { timestamp, is_muted }): &([u8; 16], _)| Mute {
            source_id: Bytes::copy_from_slice(&id),
            is_muted,
            timestamp,
        };
        self.0.iter().map(build_mute).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_mute(source_id: u128, is_muted: bool, timestamp: u64) -> Mute {
        Mute { source_id: source_id.to_be_bytes().to_vec().into(), is_muted, timestamp }
    }

    #[test]
    fn latest_change_wins_in_any_order() {
        let mut changes =
            [build_mute(1, true, 5), build_mute(1, false, 6), build_mute(2, true, 7), build_mute(2, false, 7)];
        for _ in 0..2 {
            let mutes = changes.chunks(1).fold(Mutes::default(), |mutes, change| mutes.merge(change).unwrap());
            let [first_id, second_id] = [1, 2].map(u128::to_be_bytes);
            assert!(!mutes.contains(&first_id, &[]) && mutes.contains(&second_id, &[]));
            assert!(!mutes.contains(&second_id, &first_id) && mutes.contains(&first_id, &second_id));
            changes.reverse();
        }
    }

    #[test]
    fn limit_forgets_unmuted_sources_and_refuses_further_muted_ones() {
        let changes = Vec::from_iter((0..MAX_MUTE_COUNT as u128).map(|id| build_mute(id, id > 0, 1)));
        let mutes = Mutes::default().merge(&changes).unwrap().merge(&[build_mute(5_000, true, 0)]).unwrap();
        assert_eq!(mutes.to_wire(), [&changes[1..], &[build_mute(5_000, true, 0)]].concat());
        assert_eq!(mutes.merge(&[build_mute(0, true, 2)]).err().map(|it| it.code()), Some(ErrorCode::LimitExceeded));
    }
}
