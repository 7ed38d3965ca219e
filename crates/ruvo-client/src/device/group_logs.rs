//! Keeps the logs of logged groups equal to the relay's: it lists the account's heads, fetches the missing entries, gives
//! back those that the relay has lost, and appends own ones. It calls no other component.

mod heads;

use std::collections::{BTreeMap, BTreeSet};

use heads::HeadListing;
use ruvo_history::{ConversationId, GroupLogStatus};
use ruvo_protocol::wire::{
    self, AppendGroupLog, GetGroupLog, GroupEntry, GroupHead, GroupHeadChanged, GroupLogPage, GroupPosition,
    ResendGroupHead, request, response,
};
use web_time::{Duration, Instant};

use super::context::Context;
use super::uplink::{GroupRequest, Purpose, Uplink};
use crate::{Error, Result};

/// How long sync waits for a group's missing entries. It exceeds a failover.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// The delay of another fetch, if the group's shard lacks entries that a head names.
const RETRY_DELAY: Duration = Duration::from_secs(10);

type Response = Result<Option<response::Kind>, wire::Error>;

/// The requests of one session. A new one starts again from the stored cursor of the heads.
#[derive(Default)]
pub struct GroupLogs {
    heads: HeadListing,
    logs: BTreeMap<ConversationId, LogState>,
    /// The groups for which a fetch is due, each with the earliest time of it.
    due_fetches: BTreeMap<ConversationId, Option<Instant>>,
    /// The groups whose logs may lack entries, each with the time until which sync waits for them.
    outdated_groups: BTreeMap<ConversationId, Instant>,
    /// The groups whose head the home shard may have lost.
    unconfirmed_heads: BTreeSet<ConversationId>,
}

/// What the session knows of one group's shard.
#[derive(Default)]
struct LogState {
    /// Whether a fetch or an append is unanswered.
    is_busy: bool,
    /// The shard's epoch, and the ID of the first check of the heads after it was read.
    epoch: Option<(u64, u64)>,
    delivered_version: u64,
    awaited_version: u64,
    append: Option<Append>,
    /// Whether its last answer lacked entries that the account's head names, or the relay seems to have lost that head.
    has_lost_data: bool,
}

/// The last entry that the session has tried to append.
struct Append {
    entry: GroupEntry,
    /// The stored log and the epoch at that time.
    base: (GroupPosition, u64),
    refusal: Option<wire::Error>,
}

/// Whether an own entry can be appended.
pub enum Readiness {
    Waiting,
    Ready,
    /// The relay has refused the last one, and nothing has changed since.
    Refused(wire::Error),
}

impl GroupLogs {
    /// `group_sequence` is that of the `Welcome`.
    pub fn handle_login(&mut self, context: &Context, group_sequence: Option<u64>) -> Result<()> {
        self.heads.handle_login(&context.store, group_sequence)
    }

    /// Makes the next session compare every log with the relay's, which may have lost heads and entries.
    pub fn invalidate_heads(context: &Context) -> Result<()> {
        heads::delete_cursor(&context.store)
    }

    /// Returns the ID of a check of the heads that has not started yet.
    pub fn request_head_check(&mut self) -> u64 {
        self.heads.request_check()
    }

    /// Returns the last check whose heads are stored, or `None` until those of the last login are.
    pub fn find_passed_check_id(&self) -> Option<u64> {
        self.heads.find_passed_check_id()
    }

    /// Whether the device knows the members of all of its groups, apart from those whose shard does not answer.
    pub fn is_settled(&self, now: Instant) -> bool {
        self.find_passed_check_id().is_some() && self.outdated_groups.values().all(|&deadline| deadline <= now)
    }

    pub fn has_lost_data(&self, id: ConversationId) -> bool {
        self.logs.get(&id).is_some_and(|log| log.has_lost_data)
    }

    /// Returns when a fetch is due or stops delaying sync.
    pub fn poll_timeout(&self, now: Instant) -> Option<Instant> {
        self.due_fetches.values().flatten().chain(self.outdated_groups.values()).copied().filter(|&it| it > now).min()
    }

    /// Fetches the entries of the group `id` that the device may lack.
    pub fn refresh_log(&mut self, id: ConversationId, now: Instant) {
        self.due_fetches.insert(id, None);
        self.outdated_groups.entry(id).or_insert(now + FETCH_TIMEOUT);
    }

    /// Returns whether every member's home shard has the entry `version` of the group `id`, and otherwise asks for that.
    pub fn await_delivery(&mut self, id: ConversationId, version: u64) -> bool {
        let log = self.logs.entry(id).or_default();
        if log.delivered_version < version && !log.is_busy {
            log.awaited_version = log.awaited_version.max(version);
            self.due_fetches.entry(id).or_default();
        }
        log.delivered_version >= version
    }

    /// Waits for the account's head of the group `id` to reach `version`, and asks for it again if the relay has delivered that.
    pub fn await_head(&mut self, context: &Context, uplink: &mut Uplink<'_>, id: ConversationId, version: u64) {
        if self.await_delivery(id, version)
            && !std::mem::replace(&mut self.logs.entry(id).or_default().has_lost_data, true)
        {
            request_own_head(context, uplink, id);
        }
    }

    /// Returns whether an entry can follow the stored log of the group `id`, and otherwise requests what that needs.
    pub fn prepare_append(&mut self, context: &mut Context, id: ConversationId) -> Result<Readiness> {
        let (status, log) = (load_status(context, id)?, self.logs.entry(id).or_default());
        if log.is_busy || status.is_outdated() || self.outdated_groups.contains_key(&id) {
            return Ok(Readiness::Waiting);
        }
        let epoch = match log.epoch {
            Some((_, check_id)) if self.heads.find_passed_check_id() < Some(check_id) => return Ok(Readiness::Waiting),
            Some((epoch, _)) => epoch,
            None if status.position.version == 0 => 0,
            None => {
                self.due_fetches.entry(id).or_default();
                return Ok(Readiness::Waiting);
            }
        };
        let is_unchanged = |it: &Append| it.base.0 == status.position && (it.base.1 == epoch || it.base.0.version == 0);
        Ok(log
            .append
            .take()
            .filter(is_unchanged)
            .and_then(|it| it.refusal)
            .map_or(Readiness::Ready, Readiness::Refused))
    }

    /// Sends `entry`, after [`Readiness::Ready`].
    pub fn append_entry(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        id: ConversationId,
        entry: GroupEntry,
    ) -> Result<()> {
        let log = self.logs.entry(id).or_default();
        let epoch = log.epoch.map_or(0, |(epoch, _)| epoch);
        let request =
            AppendGroupLog { group_id: id.to_bytes(), entry: Some(entry.clone()), epoch, repaired_position: None };
        (log.is_busy, log.append) =
            (true, Some(Append { entry, base: (load_status(context, id)?.position, epoch), refusal: None }));
        uplink.send_request(request::Kind::AppendGroupLog(request), Purpose::Group(GroupRequest::Append(id)));
        uplink.require_durability();
        Ok(())
    }

    pub fn send_requests(&mut self, context: &mut Context, uplink: &mut Uplink<'_>, now: Instant) -> Result<()> {
        self.heads.send_request(uplink);
        let logs = &mut self.logs;
        let is_due = |id: &ConversationId, due_at: &mut Option<Instant>| {
            *due_at <= Some(now) && logs.get(id).is_none_or(|log| !log.is_busy)
        };
        for (id, _) in self.due_fetches.extract_if(.., is_due).collect::<Vec<_>>() {
            let (known_version, log) = (load_status(context, id)?.position.version, logs.entry(id).or_default());
            let request = GetGroupLog { group_id: id.to_bytes(), known_version, awaited_version: log.awaited_version };
            uplink.send_request(request::Kind::GetGroupLog(request), Purpose::Group(GroupRequest::Fetch(id)));
            log.is_busy = true;
        }
        if self.outdated_groups.is_empty() && self.unconfirmed_heads.is_empty() {
            self.heads.save_cursor(&context.store)?;
        }
        Ok(())
    }

    pub fn handle_head_change(&mut self, context: &mut Context, change: GroupHeadChanged, now: Instant) -> Result<()> {
        change.head.map_or(Ok(()), |head| self.store_head(context, &head, change.entry, now))
    }

    pub fn handle_response(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        request: GroupRequest,
        response: Response,
        now: Instant,
    ) -> Result<()> {
        if let GroupRequest::Fetch(id) | GroupRequest::Append(id) | GroupRequest::Repair(id) = request {
            self.logs.entry(id).or_default().is_busy = false;
        }
        match (request, response) {
            (GroupRequest::ListHeads, Ok(Some(response::Kind::GroupHeads(page)))) => {
                self.handle_heads(context, page, now)
            }
            (GroupRequest::Fetch(id), Ok(Some(response::Kind::GroupLog(page)))) => {
                self.handle_page(context, uplink, id, page, now)
            }
            (GroupRequest::Append(id), response) => self.handle_append(context, id, response, now),
            (GroupRequest::Repair(id), Err(error)) if error.code() != wire::ErrorCode::GroupLogConflict => {
                tracing::warn!(group_id = %id, %error, "the relay refuses a lost entry of a group's log");
                self.logs.entry(id).or_default().has_lost_data = true;
                self.end_fetch(id);
                Ok(())
            }
            (GroupRequest::Repair(id), _) => {
                self.refresh_log(id, now);
                Ok(())
            }
            (GroupRequest::ResendHead, _) => Ok(()),
            // Any sender can cause a fetch, so its failure must not end the session.
            (GroupRequest::Fetch(id), response) => {
                tracing::debug!(group_id = %id, ?response, "cannot fetch a group's log");
                if has_log(context, id)? {
                    self.retry_fetch(id, now)
                } else {
                    self.end_fetch(id)
                }
                Ok(())
            }
            // The cluster has no logs before feature version 4.
            (GroupRequest::ListHeads, Err(error)) if is_unsupported(&error) => {
                self.handle_heads(context, Default::default(), now)
            }
            (_, Err(error)) => Err(error.into()),
            (_, Ok(_)) => Err(Error::InvalidResponse { name: "answer about a group" }),
        }
    }

    fn handle_heads(&mut self, context: &mut Context, page: wire::GroupHeads, now: Instant) -> Result<()> {
        let mut stored_ids = Vec::new();
        if self.heads.add_page(&page) {
            stored_ids = context.history.run(&context.store, |history| {
                let ids = history.list_logged_groups()?;
                ids.iter().try_for_each(|&id| history.set_group_head(id, &GroupHead::default())).map(|()| ids)
            })?;
        }
        page.heads.iter().try_for_each(|head| self.store_head(context, head, None, now))?;
        for id in stored_ids {
            let status = load_status(context, id)?;
            if status.head.position.as_ref() != Some(&status.position) {
                self.unconfirmed_heads.insert(id);
                self.refresh_log(id, now);
            }
        }
        Ok(())
    }

    /// Stores `head` unless a later one is stored. `entry` is the one at its position.
    fn store_head(
        &mut self,
        context: &mut Context,
        head: &GroupHead,
        entry: Option<GroupEntry>,
        now: Instant,
    ) -> Result<()> {
        let Some(id) = ConversationId::try_from(&head.group_id[..]).ok().filter(|id| id.is_group()) else {
            return Ok(());
        };
        let status = load_status(context, id)?;
        if head.sequence >= status.head.sequence {
            context.history.run(&context.store, |history| history.set_group_head(id, head))?;
        }
        if let Some(entry) = entry.filter(|it| head.position.as_ref() == Some(&it.compute_position(&status.position))) {
            store_entries(context, id, &[entry])?;
        }
        if load_status(context, id)?.is_outdated() {
            self.refresh_log(id, now);
        }
        Ok(())
    }

    fn handle_append(
        &mut self,
        context: &mut Context,
        id: ConversationId,
        response: Response,
        now: Instant,
    ) -> Result<()> {
        let position = load_status(context, id)?.position;
        let Some(append) = self.logs.entry(id).or_default().append.as_mut() else { return Ok(()) };
        let new_position = match response {
            Ok(Some(response::Kind::AppendedGroupEntry(appended))) => appended.position.unwrap_or_default(),
            Ok(_) => return Err(Error::InvalidResponse { name: "position of a group's entry" }),
            Err(error) => {
                append.refusal = Some(error);
                self.refresh_log(id, now);
                return Ok(());
            }
        };
        if new_position == append.entry.compute_position(&position) {
            store_entries(context, id, std::slice::from_ref(&append.entry))?;
        } else if new_position.version > position.version {
            self.refresh_log(id, now);
        }
        Ok(())
    }

    fn handle_page(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        id: ConversationId,
        page: GroupLogPage,
        now: Instant,
    ) -> Result<()> {
        let (start, relay_head) = (page.start.unwrap_or_default(), page.head.unwrap_or_default());
        let log = self.logs.entry(id).or_default();
        if log.epoch.is_none_or(|(epoch, _)| epoch != page.epoch) {
            log.epoch = Some((page.epoch, self.heads.request_check()));
        }
        let old_version = load_status(context, id)?.position.version;
        if context.history.run(&context.store, |history| history.find_group_position(id, start.version))?.as_ref()
            != Some(&start)
        {
            tracing::warn!(group_id = %id, "the relay's log of a group has forked from the stored one");
            self.retry_fetch(id, now);
            return Ok(());
        }
        (log.delivered_version, log.has_lost_data) = (page.delivered_version, false);
        let new_entries = page.entries.get((old_version - start.version) as usize..).unwrap_or_default();
        store_entries(context, id, new_entries)?;
        let status = load_status(context, id)?;
        if relay_head.version < status.position.version && self.repair_log(context, uplink, id, relay_head.clone())? {
            return Ok(());
        } else if status.position.version > old_version
            && (status.position.version < relay_head.version || status.is_outdated())
        {
            self.due_fetches.insert(id, None);
            return Ok(());
        } else if status.is_outdated() {
            self.retry_fetch(id, now);
            return Ok(());
        }
        if self.unconfirmed_heads.contains(&id) && status.head.version() < status.position.version {
            request_own_head(context, uplink, id);
        }
        self.end_fetch(id);
        Ok(())
    }

    /// Gives back the entry after `relay_head`, and returns whether the device has that. The relay ignores one that it has.
    fn repair_log(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        id: ConversationId,
        relay_head: GroupPosition,
    ) -> Result<bool> {
        let entry =
            context.history.run(&context.store, |history| history.find_group_entry(id, relay_head.version + 1))?;
        let Some(entry) = entry else { return Ok(false) };
        let request = AppendGroupLog {
            group_id: id.to_bytes(),
            entry: Some(entry),
            epoch: 0,
            repaired_position: Some(relay_head),
        };
        uplink.send_request(request::Kind::AppendGroupLog(request), Purpose::Group(GroupRequest::Repair(id)));
        self.logs.entry(id).or_default().is_busy = true;
        Ok(true)
    }

    /// Fetches the log of the group `id` again later. Sync does not wait for that.
    fn retry_fetch(&mut self, id: ConversationId, now: Instant) {
        self.due_fetches.entry(id).or_insert(Some(now + RETRY_DELAY));
        self.outdated_groups.insert(id, now);
        self.logs.entry(id).or_default().has_lost_data = true;
    }

    /// Stops waiting for the log of the group `id`, unless another fetch has become due meanwhile.
    fn end_fetch(&mut self, id: ConversationId) {
        self.unconfirmed_heads.remove(&id);
        if self.due_fetches.get(&id) != Some(&None) {
            self.outdated_groups.remove(&id);
        }
    }
}

pub fn load_status(context: &mut Context, id: ConversationId) -> Result<GroupLogStatus> {
    context.history.run(&context.store, |history| Ok(history.get_group_log_status(id)?))
}

/// Whether `id` is known to be a logged group.
pub fn has_log(context: &mut Context, id: ConversationId) -> Result<bool> {
    Ok(id.is_group() && context.history.run(&context.store, |history| Ok(history.has_group_log(id)?))?)
}

fn request_own_head(context: &Context, uplink: &mut Uplink<'_>, id: ConversationId) {
    let request = ResendGroupHead { group_id: id.to_bytes(), account_id: context.account_id().to_bytes() };
    uplink.send_request(request::Kind::ResendGroupHead(request), Purpose::Group(GroupRequest::ResendHead));
}

fn store_entries(context: &mut Context, id: ConversationId, entries: &[GroupEntry]) -> Result<()> {
    if !entries.is_empty()
        && let Some(error) = context.history.run(&context.store, |history| history.append_group_entries(id, entries))?
    {
        tracing::warn!(group_id = %id, %error, "the relay sent an invalid entry of a group's log");
    }
    Ok(())
}

/// A node of an earlier version does not know the request.
fn is_unsupported(error: &wire::Error) -> bool {
    matches!(error.code(), wire::ErrorCode::UnsupportedVersion | wire::ErrorCode::Malformed)
}
