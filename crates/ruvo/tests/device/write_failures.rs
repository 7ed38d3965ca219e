//! A command's result is what happened, wherever the disk starts to fail.

use std::collections::BTreeSet;
use std::process::Command;

use serde_json::Value;

use crate::fixture::{TestCluster, build_preload_library};
use crate::sdk_device::{SdkDevice, assert_converged};

#[test]
fn message_is_delivered_if_and_only_if_its_command_did_not_fail() {
    let cluster = TestCluster::start();
    let library = build_preload_library(cluster.directory(), "device/failing_disk.c");
    let [mut laptop, friend] = [(); 2].map(|()| SdkDevice::create_account(&cluster));
    let conversation_id = laptop.open_conversation(&friend);
    let (mut expected_texts, mut exit_codes) = (Vec::new(), BTreeSet::new());
    for sync_number in (1..).map(|number: u32| number.to_string()) {
        let directory = laptop.close();
        let mut command = Command::new(env!("CARGO_BIN_EXE_ruvo"));
        command.args(["--json", "device", "--dir"]).arg(&directory);
        command.args(["send", &conversation_id.to_string(), &sync_number]);
        let output = command.env("LD_PRELOAD", &library).env("FIRST_FAILING_SYNC", &sync_number).output().unwrap();
        let (result, exit_code): (Value, _) = (serde_json::from_slice(&output.stdout).unwrap(), output.status.code());
        assert_eq!(result["message_id"].is_string(), exit_code != Some(1), "{output:?}");
        expected_texts.extend((exit_code != Some(1)).then_some(sync_number));
        exit_codes.insert(exit_code.unwrap());
        laptop = SdkDevice::open(directory);
        laptop.sync_once();
        if exit_code == Some(0) {
            break;
        }
    }
    assert_eq!(exit_codes, [0, 1, 3].into());
    friend.sync_once();
    assert_converged(&[&laptop, &friend], conversation_id, &expected_texts);
}
