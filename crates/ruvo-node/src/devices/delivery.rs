//! A connection's subscription: delivery within credit, catch-up from the store, `CaughtUp`, and trimming.

use std::time::Duration;

use ruvo_protocol::wire::{Ack, CaughtUp, Error, ErrorCode, HistoryPosition, Subscribe, server_message};
use ruvo_shard::format::{Trim, command};
use ruvo_shard::{MailboxReader, Page, ReadStatus};
use ruvo_storage::{Sparse, SparseBox, StorageError};

use super::connection::Session;
use super::{Devices, DevicesView};
use crate::effect::{ConnectionId, Effect, FileReader, JobOutput};
use crate::shards::{ReadWaiter, Shards};

/// How long a trim waits for other commands to share its entry. The device's own cursor decides where it resumes.
/// A busy shard has such a command within milliseconds. On a quiet one, an entry per trim would be most of its packets.
const TRIM_DELAY: Duration = Duration::from_secs(1);
/// A trim of this many envelopes is worth an entry of its own.
const MIN_URGENT_TRIM_COUNT: u64 = 256;
const URGENT_TRIM_DELAY: Duration = Duration::from_millis(50);

/// The delivery state of one connection.
#[derive(Default)]
pub struct Delivery {
    subscription: Subscription,
    /// The branch in the connection's `Welcome`, which a `Deliver` does not repeat.
    welcome_branch_id: u64,
    credit_bytes: i64,
    /// The highest sequence that the device may acknowledge.
    delivered_sequence: u64,
    acknowledged_sequence: u64,
    /// Whether [`super::unconfirmed_trims::UnconfirmedTrims`] has the connection.
    pub has_unconfirmed_trim: bool,
    checks: SparseBox<MailboxChecks>,
}

/// What a connection holds from a `Subscribe` or a `CheckMailbox` until its `CaughtUp`.
#[derive(Default, PartialEq)]
struct MailboxChecks {
    running_check: Option<MailboxCheck>,
    /// The latest `check_id` that arrived after `running_check` started.
    next_check_id: Option<u64>,
    /// Sent once its sequence has been delivered.
    caught_up: Option<CaughtUp>,
}

impl Sparse for MailboxChecks {
    const EMPTY: &Self = &Self { running_check: None, next_check_id: None, caught_up: None };

    fn is_empty(&self) -> bool {
        self == Self::EMPTY
    }
}

/// A read-index check in progress.
#[derive(Clone, Copy, PartialEq)]
enum MailboxCheck {
    Requested {
        check_id: u64,
    },
    /// `ResyncRequired` ended the subscription, so the device expects no answer.
    Cancelled,
}

#[derive(Default)]
enum Subscription {
    #[default]
    None,
    /// Waits for the read-index check.
    Requested(Box<Subscribe>),
    Active(MailboxReader),
}

impl Delivery {
    pub fn has_running_check(&self) -> bool {
        self.checks.running_check.is_some()
    }
}

impl Session {
    /// Whether the device has acknowledged more than its shard has trimmed.
    pub fn has_unapplied_trim(&self, shards: &mut Shards) -> Result<bool, StorageError> {
        Ok(self.load_device(shards)?.mailbox.applied_trim_sequence() < self.delivery.acknowledged_sequence)
    }
}

impl Devices {
    pub fn record_round_time(&mut self, round_time: Duration) {
        self.catch_up.record_round_time(round_time);
    }

    /// Keeps a page that was read from the store until the end of the round.
    pub fn add_page(&mut self, connection_id: ConnectionId, page: Page) {
        self.catch_up.add_page(connection_id, page);
    }
}

impl DevicesView<'_> {
    pub(super) fn handle_subscribe(&mut self, connection_id: ConnectionId, subscribe: Subscribe) -> Result<(), Error> {
        let Some(session) = self.state.connections.get_session(connection_id) else { return Ok(()) };
        if !matches!(session.delivery.subscription, Subscription::None) {
            return Err(Error::new(ErrorCode::Malformed, "the connection is already subscribed"));
        }
        session.delivery.request_subscription(subscribe);
        self.handle_check_mailbox(connection_id, 0);
        Ok(())
    }

    /// Subscribes at once, since the login has just had a read-index check.
    pub(super) fn subscribe_at_login(
        &mut self,
        connection_id: ConnectionId,
        subscribe: Subscribe,
    ) -> Result<(), StorageError> {
        if let Some(session) = self.state.connections.get_session(connection_id) {
            session.delivery.request_subscription(subscribe);
            session.delivery.checks.running_check = Some(MailboxCheck::Requested { check_id: 0 });
        }
        self.complete_mailbox_check(connection_id)
    }

    pub(super) fn handle_check_mailbox(&mut self, connection_id: ConnectionId, check_id: u64) {
        let Some(Session { shard_id, delivery, .. }) = self.state.connections.get_session(connection_id) else {
            return;
        };
        if matches!(delivery.subscription, Subscription::None) {
            // The device sent it before it received `ResyncRequired`.
        } else if delivery.checks.running_check.is_some() {
            delivery.checks.next_check_id = Some(check_id);
        } else {
            delivery.checks.running_check = Some(MailboxCheck::Requested { check_id });
            let shard_id = *shard_id;
            self.shards.request_read_check(shard_id, ReadWaiter::Mailbox(connection_id));
        }
    }

    pub fn complete_mailbox_check(&mut self, connection_id: ConnectionId) -> Result<(), StorageError> {
        let Some(session) = self.state.connections.get_session(connection_id) else { return Ok(()) };
        let shard = self.shards.get_shard_mut(session.shard_id);
        let delivery = &mut session.delivery;
        let (check, next_check_id) = (delivery.checks.running_check.take(), delivery.checks.next_check_id.take());
        if let Some(MailboxCheck::Requested { check_id }) = check {
            if let Subscription::Requested(subscribe) = &delivery.subscription {
                match shard.open_reader(
                    session.device,
                    self.context.cluster_map.cluster_id,
                    subscribe.cursor.as_ref(),
                )? {
                    Ok(reader) => {
                        delivery.delivered_sequence = reader.delivered_sequence();
                        delivery.acknowledged_sequence = reader.delivered_sequence();
                        delivery.subscription = Subscription::Active(reader);
                    }
                    Err(resync) => {
                        delivery.subscription = Subscription::None;
                        self.context.counters.resync_required_count += 1;
                        self.state
                            .connections
                            .queue_message(connection_id, server_message::Kind::ResyncRequired(resync));
                        return Ok(());
                    }
                }
            }
            let device = session.load_device(self.shards)?;
            session.delivery.checks.caught_up = Some(CaughtUp { sequence: device.mailbox.last_sequence(), check_id });
            if device.push_token.is_some() {
                self.context.output.effects.push_back(Effect::CancelWakeUp { device: session.device });
            }
            self.state.connections.schedule_write(connection_id);
            self.resubmit_trim(connection_id)?;
        }
        if let Some(check_id) = next_check_id {
            self.handle_check_mailbox(connection_id, check_id);
        }
        Ok(())
    }

    pub(super) fn handle_ack(&mut self, connection_id: ConnectionId, ack: Ack) -> Result<(), Error> {
        let Some(Session { delivery, .. }) = self.state.connections.get_session(connection_id) else { return Ok(()) };
        if ack.sequence > delivery.delivered_sequence && matches!(delivery.subscription, Subscription::Active(_)) {
            let message =
                format!("sequence {} exceeds the delivered sequence {}", ack.sequence, delivery.delivered_sequence);
            return Err(Error::new(ErrorCode::Malformed, message));
        }
        let was_starved = delivery.credit_bytes <= 0;
        delivery.credit_bytes = delivery.credit_bytes.saturating_add_unsigned(ack.credit_bytes);
        if (delivery.acknowledged_sequence + 1..=delivery.delivered_sequence).contains(&ack.sequence) {
            let trim_count = ack.sequence - std::mem::replace(&mut delivery.acknowledged_sequence, ack.sequence);
            let delay = if trim_count >= MIN_URGENT_TRIM_COUNT { URGENT_TRIM_DELAY } else { TRIM_DELAY };
            self.submit_trim(connection_id, delay);
        }
        if was_starved {
            self.state.connections.schedule_write(connection_id);
        }
        Ok(())
    }

    /// Submits the connection's acknowledged sequence, unless the shard has applied it.
    pub(super) fn resubmit_trim(&mut self, connection_id: ConnectionId) -> Result<(), StorageError> {
        let Some(session) = self.state.connections.get_session(connection_id) else { return Ok(()) };
        if session.has_unapplied_trim(self.shards)? {
            self.submit_trim(connection_id, TRIM_DELAY);
        }
        Ok(())
    }

    /// Adds to the connection's frame the envelopes that are in memory.
    pub(super) fn write_deliveries(&mut self, connection_id: ConnectionId) -> Result<(), StorageError> {
        self.write_envelopes(connection_id, None)
    }

    /// Writes the pages that were read, and starts reading the next ones. It follows the live traffic of a round.
    pub fn advance_catch_up(&mut self) -> Result<(), StorageError> {
        for (connection_id, page) in self.state.catch_up.take_pages() {
            self.state.catch_up.finish_page_read(connection_id);
            if self.state.connections.by_id.get(&connection_id).is_some_and(|connection| !connection.is_blocked) {
                self.write_envelopes(connection_id, Some(page))?;
                self.context.output.finish_device_frame(connection_id);
            }
        }
        for (connection_id, page_factor) in self.state.catch_up.start_page_reads(self.context.now.instant) {
            let Some(Session {
                shard_id,
                delivery: Delivery { subscription: Subscription::Active(reader), credit_bytes, .. },
                ..
            }) = self.state.connections.get_session(connection_id)
            else {
                self.state.catch_up.finish_page_read(connection_id);
                continue;
            };
            let max_bytes = (self.context.options.page_bytes * page_factor).min((*credit_bytes).max(1) as usize);
            let read = self.shards.get_replica(*shard_id).shard().prepare_page_read(reader, max_bytes);
            let read = move || Ok(JobOutput::Page { connection_id, page: read.run()? });
            let effect = Effect::new_file_read(*shard_id, FileReader::Connection(connection_id), read);
            self.context.output.effects.push_back(effect);
        }
        Ok(())
    }

    /// Ends the read of a page that is damaged on this replica. The device continues on another one.
    pub fn fail_page_read(&mut self, connection_id: ConnectionId) {
        self.state.catch_up.finish_page_read(connection_id);
        self.redirect_to_other_replica(connection_id);
    }

    fn write_envelopes(&mut self, connection_id: ConnectionId, page: Option<Page>) -> Result<(), StorageError> {
        let Some(session) = self.state.connections.get_session(connection_id) else { return Ok(()) };
        let shard = self.shards.get_shard_mut(session.shard_id);
        let delivery = &mut session.delivery;
        let Subscription::Active(reader) = &mut delivery.subscription else { return Ok(()) };
        // A page is written whole, so that none of it is read twice.
        let max_bytes = self.context.options.page_bytes + page.as_ref().map_or(0, Page::size_bytes);
        let mut written_bytes = 0;
        let status = shard.read_mailbox(reader, page, |envelope| {
            let has_capacity = delivery.credit_bytes > 0 && written_bytes < max_bytes;
            if has_capacity {
                delivery.credit_bytes -= envelope.credit_bytes() as i64;
                written_bytes = self.context.output.write_envelope(envelope);
            }
            has_capacity
        })?;
        let position = shard.history_position().map(|position| match position.branch_id {
            branch_id if branch_id == delivery.welcome_branch_id => HistoryPosition { branch_id: 0, ..position },
            _ => position,
        });
        self.context.output.finish_deliver(delivery.delivered_sequence + 1, position);
        self.context.counters.delivered_envelope_count += reader.delivered_sequence() - delivery.delivered_sequence;
        delivery.delivered_sequence = reader.delivered_sequence();

        if let ReadStatus::Resync(resync) = status {
            delivery.cancel_subscription();
            self.context.counters.resync_required_count += 1;
            self.context.output.write_device_message(connection_id, server_message::Kind::ResyncRequired(resync));
            return Ok(());
        }
        if let Some(caught_up) =
            delivery.checks.caught_up.filter(|caught_up| caught_up.sequence <= delivery.delivered_sequence)
        {
            delivery.checks.caught_up = None;
            delivery.checks.free_if_empty();
            let caught_up = CaughtUp { sequence: delivery.delivered_sequence, ..caught_up };
            self.context.output.write_device_message(connection_id, server_message::Kind::CaughtUp(caught_up));
        }
        match status {
            _ if delivery.credit_bytes <= 0 => {}
            ReadStatus::Declined => drop(self.state.connections.schedule_write(connection_id)),
            ReadStatus::PageRequired { last_sequence } => {
                let has_live_traffic =
                    delivery.checks.caught_up.is_none_or(|caught_up| caught_up.sequence < last_sequence);
                let (remaining_count, now) = (last_sequence - delivery.delivered_sequence, self.context.now.instant);
                self.state.catch_up.request_page(connection_id, remaining_count, has_live_traffic, now);
            }
            _ => {}
        }
        Ok(())
    }

    fn submit_trim(&mut self, connection_id: ConnectionId, delay: Duration) {
        let Some(session) = self.state.connections.get_session(connection_id) else { return };
        if !std::mem::replace(&mut session.delivery.has_unconfirmed_trim, true) {
            self.state.unconfirmed_trims.insert(connection_id, session.device.account_id, self.context.now.instant);
        }
        let replica = self.shards.get_replica(session.shard_id);
        let (epoch, sequence) = (replica.shard().epoch(), session.delivery.acknowledged_sequence);
        let trim = Trim {
            origin: Some(session.build_origin()),
            epoch,
            sequence,
            position: replica.shard().history_position(),
        };
        self.shards.submit_command(
            replica.get_route_key(),
            command::Kind::Trim(trim),
            self.context.now.instant + delay,
        );
    }
}

impl Delivery {
    pub fn new(welcome_position: Option<HistoryPosition>) -> Self {
        Self { welcome_branch_id: welcome_position.unwrap_or_default().branch_id, ..Self::default() }
    }

    /// Lets the subscription continue after its shard was loaded anew.
    pub fn forget_log_addresses(&mut self) {
        if let Subscription::Active(reader) = &mut self.subscription {
            reader.forget_log_addresses();
        }
    }

    fn request_subscription(&mut self, subscribe: Subscribe) {
        self.credit_bytes = 0_i64.saturating_add_unsigned(subscribe.credit_bytes);
        self.subscription = Subscription::Requested(Box::new(subscribe));
    }

    fn cancel_subscription(&mut self) {
        self.subscription = Subscription::None;
        self.checks.running_check = self.checks.running_check.map(|_| MailboxCheck::Cancelled);
        (self.checks.next_check_id, self.checks.caught_up) = (None, None);
    }
}
