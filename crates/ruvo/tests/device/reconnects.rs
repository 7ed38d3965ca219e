//! What a client keeps from one connection to the next.

use crate::fixture::{TestCluster, wait_until};
use crate::sdk_device::SdkDevice;

#[test]
fn later_connection_of_a_client_logs_in_with_a_token() {
    let cluster = TestCluster::start();
    let device = SdkDevice::create_account(&cluster);
    wait_until("a login with a token", || {
        device.sync_once();
        let mut statuses = (0..cluster.nodes().len()).filter_map(|index| cluster.get_node_state(index));
        statuses.any(|status| status.counters.token_login_count > 0)
    });
}
