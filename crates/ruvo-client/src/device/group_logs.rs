//! Keeps the logs of logged groups equal to the relay's: it lists the account's heads, fetches the missing entries, gives
//! back those that the relay has lost, follows it after a fork, and appends own ones. It calls no other component.
//!
//! An ID here is that of a log, which for an imported group is [`find_log_id`].

mod heads;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use heads::HeadListing;
use ruvo_history::{ConversationId, GroupLogStatus, History};
use ruvo_protocol::wire::{
    self, AppendGroupLog, ErrorCode, GetGroupLog, GroupEntry, GroupHead, GroupHeadChanged, GroupLogPage, GroupPosition,
    GroupRight, ResendGroupHead, request, response,
};
use ruvo_protocol::{AccountId, GroupId};
use web_time::{Duration, Instant};

use super::context::Context;
use super::uplink::{GroupRequest, Purpose, Uplink};
use crate::{Error, Result};

/// How long sync waits for a group's missing entries. It exceeds a failover.
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// The first delay of another fetch, if the group's shard lacks entries that a head names. It doubles up to the second.
const MIN_RETRY_DELAY: Duration = Duration::from_secs(10);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(600);
/// How long the members have to give those entries back. The device then continues without them.
const LOST_HEAD_TIMEOUT_MS: u64 = 3_600_000;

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
    /// The groups whose head may not show the end of the relay's log, because either shard may have lost data.
    unconfirmed_heads: BTreeSet<ConversationId>,
    /// The former members whose heads the session has requested again.
    resent_heads: BTreeSet<(ConversationId, AccountId)>,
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
    /// Whether the relay has lost the group's creation, and refuses it from this account.
    is_unrepairable: bool,
    retry_delay: Duration,
    /// While a fork is searched: a version at which both logs are equal, and a later one at which they differ.
    fork_range: Option<Range<u64>>,
    /// The version that the unanswered repair follows.
    repaired_version: u64,
    /// The end of the stored log, if repairs have shown that the relay has it in this epoch.
    repaired_position: Option<GroupPosition>,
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
        self.find_passed_check_id().is_some() && self.list_fetched_log_ids(now).next().is_none()
    }

    /// Returns the logs that may lack entries, and whose shards still have time to answer.
    pub fn list_fetched_log_ids(&self, now: Instant) -> impl Iterator<Item = GroupId> {
        self.outdated_groups.iter().filter(move |entry| *entry.1 > now).map(|(id, _)| GroupId(id.0))
    }

    /// Whether the stored log of the group `id` must be compared with the relay's, although it may have the head's entry.
    pub fn is_unconfirmed(&self, id: ConversationId) -> bool {
        self.unconfirmed_heads.contains(&id)
    }

    /// Whether the log of any import may lack entries that the relay has. With `deadline`, only those count whose shard still has
    /// time to answer then.
    pub fn is_fetching_import(&self, deadline: Option<Instant>) -> bool {
        let is_awaited =
            |id: &ConversationId| self.outdated_groups.get(id).copied() > deadline && !self.has_lost_data(*id);
        self.unconfirmed_heads.iter().any(|id| id.is_import_log() && is_awaited(id))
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
        if log.delivered_version < version && !log.is_busy && !log.is_unrepairable {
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
            request_head(uplink, id, context.account_id());
        }
    }

    /// Requests the heads of the former members among `senders` again. The relay has just accepted a send of each to that
    /// group, so their home shards may have lost the removal.
    pub fn check_senders(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        senders: BTreeSet<(ConversationId, AccountId)>,
    ) -> Result<()> {
        for (id, account_id) in senders {
            let has_right = |history: &mut History<'_>| history.has_current_right(id, account_id, GroupRight::Member);
            if !self.outdated_groups.contains_key(&id)
                && !context.history.run(&context.store, has_right)?
                && self.resent_heads.insert((id, account_id))
            {
                request_head(uplink, find_log_id(context, id)?, account_id);
            }
        }
        Ok(())
    }

    /// Returns whether an entry can follow the stored log of the group `id`, and otherwise requests what that needs.
    pub fn prepare_append(&mut self, context: &mut Context, id: ConversationId) -> Result<Readiness> {
        let (status, log) = (load_status(context, id)?, self.logs.entry(id).or_default());
        if log.is_busy || status.is_outdated() || self.outdated_groups.contains_key(&id) {
            return Ok(Readiness::Waiting);
        }
        let epoch = match log.epoch {
            Some((_, check_id)) if self.heads.find_passed_check_id() < Some(check_id) => {
                if check_id == self.heads.compute_next_check_id() {
                    self.heads.request_check();
                }
                return Ok(Readiness::Waiting);
            }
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
            let (version, log) = (load_status(context, id)?.position.version, logs.entry(id).or_default());
            let known_version = log.fork_range.as_ref().map_or(version, |range| range.start.midpoint(range.end));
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
            // The group followed no log at the request. Its import is not under this ID, and must not be repaired there.
            (GroupRequest::Fetch(id), _) if find_log_id(context, id)? != id => {
                self.due_fetches.remove(&id);
                self.end_fetch(id);
                Ok(())
            }
            (GroupRequest::Fetch(id), Ok(Some(response::Kind::GroupLog(page)))) => {
                self.handle_page(context, uplink, id, page, now)
            }
            (GroupRequest::Append(id), response) => self.handle_append(context, id, response, now),
            (GroupRequest::Repair(id), response) => self.handle_repair(context, uplink, id, response, now),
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
        if self.heads.add_page(&page) {
            let stored_ids = context.history.run(&context.store, |history| {
                let ids = history.list_log_ids()?;
                ids.iter().try_for_each(|&id| history.set_group_head(id, &GroupHead::default())).map(|()| ids)
            })?;
            for id in stored_ids {
                if load_status(context, id)?.position.version > 0 {
                    self.confirm_log(id, now);
                }
            }
        }
        page.heads.iter().try_for_each(|head| self.store_head(context, head, None, now))
    }

    fn confirm_log(&mut self, id: ConversationId, now: Instant) {
        self.unconfirmed_heads.insert(id);
        self.refresh_log(id, now);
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
        if !load_status(context, id)?.contains_head {
            self.confirm_log(id, now);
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
            // After the session's own creation of the log, only a further append needs that check.
            let is_new_log = log.epoch.is_none()
                && log.append.as_ref().is_some_and(|it| it.base.0.version == 0 && it.refusal.is_none());
            let check_id = if is_new_log { self.heads.compute_next_check_id() } else { self.heads.request_check() };
            (log.epoch, log.repaired_position) = (Some((page.epoch, check_id)), None);
        }
        let old_version = load_status(context, id)?.position.version;
        let stored_start = context.history.run(&context.store, |it| it.find_group_position(id, start.version))?;
        let is_equal = stored_start.as_ref() == Some(&start);
        let range = match log.fork_range.take() {
            range if !is_equal => Some(range.map_or(0, |it| it.start)..start.version.min(old_version)),
            range => range.filter(|_| start != relay_head).map(|it| start.version..it.end),
        };
        if let Some(range) = range {
            return self.search_fork(context, id, range, now);
        }
        (log.delivered_version, log.has_lost_data, log.is_unrepairable) = (page.delivered_version, false, false);
        let new_entries = page.entries.get((old_version - start.version) as usize..).unwrap_or_default();
        store_entries(context, id, new_entries)?;
        let status = load_status(context, id)?;
        // The page of a former member ends with its removal, and no later entry is the account's own.
        let is_repaired = log.repaired_position.as_ref() == Some(&status.position);
        if is_repaired && page.delivered_version >= relay_head.version {
            log.delivered_version = log.delivered_version.max(status.position.version);
        }
        if relay_head.version < status.position.version
            && !is_repaired
            && self.repair_log(context, uplink, id, relay_head.clone())?
        {
            return Ok(());
        } else if status.position.version > old_version
            && (status.position.version < relay_head.version || status.is_outdated())
        {
            self.due_fetches.insert(id, None);
            return Ok(());
        } else if self.due_fetches.get(&id) == Some(&None) {
            // The head may be later than the page.
            return Ok(());
        } else if status.is_outdated() {
            let time_ms = context.relay_time_ms;
            context.history.run(&context.store, |it| it.record_missing_head(id, time_ms, LOST_HEAD_TIMEOUT_MS))?;
            if load_status(context, id)?.is_outdated() {
                self.retry_fetch(id, now);
                return Ok(());
            }
        }
        let is_head_behind = status.head.version() < status.position.version.min(page.delivered_version);
        if self.unconfirmed_heads.contains(&id) && (is_head_behind || !status.contains_head) {
            request_head(uplink, id, context.account_id());
        }
        self.end_fetch(id);
        Ok(())
    }

    /// Continues the binary search for the last version that the stored log shares with the relay's, and then moves the later
    /// entries to a branch. It needs only hashes, which the relay also gives to an account that only lost entries have added.
    fn search_fork(
        &mut self,
        context: &mut Context,
        id: ConversationId,
        range: Range<u64>,
        now: Instant,
    ) -> Result<()> {
        if range.is_empty() {
            self.retry_fetch(id, now);
            return Ok(());
        } else if range.end - range.start > 1 {
            self.logs.entry(id).or_default().fork_range = Some(range);
        } else {
            tracing::warn!(group_id = %id, version = range.start, "the relay's log of a group has forked");
            context.history.run(&context.store, |history| history.truncate_group_log(id, range.start))?;
        }
        self.confirm_log(id, now);
        Ok(())
    }

    fn handle_repair(
        &mut self,
        context: &mut Context,
        uplink: &mut Uplink<'_>,
        id: ConversationId,
        response: Response,
        now: Instant,
    ) -> Result<()> {
        let version = self.logs.entry(id).or_default().repaired_version;
        match response.as_ref().map_err(wire::Error::code) {
            // The page of a former member ends with its removal, so it would not show the progress.
            Ok(_) => {
                let position = context.history.run(&context.store, |it| it.find_group_position(id, version + 1))?;
                if !position.clone().map_or(Ok(false), |position| self.repair_log(context, uplink, id, position))? {
                    self.logs.entry(id).or_default().repaired_position = position;
                    self.refresh_log(id, now);
                }
            }
            // No other log can follow a creation that the relay refuses. Any member can import a group again.
            Err(ErrorCode::PermissionDenied) if version == 0 && !id.is_import_log() => {
                let log = self.logs.entry(id).or_default();
                (log.has_lost_data, log.is_unrepairable) = (true, true);
                self.due_fetches.remove(&id);
                self.end_fetch(id);
            }
            Err(ErrorCode::PermissionDenied | ErrorCode::GroupLogConflict) => {
                tracing::warn!(group_id = %id, version, "the relay refuses a lost entry of a group's log");
                context.history.run(&context.store, |history| history.truncate_group_log(id, version))?;
                self.confirm_log(id, now);
            }
            Err(_) => self.retry_fetch(id, now),
        }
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
        let log = self.logs.entry(id).or_default();
        (log.is_busy, log.repaired_version) = (true, relay_head.version);
        let request = AppendGroupLog {
            group_id: id.to_bytes(),
            entry: Some(entry),
            epoch: 0,
            repaired_position: Some(relay_head),
        };
        uplink.send_request(request::Kind::AppendGroupLog(request), Purpose::Group(GroupRequest::Repair(id)));
        Ok(true)
    }

    /// Fetches the log of the group `id` again later. Sync does not wait for that.
    fn retry_fetch(&mut self, id: ConversationId, now: Instant) {
        let log = self.logs.entry(id).or_default();
        (log.has_lost_data, log.retry_delay) = (true, (2 * log.retry_delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY));
        self.due_fetches.entry(id).or_insert(Some(now + log.retry_delay));
        self.outdated_groups.insert(id, now);
    }

    /// Stops waiting for the log of the group `id`, unless another fetch has become due meanwhile.
    fn end_fetch(&mut self, id: ConversationId) {
        self.logs.entry(id).or_default().retry_delay = Duration::ZERO;
        if self.due_fetches.get(&id) != Some(&None) {
            self.unconfirmed_heads.remove(&id);
            self.outdated_groups.remove(&id);
        }
    }
}

pub fn load_status(context: &mut Context, id: ConversationId) -> Result<GroupLogStatus> {
    context.history.run(&context.store, |history| Ok(history.get_group_log_status(id)?))
}

/// Returns the ID of the log that the group `id` follows, or `id` if it follows none.
pub fn find_log_id(context: &mut Context, id: ConversationId) -> Result<ConversationId> {
    context.history.run(&context.store, |history| Ok(history.find_log_id(id)?))
}

/// Whether `id` is known to be a logged group.
pub fn has_log(context: &mut Context, id: ConversationId) -> Result<bool> {
    Ok(id.is_group() && context.history.run(&context.store, |history| Ok(history.has_group_log(id)?))?)
}

fn request_head(uplink: &mut Uplink<'_>, id: ConversationId, account_id: AccountId) {
    let request = ResendGroupHead { group_id: id.to_bytes(), account_id: account_id.to_bytes() };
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
    matches!(error.code(), ErrorCode::UnsupportedVersion | ErrorCode::Malformed)
}
