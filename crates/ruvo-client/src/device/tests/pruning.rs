//! A pruning that can still be undone.

use super::*;

/// Records a segment with what the backup lacks of the conversation `id`, and returns whether that has `text`.
fn back_up_text(device: &mut Device, id: ConversationId, number: u64, text: &str) -> bool {
    let mut segment = NewSegment::default();
    segment.add_page(device.context.account_id(), device.read_backup_page(id, None).unwrap());
    device.record_segment(Some(number), &segment.index).unwrap();
    segment.contents.encode_to_vec().windows(text.len()).any(|bytes| bytes == text.as_bytes())
}

#[test]
fn backup_gets_the_text_of_an_undone_pruning() {
    let mut device = ScriptedDevice::new();
    let mut sender = TestSender::new(&mut device, true);
    let id = sender.history.open_direct(device.device.context.account_id());
    let operation = sender.history.send_text(id, "only copy", 1_000);
    device.log_in();
    device.store_envelopes(Deliver { first_sequence: 1, envelopes: vec![sender.encrypt(&operation)], position: None });
    let (now, device) = (Now { instant: device.now, wall_time_ms: 1_000 }, &mut device.device);
    device.end_session().unwrap();

    // The account has another device, which lacks the report.
    device.context.progress.retention_list_version = Some(1);
    let mut pruning = device.start_pruning(Some(id), 100_000, now).unwrap();
    while !device.continue_pruning(&mut pruning).unwrap() {}
    assert!(!back_up_text(device, id, 0, "only copy"));

    device.run_transaction(|device| device.context.restore_retained_contents()).unwrap();
    assert!(back_up_text(device, id, 1, "only copy"));
}
