//! The order of the steps in a round and in a tick.

use std::time::Instant;

use ruvo_protocol::Now;
use ruvo_storage::StorageError;

use super::{Node, check_feature_version};
use crate::effect::{Effect, FileReader, JobOutput, JobResult};
use crate::error::NodeError;
use crate::runtime::Runtime;
use crate::timing::TICK_INTERVAL;

/// A tick runs at the start of a slot if it would be due within its interval divided by this.
const EARLY_TICK_DIVISOR: u32 = 10;

impl Node {
    /// Completes the round whose inputs the node has just handled, and passes its effects to `runtime`. After an error the
    /// process must exit.
    pub fn run_round(&mut self, runtime: &mut impl Runtime, now: Now) -> Result<(), NodeError> {
        self.begin_round(now);
        // After the inputs, so that a stall of this process is not taken for the silence of a peer.
        if self.poll_timeout() <= now.instant {
            self.record_timer_delay(now);
            self.handle_timeout(now);
        }
        self.start_append(now)?;
        self.execute_effects(runtime);
        self.flush(now)?;
        self.needs_full_round = false;
        self.finish_round(runtime, now)
    }

    fn begin_round(&mut self, now: Now) {
        let interval = self.shards.commit_interval_mut();
        interval.begin_round(self.context.output.shared_clock.read_time(now.instant), now.instant);
        // The messages and WAL writes of a tick then share the slot's rounds.
        if interval.is_slot_start() {
            if self.next_tick_at <= now.instant + TICK_INTERVAL / EARLY_TICK_DIVISOR {
                self.next_tick_at = self.next_tick_at.min(now.instant);
            }
            let max_advance = self.context.options.replication.tick_interval / EARLY_TICK_DIVISOR;
            self.context.replication.advance_tick(now.instant, max_advance);
        }
        self.context.replication.set_append_held(interval.find_append_time().is_some_and(|time| now.instant < time));
    }

    fn finish_round(&mut self, runtime: &mut impl Runtime, now: Now) -> Result<(), NodeError> {
        let interval = self.shards.commit_interval_mut();
        interval.end_round();
        let had_held_append = std::mem::replace(&mut self.has_held_append, self.context.replication.has_held_append());
        self.pause_end = match interval.find_append_time() {
            Some(append_time) if self.has_held_append => append_time,
            _ if had_held_append => now.instant + interval.compute_answer_wait(),
            _ => now.instant,
        };
        self.execute_effects(runtime);
        // These writes are half of a round, and the WAL append usually completes during them.
        while runtime.write_to_devices() {
            if let Some(result) = runtime.poll_job_result() {
                self.acknowledge_job(result, runtime, now)?;
            }
        }
        Ok(())
    }

    /// Replaces [`Self::run_round`] if the only inputs were peers' frames and jobs' results. Most such rounds only store or
    /// acknowledge a leader's entries, so it skips the other steps unless an input or an event needs them.
    pub fn run_replication_round(&mut self, runtime: &mut impl Runtime, now: Now) -> Result<(), NodeError> {
        self.begin_round(now);
        if !self.needs_full_round && self.poll_timeout() > now.instant {
            self.begin_flush(now)?;
            self.context.replication.start_append();
            self.handle_replication_events()?;
            if !self.context.output.effects.is_empty() {
                self.execute_effects(runtime);
            }
            self.shards().flush_replication()?;
            self.handle_replication_events()?;
            if !self.needs_full_round {
                self.start_background_work()?;
                self.context.output.finish_peer_frames(now.instant);
                return self.finish_round(runtime, now);
            }
        }
        self.run_round(runtime, now)
    }

    /// Handles the result of a job and sends the acknowledgements that it releases, so that no leader waits for this node's
    /// next round. That round must still follow. After an error the process must exit.
    pub fn acknowledge_job(
        &mut self,
        result: Result<JobResult, StorageError>,
        runtime: &mut impl Runtime,
        now: Now,
    ) -> Result<(), NodeError> {
        self.handle_job_result(result, now);
        self.begin_flush(now)?;
        self.context.replication.start_append();
        self.context.replication.send_messages(now);
        self.handle_replication_events()?;
        self.context.output.finish_peer_frames(now.instant);
        self.execute_effects(runtime);
        Ok(())
    }

    fn execute_effects(&mut self, runtime: &mut impl Runtime) {
        while let Some(effect) = self.poll_effect() {
            runtime.execute_effect(effect, self);
        }
        runtime.write_to_peers();
    }

    /// Handles the result of an [`Effect::RunJob`].
    pub fn handle_job_result(&mut self, result: Result<JobResult, StorageError>, now: Now) {
        self.context.now = now;
        self.needs_full_round |= !matches!(result, Ok(JobResult(JobOutput::Replication(_))));
        match result {
            Ok(JobResult(JobOutput::Replication(result))) => self.context.replication.handle_job_result(result, now),
            Ok(JobResult(JobOutput::Page { connection_id, page })) => self.devices.add_page(connection_id, page),
            Ok(JobResult(JobOutput::PeekPage { pending, page })) => {
                self.failure = self.failure.take().or_else(|| self.shards().advance_peek(pending, Some(page)).err());
            }
            Ok(JobResult(JobOutput::MailboxSenders { source, senders })) => {
                self.shards().complete_sender_scan(source, senders)
            }
            Ok(JobResult(JobOutput::BacklogPages { shard_id, read_id, pages })) => {
                self.shards().handle_backlog_pages(shard_id, read_id, pages)
            }
            Ok(JobResult(JobOutput::FileDamaged { shard_id, reader, error })) => {
                self.context.replication.report_damage(shard_id, &error);
                match reader {
                    FileReader::Connection(connection_id) => self.devices().fail_page_read(connection_id),
                    FileReader::Query(source) => self.shards().fail_mailbox_query(source),
                    FileReader::Backlog => {}
                }
            }
            Ok(JobResult(JobOutput::TrimPage { node_id, page })) => self.shards().send_trim_page(node_id, *page),
            Ok(JobResult(JobOutput::Merged { shard_id, outcome })) => {
                self.shards().handle_merge_outcome(shard_id, *outcome)
            }
            Ok(JobResult(JobOutput::MergeCommitted)) => self.shards().complete_merge(),
            Ok(JobResult(JobOutput::Records { shard_id, priority, records })) => {
                self.shards().complete_record_load(shard_id, priority, records)
            }
            Ok(JobResult(JobOutput::MapStored | JobOutput::Unused | JobOutput::AccountChangesStored)) => {}
            Ok(JobResult(JobOutput::BootstrapIdStored(id))) => self.control.handle_bootstrap_id_stored(id),
            Err(error) => self.record_failure(Err(error)),
        }
    }

    fn record_timer_delay(&mut self, now: Now) {
        self.context.now = now;
        let due_at = self.find_timer_deadline().max(std::mem::replace(&mut self.last_timeout_at, now.instant));
        self.context.replication.record_timer_delay(now.instant.saturating_duration_since(due_at), now.instant);
    }

    /// The step of [`Self::run_round`] that runs the timers that are due. A test may call it instead.
    pub fn handle_timeout(&mut self, now: Now) {
        self.context.now = now;
        self.context.replication.handle_timeout(now);
        if now.instant >= self.next_tick_at {
            self.next_tick_at = now.instant + TICK_INTERVAL;
            if self.activity.check_idleness(self.context.counters.received_device_bytes) {
                self.next_tick_at = self.next_tick_at.max(self.context.replication.poll_timeout());
            }
            self.run_tick();
        }
    }

    /// Returns when the next round is due without input. It is in the past while bounded work remains.
    pub fn poll_timeout(&self) -> Instant {
        let has_work = self.devices.has_work()
            || self.control.is_reconciliation_due(&self.context.cluster_map)
            || !self.context.output.local_messages.is_empty();
        if has_work {
            self.context.now.instant
        } else if self.context.replication.has_held_append() && self.has_held_append {
            self.find_timer_deadline().min(self.pause_end)
        } else {
            self.find_timer_deadline()
        }
    }

    /// Returns until when no input needs a round, since the frames of several replication peers are about to arrive. Results of
    /// jobs go to [`Self::acknowledge_job`] meanwhile, and [`Self::poll_timeout`] still applies.
    pub fn find_pause_end(&self) -> Instant {
        if self.context.output.has_recent_bulk_frame() { self.context.now.instant } else { self.pause_end }
    }

    /// Returns until when only a job's result or a replication peer's frame needs a round. Other input mostly waits for the
    /// next commit anyway, so the runtime may leave it unread. A bulk transfer cannot wait, since credit paces it.
    pub fn find_input_deadline(&self) -> Instant {
        if self.context.output.has_recent_bulk_frame() {
            self.context.now.instant
        } else {
            self.shards.find_next_commit_time()
        }
    }

    fn find_timer_deadline(&self) -> Instant {
        let deadline = self.next_tick_at.min(self.context.replication.poll_timeout());
        let page_deadline = self.devices.find_page_deadline(self.context.now.instant);
        let check_deadline = self.shards.find_read_check_deadline(self.context.now.instant);
        [page_deadline, check_deadline, self.shards.find_submission_deadline(), self.context.output.batch_deadline]
            .into_iter()
            .flatten()
            .fold(deadline, Instant::min)
    }

    /// Proposes the round's input and starts its WAL append, so that the disk works during the rest of the round.
    fn start_append(&mut self, now: Now) -> Result<(), NodeError> {
        self.begin_flush(now)?;
        self.route_commands()?;
        self.context.replication.start_append();
        Ok(self.handle_replication_events()?)
    }

    /// The step of [`Self::run_round`] that applies entries and builds frames. A test may call it instead.
    pub fn flush(&mut self, now: Now) -> Result<(), NodeError> {
        self.begin_flush(now)?;
        self.devices().repeat_lost_trims()?;
        self.propose_and_apply()?;
        self.propose_follow_up_commands()?;
        self.advance_logins()?;
        self.start_background_work()?;
        self.write_peer_frames();
        Ok(self.write_device_frames()?)
    }

    /// Returns the next effect of the last flush.
    pub fn poll_effect(&mut self) -> Option<Effect> {
        self.context.output.effects.pop_front()
    }

    fn begin_flush(&mut self, now: Now) -> Result<(), NodeError> {
        self.context.now = now;
        self.control.check_discard(now.instant)?;
        self.failure.take().map_or_else(|| check_feature_version(&self.context.cluster_map), |error| Err(error.into()))
    }

    /// Proposes the queued commands, and applies the entries that have committed.
    fn propose_and_apply(&mut self) -> Result<(), StorageError> {
        self.route_commands()?;
        self.handle_replication_events()?;
        self.shards().flush_replication()?;
        self.handle_replication_events()?;
        self.shards().advance_checkpoints();
        Ok(())
    }

    /// Proposes what applying has caused, such as forwards and their answers, so that it leaves in the same round.
    fn propose_follow_up_commands(&mut self) -> Result<(), StorageError> {
        self.propose_and_apply()
    }

    fn advance_logins(&mut self) -> Result<(), StorageError> {
        self.resume_loaded_waiters()?;
        self.devices().advance_checked_logins()?;
        self.handle_replication_events()
    }

    fn start_background_work(&mut self) -> Result<(), StorageError> {
        self.shards().start_record_loads()?;
        let small_ids = self.shards().start_remaining_tasks();
        if !small_ids.is_empty() {
            small_ids.into_iter().try_for_each(|shard_id| self.end_loan(shard_id))?;
            self.shards().start_queued_loads();
        }
        Ok(())
    }

    fn write_peer_frames(&mut self) {
        self.repeat_lost_messages();
        self.routing().send_probes();
        self.context.output.finish_peer_frames(self.context.now.instant);
    }

    fn write_device_frames(&mut self) -> Result<(), StorageError> {
        self.devices().advance_retirements();
        self.devices().advance_divisions();
        self.devices().close_swept_connections();
        self.devices().write_scheduled_connections()?;
        self.devices().advance_catch_up()
    }

    fn route_commands(&mut self) -> Result<(), StorageError> {
        while let Some(message) = self.context.output.local_messages.pop_front() {
            self.handle_peer_message(self.context.node_id, message);
        }
        self.reconcile_with_map();
        self.control().send_control_messages();
        self.control().advance_controller();
        self.repeat_lost_messages();
        self.devices().admit_waiting_sends()?;
        self.shards().flush_submissions();
        self.shards().start_read_checks();
        Ok(())
    }

    pub(super) fn reconcile_with_map(&mut self) {
        if self.control().adopt_new_map() {
            self.routing().update_topology();
            for shard_id in self.shards().update_destinations() {
                self.update_replica_status(shard_id);
            }
            self.context.output.effects.push_back(Effect::UpdatePeers);
        }
        self.control().run_due_reconciliation();
    }

    /// Sends again whatever is unanswered by a shard whose leader changed or reconnected.
    fn repeat_lost_messages(&mut self) {
        while let Some(key) = self.routes.pop_changed_shard() {
            self.shards().rewind_streams_to(key);
            self.devices().repeat_unanswered_commands(key);
        }
    }

    fn run_tick(&mut self) {
        let result = self.end_loans(true);
        self.record_failure(result);
        self.context.output.count_tick();
        self.devices().update_send_windows();
        self.devices().check_sending_connections();
        self.shards().sweep_routes();
        self.shards().check_streams();
        self.shards().check_backlogs();
        self.shards().send_due_position_check();
        self.shards().request_trims();
        self.shards().start_merge();
        if self.shards.is_account_check_due(self.context.now.instant) {
            let has_all_replicas = self.status().ready;
            let result = self.shards().check_restored_accounts(has_all_replicas);
            self.record_failure(result);
        }
        self.devices().check_requests();
        self.shards.reset_query_usage();
        self.shards().expire_group_waits();
        self.devices().redirect_from_unavailable_replicas();
        self.devices().shed_devices();
        self.devices().release_held_logins();
        self.devices().request_takeovers();
        self.devices().advance_migrations();
        self.shards().submit_time_entries();
        self.context.send_due_clock_readings();
        self.devices().close_expired_connections();
        self.devices.sweep_rate_limits(self.context.now.instant);
        self.devices.expire_call_offers(self.context.now.instant);
        let result = self.devices().wake_unresponsive_devices().and(self.devices().confirm_trims());
        self.record_failure(result);
        self.devices().advance_shutdown();
        self.control().run_control_timers();
    }

    /// Keeps the first error for the next flush.
    pub(super) fn record_failure(&mut self, result: Result<(), StorageError>) {
        self.failure = self.failure.take().or(result.err());
    }
}
