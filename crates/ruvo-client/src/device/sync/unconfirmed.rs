//! Follows up on the operations that were refused because their promised key cutoff was missing.

use std::collections::{BTreeMap, BTreeSet};

use ruvo_history::ConversationId;
use ruvo_protocol::{AccountId, DeviceAddress};

use super::HistorySync;
use crate::device::context::Context;
use crate::{GapCause, Result};

const STATE_NAME: &str = "unconfirmed_suppliers";

/// Each author's account with a supplier of its refused operations, and the version that its device list had then.
type Refusals = BTreeSet<(AccountId, DeviceAddress, u32)>;

/// The retired devices and conversations for which this session has opened a gap.
pub type OpenedGaps = BTreeSet<(DeviceAddress, ConversationId)>;

impl HistorySync {
    /// Opens a gap for each retired device whose operations lacked their cutoff, so that its account is asked. It is not
    /// opened again after that account's answer, which may start another exchange with the supplier.
    pub(in crate::device) fn open_unconfirmed_gaps(&mut self, context: &mut Context) -> Result<()> {
        for (device, id, supplier) in std::mem::take(&mut context.unconfirmed_devices) {
            if self.unconfirmed_gaps.insert((device, id)) || has_repairable_gap(context, device.account_id)? {
                self.open_envelope_gap(context, device, GapCause::Expiry)?;
                let version = context.directory.load_list(&context.store, device.account_id)?.version();
                let mut refusals = load_refusals(context)?;
                refusals.insert((device.account_id, supplier, version));
                context.store.save_state(STATE_NAME, &refusals)?;
                context.has_more_work = true;
            }
        }
        Ok(())
    }

    /// Asks the suppliers again once the promise may have ended: the account is deleted, or its device list has changed.
    pub(super) fn review_unconfirmed_suppliers(&mut self, context: &mut Context) -> Result<()> {
        let (old_refusals, mut refusals) = (load_refusals(context)?, Refusals::new());
        let (mut due_suppliers, mut states) = (BTreeSet::new(), BTreeMap::new());
        for account_id in BTreeSet::from_iter(old_refusals.iter().map(|refusal| refusal.0)) {
            if has_repairable_gap(context, account_id)? {
                let is_deleted = context.directory.resolve_deletion(&context.store, account_id)? == Some(true);
                states.insert(
                    account_id,
                    (is_deleted, context.directory.load_list(&context.store, account_id)?.version()),
                );
            }
        }
        for &refusal @ (account_id, supplier, version) in &old_refusals {
            match states.get(&account_id) {
                Some(&state) if state == (false, version) => _ = refusals.insert(refusal),
                Some(_) => _ = due_suppliers.insert(supplier),
                None => {}
            }
        }
        due_suppliers.into_iter().try_for_each(|supplier| self.schedule_exchange(context, supplier).map(drop))?;
        if refusals == old_refusals { Ok(()) } else { context.store.save_state(STATE_NAME, &refusals) }
    }
}

fn load_refusals(context: &Context) -> Result<Refusals> {
    Ok(context.store.load_state(STATE_NAME)?.unwrap_or_default())
}

fn has_repairable_gap(context: &Context, account_id: AccountId) -> Result<bool> {
    Ok(context.store.gaps().load_all()?.iter().any(|gap| gap.account_id == account_id && gap.cause != GapCause::Block))
}
