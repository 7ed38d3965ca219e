//! What an account's devices need to tell whether they lack something: how far each of its devices' incarnations sent,
//! which accounts it unblocked, what its blocks withheld, and the tags of changes of members. It is written from feature
//! version 2 on.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use ruvo_protocol::wire::{
    DeviceIncarnations, IncarnationEnd, Incarnations, ReceivedChangeTag, SentChangeTag, response,
};
use ruvo_protocol::{AccountId, DeviceAddress, DeviceIndex};
use ruvo_storage::StorageError;

use crate::Shard;
use crate::format::{AccountLogRecord, BlockRecord, IncarnationRecord, SendState};
use crate::identity::RequestError::Storage;
use crate::identity::RequestResult;
use crate::keys::Table;
use crate::recipients::RecipientView;

/// Requests of an earlier feature version, which old logs have, write no account log.
pub(crate) const ACCOUNT_LOG_FEATURE_VERSION: u32 = 2;

/// The latest entries of each kind that are kept.
const MAX_ENTRY_COUNT: usize = 256;
/// The same for change tags, which a device fetches at each login. As many earlier ones of other accounts are kept too.
const MAX_CHANGE_TAG_COUNT: usize = 64;
/// An estimate of the memory of a decoded entry of any kind.
const ENTRY_BYTES: usize = 96;

/// The logs that changed since the last checkpoint began. They stay decoded, because a send changes one per recipient
/// that blocks its sender, and a log can have 25 KB.
#[derive(Default)]
pub struct EditedAccountLogs {
    logs: BTreeMap<AccountId, AccountLogRecord>,
    bytes: usize,
}

impl EditedAccountLogs {
    /// An estimate of their memory.
    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Shard {
    /// Records the incarnation of `sends`, which was replaced or, with `is_last`, revoked.
    pub(crate) fn log_incarnation_end(
        &mut self,
        device: DeviceAddress,
        sends: &SendState,
        is_last: bool,
    ) -> Result<(), StorageError> {
        let Some(record) = self.describe_incarnation(device.device_index, sends, is_last) else { return Ok(()) };
        self.edit_account_log(device.account_id, |log| {
            append_entry(&mut log.ended_incarnations, record, MAX_ENTRY_COUNT)
        })
    }

    pub(crate) fn log_blocking(&mut self, account_id: AccountId, blocked_id: AccountId) -> Result<(), StorageError> {
        self.edit_account_log(account_id, |log| {
            let block = log.edit_block(&blocked_id.0);
            (block.withheld_count, block.withheld_write_count) = (0, 0);
            let tags = log.received_change_tags.iter_mut().filter(|tag| tag.sender_account_id == blocked_id.0[..]);
            tags.for_each(|tag| tag.is_withheld = false);
        })
    }

    /// Counts a send of `blocked_id` that skipped the mailboxes of `recipient`, if it may change a group's members or state.
    pub(crate) fn log_withheld_send(
        &mut self,
        recipient: &RecipientView<'_>,
        blocked_id: &[u8],
    ) -> Result<(), StorageError> {
        if !recipient.is_counted_if_withheld() {
            return Ok(());
        }
        self.edit_account_log(recipient.account_id, |log| {
            let block = log.edit_block(blocked_id);
            block.withheld_count += u64::from(recipient.may_change_members());
            block.withheld_write_count += u64::from(recipient.writes_state);
            if recipient.may_change_members() && recipient.change_tag != 0 {
                log.add_received_tag(recipient, blocked_id, true);
            }
        })
    }

    /// Keeps the change tag of a send that has reached the mailboxes of `recipient`, if it is a removal. A send of the same
    /// account has an `own_incarnation`, and its tag is always kept.
    pub(crate) fn log_delivered_change(
        &mut self,
        recipient: &RecipientView<'_>,
        sender_id: &[u8],
        own_incarnation: Option<u64>,
    ) -> Result<(), StorageError> {
        if !recipient.is_change_tag_logged(own_incarnation.is_some()) {
            return Ok(());
        }
        self.edit_account_log(recipient.account_id, |log| match own_incarnation {
            Some(incarnation) => {
                let tag = SentChangeTag { incarnation, change_tag: recipient.change_tag };
                append_entry(&mut log.sent_change_tags, tag, MAX_CHANGE_TAG_COUNT);
            }
            None => log.add_received_tag(recipient, sender_id, false),
        })
    }

    pub(crate) fn log_unblocking(
        &mut self,
        account_id: AccountId,
        unblocked_id: AccountId,
    ) -> Result<(), StorageError> {
        self.edit_account_log(account_id, |log| {
            log.blocks.retain(|block| block.account_id != unblocked_id.0[..]);
            log.unblock_count += 1;
            append_entry(&mut log.unblocked_account_ids, unblocked_id.to_bytes(), MAX_ENTRY_COUNT);
        })
    }

    pub(crate) fn list_incarnations(&mut self, origin: DeviceAddress, incarnation: u64) -> RequestResult {
        self.authorize_origin(origin, incarnation)?;
        let AccountLogRecord { ended_incarnations: mut records, sent_change_tags, .. } =
            self.read_account_log(origin.account_id).map_err(Storage)?;
        let account = self.accounts.get(origin.account_id).map_err(Storage)?;
        let active_devices = account.iter().flat_map(|account| &account.devices);
        let send_states: Vec<_> = active_devices.map(|device| (device.index, device.sends.clone())).collect();
        records.extend(send_states.iter().filter_map(|(index, sends)| self.describe_incarnation(*index, sends, true)));
        records.sort_by_key(|record| record.device_index);
        let mut list = Incarnations { change_tags: sent_change_tags, ..Incarnations::default() };
        for chain in records.chunk_by(|first, second| first.device_index == second.device_index) {
            let devices = if is_complete_chain(chain) { &mut list.devices } else { &mut list.incomplete_devices };
            let incarnations = chain.iter().filter_map(|record| record.end).collect();
            devices.push(DeviceIncarnations { device_index: chain[0].device_index, incarnations });
        }
        Ok(Some(response::Kind::Incarnations(list)))
    }

    pub(crate) fn read_account_log(&self, account_id: AccountId) -> Result<AccountLogRecord, StorageError> {
        if let Some(log) = self.edited_account_logs.logs.get(&account_id) {
            return Ok(log.clone());
        }
        Ok(self.records.get(&Table::AccountLog.build_account_key(account_id))?.unwrap_or_default())
    }

    pub(crate) fn delete_account_log(&mut self, account_id: AccountId) {
        self.edited_account_logs.logs.remove(&account_id);
        self.records.delete(Table::AccountLog.build_account_key(account_id));
    }

    /// Moves the edited logs to the records, for the checkpoint that begins.
    pub(crate) fn encode_account_logs(&mut self) {
        for (account_id, log) in std::mem::take(&mut self.edited_account_logs).logs {
            self.records.put(Table::AccountLog.build_account_key(account_id), &log);
        }
    }

    pub(crate) fn edit_account_log(
        &mut self,
        account_id: AccountId,
        edit: impl FnOnce(&mut AccountLogRecord),
    ) -> Result<(), StorageError> {
        let (counted_bytes, mut log) = match self.edited_account_logs.logs.remove(&account_id) {
            Some(log) => (log.estimate_bytes(), log),
            None => (0, self.read_account_log(account_id)?),
        };
        edit(&mut log);
        self.edited_account_logs.bytes += log.estimate_bytes().saturating_sub(counted_bytes);
        self.edited_account_logs.logs.insert(account_id, log);
        Ok(())
    }

    /// Returns `None` if the device has not logged in during this epoch.
    fn describe_incarnation(
        &self,
        device_index: DeviceIndex,
        sends: &SendState,
        is_last: bool,
    ) -> Option<IncarnationRecord> {
        let end = IncarnationEnd { incarnation: sends.incarnation, accepted_send_id: sends.accepted_send_id };
        let record = IncarnationRecord {
            device_index: device_index.0,
            number: sends.incarnation_number,
            end: Some(end),
            is_last,
        };
        (sends.incarnation != 0 && sends.epoch == self.epoch).then_some(record)
    }
}

impl RecipientView<'_> {
    /// Whether the account's log counts the send if the account blocks its sender.
    pub(crate) fn is_counted_if_withheld(&self) -> bool {
        self.may_change_members() || self.writes_state
    }

    /// Whether the account's log keeps the change tag of a delivered send, which `is_own` if that account has sent it.
    pub(crate) fn is_change_tag_logged(&self, is_own: bool) -> bool {
        self.change_tag != 0 && (is_own || self.removes_members)
    }
}

impl AccountLogRecord {
    /// A block without a record predates the log, so it counts as having withheld one send.
    pub(crate) fn get_withheld_count(&self, blocked_id: &[u8]) -> u64 {
        self.find_block(blocked_id).map_or(1, |index| self.blocks[index].withheld_count)
    }

    pub(crate) fn get_withheld_write_count(&self, blocked_id: &[u8]) -> u64 {
        self.find_block(blocked_id).map_or(0, |index| self.blocks[index].withheld_write_count)
    }

    fn estimate_bytes(&self) -> usize {
        let entry_count = self.ended_incarnations.len() + self.unblocked_account_ids.len() + self.blocks.len();
        let tag_count = self.received_change_tags.len() + self.sent_change_tags.len();
        let time_count = self.block_times.as_ref().map_or(0, |times| times.entries.len());
        size_of::<Self>() + (entry_count + tag_count + time_count) * ENTRY_BYTES
    }

    fn add_received_tag(&mut self, recipient: &RecipientView<'_>, sender_id: &[u8], is_withheld: bool) {
        let &RecipientView { change_tag, removes_members, .. } = recipient;
        let sender_account_id = sender_id.to_vec().into();
        let tag = ReceivedChangeTag { sender_account_id, change_tag, removes_members, is_withheld };
        let tags = &mut self.received_change_tags;
        tags.push(tag);
        if tags.len() > 2 * MAX_CHANGE_TAG_COUNT {
            // The latest tags always stay. Of the earlier ones, the sender with the most loses its oldest, so that one
            // account cannot displace those of all others.
            let (earlier_tags, mut counts) = (&tags[..tags.len() - MAX_CHANGE_TAG_COUNT], BTreeMap::<_, usize>::new());
            earlier_tags.iter().for_each(|tag| *counts.entry(&tag.sender_account_id).or_default() += 1);
            let index = (0..earlier_tags.len()).min_by_key(|&index| Reverse(counts[&tags[index].sender_account_id]));
            tags.remove(index.unwrap_or(0));
        }
    }

    fn edit_block(&mut self, blocked_id: &[u8]) -> &mut BlockRecord {
        let index = self.find_block(blocked_id).unwrap_or_else(|index| {
            let (account_id, withheld_count) = (blocked_id.to_vec().into(), self.get_withheld_count(blocked_id));
            self.blocks.insert(index, BlockRecord { account_id, withheld_count, withheld_write_count: 0 });
            index
        });
        &mut self.blocks[index]
    }

    fn find_block(&self, blocked_id: &[u8]) -> Result<usize, usize> {
        self.blocks.binary_search_by(|block| block.account_id[..].cmp(blocked_id))
    }
}

impl SendState {
    /// Returns the `incarnation_number` of a login in `epoch` that names `replaced_incarnation` and replaces this state.
    pub(crate) fn compute_next_number(&self, replaced_incarnation: u64, epoch: u64) -> u32 {
        // A device that the relay had lost logs in like a new one, and then replaces that incarnation without a send.
        let is_known = self.incarnation_number > 0 && self.epoch == epoch && self.accepted_sequence > 0;
        match (self.incarnation, replaced_incarnation) {
            (0, 0) => 1,
            _ if is_known => self.incarnation_number.wrapping_add(1),
            _ => 0,
        }
    }
}

/// Whether one device's `records` omit none of its incarnations.
fn is_complete_chain(records: &[IncarnationRecord]) -> bool {
    records.iter().zip(1..).all(|(record, number)| record.number == number)
        && records.last().is_some_and(|record| record.is_last)
}

fn append_entry<T>(entries: &mut Vec<T>, entry: T, max_count: usize) {
    entries.push(entry);
    entries.drain(..entries.len().saturating_sub(max_count));
}

#[cfg(test)]
mod tests {
    use ruvo_protocol::wire::Recipient;

    use super::*;
    use crate::recipients::{Recipients, encode_recipients};

    /// Adds the tags 1 to `last_tag`, and returns those that stay.
    fn add_tags(last_tag: u64, select_sender: impl Fn(u64) -> u8) -> Vec<u64> {
        let mut log = AccountLogRecord::default();
        for change_tag in 1..=last_tag {
            let encoded =
                encode_recipients(&[Recipient { account_id: vec![1; 16].into(), change_tag, ..Recipient::default() }]);
            log.add_received_tag(&Recipients::new(&encoded).next().unwrap(), &[select_sender(change_tag); 16], false);
        }
        log.received_change_tags.iter().map(|tag| tag.change_tag).collect()
    }

    #[test]
    fn sender_with_the_most_change_tags_loses_its_oldest() {
        assert_eq!(add_tags(200, |tag| u8::from(tag == 1)), Vec::from_iter([1].into_iter().chain(74..=200)));
    }

    #[test]
    fn old_change_tags_of_many_senders_displace_none_of_the_latest() {
        let tags = add_tags(264, |tag| if tag <= 200 { (tag % 16) as u8 } else { 16 });
        assert!(tags.ends_with(&Vec::from_iter(201..=264)), "{tags:?}");
    }
}
