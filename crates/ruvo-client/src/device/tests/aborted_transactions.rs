//! SQLite rolls back the open transaction of a catch-up when a read meets a full disk.

use super::*;

/// Returns a device that has stored a part of its mailbox in an open transaction, after a read has rolled that back.
fn abort_catch_up() -> ScriptedDevice {
    let mut device = start_catch_up();
    while device.device.context.progress.stored_sequence() == device.read_committed_sequence() {
        device.run_step();
    }
    // SQLite treats this conflict like a full disk.
    let sql = "INSERT OR ROLLBACK INTO state SELECT * FROM state";
    assert!(device.device.run_query(|device| device.context.store.execute(sql, ())).is_err());
    device
}

#[test]
fn cursor_of_an_aborted_transaction_is_never_committed() {
    let continuations: [fn(&mut ScriptedDevice); 3] = [
        |device| drop(device.device.end_session()),
        |device| drop(device.device.set_delivery_receipts(true)),
        |device| {
            let clocks = Now { instant: device.now + Duration::from_secs(5), wall_time_ms: 0 };
            assert!(device.device.step(&mut device.session, StepInput::default(), clocks).is_err());
        },
    ];
    for (index, continue_device) in continuations.into_iter().enumerate() {
        let mut device = abort_catch_up();
        let committed_sequence = device.read_committed_sequence();
        continue_device(&mut device);
        assert_eq!(device.read_committed_sequence(), committed_sequence, "continuation {index}");
        assert_eq!(device.device.context.progress.stored_sequence(), committed_sequence, "continuation {index}");
    }
}

#[test]
fn submit_after_an_aborted_transaction_succeeds_and_the_session_fails() {
    let mut device = abort_catch_up();
    let receipt = device.send_text("text");
    assert!(!device.device.is_acknowledged(&receipt).unwrap());
    let clocks = Now { instant: device.now, wall_time_ms: 0 };
    let error = device.device.step(&mut device.session, StepInput::default(), clocks).unwrap_err();
    assert_eq!(error.code(), "io_failure");
}
