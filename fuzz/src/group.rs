//! Group logs, as the relay and devices validate them.

use prost::Message;
use ruvo_protocol::wire::group_change::Action;
use ruvo_protocol::wire::{
    CreateGroup, GroupChange, GroupEntry, GroupPolicy, GroupStateRecord, LeaveGroup, RemoveDeletedAccount, UpdateGroup,
};
use ruvo_protocol::{DeviceIndex, GroupId, GroupState, encode_account_ids};

use crate::Step;
use crate::device::ACCOUNTS;

/// Channel 0 is an entry, 1 a change that its author signs, 2 such a change that follows the head, and any other a stored state.
pub fn check_group_log(steps: &[Step]) {
    let mut state = create_state();
    for step in steps {
        let entry = match step.channel {
            0 => GroupEntry::decode(step.data.clone()).ok(),
            1 | 2 => GroupChange::decode(step.data.clone()).ok().and_then(|mut change| {
                if step.channel == 2 && state.version() > 0 {
                    (change.group_id, change.base) = (state.group_id().to_bytes(), Some(state.head().clone()));
                }
                let account = ACCOUNTS.iter().find(|account| change.author_account_id == account.account_id().0[..])?;
                Some(change.sign(&*account.build_identity(DeviceIndex(change.author_device_index)).signer))
            }),
            _ => {
                let _ = GroupStateRecord::decode(step.data.clone()).map(GroupState::from_record);
                None
            }
        };
        let Some(entry) = entry else { continue };
        let previous = state.clone();
        if state.apply(&entry).is_err() {
            assert_eq!(state, previous);
            continue;
        }
        assert_eq!(*state.head(), entry.compute_position(previous.head()));
        assert!(state.members().is_empty() || state.members().keys().any(|&account_id| state.is_admin(account_id)));
        assert_eq!(GroupState::from_record(state.to_record()).as_ref(), Ok(&state));
    }
}

fn create_state() -> GroupState {
    GroupState::new(GroupId::derive(ACCOUNTS[0].account_id(), &[]))
}

/// Returns a valid log for the starting corpus.
pub fn build_group_steps() -> Vec<Step> {
    let encode_account = |index: usize| encode_account_ids([ACCOUNTS[index].account_id()]);
    let update = UpdateGroup {
        added_account_ids: encode_account(2),
        promoted_account_ids: encode_account(1),
        policy: Some(GroupPolicy { only_admins_post: true, only_admins_write_state: true }),
        ..UpdateGroup::default()
    };
    let actions = [
        (0, Action::Create(CreateGroup { account_ids: encode_account(1), policy: None })),
        (0, Action::Update(update)),
        (1, Action::Leave(LeaveGroup {})),
        (2, Action::RemoveDeleted(RemoveDeletedAccount { account_id: encode_account(0) })),
    ];
    let mut state = create_state();
    let build_step = |(index, action): (usize, Action)| {
        let entry = ACCOUNTS[index].sign_group_action(DeviceIndex(1), &state, action, &[]);
        state.apply(&entry).unwrap();
        Step::new(2, entry.change)
    };
    actions.map(build_step).into()
}
