//! Rusalka's laptop edits a message while her offline phone deletes it, and all devices agree on the result.
//! Usage: `edit_and_delete CLIENT_TOML EMPTY_DIRECTORY`

use std::path::{Path, PathBuf};
use std::time::Duration;

use ruvo_client::{Client, ClientConfig, Direction};

const TIMEOUT: Duration = Duration::from_secs(30);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<PathBuf> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    let [config_path, directory] = &arguments[..] else { return Err("expected CLIENT_TOML EMPTY_DIRECTORY".into()) };
    Ok(run_example(&std::fs::read_to_string(config_path)?.parse()?, directory)?)
}

/// Creates the devices in `directory`, on the cluster that `config` describes.
pub fn run_example(config: &ClientConfig, directory: &Path) -> ruvo_client::Result<()> {
    // Two accounts. An app shows the recovery key to its user.
    let (laptop, _recovery_key) = Client::create_account(directory.join("laptop"), config, None, TIMEOUT)?;
    let (friend, _recovery_key) = Client::create_account(directory.join("friend"), config, None, TIMEOUT)?;

    // A second device for the first account.
    let link_code = Client::request_link(directory.join("phone"), config, TIMEOUT)?;
    laptop.approve_link(&link_code, TIMEOUT)?;
    let phone = Client::complete_link(directory.join("phone"), TIMEOUT)?;

    let conversation_id = laptop.open_direct_conversation(friend.account_id())?.conversation_id;
    let message = laptop.send_text(conversation_id, "Meet at seven")?;
    laptop.wait_for_acknowledgement(&message, TIMEOUT)?;
    phone.sync(TIMEOUT)?;

    phone.disconnect();
    phone.delete_message(conversation_id, message.operation_id)?;
    laptop.edit_text(conversation_id, message.operation_id, "Meet at eight")?;

    // An app calls `connect` and `subscribe` instead, and receives operations as they arrive.
    for client in [&laptop, &phone, &laptop, &friend] {
        client.sync(TIMEOUT)?;
    }
    for client in [&laptop, &phone, &friend] {
        let messages = client.read_messages(conversation_id, Direction::Backward, None, 50)?;
        assert_eq!(messages[0].text(), None, "the delete wins over the concurrent edit");
    }
    Ok(())
}
