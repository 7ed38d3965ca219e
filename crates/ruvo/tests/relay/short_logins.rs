//! What a login token and a TLS ticket permit.

use futures_util::{SinkExt, StreamExt};
use prost::Message as _;
use ruvo_cluster::LocalCluster;
use ruvo_node::AccountState;
use ruvo_protocol::wire::client_message::Kind as ClientKind;
use ruvo_protocol::wire::server_message::Kind as ServerKind;
use ruvo_protocol::wire::{self, ErrorCode};
use ruvo_session::Identity;
use ruvo_session::test_identity::{FIRST_DEVICE_INDEX, TestAccount};
use ruvo_session::transport::{Connector, QueueNotice};

use crate::raw_device::{RawDevice, TIMEOUT, build_cluster_options, get_device_address, start_cluster, wait_until};

/// Returns the first answer to the login from `build_login` that is not temporary, and its connection.
fn log_in(cluster: &LocalCluster, build_login: impl Fn(&RawDevice) -> wire::Login) -> (ServerKind, RawDevice) {
    wait_until(|| {
        let mut device = RawDevice::connect(cluster);
        device.send(ClientKind::Login(build_login(&device)));
        device.receive().filter(is_final).map(|answer| (answer, device))
    })
}

fn is_final(answer: &ServerKind) -> bool {
    match answer {
        ServerKind::Error(error) => !error.code().is_retryable(),
        answer => !matches!(answer, ServerKind::Redirect(_)),
    }
}

/// Signs in as `identity`, and returns a login with the resulting token.
fn build_token_login(cluster: &LocalCluster, identity: &Identity) -> wire::Login {
    let (answer, device) = log_in(cluster, |device| device.build_login(identity));
    let ServerKind::Welcome(welcome) = answer else { panic!("expected Welcome, but received {answer:?}") };
    wire::Login { signature: Default::default(), token: welcome.login_token, ..device.build_login(identity) }
}

fn is_token_refused(answer: &ServerKind) -> bool {
    matches!(answer, ServerKind::Challenge(challenge) if challenge.is_token_refused)
}

/// Repeats `kind` on a new connection of `identity` until it has an answer that is not temporary.
fn complete_request(cluster: &LocalCluster, identity: &Identity, kind: &wire::request::Kind) {
    wait_until(|| {
        let mut device = log_in(cluster, |device| device.build_login(identity)).1;
        device.send(ClientKind::Request(wire::Request { request_id: 1, kind: Some(kind.clone()) }));
        std::iter::from_fn(|| device.receive())
            .find_map(|message| match message {
                ServerKind::Response(response) => Some(response.kind),
                _ => None,
            })
            .filter(|kind| !matches!(kind, Some(wire::response::Kind::Error(error)) if error.code().is_retryable()))
    });
}

#[test]
fn primary_connection_becomes_a_standby_whose_takeover_renews_no_token() {
    let cluster = start_cluster(build_cluster_options());
    RawDevice::sign_up(&cluster, 1);
    let identity = TestAccount::new(1).build_identity(FIRST_DEVICE_INDEX);
    let token_login = build_token_login(&cluster, &identity);
    let takeover = wire::Login { token: Default::default(), ..token_login.clone() };
    for is_signed in [false, true] {
        let welcome = wait_until(|| {
            let (_, mut device) =
                log_in(&cluster, |device| if is_signed { device.build_login(&identity) } else { token_login.clone() });
            device.send(ClientKind::Standby(wire::Standby { primary_node_id: 9 }));
            device.receive().filter(|answer| matches!(answer, ServerKind::StandbyReady(_)))?;
            device.send(ClientKind::Login(takeover.clone()));
            let Some(ServerKind::Welcome(welcome)) = device.receive() else { return None };
            Some(welcome)
        });
        assert_eq!(welcome.login_token.is_empty(), !is_signed);
    }
}

#[test]
fn token_replaces_only_the_signature_of_its_own_device() {
    let (cluster, mut account) = (start_cluster(build_cluster_options()), TestAccount::new(1));
    let account_id = RawDevice::sign_up(&cluster, 1).account_id;
    let first_identity = account.build_identity(FIRST_DEVICE_INDEX);
    let (second_index, link_request) = account.add_device(Some(FIRST_DEVICE_INDEX)).unwrap();
    complete_request(&cluster, &first_identity, &link_request);
    let [first_login, second_login] =
        [&first_identity, &account.build_identity(second_index)].map(|identity| build_token_login(&cluster, identity));
    let get_answer = |login: &wire::Login| log_in(&cluster, |_| login.clone()).0;

    assert!(matches!(get_answer(&second_login), ServerKind::Welcome(welcome) if welcome.login_token.is_empty()));
    let standby = Some(wire::Standby { primary_node_id: 9 });
    for login in [
        wire::Login { device_index: 0, ..first_login.clone() },
        wire::Login { token: second_login.token.clone(), ..first_login.clone() },
        wire::Login { incarnation: 2, replaced_incarnation: 1, ..first_login.clone() },
        wire::Login { standby, is_peek_only: true, ..first_login.clone() },
    ] {
        assert!(is_token_refused(&get_answer(&login)), "{login:?}");
    }
    wait_until(|| {
        let mut device = log_in(&cluster, |_| wire::Login { token: "invalid".into(), ..first_login.clone() }).1;
        device.send(ClientKind::Login(device.build_login(&first_identity)));
        device.receive().filter(is_final).map(|answer| assert!(matches!(answer, ServerKind::Welcome(_)), "{answer:?}"))
    });

    let revocation = account.revoke_device(Some(FIRST_DEVICE_INDEX), second_index).unwrap();
    complete_request(&cluster, &first_identity, &revocation);
    assert!(matches!(get_answer(&second_login), ServerKind::Error(error) if error.code() == ErrorCode::DeviceRevoked));
    cluster.administrator().set_account_state(account_id, AccountState::Suspended).unwrap();
    assert!(
        matches!(get_answer(&first_login), ServerKind::Error(error) if error.code() == ErrorCode::AccountSuspended)
    );
}

/// Sends `login` with the upgrade request. Returns whether TLS was resumed, and the first message.
async fn send_early_login(connector: &Connector, address: &str, login: wire::Login) -> (bool, ServerKind) {
    let mut connection = connector.connect_with_notice(address, QueueNotice::default()).await.unwrap();
    let frame = wire::ClientFrame { messages: vec![wire::ClientMessage { kind: Some(ClientKind::Login(login)) }] };
    connection.send(frame.encode_to_vec().into()).await.unwrap();
    let frame = wire::ServerFrame::decode(connection.next().await.unwrap().unwrap().into_data()).unwrap();
    (connection.get_ref().is_resumed(), frame.messages.into_iter().find_map(|message| message.kind).unwrap())
}

#[test]
fn ticket_and_token_last_until_their_node_restarts() {
    let cluster = start_cluster(build_cluster_options());
    RawDevice::sign_up(&cluster, 1);
    let login = build_token_login(&cluster, &TestAccount::new(1).build_identity(FIRST_DEVICE_INDEX));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let (connector, address) = (Connector::new(cluster.client_config()).unwrap(), get_device_address(&cluster));
    let connect = || runtime.block_on(send_early_login(&connector, address, login.clone()));

    assert!(!connect().0);
    // A node that redirects the login has not cancelled its challenge.
    wait_until(|| {
        let (is_resumed, message) = connect();
        assert!(is_resumed && !is_token_refused(&message));
        matches!(message, ServerKind::Welcome(_)).then_some(())
    });

    cluster.nodes()[0].kill().unwrap();
    cluster.nodes()[0].start().unwrap();
    cluster.wait_until_ready(TIMEOUT).unwrap();
    assert!(is_token_refused(&log_in(&cluster, |_| login.clone()).0));
    assert_eq!([connect().0, connect().0], [false, true]);
}
