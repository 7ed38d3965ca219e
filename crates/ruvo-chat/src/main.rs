//! A terminal chat with one other account: it sends each line of standard input, and prints what changes.
//!
//! Usage: `ruvo-chat CLIENT_TOML DIRECTORY [PEER_ACCOUNT_ID]`. Without a peer, it prints the account's ID. The first run
//! creates the account. `bindings/python/tests/test_examples.py` runs it against the Python example.

use std::collections::HashMap;
use std::sync::mpsc::channel;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ruvo_client::{Client, ConversationId, Direction, Error, Event, Identity, Message};

const TIMEOUT: Duration = Duration::from_secs(30);

enum Input {
    Line(std::io::Result<String>),
    EndOfFile,
    Event(Event),
}

fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    match &arguments[..] {
        [config_path, directory] => println!("{}", open_client(config_path, directory)?.account_id()),
        [config_path, directory, peer] => {
            let (peer, client) = (peer.parse()?, open_client(config_path, directory)?);
            client.verify_accounts(&[peer], TIMEOUT)?;
            run_chat(&client, client.open_direct_conversation(peer)?.conversation_id)?;
        }
        _ => bail!("expected CLIENT_TOML DIRECTORY [PEER_ACCOUNT_ID]"),
    }
    Ok(())
}

fn open_client(config_path: &str, directory: &str) -> Result<Client> {
    match Client::open(directory, TIMEOUT) {
        Err(Error::NoDevice { .. }) => {
            let config = std::fs::read_to_string(config_path).with_context(|| format!("cannot read {config_path}"))?;
            let (client, recovery_key) = Client::create_account(directory, &config.parse()?, None, TIMEOUT)?;
            eprintln!("Keep this recovery key: {recovery_key}");
            Ok(client)
        }
        result => Ok(result?),
    }
}

fn run_chat(client: &Client, conversation_id: ConversationId) -> Result<()> {
    let (sender, inputs) = channel();
    let event_sender = sender.clone();
    client.set_listener(move |event| drop(event_sender.send(Input::Event(event))));
    std::thread::spawn(move || {
        std::io::stdin().lines().map(Input::Line).chain([Input::EndOfFile]).all(|input| sender.send(input).is_ok())
    });
    let mut printed_lines = HashMap::new();
    print_latest_messages(client, conversation_id, &mut printed_lines, false)?;
    client.connect()?;

    for input in inputs {
        match input {
            Input::Line(line) => match line?.trim() {
                "" => {}
                text => _ = client.send_text(conversation_id, text)?,
            },
            Input::EndOfFile => break,
            Input::Event(Event::ConversationChanged(_)) => {
                print_latest_messages(client, conversation_id, &mut printed_lines, true)?;
            }
            Input::Event(Event::Disconnected(reason)) => eprintln!("Offline: {reason}"),
            Input::Event(Event::Stopped(error)) => return Err(error.into()),
            Input::Event(_) => {}
        }
    }
    Ok(client.flush(TIMEOUT)?)
}

fn print_latest_messages(
    client: &Client,
    conversation_id: ConversationId,
    printed_lines: &mut HashMap<Identity, String>,
    is_connected: bool,
) -> Result<()> {
    let get_identity = |message: &Message| Identity { author: message.author, id: message.id };
    let (mut unread_count, mut messages) = (client.get_conversation(conversation_id)?.unread_count, Vec::new());
    // It considers the last 100 messages, and as many more as it takes to include every new one.
    'pages: loop {
        let position = messages.last().map(|message: &Message| message.position);
        let page = client.read_messages(conversation_id, Direction::Backward, position, 100)?;
        if page.is_empty() {
            break;
        }
        for message in page {
            unread_count = unread_count.saturating_sub(message.is_unread.into());
            // More messages may have arrived since `unread_count` was read.
            let may_follow_new_message = is_connected && !printed_lines.contains_key(&get_identity(&message));
            messages.push(message);
            if messages.len() >= 100 && unread_count == 0 && !may_follow_new_message {
                break 'pages;
            }
        }
    }
    for message in messages.iter().rev() {
        let (identity, line) = (get_identity(message), format_message(message));
        if printed_lines.get(&identity) != Some(&line) {
            println!("{line}");
            printed_lines.insert(identity, line);
        }
    }
    let unread_messages: Vec<_> = messages.iter().filter(|message| message.is_unread).map(get_identity).collect();
    client.mark_messages_read(conversation_id, &unread_messages)?;
    Ok(())
}

fn format_message(message: &Message) -> String {
    let text = if message.content.is_none() { "(deleted)" } else { message.text().unwrap_or("(not a text)") };
    // Another user's text must not control the terminal.
    let escape_character = |character: char| match character.is_control() {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    let text: String = text.chars().map(escape_character).collect();
    format!("{:.8}: {text}{}", message.author, if message.is_edited { " (edited)" } else { "" })
}
