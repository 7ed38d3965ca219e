//! Only the relay's time and the clocks that nobody can set erase a disappearing message.

use ruvo_history::Direction;

use super::*;
use crate::Event;

const LIFETIME_MS: u64 = 3_600_000;
const DAY_MS: u64 = 86_400_000;
/// The uptime at the login, when the relay's time is 1,000.
const UPTIME_MS: u64 = 500;

/// Returns a device in a new process, which has received `message_count` messages with a lifetime, and their conversation.
fn receive_messages(message_count: usize) -> (ScriptedDevice, ConversationId) {
    let mut device = ScriptedDevice::new();
    let mut sender = TestSender::new(&mut device, true);
    let id = sender.history.open_direct(device.device.context.account_id());
    let mut operations =
        sender.history.publish(id, Change::SetMessageLifetime(Some(Duration::from_millis(LIFETIME_MS))), 1_000);
    operations.extend((0..message_count).map(|_| sender.history.send_text(id, "text", 1_000)));
    device.log_in();
    let envelopes = operations.iter().map(|operation| sender.encrypt(operation)).collect();
    device.store_envelopes(Deliver { first_sequence: 1, envelopes, position: None });
    device.step_device(StepInput { uptime_ms: Some(UPTIME_MS), ..StepInput::default() });
    device.device.end_session().unwrap();
    let ScriptedDevice { device, directory, .. } = device;
    drop(device);
    (ScriptedDevice::open(Store::open(StoreOptions::new(&directory), Duration::ZERO).unwrap(), directory), id)
}

/// Returns the text of each shown message, as a call does that reads those clocks.
fn read_texts(
    device: &mut ScriptedDevice,
    id: ConversationId,
    wall_time_ms: u64,
    uptime_ms: Option<u64>,
) -> Vec<Option<String>> {
    if device.device.read_clocks(Now { instant: device.now, wall_time_ms }, uptime_ms) {
        device.device.erase_due_messages().unwrap();
    }
    let messages = device.device.read_messages(id, Direction::Forward, None, usize::MAX).unwrap();
    messages.iter().map(|message| message.text().map(str::to_owned)).collect()
}

#[test]
fn clock_that_is_set_forward_only_hides_a_message_until_the_next_login() {
    // The system has kept running, has rebooted, or has no uptime.
    for uptime_ms in [Some(UPTIME_MS + 60_000), Some(1), None] {
        let (mut device, id) = receive_messages(1);
        assert_eq!(read_texts(&mut device, id, 100 * DAY_MS, uptime_ms), [None]);
        device.wall_time_ms = 100 * DAY_MS;
        device.log_in();
        assert!(device.device.take_events().iter().any(|event| matches!(event, Event::MessagesChanged { .. })));
        assert_eq!(read_texts(&mut device, id, 100 * DAY_MS, uptime_ms), [Some("text".to_owned())]);
    }
}

#[test]
fn message_is_erased_offline_once_a_clock_that_cannot_be_set_has_passed_its_expiry() {
    let (mut device, id) = receive_messages(1);
    assert_eq!(read_texts(&mut device, id, 0, Some(DAY_MS)), [Some("text".to_owned())]);
    assert_eq!(read_texts(&mut device, id, DAY_MS, Some(DAY_MS)), []);

    let (mut device, id) = receive_messages(1);
    assert_eq!(read_texts(&mut device, id, 0, None).len(), 1);
    device.now += Duration::from_millis(LIFETIME_MS);
    assert_eq!(read_texts(&mut device, id, 0, None), []);
}

#[test]
fn expiry_of_many_messages_takes_several_transactions_and_shows_no_text_meanwhile() {
    let (mut device, id) = receive_messages(1_030);
    assert_eq!(read_texts(&mut device, id, DAY_MS, Some(DAY_MS)), vec![None; 6]);
    assert_eq!(read_texts(&mut device, id, DAY_MS, Some(DAY_MS)), []);
}
