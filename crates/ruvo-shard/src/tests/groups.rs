//! Group logs on one shard, with members on it and on another.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use ruvo_protocol::wire::group_change::Action;
use ruvo_protocol::wire::{
    AppendGroupLog, CreateGroup, DeleteAccount, ErrorCode, GetGroupLog, GroupChange, GroupEntry, GroupHead, GroupHeads,
    GroupLogPage, GroupPolicy, GroupPosition, GroupRight, LeaveGroup, ResendGroupHead, SetBlocked, UpdateGroup,
};
use ruvo_protocol::{GroupAuthor, GroupAuthorization, GroupId, GroupState, NodeId, encode_account_ids};
use ruvo_replication::StateWriter;

use super::*;
use crate::format::{GroupRequest, ListAccountHeads, SpillOutbox, group_request};
use crate::keys::Table;
use crate::repair_state;

const QUARTER: u64 = 1 << 62;
/// The group is in the upper half of the first.
const RANGES: [HashRange; 2] =
    [HashRange { first: 0, last: 2 * QUARTER - 1 }, HashRange { first: 2 * QUARTER, last: u64::MAX }];
const GROUP_RANGE: HashRange = HashRange { first: QUARTER, last: 2 * QUARTER - 1 };
const LEAVE: Action = Action::Leave(LeaveGroup {});

type Pairs = BTreeMap<Vec<u8>, Bytes>;

struct Fixture {
    /// Account `index` is on shard `index % 2`. Account 0 has created the group with accounts 1 and 2.
    accounts: [TestAccount; 6],
    shards: [TestShard; 2],
    change_id: [u8; 4],
    /// The log as its devices know it.
    state: GroupState,
    entries: Vec<(GroupPosition, GroupEntry)>,
    send_sequences: [u64; 6],
}

impl Fixture {
    fn new() -> Self {
        let accounts: [_; 6] = std::array::from_fn(|index| match index % 2 {
            0 => TestAccount::find_in_range(GROUP_RANGE, index / 2),
            _ => TestAccount::find_in_range(RANGES[1], index / 2),
        });
        let shards = [0, 1].map(|index| {
            let mut shard = TestShard::new(RANGES[index], &Vec::from_iter(accounts.iter().skip(index).step_by(2)));
            shard.apply(command::Kind::StartBranch(1));
            shard
        });
        let derive_id = |change_id: &[u8; 4]| GroupId::derive(accounts[0].id(), change_id);
        let change_id =
            (0..).map(u32::to_be_bytes).find(|it| GROUP_RANGE.contains(derive_id(it).shard_hash())).unwrap();
        let state = GroupState::new(derive_id(&change_id));
        let mut fixture = Self { accounts, shards, change_id, state, entries: Vec::new(), send_sequences: [0; 6] };
        let account_ids = fixture.encode_accounts(&[1, 2]);
        fixture.append_action(0, Action::Create(CreateGroup { account_ids, policy: None })).unwrap();
        fixture.forward_all();
        fixture
    }

    fn encode_accounts(&self, indexes: &[usize]) -> Bytes {
        encode_account_ids(indexes.iter().map(|&index| self.accounts[index].id()))
    }

    fn build_update(&self, added: &[usize], removed: &[usize]) -> Action {
        let (added_account_ids, removed_account_ids) = (self.encode_accounts(added), self.encode_accounts(removed));
        Action::Update(UpdateGroup { added_account_ids, removed_account_ids, ..UpdateGroup::default() })
    }

    fn sign_action(&self, index: usize, action: Action) -> GroupEntry {
        let TestAccount { key, first_entry, device } = &self.accounts[index];
        let (signing_key, device_list_entries) = (key.verifying_key().to_bytes(), std::slice::from_ref(first_entry));
        let change =
            self.state.prepare_change(GroupAuthor { device: *device, signing_key, device_list_entries }, action);
        GroupChange { change_id: self.change_id.to_vec().into(), ..change }.sign(|text| key.sign(text).to_bytes())
    }

    fn request(&mut self, index: usize, kind: group_request::Kind) -> Result<Option<response::Kind>, ErrorCode> {
        let shard_index = if matches!(kind, group_request::Kind::ListHeads(_)) { index % 2 } else { 0 };
        let kind = shard_request::Kind::Group(GroupRequest { kind: Some(kind) });
        match self.shards[shard_index].request(self.accounts[index].build_origin(), kind) {
            Some(response::Kind::Error(error)) => Err(error.code()),
            kind => Ok(kind),
        }
    }

    fn build_append(&self, entry: &GroupEntry) -> AppendGroupLog {
        let (group_id, epoch) = (self.state.group_id().to_bytes(), self.shards[0].shard.epoch());
        AppendGroupLog { group_id, entry: Some(entry.clone()), epoch, repaired_position: None }
    }

    /// Returns the version of the entry.
    fn upload(&mut self, index: usize, request: AppendGroupLog) -> Result<u64, ErrorCode> {
        match self.request(index, group_request::Kind::Append(request))? {
            Some(response::Kind::AppendedGroupEntry(appended)) => Ok(appended.position.unwrap().version),
            other => panic!("expected AppendedGroupEntry, got {other:?}"),
        }
    }

    fn append_action(&mut self, index: usize, action: Action) -> Result<u64, ErrorCode> {
        let entry = self.sign_action(index, action);
        let version = self.upload(index, self.build_append(&entry))?;
        if version > self.state.version() {
            self.entries.push((self.state.head().clone(), entry.clone()));
            self.state.apply(&entry).unwrap();
        }
        Ok(version)
    }

    fn repair_entry(&mut self, index: usize, version: u64) -> Result<u64, ErrorCode> {
        let (position, entry) = self.entries[version as usize - 1].clone();
        self.upload(index, AppendGroupLog { repaired_position: Some(position), epoch: 0, ..self.build_append(&entry) })
    }

    fn read_log(&mut self, index: usize, known_version: u64) -> GroupLogPage {
        let request = GetGroupLog { group_id: self.state.group_id().to_bytes(), known_version, awaited_version: 0 };
        match self.request(index, group_request::Kind::GetLog(request)) {
            Ok(Some(response::Kind::GroupLog(page))) => page,
            other => panic!("expected GroupLog, got {other:?}"),
        }
    }

    fn list_heads(&mut self, index: usize, cursor: Option<Cursor>) -> GroupHeads {
        let request = ListAccountHeads { cursor, cluster_id: CLUSTER_ID.to_bytes() };
        match self.request(index, group_request::Kind::ListHeads(request)) {
            Ok(Some(response::Kind::GroupHeads(heads))) => heads,
            other => panic!("expected GroupHeads, got {other:?}"),
        }
    }

    /// Returns the version of the account's head, and whether it is a member.
    fn find_head(&mut self, index: usize) -> Option<(u64, bool)> {
        self.list_heads(index, None).heads.first().map(|head| (head.version(), head.is_member))
    }

    fn resend_head(&mut self, index: usize, account_index: usize) -> Result<(), ErrorCode> {
        let (group_id, account_id) = (self.state.group_id().to_bytes(), self.encode_accounts(&[account_index]));
        self.request(index, group_request::Kind::ResendHead(ResendGroupHead { group_id, account_id }))?;
        self.forward_all();
        Ok(())
    }

    /// Sends to account 0, and returns the refusal.
    fn send_message(&mut self, index: usize, right: GroupRight) -> Option<ErrorCode> {
        self.send_sequences[index] += 1;
        let (account, sequence) = (&self.accounts[index], self.send_sequences[index]);
        let command::Kind::AcceptSend(mut send) = account.build_send(sequence, &[&self.accounts[0]], "body") else {
            unreachable!("build_send returns AcceptSend")
        };
        send.group_authorization =
            GroupAuthorization { group_id: self.state.group_id(), right }.encode().to_vec().into();
        self.shards[index % 2].apply(command::Kind::AcceptSend(send));
        let results = self.shards[index % 2].build_ack(account).results.into_iter();
        results.filter(|result| result.send_sequence == sequence).find_map(|result| Some(result.refusal?.code()))
    }

    /// Forwards the next batch or page of shard `index`, if it has one. Unless `logs_answer`, the answer is lost.
    fn forward_batch(&mut self, index: usize, logs_answer: bool) -> bool {
        let (source, first_hash) = (&mut self.shards[index].shard, RANGES[1 - index].first);
        source.outbox_mut().set_destinations(RANGES.map(|range| range.first).into());
        let backlog = source.outbox().backlogs().find_backlog(first_hash);
        if let Some(read) = backlog.and_then(|backlog| source.prepare_backlog_read(backlog, 1, u64::MAX)) {
            source.add_backlog_pages(read.run().unwrap(), true);
        }
        let Some(batch) = source.build_forward_batch(first_hash, 0, 1, NodeId(0)) else { return false };
        let events = self.shards[1 - index].apply(command::Kind::ApplyForward(batch));
        let Some(ShardEvent::ForwardApplied(ack)) = events.into_iter().last() else {
            panic!("the batch has no answer")
        };
        if logs_answer {
            let source = &mut self.shards[index];
            source.shard.record_backlog_answer(&ack);
            source.apply(command::Kind::RecordProgress(*ack));
            let backlog = source.shard.outbox().backlogs().find_backlog(first_hash);
            let completion = backlog.and_then(|it| source.shard.build_page_completion(it, it.page_numbers().start));
            completion.into_iter().for_each(|it| _ = source.apply(command::Kind::CompleteBacklogPage(it)));
        }
        true
    }

    fn forward_all(&mut self) {
        while self.forward_batch(0, true) || self.forward_batch(1, true) {}
    }

    fn back_up(&mut self, index: usize) -> Pairs {
        self.shards[index].write_checkpoint();
        self.shards[index].unpack_accounts();
        let mut pairs = Pairs::new();
        let mut add_pair = |key: &[u8], value| {
            pairs.insert(key.to_vec(), value);
            ControlFlow::Continue(())
        };
        self.shards[index].shard.state.scan(&[], &[0xff], &mut add_pair).unwrap();
        pairs
    }

    /// Replaces the state of shard `index`, which starts `epoch`.
    fn restore(&mut self, index: usize, pairs: Pairs, epoch: u64) {
        let (store, range) = (Arc::new(MemoryStore::default()), RANGES[index]);
        let state = StateReader::new_standalone(store.clone());
        let load = Box::new(move |_: &_, writer: &mut StateWriter| {
            pairs.into_iter().for_each(|(key, value)| writer.put(&key, value));
            Ok(())
        });
        store.commit(state.build_batch(load).unwrap()).unwrap();
        let repair = Box::new(move |state: &_, writer: &mut _| repair_state(range, state, writer));
        store.commit(state.build_batch(repair).unwrap()).unwrap();
        self.shards[index] = TestShard::load(range, store);
        self.shards[index].shard.apply_epoch(epoch);
        self.shards[index].apply(command::Kind::StartBranch(epoch));
    }

    /// Makes the devices forget the entries after `version`.
    fn truncate_known_log(&mut self, version: usize) {
        self.entries.truncate(version);
        self.state = GroupState::new(self.state.group_id());
        self.entries.iter().for_each(|(_, entry)| _ = self.state.apply(entry).unwrap());
    }
}

#[test]
fn append_is_compare_and_set_and_a_retry_succeeds() {
    let mut fixture = Fixture::new();
    let [add, concurrent_add] = [3, 4].map(|index| fixture.sign_action(0, fixture.build_update(&[index], &[])));
    let leave = fixture.sign_action(1, LEAVE);
    assert_eq!(fixture.upload(1, fixture.build_append(&add)), Err(ErrorCode::PermissionDenied));
    assert_eq!(fixture.append_action(1, fixture.build_update(&[3], &[])), Err(ErrorCode::PermissionDenied));
    assert_eq!(fixture.append_action(3, LEAVE), Err(ErrorCode::NotMember));
    for _ in 0..2 {
        assert_eq!(fixture.upload(0, fixture.build_append(&add)), Ok(2));
        assert_eq!(fixture.upload(0, fixture.build_append(&concurrent_add)), Err(ErrorCode::GroupLogConflict));
        assert_eq!(fixture.upload(1, fixture.build_append(&leave)), Ok(3));
    }

    [add, leave.clone()].iter().for_each(|entry| _ = fixture.state.apply(entry).unwrap());
    assert_eq!(fixture.append_action(0, fixture.build_update(&[1], &[])), Ok(4));
    assert_eq!(fixture.upload(1, fixture.build_append(&leave)), Ok(4));
    fixture.forward_all();
    assert_eq!(fixture.find_head(1), Some((4, true)));
}

#[test]
fn former_member_reads_through_its_removal_and_another_account_reads_nothing() {
    let mut fixture = Fixture::new();
    for action in [fixture.build_update(&[], &[1]), fixture.build_update(&[3], &[])] {
        fixture.append_action(0, action).unwrap();
    }
    let entries = Vec::from_iter(fixture.entries.iter().map(|(_, entry)| entry.clone()));
    for (index, version, entry_count) in [(3, 3, 3), (1, 2, 2), (4, 3, 0)] {
        let page = fixture.read_log(index, 0);
        assert_eq!((page.head.unwrap().version, &page.entries[..]), (version, &entries[..entry_count]));
    }
    let page = fixture.read_log(2, 1);
    assert_eq!((page.start.as_ref(), &page.entries[..]), (Some(&fixture.entries[1].0), &entries[1..]));
    assert_eq!(fixture.read_log(2, 9).start.as_ref(), Some(fixture.state.head()));
}

#[test]
fn send_needs_the_right_in_its_head_and_its_envelope_names_that_right() {
    let mut fixture = Fixture::new();
    let block = SetBlocked { account_id: fixture.encode_accounts(&[0]), is_blocked: true, ..SetBlocked::default() };
    fixture.shards[1].request(fixture.accounts[1].build_origin(), shard_request::Kind::SetBlocked(block));
    assert_eq!(fixture.send_message(1, GroupRight::Post), None);
    assert_eq!(fixture.send_message(3, GroupRight::Member), Some(ErrorCode::NotMember));

    let policy = Some(GroupPolicy { only_admins_post: true, only_admins_write_state: false });
    let update = UpdateGroup { removed_account_ids: fixture.encode_accounts(&[2]), policy, ..UpdateGroup::default() };
    fixture.append_action(0, Action::Update(update)).unwrap();
    fixture.forward_all();
    assert_eq!(fixture.send_message(1, GroupRight::Post), Some(ErrorCode::PermissionDenied));
    assert_eq!(fixture.send_message(1, GroupRight::WriteState), None);
    assert_eq!(fixture.send_message(2, GroupRight::Member), Some(ErrorCode::NotMember));
    fixture.forward_all();

    let (device, group_id, shard) = (fixture.accounts[0].device, fixture.state.group_id(), &mut fixture.shards[0]);
    shard.write_checkpoint();
    shard.restart();
    let (mut reader, mut authorizations) = (crate::MailboxReader::new(device, CLUSTER_ID, 0), Vec::new());
    let mut page = None;
    while let ReadStatus::PageRequired { .. } = (shard.shard.read_mailbox(&mut reader, page.take(), |envelope| {
        authorizations.push(GroupAuthorization::decode(envelope.group_authorization));
        true
    }))
    .unwrap()
    {
        page = Some(shard.shard.prepare_page_read(&reader, 1).run().unwrap());
    }
    assert_eq!(
        authorizations,
        [GroupRight::Post, GroupRight::WriteState].map(|right| Some(GroupAuthorization { group_id, right }))
    );
}

#[test]
fn every_head_has_the_delivered_version_across_backlogs_lost_answers_and_restarts() {
    let mut pending_count = 0;
    for seed in 0..20 {
        let (mut fixture, mut random) = (Fixture::new(), ChaCha8Rng::seed_from_u64(seed));
        let mut member_sets = vec![BTreeSet::new(), BTreeSet::from([0, 1, 2])];
        for _ in 0..100 {
            match random.random_range(0..10) {
                0..3 => {
                    let (index, mut members) = (random.random_range(1..6), member_sets.last().unwrap().clone());
                    let (author, action) = match members.remove(&index) {
                        true if random.random_bool(0.5) => (index, LEAVE),
                        true => (0, fixture.build_update(&[], &[index])),
                        false => (0, fixture.build_update(&[index], &[])),
                    };
                    members.extend(Some(index).filter(|index| !member_sets.last().unwrap().contains(index)));
                    fixture.append_action(author, action).unwrap();
                    member_sets.push(members);
                }
                3..8 => _ = fixture.forward_batch(0, random.random_bool(0.7)),
                8 => {
                    let spill = SpillOutbox { range: Some(RANGES[1].into()), max_page_bytes: 1_024 };
                    fixture.shards[0].apply(command::Kind::SpillOutbox(spill));
                }
                _ => {
                    let shard = &mut fixture.shards[random.random_range(0..2)];
                    shard.write_checkpoint();
                    shard.restart();
                }
            }
            let delivered_version = fixture.read_log(0, u64::MAX).delivered_version;
            pending_count += fixture.state.version() - delivered_version;
            for index in 0..6 {
                let is_addressed =
                    |&version: &usize| member_sets[version - 1..=version].iter().any(|it| it.contains(&index));
                let min_version = (1..=delivered_version as usize).rfind(is_addressed).unwrap_or(0);
                let (version, is_member) = fixture.find_head(index).unwrap_or_default();
                assert!(version as usize >= min_version, "seed {seed}: account {index} lacks version {min_version}");
                assert_eq!(is_member, member_sets[version as usize].contains(&index), "seed {seed}");
            }
        }
        fixture.forward_all();
        assert_eq!(fixture.read_log(0, 0).delivered_version, fixture.state.version(), "seed {seed}");
    }
    assert!(pending_count > 1_000, "{pending_count}");
}

#[test]
fn backlog_without_a_member_delays_no_acknowledgement() {
    let mut fixture = Fixture::new();
    let stalled_account = TestAccount::find_in_range(HashRange { first: u64::MAX - QUARTER / 8, last: u64::MAX }, 3);
    let hash = stalled_account.id().shard_hash();
    fixture.append_action(0, fixture.build_update(&[], &[])).unwrap();
    fixture.shards[0].apply(fixture.accounts[0].build_send(1, &[&stalled_account], "body"));
    fixture.append_action(0, fixture.build_update(&[], &[])).unwrap();
    let spill = SpillOutbox { range: Some(HashRange { first: hash, last: hash }.into()), max_page_bytes: 1 };
    fixture.shards[0].apply(command::Kind::SpillOutbox(spill));
    fixture.forward_all();
    assert_eq!(fixture.shards[0].shard.outbox().backlogs().count_operations(), 1);
    assert_eq!(fixture.read_log(0, 0).delivered_version, 3);
}

#[test]
fn child_of_a_split_has_the_log_and_delivers_its_pending_entries() {
    let mut fixture = Fixture::new();
    fixture.append_action(0, fixture.build_update(&[3], &[1])).unwrap();
    let parent = &mut fixture.shards[0];
    parent.shard.begin_split_checkpoint(GROUP_RANGE);
    let write = parent.shard.prepare_checkpoint_write(usize::MAX).unwrap();
    parent.commit(write);
    *parent = TestShard::load(GROUP_RANGE, parent.store.clone());
    assert_eq!(fixture.read_log(0, 0).delivered_version, 1);
    fixture.forward_all();
    assert_eq!(fixture.read_log(0, 0).delivered_version, 2);
    assert_eq!([1, 2, 3].map(|index| fixture.find_head(index)), [false, true, true].map(|it| Some((2, it))));
}

#[test]
fn repair_restores_a_lost_suffix_without_lowering_a_head() {
    let mut fixture = Fixture::new();
    let backup = fixture.back_up(0);
    fixture.append_action(0, fixture.build_update(&[3], &[])).unwrap();
    fixture.append_action(0, fixture.build_update(&[], &[1])).unwrap();
    fixture.forward_all();
    let old_request = fixture.build_append(&fixture.entries[1].1);
    fixture.restore(0, backup, 5);

    assert_eq!(fixture.upload(0, old_request), Err(ErrorCode::GroupLogConflict));
    assert_eq!(fixture.append_action(2, LEAVE), Err(ErrorCode::GroupLogConflict));
    assert_eq!(fixture.repair_entry(3, 3), Err(ErrorCode::GroupLogConflict));
    assert_eq!(fixture.repair_entry(3, 2), Ok(2));
    fixture.resend_head(1, 1).unwrap();
    assert_eq!(fixture.send_message(1, GroupRight::Member), Some(ErrorCode::NotMember));
    assert_eq!([1, 2, 3].map(|version| fixture.repair_entry(3, version)), [1, 2, 3].map(Ok));
    fixture.forward_all();
    assert_eq!(fixture.read_log(3, 0).head.as_ref(), Some(fixture.state.head()));
    assert_eq!([1, 2, 3].map(|index| fixture.find_head(index)), [false, true, true].map(|it| Some((3, it))));
}

#[test]
fn update_in_a_new_epoch_replaces_the_heads_of_entries_that_no_device_has() {
    let mut fixture = Fixture::new();
    let backup = fixture.back_up(0);
    for added in [&[3][..], &[], &[]] {
        fixture.append_action(0, fixture.build_update(added, &[])).unwrap();
    }
    fixture.forward_all();
    fixture.restore(0, backup, 5);
    fixture.truncate_known_log(1);
    fixture.resend_head(3, 3).unwrap();
    assert_eq!([1, 3].map(|index| fixture.find_head(index)), [Some((4, true)); 2]);

    fixture.append_action(0, fixture.build_update(&[], &[])).unwrap();
    assert_eq!(fixture.resend_head(3, 1), Err(ErrorCode::NotMember));
    [3, 5].into_iter().for_each(|index| fixture.resend_head(1, index).unwrap());
    assert_eq!([1, 3, 5].map(|index| fixture.find_head(index)), [Some((2, true)), Some((2, false)), None]);
}

#[test]
fn restored_home_shard_restarts_its_list_and_gets_heads_again() {
    let mut fixture = Fixture::new();
    let backup = fixture.back_up(1);
    fixture.append_action(0, fixture.build_update(&[3], &[1])).unwrap();
    fixture.forward_all();
    let cursor = fixture.list_heads(1, None).cursor;
    assert_eq!(fixture.list_heads(1, cursor.clone()).heads, []);
    fixture.restore(1, backup, 5);

    let listed = fixture.list_heads(1, cursor);
    assert!(listed.is_restarted && listed.heads[0].is_member);
    for _ in 0..2 {
        [1, 3].into_iter().for_each(|index| fixture.resend_head(2, index).unwrap());
    }
    let heads = fixture.list_heads(1, listed.cursor).heads;
    assert!(matches!(heads[..], [GroupHead { is_member: false, sequence: 2, .. }]), "{heads:?}");
    assert_eq!(fixture.find_head(3), Some((2, true)));
}

#[test]
fn list_has_each_changed_head_once_and_a_deletion_removes_all() {
    const GROUP_COUNT: usize = 4_200;
    let mut fixture = Fixture::new();
    let (creator_id, first_id) = (fixture.accounts[0].id(), fixture.state.group_id());
    let mut group_ids = vec![first_id.to_bytes()];
    for change_id in (1 << 20..).map(u32::to_be_bytes) {
        (fixture.change_id, fixture.state) = (change_id, GroupState::new(GroupId::derive(creator_id, &change_id)));
        if RANGES[0].contains(fixture.state.group_id().shard_hash()) {
            let entry = fixture.sign_action(0, Action::Create(CreateGroup::default()));
            fixture.upload(0, fixture.build_append(&entry)).unwrap();
            group_ids.push(fixture.state.group_id().to_bytes());
            if group_ids.len() == GROUP_COUNT {
                fixture.state.apply(&entry).unwrap();
                break;
            }
        }
    }
    let first_page = fixture.list_heads(0, None);
    let last_page = fixture.list_heads(0, first_page.cursor);
    assert!(first_page.has_more && !last_page.has_more);
    assert_eq!(Vec::from_iter(first_page.heads.into_iter().chain(last_page.heads).map(|it| it.group_id)), group_ids);
    fixture.append_action(0, LEAVE).unwrap();
    assert_eq!(fixture.list_heads(0, last_page.cursor).heads.len(), 1);

    let prefixes = [Table::GroupHeads, Table::GroupHeadIndex].map(|table| table.build_account_key(creator_id));
    let count_keys = |pairs: Pairs| pairs.keys().filter(|key| prefixes.iter().any(|it| key.starts_with(it))).count();
    assert_eq!(count_keys(fixture.back_up(0)), 256 + 1, "each bucket, and the index");
    fixture.shards[0].request(fixture.accounts[0].build_origin(), shard_request::Kind::DeleteAccount(DeleteAccount {}));
    assert_eq!(count_keys(fixture.back_up(0)), 0);
}

#[test]
fn groups_on_the_home_shard_of_their_creator_do_not_fill_one_bucket() {
    let mut fixture = Fixture::new();
    let creator_id = fixture.accounts[0].id();
    let change_ids = (1 << 20..).map(u32::to_be_bytes);
    for change_id in change_ids.filter(|it| GroupId::derive(creator_id, it).0[0] == creator_id.0[0]).take(130) {
        (fixture.change_id, fixture.state) = (change_id, GroupState::new(GroupId::derive(creator_id, &change_id)));
        let account_ids = fixture.encode_accounts(&[2]);
        fixture.append_action(0, Action::Create(CreateGroup { account_ids, policy: None })).unwrap();
    }
    assert_eq!(fixture.send_message(2, GroupRight::Post), None);
}

#[test]
fn full_bucket_keeps_its_memberships_and_takes_a_new_head_once_one_has_ended() {
    let mut fixture = Fixture::new();
    let (creator_id, first_state) = (fixture.accounts[0].id(), fixture.state.clone());
    let change_ids = (1 << 20..).map(u32::to_be_bytes);
    let change_ids = change_ids.filter(|it| {
        let select_shard_and_bucket = |id: GroupId| (id.0[0] >> 6, id.0[8]);
        select_shard_and_bucket(GroupId::derive(creator_id, it)) == select_shard_and_bucket(first_state.group_id())
    });
    for change_id in change_ids.take(128) {
        (fixture.change_id, fixture.state) = (change_id, GroupState::new(GroupId::derive(creator_id, &change_id)));
        let account_ids = fixture.encode_accounts(&[2]);
        fixture.append_action(0, Action::Create(CreateGroup { account_ids, policy: None })).unwrap();
    }
    assert_eq!(fixture.send_message(2, GroupRight::Post), Some(ErrorCode::NotMember));
    let last_state = std::mem::replace(&mut fixture.state, first_state);
    assert_eq!(fixture.send_message(2, GroupRight::Post), None);

    fixture.append_action(2, LEAVE).unwrap();
    fixture.state = last_state;
    fixture.resend_head(2, 2).unwrap();
    assert_eq!(fixture.send_message(2, GroupRight::Post), None);
    assert_eq!(fixture.list_heads(2, None).heads.len(), 128);
}

#[test]
fn salvaged_log_is_a_prefix_that_devices_can_repair() {
    let mut fixture = Fixture::new();
    let mut checkpoints = vec![fixture.back_up(0)];
    for (added, removed) in [(&[3, 4][..], &[][..]), (&[], &[2]), (&[2], &[4]), (&[5], &[])] {
        fixture.append_action(0, fixture.build_update(added, removed)).unwrap();
        checkpoints.push(fixture.back_up(0));
    }
    let group_tables = [Table::Group, Table::GroupHeads, Table::GroupHeadIndex].map(|table| table as u8);
    let mut versions = BTreeSet::new();
    for seed in 0..100 {
        let (mut random, mut pairs) = (ChaCha8Rng::seed_from_u64(seed), checkpoints.last().unwrap().clone());
        for key in checkpoints.last().unwrap().keys().filter(|key| group_tables.contains(&key[0])) {
            if random.random_bool(0.3) {
                let value = checkpoints.choose(&mut random).unwrap().get(key).filter(|_| random.random_bool(0.7));
                pairs.remove(key);
                pairs.extend(value.map(|value| (key.clone(), value.clone())));
            }
        }
        fixture.restore(0, pairs, 5 + seed);
        let page = fixture.read_log(0, 0);
        assert!(page.entries.iter().eq(fixture.entries.iter().map(|(_, entry)| entry).take(page.entries.len())));
        versions.insert(page.head.unwrap().version);

        (1..=5).for_each(|version| assert_eq!(fixture.repair_entry(0, version), Ok(version), "seed {seed}"));
        [0, 2, 4].into_iter().for_each(|index| fixture.resend_head(index, index).unwrap());
        let heads = [0, 2, 4].map(|index| fixture.find_head(index));
        assert_eq!(heads, [(5, true), (5, true), (4, false)].map(Some), "seed {seed}");
        assert_eq!([2, 4].map(|index| fixture.read_log(index, 0).entries.len()), [5, 4], "seed {seed}");
    }
    assert_eq!(versions.len(), 6);
}
