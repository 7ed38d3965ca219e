//! Decides which received operations of logged groups may enter the history.
//!
//! An operation names a version of the log, and a removed member can still name one at which it was a member. The relay
//! checks each send against the sender's current record, so an operation needs that proof or a supplier that is trusted.

use std::collections::BTreeMap;

use ruvo_history::{Action, ConversationId, Header, History, HistoryError, VersionVector};
use ruvo_protocol::wire::GroupRight;
use ruvo_protocol::{AccountId, DeviceAddress, GroupAuthorization, GroupId};

use super::context::Context;
use super::decryption::ParsedOperations;
use crate::Result;
use crate::store::tables::unverified::SuppliedOperation;

/// The decisions for one batch of operations, by group, supplier, author and right.
#[derive(Default)]
pub struct GroupAdmission(BTreeMap<(ConversationId, AccountId, AccountId, GroupRight), Verdict>);

#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Admitted,
    /// It may be genuine. Its dot becomes a hole, which a current member can fill.
    Unproven,
    /// Its author was never a member of the log.
    Refused,
}

/// Returns what the relay must check for a send of the operation `header`.
pub fn find_needed_authorization(
    history: &mut History<'_>,
    Header { payload, .. }: &Header,
) -> Result<Option<GroupAuthorization>, HistoryError> {
    let Some(right) = payload.find_group_right() else { return Ok(None) };
    Ok(Some(GroupAuthorization { group_id: GroupId(history.find_log_id(payload.conversation_id)?.0), right }))
}

impl GroupAdmission {
    /// Appends the `operations` from `supplier` to `admitted`, except those that it refuses. `authorization` is that of their
    /// envelope.
    pub fn collect_operations(
        &mut self,
        context: &mut Context,
        supplier: DeviceAddress,
        operations: ParsedOperations,
        authorization: Option<GroupAuthorization>,
        admitted: &mut Vec<SuppliedOperation>,
    ) -> Result<()> {
        for operation in operations {
            let header = operation.as_ref().ok().map(|operation| &*operation.header);
            if header.map_or(Ok(true), |it| self.admit_operation(context, supplier.account_id, it, authorization))? {
                admitted.push((supplier, operation));
            }
        }
        Ok(())
    }

    fn admit_operation(
        &mut self,
        context: &mut Context,
        supplier: AccountId,
        header: &Header,
        authorization: Option<GroupAuthorization>,
    ) -> Result<bool> {
        let (id, author) = (header.payload.conversation_id, header.payload.identity.author);
        let needed = match header.payload.find_group_right() {
            None => None,
            // A log with the conversation's own ID is its only one, so the ordinary case reads nothing.
            Some(right) if authorization == Some(GroupAuthorization { group_id: GroupId(id.0), right }) => {
                authorization
            }
            Some(_) => context.history.run(&context.store, |history| find_needed_authorization(history, header))?,
        };
        if needed.is_some() && needed == authorization {
            context.group_senders.insert((id, supplier));
            return Ok(true);
        }
        let right = needed.map_or_else(|| find_right_after_import(context, header), |it| Ok(Some(it.right)))?;
        let Some(right) = right.filter(|_| ![supplier, author].contains(&context.account_id())) else {
            return Ok(true);
        };
        let key = (id, supplier, author, right);
        let verdict = self.0.get(&key).map_or_else(|| judge_supplier(context, key), |&verdict| Ok(verdict))?;
        self.0.insert(key, verdict);
        match verdict {
            Verdict::Admitted => return Ok(true),
            // The membership operations decide on an account that was removed before the import.
            Verdict::Refused if needed.is_none() => return Ok(true),
            // The author's add may be in this batch, or in the import that the envelope names.
            Verdict::Refused
                if authorization.is_some_and(|it| it.group_id.is_import()) && is_importable(context, id)? => {}
            Verdict::Unproven if !header.payload.is_membership_operation() => {}
            _ => return Ok(false),
        }
        if let Some(needed) = needed
            && has_indirect_proof(context, header, needed)?
        {
            return Ok(true);
        }
        tracing::debug!(group_id = %id, %supplier, %author, "nothing proves the author's right for a supplied operation");
        context.history.run(&context.store, |history| {
            let mut dots = VersionVector::default();
            dots.insert_dot(header.dot());
            history.add_reported_dots(id, None, &dots)?;
            // A stored header may await its content.
            Ok(history.has_header(header)? || history.precedes_damage(header)?)
        })
    }
}

/// Whether another envelope shows that the author of `header` had `authorization` when it wrote that.
fn has_indirect_proof(context: &mut Context, header: &Header, authorization: GroupAuthorization) -> Result<bool> {
    // The answer that closed a gap may have lacked an operation that another device of its author supplies later.
    let had_gap = context.store.gaps().has_closed_gap(header.payload.identity.author)?;
    let is_proven = context.history.run(&context.store, |history| {
        Ok(history.has_header(header)? || (had_gap && history.precedes_checked_operation(header)?))
    })?;
    // The relay has checked each envelope whose key is missing, so each admits one operation of its sender.
    Ok(is_proven || context.store.undecryptable().take_authorization(header.device(), authorization)?)
}

/// If `header` has the format from before logs, and its group has followed a log since the mailbox was applied, returns the right
/// that its author needs there. The relay checks no such send.
fn find_right_after_import(context: &mut Context, Header { payload, .. }: &Header) -> Result<Option<GroupRight>> {
    let right = match payload.action {
        _ if payload.authorization.is_empty() => return Ok(None),
        Action::Message | Action::Edit { .. } => GroupRight::Post,
        Action::SetState { .. } => GroupRight::WriteState,
        Action::ChangeMembers { .. } => GroupRight::Member,
        _ => return Ok(None),
    };
    let status = context.history.run(&context.store, |history| history.find_import_status(payload.conversation_id))?;
    Ok(status.filter(|status| status.is_reviewed).map(|_| right))
}

/// Whether the group `id` is from before logs.
fn is_importable(context: &mut Context, id: ConversationId) -> Result<bool> {
    context.history.run(&context.store, |it| Ok(!it.has_group_log(id)? || it.find_import_status(id)?.is_some()))
}

fn judge_supplier(
    context: &mut Context,
    (id, supplier, author, right): (ConversationId, AccountId, AccountId, GroupRight),
) -> Result<Verdict> {
    // A sender can cause the other kinds of gaps by itself.
    let gaps = context.store.gaps();
    let has_gap =
        gaps.find_latest_unbounded()?.is_some() || gaps.find(author)?.is_some() || gaps.is_unrecoverable(id)?;
    context.history.run(&context.store, |history| {
        let is_known = !history.has_unknown_members(id)? && !history.get_group_log_status(id)?.is_outdated();
        let is_trusted = history.has_current_right(id, author, right)?
            || (supplier != author && history.has_current_right(id, supplier, GroupRight::Member)?);
        Ok(if has_gap || is_trusted {
            Verdict::Admitted
        } else if is_known && !history.is_in_group_log(id, author)? {
            Verdict::Refused
        } else {
            Verdict::Unproven
        })
    })
}
