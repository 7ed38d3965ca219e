//! What the outbox seals when the relay's answers arrive at the worst moment.

use std::collections::VecDeque;

use ruvo_protocol::wire::Pong;

use super::*;

/// Gives the session `kind` without a step of the device.
fn queue_frame(device: &mut ScriptedDevice, kind: server_message::Kind) {
    let frame = ServerFrame { messages: vec![ServerMessage { kind: Some(kind) }] };
    device.session.handle_frame(frame.encode_to_vec().into(), device.now);
}

#[test]
fn refused_operation_leaves_no_hole_if_a_new_incarnation_precedes_its_no_op() {
    let mut device = ScriptedDevice::new();
    device.send_text("refused");
    device.send_text("accepted");
    let sends = device.log_in();
    let refusal = Some(ruvo_protocol::wire::Error::new(ErrorCode::LimitExceeded, "too large"));
    let ack = SendAck {
        accepted_sequence: sends[2].send_sequence,
        accepted_send_id: sends[2].send_id,
        results: vec![SendResult { send_sequence: 2, refusal, ..SendResult::default() }],
        ..SendAck::default()
    };
    queue_frame(&mut device, server_message::Kind::SendAck(ack));
    device.session.disconnect();
    assert!(device.run_step().is_empty());

    device.session = device.device.start_session(device.now).unwrap();
    device.answer_challenge();
    let welcome = Welcome { device_list_version: 1, is_rolled_back: true, ..Welcome::default() };
    queue_frame(&mut device, server_message::Kind::Welcome(welcome));
    let session_events = std::iter::from_fn(|| device.session.poll_event()).collect();
    assert!(!device.step_device(StepInput { session_events, ..StepInput::default() }));
    device.log_in();
    device.answer_requests();
    let Context { history, store, .. } = &mut device.device.context;
    assert!(!history.run(store, |history| history.get_conversation(device.conversation_id)).unwrap().has_gap);
}

/// Answers the device's messages in order, one in each step. Returns the device's estimate of the
/// relay's time at its last send.
fn serve_device(device: &mut ScriptedDevice, relay_time_ms: u64) -> u64 {
    let (mut answers, mut send_time_ms) = (VecDeque::new(), 0);
    loop {
        let session_events = std::iter::from_fn(|| device.session.poll_event()).collect();
        assert!(device.step_device(StepInput { session_events, ..StepInput::default() }));
        while let Some(action) = device.session.poll_action(device.now) {
            let Action::Transmit(frame) = action else { continue };
            for kind in ClientFrame::decode(frame).unwrap().messages.into_iter().filter_map(|message| message.kind) {
                answers.push_back(match kind {
                    client_message::Kind::Ping(_) => server_message::Kind::Pong(Pong { relay_time_ms }),
                    client_message::Kind::CheckMailbox(check) => {
                        server_message::Kind::CaughtUp(CaughtUp { sequence: 0, check_id: check.check_id })
                    }
                    client_message::Kind::Send(Send { send_sequence, send_id, .. }) => {
                        send_time_ms = device.device.relay_time_ms();
                        let ack = SendAck {
                            accepted_sequence: send_sequence,
                            accepted_send_id: send_id,
                            ..Default::default()
                        };
                        server_message::Kind::SendAck(ack)
                    }
                    _ => continue,
                });
            }
        }
        let Some(answer) = answers.pop_front() else { return send_time_ms };
        queue_frame(device, answer);
    }
}

#[test]
fn confirmation_of_a_removal_is_dated_by_a_later_reading_of_the_relays_clock() {
    const RELAY_TIME_MS: u64 = 5_000;
    let mut device = ScriptedDevice::new();
    let conversation_id =
        device.device.submit([Draft::CreateGroup { members: Vec::new() }], 0).unwrap()[0].conversation_id;
    // The `Welcome` was delayed, so its time is too early.
    let sends = device.log_in();
    device.acknowledge(sends.last().unwrap(), Vec::new());
    device.answer_requests();
    assert!(device.device.relay_time_ms() < RELAY_TIME_MS);

    let change = Change::RemoveMembers(vec![device.device.context.account_id()]);
    let receipt = device.device.submit([Draft::Change { conversation_id, change }], 0).unwrap().remove(0);
    let send_time_ms = serve_device(&mut device, RELAY_TIME_MS);
    assert!(device.device.is_acknowledged(&receipt).unwrap());
    assert_eq!(send_time_ms, RELAY_TIME_MS);
}
