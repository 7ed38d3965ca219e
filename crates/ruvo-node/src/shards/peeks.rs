//! Answers `PeekEnvelope` and `ListMailboxSenders` on the shard's leader, and reads the store outside the event loop.

use ruvo_protocol::wire::{Error, ErrorCode, MailboxSenders, PeekEnvelope, response};
use ruvo_protocol::{DeviceAddress, ShardId};
use ruvo_shard::{Page, PeekStatus, SenderScan};
use ruvo_storage::StorageError;

use super::ShardsView;
use crate::effect::{Effect, FileReader, JobOutput, PendingPeek, QuerySource};

/// The peeks and scans of senders that wait for the store. Each holds at most 256 headers or 256 KiB of envelopes, and a page.
const MAX_READING_PEEK_COUNT: usize = 8;
/// What counts toward the budget of queries: an envelope that a peek skips, and a scan of senders.
const SKIPPED_ENVELOPE_BYTES: usize = 8;
const SENDER_SCAN_BYTES: usize = 256 << 10;

impl ShardsView<'_> {
    pub(super) fn start_peek(
        &mut self,
        shard_id: ShardId,
        source: QuerySource,
        device: DeviceAddress,
        request: PeekEnvelope,
    ) -> Result<(), StorageError> {
        let peek = self.state.replicas[&shard_id].shard.start_peek(device, request);
        self.advance_peek(Box::new(PendingPeek { source, peek }), None)
    }

    pub fn advance_peek(&mut self, mut pending: Box<PendingPeek>, page: Option<Page>) -> Result<(), StorageError> {
        self.state.reading_peek_count -= usize::from(page.is_some());
        // Without a leader here, the requesting node repeats the request.
        let Some(shard_id) = self.state.find_led_shard(pending.peek.device().account_id.shard_hash()) else {
            return Ok(());
        };
        let status = self.state.get_replica_mut(shard_id).shard.advance_peek(&mut pending.peek, page)?;
        let skipped_bytes = pending.peek.later_envelope_count() as usize * SKIPPED_ENVELOPE_BYTES;
        self.state.query_usage.record_read(pending.source.account_id, skipped_bytes);
        let kind = match status {
            PeekStatus::Completed(Ok(peeked)) => response::Kind::PeekedEnvelopes(peeked),
            PeekStatus::Completed(Err(error)) => response::Kind::Error(error),
            PeekStatus::PageRequired(_) if self.state.reading_peek_count == MAX_READING_PEEK_COUNT => {
                build_overload_error()
            }
            PeekStatus::PageRequired(read) => {
                self.state.reading_peek_count += 1;
                let reader = FileReader::Query(pending.source);
                let read = || Ok(JobOutput::PeekPage { pending, page: read.run()? });
                self.context.output.effects.push_back(Effect::new_file_read(shard_id, reader, read));
                return Ok(());
            }
        };
        self.send_query_response(pending.source, Some(kind));
        Ok(())
    }

    pub(super) fn start_sender_scan(
        &mut self,
        shard_id: ShardId,
        source: QuerySource,
        scan: Result<SenderScan, Error>,
    ) {
        match scan {
            _ if self.state.reading_peek_count == MAX_READING_PEEK_COUNT => {
                self.send_query_response(source, Some(build_overload_error()));
            }
            Err(error) => self.send_query_response(source, Some(response::Kind::Error(error))),
            Ok(scan) => {
                self.state.query_usage.record_read(source.account_id, SENDER_SCAN_BYTES);
                self.state.reading_peek_count += 1;
                let read = move || Ok(JobOutput::MailboxSenders { source, senders: scan.run()? });
                self.context.output.effects.push_back(Effect::new_file_read(shard_id, FileReader::Query(source), read));
            }
        }
    }

    /// Answers a peek or a scan of senders that has read a damaged run.
    pub fn fail_mailbox_query(&mut self, source: QuerySource) {
        self.state.reading_peek_count -= 1;
        let error = Error::new(ErrorCode::Unavailable, "this replica's copy of the mailbox is damaged");
        self.send_query_response(source, Some(response::Kind::Error(error)));
    }

    pub fn complete_sender_scan(&mut self, source: QuerySource, senders: MailboxSenders) {
        self.state.reading_peek_count -= 1;
        self.send_query_response(source, Some(response::Kind::MailboxSenders(senders)));
    }
}

fn build_overload_error() -> response::Kind {
    response::Kind::Error(Error::new(ErrorCode::Overloaded, "too many reads of mailboxes wait for the store"))
}
