//! The TLS tickets of one device. Each node has its own ticket key, so they are kept by address.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use rustls::NamedGroup;
use rustls::client::{ClientSessionStore, Tls12ClientSessionValue, Tls13ClientSessionValue};
use rustls::pki_types::ServerName;

/// Each resumption yields a new ticket. After this long, the node must present its certificate again, so that a stolen
/// ticket key and a removed authority lose their effect.
const MAX_RESUMPTION_AGE: Duration = Duration::from_secs(12 * 60 * 60);
/// It covers the node of a redirect, the leader and the standby connection's node.
const MAX_ADDRESS_COUNT: usize = 4;

/// The tickets of one device, in memory. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct TicketCache(Arc<Mutex<Vec<Arc<TicketSlot>>>>);

/// The latest ticket that derives from one full handshake.
#[derive(Debug)]
pub(super) struct TicketSlot {
    address: String,
    /// By the wall clock, which also runs while a phone sleeps.
    created_at: SystemTime,
    ticket: Mutex<Option<Box<Tls13ClientSessionValue>>>,
}

impl TicketCache {
    /// Returns the slot of `address` if it has a ticket that may be used at `now`.
    pub(super) fn find_resumable_slot(&self, address: &str, now: SystemTime) -> Option<Arc<TicketSlot>> {
        let slot = self.0.lock().iter().find(|slot| slot.address == address)?.clone();
        let is_recent = now.duration_since(slot.created_at).is_ok_and(|age| age < MAX_RESUMPTION_AGE);
        (is_recent && slot.ticket.lock().is_some()).then_some(slot)
    }

    /// Returns an empty slot for a full handshake with `address`, which replaces its earlier one.
    pub(super) fn create_slot(&self, address: &str, now: SystemTime) -> Arc<TicketSlot> {
        self.remove_slot(address);
        let slot = Arc::new(TicketSlot { address: address.to_owned(), created_at: now, ticket: Mutex::default() });
        let mut slots = self.0.lock();
        slots.truncate(MAX_ADDRESS_COUNT - 1);
        slots.insert(0, Arc::clone(&slot));
        slot
    }

    pub(super) fn remove_slot(&self, address: &str) {
        self.0.lock().retain(|slot| slot.address != address);
    }
}

impl ClientSessionStore for TicketSlot {
    fn insert_tls13_ticket(&self, _: ServerName<'static>, ticket: Tls13ClientSessionValue) {
        *self.ticket.lock() = Some(Box::new(ticket));
    }

    fn take_tls13_ticket(&self, _: &ServerName<'static>) -> Option<Tls13ClientSessionValue> {
        self.ticket.lock().take().map(|ticket| *ticket)
    }

    // The configuration determines the key exchange group, and excludes TLS 1.2.

    fn set_kx_hint(&self, _: ServerName<'static>, _: NamedGroup) {}

    fn kx_hint(&self, _: &ServerName<'_>) -> Option<NamedGroup> {
        None
    }

    fn set_tls12_session(&self, _: ServerName<'static>, _: Tls12ClientSessionValue) {}

    fn tls12_session(&self, _: &ServerName<'_>) -> Option<Tls12ClientSessionValue> {
        None
    }

    fn remove_tls12_session(&self, _: &ServerName<'static>) {}
}
