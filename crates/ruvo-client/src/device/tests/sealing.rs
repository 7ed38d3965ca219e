//! What the outbox seals when the relay's answers arrive at the worst moment.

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
    let welcome = Welcome {
        device_list_version: 1,
        is_rolled_back: true,
        send_window: ruvo_protocol::limits::SEND_WINDOW,
        ..Welcome::default()
    };
    queue_frame(&mut device, server_message::Kind::Welcome(welcome));
    let session_events = std::iter::from_fn(|| device.session.poll_event()).collect();
    assert!(!device.step_device(StepInput { session_events, ..StepInput::default() }));
    device.log_in();
    device.answer_requests();
    let Context { history, store, .. } = &mut device.device.context;
    assert!(!history.run(store, |history| history.get_conversation(device.conversation_id)).unwrap().has_gap);
}
