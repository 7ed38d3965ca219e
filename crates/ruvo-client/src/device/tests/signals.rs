//! Signals with any contents, and the steps that they wait for.

use bytes::Bytes;
use ruvo_protocol::wire;

use super::*;
use crate::crypto::signal::SignalCipher;
use crate::wire::SignalPlaintext;

#[test]
fn mutated_signals_are_dropped_or_reported_once() {
    let (mut recipient, mut rng) = (ScriptedDevice::new(), StdRng::seed_from_u64(0));
    let sender = TestSender::new(&mut recipient, true);
    let (address, device) = (sender.history.local_device.address, &mut recipient.device);
    let mut cipher = SignalCipher::new(address, sender.keys.extract_identity_secret());
    let peers =
        [(device.context.address(), device.identity().public_keys().to_wire().identity_key[..].try_into().unwrap())];
    let id = ConversationId::derive_direct(address.account_id, device.context.account_id());
    let build_sample = |time_ms| {
        let content = Content::from_text("typing").encode([0; 16]);
        SignalPlaintext { conversation_id: id.to_bytes(), content, is_call_offer: true, time_ms }.encode_to_vec()
    };
    let (samples, mut report_count) = ([0, 1_000, u64::MAX].map(build_sample), 0);
    for _ in 0..1_000 {
        let Ok(plaintext) = SignalPlaintext::decode(mutate_sample(&samples, &mut rng)) else { continue };
        let (body, headers) = cipher.seal_signal(&plaintext, &peers);
        let mut parts = [body, headers[0].1.clone()];
        if let Some(part) = parts.get_mut(rng.random_range(0..8)) {
            *part = mutate_sample(&[part.to_vec()], &mut rng).slice(..rng.random_range(0..=part.len()));
        }
        let ([body, header], sender_account_id): ([Bytes; 2], _) = (parts, address.account_id.to_bytes());
        let signal = wire::Signal { sender_account_id, sender_device_index: 1, body, header };
        let mut events = device.open_signals([signal.clone(), signal], true, 1_000, recipient.now).unwrap();
        events.retain(|event| !matches!(event, Event::InvalidEnvelope { .. }));
        if let [Event::Signal(signal)] = &events[..] {
            assert!(signal.conversation_id == id && signal.time_ms <= 31_000, "{signal:?}");
            report_count += 1;
        } else {
            assert!(events.is_empty(), "{events:?}");
        }
    }
    assert!(report_count > 100, "only {report_count} signals were reported");
}

#[test]
fn step_stores_at_most_1_024_envelopes_of_a_backlog() {
    let mut recipient = ScriptedDevice::new();
    let mut sender = TestSender::new(&mut recipient, true);
    let id = sender.history.open_direct(recipient.device.context.account_id());
    let operations = Vec::from_iter((0..1_100).map(|_| sender.history.send_text(id, "text", 1)));
    let envelopes = operations.iter().map(|operation| sender.encrypt(operation)).collect();
    recipient.log_in();
    let kind = Some(server_message::Kind::Deliver(Deliver { first_sequence: 1, envelopes, position: None }));
    let frame = ServerFrame { messages: vec![ServerMessage { kind }] };
    recipient.session.handle_frame(frame.encode_to_vec().into(), recipient.now);
    let session_events = std::iter::from_fn(|| recipient.session.poll_event()).collect();
    recipient.step_device(StepInput { session_events, ..StepInput::default() });
    // The first step has left the backlog for the outbox.
    recipient.step_device(StepInput::default());
    let decrypted_batches = recipient.device.take_decryption_jobs().into_iter().map(|job| job.run()).collect();
    recipient.step_device(StepInput { decrypted_batches, ..StepInput::default() });
    assert_eq!(recipient.device.context.progress.stored_sequence(), 1_024);
}
