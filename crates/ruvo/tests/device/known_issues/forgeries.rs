//! A device shows an operation that its account never wrote.

use crate::fixture::TIMEOUT;
use crate::retired_keys::Theft;
use crate::sdk_device::{SdkDevice, run_sync_rounds};

#[test]
#[should_panic(expected = "the recovered device shows the forgery")]
fn member_supplies_no_forgery_to_an_account_that_has_lost_all_of_its_devices() {
    let theft = Theft::new();
    theft.forge_operations();
    let tablet = SdkDevice::recover_account(&theft.cluster, &theft.laptop_key);
    theft.revoke_stolen_device(&tablet);
    tablet.revoke_device(theft.laptop.device_id(), TIMEOUT).unwrap();
    run_sync_rounds(&[&tablet, &theft.accomplice]);
    let texts = tablet.read_texts(theft.group_id);
    assert!(texts.iter().all(|text| text != "forged"), "the recovered device shows the forgery");
}
