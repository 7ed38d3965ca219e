//! Rollbacks that replication cannot see. A restart without a checkpoint stands for old disks.

use ruvo_protocol::wire::{HistoryPosition, ResyncReason};

use super::forwarding::Fixture;
use super::*;
use crate::PositionStatus;
use crate::format::{CheckPosition, DestinationPosition, command};
use crate::history::MAX_BRANCH_COUNT;

impl TestShard {
    pub(super) fn start_branch(&mut self, id: u64) {
        self.apply(command::Kind::StartBranch(id));
    }

    /// Returns to the last checkpoint, and elects a leader.
    pub(super) fn roll_back(&mut self, branch_id: u64) {
        self.restart();
        self.start_branch(branch_id);
    }

    fn build_cursor(&self, sequence: u64) -> Cursor {
        self.shard.build_cursor(CLUSTER_ID, sequence)
    }

    fn find_resync_reason(&mut self, account: &TestAccount, cursor: &Cursor) -> Option<ResyncReason> {
        self.shard.open_reader(account.device, CLUSTER_ID, Some(cursor)).unwrap().err().map(|resync| resync.reason())
    }
}

impl Fixture {
    pub(super) fn with_branches() -> Self {
        let mut fixture = Self::new(&[]);
        fixture.source.start_branch(1);
        fixture.destination.start_branch(1);
        fixture
    }

    pub(super) fn send(&mut self, send_sequence: u64, body: &'static str) {
        self.source.apply(self.sender.build_send(send_sequence, &[&self.recipient], body));
    }

    /// Forwards the first waiting item and logs the answer. Returns the sends that are then pending.
    pub(super) fn forward_first_item(&mut self) -> Vec<u64> {
        let ack = self.forward(0);
        self.record_progress(ack)
    }

    /// Gives the destination the source's positions for it, and returns whether it starts an epoch.
    pub(super) fn check_positions(&mut self) -> bool {
        let (shard_hash, epoch) = (self.destination.shard.range().first, self.destination.shard.epoch());
        for answer in self.source.shard.list_destination_positions(shard_hash).map(Some) {
            self.destination.apply(command::Kind::CheckPosition(CheckPosition {
                shard_hash,
                answer,
                covered_until_s: 0,
            }));
        }
        self.destination.shard.epoch() != epoch
    }
}

#[test]
fn only_a_cursor_from_lost_entries_requires_a_resync() {
    let [sender, recipient] = [1, 2].map(TestAccount::new);
    let mut shard = TestShard::new(HashRange::FULL, &[&sender, &recipient]);
    shard.start_branch(1);
    shard.apply(sender.build_send(1, &[&recipient], "kept"));
    let kept_cursor = shard.build_cursor(1);
    shard.write_checkpoint();
    shard.apply(sender.build_send(2, &[&recipient], "lost"));
    let lost_cursor = shard.build_cursor(2);
    shard.start_branch(2);
    let cursor_of_lost_branch = shard.build_cursor(2);
    assert_eq!(shard.find_resync_reason(&recipient, &lost_cursor), None);

    shard.roll_back(3);
    for send_sequence in 2..=4 {
        for cursor in [&lost_cursor, &cursor_of_lost_branch] {
            assert_eq!(shard.find_resync_reason(&recipient, cursor), Some(ResyncReason::CursorAhead));
        }
        assert_eq!(shard.find_resync_reason(&recipient, &kept_cursor), None);
        shard.apply(sender.build_send(send_sequence, &[&recipient], "reused"));
    }
    let resync = shard.shard.open_reader(recipient.device, CLUSTER_ID, Some(&lost_cursor)).unwrap().err().unwrap();
    assert_eq!(resync.resume_cursor, Some(shard.build_cursor(0)));
    assert_eq!(shard.shard.epoch(), 0, "a device's claim must not affect the others");
}

#[test]
fn a_rollback_to_feature_version_1_loses_every_position() {
    let mut shard = TestShard::new(HashRange::FULL, &[]);
    shard.write_checkpoint();
    shard.start_branch(1);
    let position = shard.shard.history_position().unwrap();
    shard.restart();
    assert_eq!(shard.shard.check_position(position), PositionStatus::Lost);
    shard.start_branch(2);
    assert_eq!(shard.shard.check_position(position), PositionStatus::Lost);
    let last_position = HistoryPosition { branch_id: 2, index: u64::MAX };
    assert_eq!(shard.shard.check_position(last_position), PositionStatus::Lost);
}

#[test]
fn a_cursor_of_a_forgotten_branch_is_valid_only_if_it_was_acknowledged() {
    let [sender, recipient] = [1, 2].map(TestAccount::new);
    let mut shard = TestShard::new(HashRange::FULL, &[&sender, &recipient]);
    shard.start_branch(1);
    shard.apply(sender.build_send(1, &[&recipient], "body"));
    let cursor = shard.build_cursor(1);
    (2..=MAX_BRANCH_COUNT as u64).for_each(|id| shard.start_branch(id));
    assert_eq!(shard.find_resync_reason(&recipient, &cursor), None);
    shard.start_branch(u64::MAX);
    assert_eq!(shard.find_resync_reason(&recipient, &cursor), Some(ResyncReason::CursorAhead));
    shard.apply(recipient.build_trim(1));
    assert_eq!(shard.find_resync_reason(&recipient, &cursor), None);
}

#[test]
fn a_waiting_item_keeps_its_branch() {
    let mut fixture = Fixture::with_branches();
    fixture.send(1, "once");
    fixture.forward(0).unwrap();
    (2..=2 * MAX_BRANCH_COUNT as u64).for_each(|id| fixture.source.start_branch(id));
    assert_eq!(fixture.forward_first_item(), []);
    assert_eq!(fixture.read_bodies(), ["once"]);
    fixture.source.start_branch(u64::MAX);
    assert_eq!(fixture.source.shard.history.branches.len(), MAX_BRANCH_COUNT);
}

#[test]
fn a_stream_keeps_its_order_across_the_upgrade_and_across_branches() {
    let mut fixture = Fixture::new(&["one"]);
    for (send_sequence, body) in [(2, "two"), (3, "three")] {
        fixture.source.start_branch(send_sequence);
        fixture.send(send_sequence, body);
    }
    assert_eq!((fixture.forward(1), fixture.forward(2)), (None, None));
    fixture.forward(0).unwrap();
    assert_eq!(fixture.forward(2), None);
    for sent_position in [1, 0, 2, 1, 2] {
        fixture.forward(sent_position).unwrap();
    }
    assert_eq!(fixture.read_bodies(), ["one", "two", "three"]);
    let batch = fixture.source.shard.build_forward_batch(u64::MAX / 2 + 1, 0, usize::MAX, ruvo_protocol::NodeId(0));
    assert_eq!(batch.unwrap().items.len(), 1, "a batch has the items of one branch");
}

#[test]
fn an_item_at_a_reused_position_is_delivered_and_ignores_the_answer_to_the_lost_one() {
    let mut fixture = Fixture::with_branches();
    fixture.source.write_checkpoint();
    fixture.send(1, "lost");
    let stale_ack = fixture.forward(0);
    fixture.source.roll_back(2);
    fixture.send(1, "new");
    assert_eq!(fixture.record_progress(stale_ack), [1]);
    assert_eq!(fixture.forward_first_item(), []);
    assert_eq!(fixture.read_bodies(), ["lost", "new"]);
}

#[test]
fn a_source_behind_its_reported_progress_starts_an_epoch_and_delivers_each_item_once() {
    let mut fixture = Fixture::with_branches();
    fixture.send(1, "kept");
    fixture.source.write_checkpoint();
    fixture.forward_first_item();
    for send_sequence in [2, 3] {
        fixture.send(send_sequence, "lost");
        fixture.forward_first_item();
    }
    fixture.source.roll_back(2);
    fixture.send(2, "new");
    assert_eq!(fixture.forward_first_item(), [2]);

    let refusal = fixture.forward(0);
    assert_eq!(fixture.record_progress(refusal.clone()), [2]);
    let epoch = fixture.source.shard.epoch();
    assert!(ruvo_replication::is_recovered_epoch(epoch));
    fixture.record_progress(refusal);
    fixture.source.write_checkpoint();
    fixture.source.restart();
    fixture.source.shard.apply_epoch(0);
    assert_eq!(fixture.source.shard.epoch(), epoch, "neither the refusal nor the Raft group's epoch applies twice");
    assert_eq!(fixture.forward_first_item(), []);
    assert_eq!(fixture.read_bodies(), ["kept", "lost", "lost", "new"]);
}

#[test]
fn a_batch_that_is_delayed_past_its_watermark_changes_nothing() {
    let mut fixture = Fixture::with_branches();
    fixture.send(1, "body");
    let delayed_batch = fixture.build_batch(0);
    let send_count = MAX_BRANCH_COUNT + 2;
    for send_sequence in 2..=send_count as u64 {
        fixture.forward_first_item();
        fixture.source.start_branch(send_sequence);
        fixture.send(send_sequence, "body");
    }
    fixture.forward_first_item();
    let refusal = fixture.apply_batch(&delayed_batch);
    assert!(refusal.as_ref().unwrap().reused_position.is_some());
    fixture.record_progress(refusal);
    assert_eq!((fixture.source.shard.epoch(), fixture.read_bodies().len()), (0, send_count));
}

#[test]
fn a_source_in_a_new_epoch_does_not_repeat_an_acknowledged_send() {
    let mut fixture = Fixture::with_branches();
    fixture.send(1, "acknowledged");
    fixture.source.write_checkpoint();
    assert_eq!(fixture.forward_first_item(), []);
    for branch_id in 2..=MAX_BRANCH_COUNT as u64 {
        fixture.source.start_branch(branch_id);
        fixture.send(branch_id, "later");
        fixture.forward_first_item();
    }
    let expected_bodies = fixture.read_bodies();
    fixture.source.roll_back(u64::MAX);
    fixture.source.shard.apply_epoch(99);
    assert_eq!(fixture.forward_first_item(), []);
    assert_eq!(fixture.read_bodies(), expected_bodies);
    assert_eq!(expected_bodies.len(), MAX_BRANCH_COUNT);
}

#[test]
fn a_destination_that_lost_an_answered_batch_starts_one_epoch_and_continues() {
    let mut fixture = Fixture::with_branches();
    fixture.send(1, "kept");
    fixture.forward_first_item();
    fixture.destination.write_checkpoint();
    fixture.destination.roll_back(2);
    fixture.send(2, "lost");
    fixture.forward_first_item();
    assert_eq!(fixture.destination.shard.epoch(), 0, "a restart that loses nothing keeps the epoch");

    fixture.destination.roll_back(3);
    fixture.source.write_checkpoint();
    fixture.source.restart();
    fixture.send(3, "new");
    fixture.forward(0).unwrap();
    let epoch = fixture.destination.shard.epoch();
    assert!(ruvo_replication::is_recovered_epoch(epoch));
    assert_eq!(fixture.forward_first_item(), []);
    assert_eq!(fixture.destination.shard.epoch(), epoch);
    assert_eq!(fixture.read_bodies(), ["kept", "new"]);
}

#[test]
fn only_the_owner_of_a_hash_checks_its_position() {
    let mut shard = TestShard::new(HashRange { first: 0, last: 99 }, &[]);
    shard.start_branch(1);
    let (epoch, position) = (shard.shard.epoch(), Some(HistoryPosition { branch_id: 2, index: 9 }));
    for (shard_hash, expected_change) in [(100, false), (99, true)] {
        let answer = Some(DestinationPosition { epoch, position, answered_at_s: 0 });
        shard.apply(command::Kind::CheckPosition(CheckPosition { shard_hash, answer, covered_until_s: 0 }));
        assert_eq!(shard.shard.epoch() != epoch, expected_change);
    }
}

#[test]
fn a_trim_from_another_history_deletes_nothing() {
    let [sender, recipient] = [1, 2].map(TestAccount::new);
    let mut shard = TestShard::new(HashRange::FULL, &[&sender, &recipient]);
    shard.start_branch(1);
    shard.apply(sender.build_send(1, &[&recipient], "body"));
    for (branch_id, expected_sequence) in [(2, 0), (1, 1)] {
        let command::Kind::Trim(mut trim) = recipient.build_trim(1) else { unreachable!() };
        trim.position = shard.shard.history_position().map(|position| HistoryPosition { branch_id, ..position });
        shard.apply(command::Kind::Trim(trim));
        let account = shard.shard.load_account(recipient.id()).unwrap().unwrap();
        assert_eq!(account.devices[0].mailbox.trimmed_sequence(), expected_sequence);
    }
}

#[test]
fn each_return_to_the_same_checkpoint_starts_one_epoch() {
    let mut fixture = Fixture::with_branches();
    fixture.destination.write_checkpoint();
    for send_sequence in 1..=4 {
        fixture.send(send_sequence, "lost");
        assert_eq!(fixture.forward_first_item(), []);
        fixture.source.write_checkpoint();
        fixture.source.restart();
        assert!(!fixture.check_positions(), "send {send_sequence} is not lost yet");
        fixture.destination.roll_back(send_sequence * 100);
        assert!(fixture.check_positions(), "send {send_sequence} is lost");
        assert!(!fixture.check_positions(), "the loss of send {send_sequence} is reported");
    }
}

#[test]
fn a_late_answer_does_not_replace_a_newer_position() {
    let mut fixture = Fixture::with_branches();
    fixture.send(1, "kept");
    let late_ack = fixture.forward(0);
    fixture.forward_first_item();
    fixture.destination.write_checkpoint();
    fixture.send(2, "lost");
    fixture.forward_first_item();
    fixture.record_progress(late_ack);
    fixture.destination.roll_back(2);
    assert!(fixture.check_positions());
}

#[test]
fn a_child_gets_the_position_of_its_parent_from_before_the_split_only() {
    for is_rolled_back in [false, true] {
        let mut fixture = Fixture::with_branches();
        let range = fixture.destination.shard.range();
        let parent_range = HashRange { last: u64::MAX / 4 * 3, ..range };
        let child_range = HashRange { first: parent_range.last + 1, ..range };
        fixture.destination.write_checkpoint();
        fixture.send(1, "before the split");
        fixture.forward_first_item();
        if is_rolled_back {
            fixture.destination.roll_back(2);
        }
        fixture.destination.shard.begin_split_checkpoint(child_range);
        let write = fixture.destination.shard.prepare_checkpoint_write(usize::MAX).unwrap();
        fixture.destination.commit(write);
        let store = fixture.destination.store.clone();
        let source = &mut fixture.source.shard;
        assert_eq!(source.find_next_destination(range.first + 1, Some(child_range.first)), Some(child_range.first));

        source.outbox_mut().set_destinations([0, parent_range.first, child_range.first].into());
        fixture.source.apply(fixture.sender.build_send(2, &[&TestAccount::find_in_range(parent_range, 0)], "after"));
        let batch = fixture.source.shard.build_forward_batch(parent_range.first, 0, 1, ruvo_protocol::NodeId(0));
        fixture.destination = TestShard::load(parent_range, store.clone());
        fixture.destination.start_branch(3);
        let ack = fixture.apply_batch(&batch.unwrap());
        assert_eq!(fixture.record_progress(ack), []);

        fixture.destination = TestShard::load(child_range, store);
        fixture.destination.start_branch(4);
        assert_eq!(fixture.check_positions(), is_rolled_back);
    }
}

#[test]
fn source_that_returns_to_an_evicted_branch_repeats_no_forward() {
    for (reloads_destination, splits_destination) in [(false, false), (true, false), (true, true)] {
        let mut fixture = Fixture::with_branches();
        fixture.destination.apply(command::Kind::RequireFeatureVersion(FEATURE_VERSION));
        fixture.send(1, "first");
        fixture.source.write_checkpoint();
        fixture.forward_first_item();
        for branch_id in 2..=crate::history::MAX_BRANCH_COUNT as u64 + 2 {
            fixture.source.start_branch(branch_id);
            fixture.send(branch_id, "later");
            fixture.forward_first_item();
        }
        fixture.source.roll_back(u64::MAX);
        fixture.source.shard.apply_epoch(99);
        let mut range = fixture.destination.shard.range();
        if splits_destination {
            range.first = fixture.recipient.id().shard_hash();
            fixture.destination.shard.begin_split_checkpoint(range);
        } else if reloads_destination {
            fixture.destination.shard.begin_checkpoint();
        }
        if reloads_destination {
            fixture.destination.finish_checkpoint();
            fixture.destination = TestShard::load(range, fixture.destination.store.clone());
        }

        fixture.source.shard.outbox_mut().set_destinations([0, range.first].into());
        let batch = fixture.source.shard.build_forward_batch(range.first, 0, 1, ruvo_protocol::NodeId(0)).unwrap();
        let ack = fixture.apply_batch(&batch);
        assert_eq!(fixture.record_progress(ack), []);
        assert_eq!(fixture.read_bodies().iter().filter(|&body| body == "first").count(), 1);
    }
}

#[test]
fn return_to_a_recovered_epoch_that_the_source_never_saw_starts_an_epoch() {
    let mut fixture = Fixture::with_branches();
    fixture.destination.shard.start_epoch_after_rollback();
    fixture.destination.write_checkpoint();
    // Another source proves the first rollback.
    fixture.destination.roll_back(2);
    fixture.destination.shard.start_epoch_after_rollback();
    fixture.send(1, "lost");
    assert_eq!(fixture.forward_first_item(), []);
    fixture.destination.roll_back(3);
    assert!(fixture.check_positions(), "the send is lost in the same epoch");
    assert!(!fixture.check_positions(), "one rollback starts two epochs");
}

#[test]
fn source_keeps_the_time_of_an_answer_from_an_epoch_that_its_destination_has_lost() {
    let mut fixture = Fixture::with_branches();
    // Two recoveries continue the same copy, so neither epoch knows of the other.
    fixture.destination.write_checkpoint();
    fixture.destination.shard.apply_epoch(u64::MAX);
    fixture.send(1, "lost");
    let mut ack = fixture.forward(0).unwrap();
    ack.destination_position.as_mut().unwrap().answered_at_s = 100;
    fixture.record_progress(Some(ack));
    fixture.destination.roll_back(2);
    fixture.destination.shard.apply_epoch(u64::MAX - 1);
    fixture.send(2, "later");
    let ack = fixture.forward(1);
    assert_eq!(fixture.record_progress(ack), []);

    let Fixture { source, destination, .. } = &fixture;
    let has_missed_epoch = |recovered_at_s| {
        let mut answers = source.shard.list_destination_positions(destination.shard.range().first);
        answers.any(|answer| destination.shard.has_missed_epoch(answer, recovered_at_s))
    };
    assert_eq!([99, 100].map(has_missed_epoch), [true, false]);
}
