//! A device of version 0.2.0, which does not set `Login.supports_group_logs`.

use ruvo_protocol::wire::client_message::Kind as ClientKind;
use ruvo_protocol::wire::group_change::Action;
use ruvo_protocol::wire::server_message::Kind as ServerKind;
use ruvo_protocol::wire::{self, ErrorCode, request};
use ruvo_protocol::{GroupId, GroupState};
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};

use crate::raw_device::{RawDevice, build_cluster_options, start_cluster, wait_until};
use crate::requests::send_requests;

#[test]
fn old_device_is_told_to_upgrade_once_its_account_has_a_logged_group() {
    let cluster = start_cluster(build_cluster_options());
    let [mut creator, mut member] = [1, 2].map(|seed| RawDevice::sign_up(&cluster, seed));
    let state = GroupState::new(GroupId::derive(creator.account_id, &[]));
    let action = Action::Create(wire::CreateGroup { account_ids: member.account_id.to_bytes(), policy: None });
    let entry = Some(TestAccount::new(1).sign_group_action(FIRST_DEVICE_INDEX, &state, action, &[]));
    let append = wire::AppendGroupLog { group_id: state.group_id().to_bytes(), entry, ..Default::default() };
    send_requests(&mut creator, &request::Kind::AppendGroupLog(append), 1);
    assert_eq!(member.receive_fatal_error(), ErrorCode::UnsupportedVersion);

    let log_in = |supports_group_logs| {
        wait_until(|| {
            let mut device = RawDevice::connect(&cluster);
            let login = device.build_login(&TestAccount::new(2).build_identity(FIRST_DEVICE_INDEX));
            device.send(ClientKind::Login(wire::Login { supports_group_logs, ..login }));
            match device.receive()? {
                ServerKind::Welcome(_) => Some(None),
                ServerKind::Error(error) if !error.code().is_retryable() => Some(Some(error)),
                _ => None,
            }
        })
    };
    assert!(log_in(false).is_some_and(|error| error.message.contains("upgrade")));
    assert_eq!(log_in(true), None);
}
