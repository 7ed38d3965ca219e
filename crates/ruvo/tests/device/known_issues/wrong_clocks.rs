//! A device relies on its own clock.

use std::process::Command;

use crate::fixture::{PROGRAM, TestCluster, build_preload_library};
use crate::sdk_device::{DirectorySnapshot, SdkDevice, run_sync_rounds, wait_for_trim};

#[test]
#[should_panic(expected = "the later message precedes the earlier one")]
fn message_after_a_restore_in_place_keeps_its_position_although_the_clock_is_set_back() {
    let cluster = TestCluster::start();
    let [laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = laptop.open_conversation(&friend);
    run_sync_rounds(&[&laptop, &friend]);
    let directory = laptop.close();
    let snapshot = DirectorySnapshot::capture(&directory);
    let laptop = SdkDevice::open(directory);
    laptop.send(conversation_id, "earlier");
    laptop.sync_once();
    wait_for_trim(&cluster, &laptop);
    let directory = laptop.close();
    snapshot.restore_in_place();

    let mut command = Command::new(PROGRAM);
    command.args(["device", "--offline", "--dir"]).arg(&directory).args([
        "send",
        &conversation_id.to_string(),
        "later",
    ]);
    command.env("LD_PRELOAD", build_preload_library(cluster.directory(), "convergence/wrong_clock.c"));
    let output = command.env("CLOCK_OFFSET_S", "3600").output().unwrap();
    assert!(output.status.success(), "{output:?}");
    run_sync_rounds(&[&SdkDevice::open(directory), &friend]);
    let texts = friend.read_texts(conversation_id);
    assert_eq!(texts.len(), 2);
    assert_eq!(texts, ["earlier", "later"], "the later message precedes the earlier one");
}
