//! Binds an entry's signing key to its author's account.
//!
//! The log carries the needed entries of each author's device list once, so it can be verified without the relay's lists,
//! which a restore may have shortened.

use prost::Message;

use super::GroupError;
use crate::wire::group_change::Action;
use crate::wire::{DeviceListChange, DeviceListSummary, GroupChange};
use crate::{DeviceAddress, DeviceList, copy_message};

/// Returns the author's device list after the proof of `change`. `known` is what the log has shown of it.
pub(super) fn verify_key_proof(
    known: Option<&DeviceListSummary>,
    author: DeviceAddress,
    change: &GroupChange,
) -> Result<DeviceListSummary, GroupError> {
    let result = extend_device_list(known, author, change);
    // After a restore of the relay, a list can fork from the one that the log has shown. Its account must still be able to leave.
    if result.is_err() && known.is_some() && matches!(change.action, Some(Action::Leave(_))) {
        return extend_device_list(None, author, change).or(result);
    }
    result
}

fn extend_device_list(
    known: Option<&DeviceListSummary>,
    author: DeviceAddress,
    change: &GroupChange,
) -> Result<DeviceListSummary, GroupError> {
    let build_error = |reason: &dyn ToString| GroupError::UnprovenKey { reason: reason.to_string() };
    let mut list = match known {
        Some(summary) => DeviceList::from_summary(author.account_id, summary).map_err(|error| build_error(&error))?,
        None => DeviceList::new(author.account_id),
    };
    let known_version = list.version();
    for entry in &change.key_proof {
        if !DeviceListChange::decode(entry.change.clone()).is_ok_and(|change| change.version <= known_version) {
            list.append(entry).map_err(|error| build_error(&error))?;
        }
    }
    let device = list.find_device(author.device_index);
    if matches!(change.action, Some(Action::ProveKeys(_))) {
        if list.version() == known_version {
            return Err(GroupError::Malformed { reason: "the key_proof of prove_keys shows no new entry" });
        }
    } else if !device.is_some_and(|device| !device.revoked && device.signing_key[..] == change.signing_key) {
        return Err(build_error(&format_args!("version {} of the list lacks device {author}", list.version())));
    }
    Ok(copy_message(&list.to_summary()))
}
