//! A replica that applies nothing, and gets trims from another.

use ruvo_protocol::wire::ResyncReason;

use super::account_settings::build_state_change;
use super::reclamations::build_body;
use super::*;
use crate::format::AccountState;

/// Two replicas that have stored two envelopes for each recipient, of two periods.
struct Replicas {
    sender: TestAccount,
    recipients: [TestAccount; 2],
    leader: TestShard,
    follower: TestShard,
}

impl Replicas {
    fn new(uses_runs: bool) -> Self {
        let (sender, recipients) = (TestAccount::new(1), [2, 3].map(TestAccount::new));
        let [leader, follower] = [(); 2].map(|()| {
            let mut shard =
                TestShard::new_with_layout(HashRange::FULL, &[&sender, &recipients[0], &recipients[1]], uses_runs);
            shard.apply(command::Kind::StartBranch(1));
            for sequence in 1..=2 {
                shard.apply(sender.build_send(sequence, &recipients.each_ref(), build_body(sequence)));
                shard.apply(build_time(sequence * 100));
            }
            shard.write_checkpoint();
            shard
        });
        Self { sender, recipients, leader, follower }
    }

    fn read_page(&mut self) -> Option<crate::format::TrimPage> {
        self.leader.write_checkpoint();
        let scan = self.leader.shard.prepare_trim_scan(self.follower.shard.build_trim_request(0, Bytes::new()));
        scan.map(|scan| scan.run().unwrap())
    }

    /// Returns the bodies that the follower then stores.
    fn copy_trims(&mut self) -> usize {
        let page = self.read_page().unwrap();
        assert!(self.follower.shard.apply_trim_page(&page).unwrap());
        assert!(!self.follower.shard.apply_trim_page(&page).unwrap());
        self.follower.write_checkpoint();
        self.follower.count_stored_bodies()
    }
}

#[test]
fn trims_deletions_and_expiry_free_the_store_and_the_log_still_applies() {
    [false, true].map(Replicas::new).into_iter().for_each(check_early_trims);
}

fn check_early_trims(mut replicas: Replicas) {
    let [first, second] = &replicas.recipients;
    let entries = [
        replicas.sender.build_send(3, &[first], build_body(3)),
        first.build_trim(3),
        build_time(100 + RETENTION_MS),
        build_state_change(second, AccountState::Deleted, 0),
    ];
    replicas.leader.apply(entries[0].clone());
    for (entry, body_count) in entries[1..].iter().zip([2, 1, 0]) {
        replicas.leader.apply(entry.clone());
        assert_eq!(replicas.copy_trims(), body_count);
    }

    let (mut follower, first) = (replicas.follower, &replicas.recipients[0]);
    follower.restart();
    // If a recovery loses those entries, the device's cursor proves no other copy of the device.
    assert_eq!(follower.read_bodies(first, 1).unwrap_err().reason(), ResyncReason::CursorAhead);
    follower.apply(entries[0].clone());
    assert!(follower.read_bodies(first, 2).unwrap() == [build_body(3)]);
    follower.apply(entries[1].clone());
    assert_eq!(follower.shard.load_account(first.id()).unwrap().unwrap().devices[0].mailbox.applied_trim_sequence(), 3);
}

#[test]
fn replica_of_another_history_gets_no_trims() {
    let mut replicas = Replicas::new(true);
    replicas.leader.apply(replicas.recipients[0].build_trim(2));
    let page = replicas.read_page().unwrap();
    replicas.follower.apply(command::Kind::StartBranch(2));
    assert!(!replicas.follower.shard.apply_trim_page(&page).unwrap());
    assert_eq!(replicas.read_page(), None);
}

#[test]
fn expiry_of_another_replica_spares_the_envelopes_that_are_appended_later() {
    [false, true].map(Replicas::new).into_iter().for_each(check_early_expiry);
}

fn check_early_expiry(mut replicas: Replicas) {
    replicas.leader.apply(replicas.sender.build_send(3, &[&replicas.recipients[0]], "lost"));
    replicas.leader.apply(build_time(300));
    replicas.leader.apply(build_time(300 + RETENTION_MS));
    assert_eq!(replicas.copy_trims(), 0);

    // A recovery continues from the follower, in the period that has expired on the leader.
    let (mut follower, recipient) = (replicas.follower, &replicas.recipients[0]);
    follower.apply(replicas.sender.build_send(3, &[recipient], "new"));
    (0..3).for_each(|_| follower.write_checkpoint());
    assert_eq!(follower.count_stored_bodies(), 0);
    assert_eq!(follower.read_bodies(recipient, 2).unwrap(), ["new"]);
}
