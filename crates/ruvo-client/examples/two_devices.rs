//! Two accounts chat, and one of them links a second device. Usage: `two_devices CLIENT_TOML EMPTY_DIRECTORY`

use std::path::{Path, PathBuf};
use std::time::Duration;

use ruvo_client::{Client, ClientConfig, ConversationId, Direction, Result};

const TIMEOUT: Duration = Duration::from_secs(30);

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Vec<PathBuf> = std::env::args_os().skip(1).map(PathBuf::from).collect();
    let [config_path, directory] = &arguments[..] else { return Err("expected CLIENT_TOML EMPTY_DIRECTORY".into()) };
    Ok(run_example(&std::fs::read_to_string(config_path)?.parse()?, directory)?)
}

/// Creates the devices in `directory`, on the cluster that `config` describes.
pub fn run_example(config: &ClientConfig, directory: &Path) -> Result<()> {
    // An app shows the recovery key to its user, and calls `Client::open` at later starts.
    let (laptop, _recovery_key) = Client::create_account(directory.join("laptop"), config, None, TIMEOUT)?;
    let (friend, _recovery_key) = Client::create_account(directory.join("friend"), config, None, TIMEOUT)?;
    laptop.connect()?;
    friend.connect()?;

    let conversation_id = laptop.open_direct_conversation(friend.account_id())?.conversation_id;
    laptop.send_text(conversation_id, "Lunch at noon?")?;
    print_when_received("friend", &friend, conversation_id, 1)?;
    friend.send_text(conversation_id, "Yes!")?;
    print_when_received("laptop", &laptop, conversation_id, 2)?;

    // The code travels as text, usually in a QR code. The new device then fetches the history by itself.
    let link_code = Client::request_link(directory.join("phone"), config, TIMEOUT)?.to_string();
    laptop.approve_link(&link_code.parse()?, TIMEOUT)?;
    let phone = Client::wait_for_link(directory.join("phone"), TIMEOUT)?;
    phone.connect()?;
    print_when_received("phone", &phone, conversation_id, 2)
}

/// Follows the client's events until the conversation has `count` messages, and prints them.
fn print_when_received(name: &str, client: &Client, conversation_id: ConversationId, count: usize) -> Result<()> {
    let events = client.subscribe();
    loop {
        if client.list_conversations()?.iter().any(|conversation| conversation.id == conversation_id) {
            let messages = client.read_messages(conversation_id, Direction::Forward, None, 50)?;
            if messages.len() == count {
                let texts: Vec<_> = messages.iter().filter_map(|message| message.text()).collect();
                println!("{name}: {texts:?}");
                return Ok(());
            }
        }
        events.wait_for_event(TIMEOUT).expect("an event arrives within TIMEOUT");
    }
}
