//! When a change of a logged group binds again after a restore of the relay has lost it: once a device that has it connects.
//!
//! The other checks then treat the change as if it had been on its way until that time.

use crate::record::{Action, NEVER, Observation, Operation, Record, RelayRestore, Stage};
use crate::system::Time;

/// The time of a change that may never bind again. Unlike with [`NEVER`], it has left its outbox.
pub const UNBOUND: Time = NEVER.saturating_sub(Time::from_secs(1));

pub fn postpone_lost_changes(record: &mut Record) {
    for restore in &record.relay_restores {
        let binding_times: Vec<_> = record
            .operations
            .iter()
            .filter(|change| record.is_in_log(change) && is_lost(change, restore))
            .map(|change| (change.number, find_binding_time(record, change, restore)))
            .collect();
        for (number, time) in binding_times {
            let change = &mut record.operations[number];
            (change.lost_at, change.settled_at) = (change.lost_at.min(restore.time), change.settled_at.max(time));
            change.acknowledged_at = change.acknowledged_at.max(time);
        }
    }
}

/// After a restore of the relay, every device has a gap, and may import a group without a removal from before logs. That binds
/// again once a member's device without a gap has connected, or one with the removal has sent a message. Either has imported the group.
pub fn is_unimported_removal(record: &Record, removal: &Operation, operation: &Operation) -> bool {
    let mut restore_times = record.relay_restores.iter().map(|restore| restore.time);
    let Some(restored_at) = restore_times.rfind(|time| (removal.created_at..operation.settled_at).contains(time))
    else {
        return false;
    };
    let has_sent_message = |observation: &Observation| {
        record.list_operations(removal.conversation).any(|it| {
            (it.device, &it.action) == (observation.device, &Action::Send)
                && it.created_at > restored_at
                && it.has_succeeded()
                && it.acknowledged_at < observation.synced_at
        })
    };
    let is_informed = |observation: &Observation| {
        let (account, view) =
            (record.devices[observation.device].account, observation.views.get(&removal.conversation));
        observation.synced_at > restored_at
            && observation.time <= operation.membership_time
            && view.is_some_and(|it| {
                it.members.contains_key(&account)
                    && (!it.has_gap || shows_removal(observation, removal) && has_sent_message(observation))
            })
    };
    !record.is_in_log(removal)
        && !has_kept_removal(record, operation, removal)
        && !record.observations.iter().any(is_informed)
}

/// Whether the device of `operation` had made or shown `removal` before it created that, and cannot have lost it since.
fn has_kept_removal(record: &Record, operation: &Operation, removal: &Operation) -> bool {
    let device = &record.devices[operation.device];
    let has_shown = |it: &Observation| {
        it.device == operation.device && it.time < operation.created_at && shows_removal(it, removal)
    };
    !device.was_restored
        && !device.is_damaged
        && (removal.device == operation.device || record.observations.iter().any(has_shown))
}

fn shows_removal(observation: &Observation, removal: &Operation) -> bool {
    let (Action::Remove(account), Some(view)) = (&removal.action, observation.views.get(&removal.conversation)) else {
        return false;
    };
    removal.acknowledged_at < observation.synced_at && !view.members.is_empty() && !view.members.contains_key(account)
}

fn is_lost(change: &Operation, restore: &RelayRestore) -> bool {
    change.action.is_log_entry()
        && change.failed_at == NEVER
        && change.compute_earliest_upload_time() < restore.time
        && restore.log_backup_times.get(change.conversation).is_some_and(|&time| change.settled_at >= time)
}

fn find_binding_time(record: &Record, change: &Operation, restore: &RelayRestore) -> Time {
    let find_time = |is_selected: &dyn Fn(&Observation) -> bool| {
        let mut observations = record.observations.iter().filter(|it| it.synced_at > restore.time);
        observations.find(|it| is_selected(it)).map_or(UNBOUND, |it| it.time)
    };
    let is_author = |it: &Observation| it.device == change.device && change.discarded_at > it.time;
    let holder_time = find_time(&|it| is_author(it) || has_change(record, change, restore, it));
    let changes = || record.list_operations(change.conversation).filter(|it| it.action.is_log_entry());
    let has_active_signer = |it: &Operation| {
        let device = &record.devices[it.device];
        !device.is_lost && device.enrolled_at < restore.account_backup_times[device.account]
    };
    let may_fork = changes().any(|it| match is_lost(it, restore) {
        true => !has_active_signer(it) || it.is_restored,
        false => it.settled_at > restore.time && it.created_at < holder_time,
    });
    let creation = changes().next().expect("a group starts with its creation");
    let ends_role =
        |it: &Operation| [Action::Remove, Action::Demote].map(|it| it(creation.account)).contains(&it.action);
    let keeps_role = change.account == creation.account && !changes().any(ends_role);
    // After a fork, any member repeats a removal whose author has the role for it, and only an admin another change.
    match change.action {
        _ if !may_fork => holder_time,
        _ if is_lost(creation, restore) && record.devices[creation.device].is_lost => UNBOUND,
        Action::Remove(account) if account == change.account || keeps_role => {
            if has_active_signer(change) && !is_lost(creation, restore) {
                holder_time
            } else {
                find_time(&|it| is_author(it) && it.stage >= Stage::Settled)
            }
        }
        _ => find_time(&|it| is_author(it) && it.stage >= Stage::Settled),
    }
}

/// Whether the device of `observation` got `change` as a member before `restore`, and has stayed one.
fn has_change(record: &Record, change: &Operation, restore: &RelayRestore, observation: &Observation) -> bool {
    let device = &record.devices[observation.device];
    let shows_change = |it: &Observation| {
        let view = it.views.get(&change.conversation);
        it.device == observation.device
            && (change.settled_at..restore.time).contains(&it.synced_at)
            && view.is_some_and(|view| !view.has_gap && view.members.contains_key(&device.account))
    };
    let mut operations = record.list_operations(change.conversation);
    !device.was_restored
        && record.observations.iter().any(shows_change)
        && operations.all(|it| it.action != Action::Remove(device.account) || it.created_at > observation.time)
}
