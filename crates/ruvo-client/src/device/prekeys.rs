//! Decides when the device publishes prekeys.

use ruvo_protocol::wire::PublishPrekeys;

use crate::Result;
use crate::crypto::identity::Identity;
use crate::store::Store;

/// What the current session knows about the relay's prekeys.
#[derive(Default)]
pub struct Prekeys {
    /// The relay's count at login, adjusted for later publications and uses.
    one_time_key_count: usize,
    /// Whether the published prekeys may need replenishing.
    must_check: bool,
    /// The one-time keys of the unanswered publication, if there is one.
    publishing_count: Option<usize>,
}

impl Prekeys {
    pub fn handle_login(&mut self, one_time_key_count: usize) {
        (self.one_time_key_count, self.must_check) = (one_time_key_count, true);
    }

    /// Records that a peer has used a one-time key.
    pub fn record_use(&mut self) {
        (self.one_time_key_count, self.must_check) = (self.one_time_key_count.saturating_sub(1), true);
    }

    pub fn rotate_fallback_key(&mut self, identity: &mut Identity, relay_time_ms: u64) {
        self.must_check |= identity.rotate_fallback_key(relay_time_ms);
    }

    /// Returns the publication that is due. It may leave only once the transaction is durable.
    pub fn poll_publication(&mut self, identity: &mut Identity, store: &Store) -> Result<Option<PublishPrekeys>> {
        if self.publishing_count.is_some() || !std::mem::take(&mut self.must_check) {
            return Ok(None);
        }
        let Some(publication) = identity.prepare_publication(self.one_time_key_count) else { return Ok(None) };
        identity.save(store)?;
        self.publishing_count = Some(publication.one_time_keys.len());
        Ok(Some(publication))
    }

    pub fn confirm_publication(&mut self, identity: &mut Identity, store: &Store) -> Result<()> {
        self.one_time_key_count += self.publishing_count.take().unwrap_or(0);
        identity.confirm_publication();
        identity.save(store)
    }
}
