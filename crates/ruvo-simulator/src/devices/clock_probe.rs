//! Shows that a corrected clock has left no fault: a new token works, link records are kept, and envelopes expire.

use std::time::Duration;

use ruvo_protocol::wire::request;

use super::requests::{self, Expectation};
use super::{Devices, describe_device};
use crate::CheckResult;
use crate::cluster::{Cluster, read_correct_wall_time_ms};
use crate::scheduler::Scheduler;

/// Shorter than most clock jumps.
const TOKEN_LIFETIME: Duration = Duration::from_secs(120);
/// Enough to reach most shards.
const LINK_RECORD_COUNT: usize = 6;

impl Devices {
    /// Signs up an account with a token that expires soon, and lets its device store some link records.
    pub fn start_clock_probe(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) -> CheckResult {
        self.ledger.may_lose_link_records = false;
        self.ledger.may_have_wrong_time = false;
        self.ledger.link_ids.clear();
        let expires_at_ms = read_correct_wall_time_ms(scheduler) + TOKEN_LIFETIME.as_millis() as u64;
        self.add_account(Some(expires_at_ms), scheduler);
        let requests =
            (0..LINK_RECORD_COUNT).map(|_| requests::build_link_record(scheduler.random.draw_id())).collect();
        self.send_probe_requests(requests, cluster, scheduler)
    }

    /// Lets the last device store one link record, which makes one shard read its store.
    #[cfg(test)]
    pub fn store_link_record(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) -> CheckResult {
        self.send_probe_requests(vec![requests::build_link_record(scheduler.random.draw_id())], cluster, scheduler)
    }

    /// Reads the link records that the probe has stored.
    pub fn read_link_records(&mut self, cluster: &mut Cluster, scheduler: &mut Scheduler) -> CheckResult {
        let requests = self.ledger.link_ids.iter().map(requests::build_link_query).collect();
        self.send_probe_requests(requests, cluster, scheduler)
    }

    /// Describes a mailbox with an envelope that has not expired, if there is one.
    pub fn find_unexpired_mailbox(&self, cluster: &mut Cluster) -> Option<String> {
        self.devices.iter().find_map(|device| {
            let replicas = cluster.inspect_replicas(self.ledger.get_account_id(device.mailbox.account_index));
            let mut mailboxes = replicas.into_iter().flat_map(|account| account.mailboxes);
            let mailbox = mailboxes.find(|mailbox| mailbox.waiting_count > 0)?;
            Some(format!("the account of {}: {mailbox:?}", describe_device(device)))
        })
    }

    fn send_probe_requests(
        &mut self,
        requests: Vec<(request::Kind, Expectation)>,
        cluster: &mut Cluster,
        scheduler: &mut Scheduler,
    ) -> CheckResult {
        let index = self.devices.len() - 1;
        requests.into_iter().for_each(|request| self.devices[index].send_request(request));
        self.drive_device(index, cluster, scheduler)
    }
}
