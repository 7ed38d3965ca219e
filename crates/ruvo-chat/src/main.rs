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
    let mut has_gap = false;
    print_latest_messages(client, conversation_id, &mut printed_lines, false)?;
    report_gap(client, conversation_id, &mut has_gap)?;
    client.connect()?;

    for input in inputs {
        match input {
            Input::Line(line) => match line?.trim_start_matches('\u{feff}').trim() {
                "" => {}
                text => _ = client.send_text(conversation_id, text)?,
            },
            Input::EndOfFile => break,
            Input::Event(Event::ConversationChanged(_) | Event::GapsChanged) => {
                report_gap(client, conversation_id, &mut has_gap)?;
                print_latest_messages(client, conversation_id, &mut printed_lines, true)?;
            }
            Input::Event(Event::MessagesChanged { messages, .. }) => {
                for identity in messages {
                    if printed_lines.contains_key(&identity) {
                        let message = client.get_message(conversation_id, identity)?;
                        message.inspect(|message| print_message(message, &mut printed_lines));
                    }
                }
            }
            Input::Event(Event::OperationFailed(failure)) => eprintln!("Failed: {}", failure.reason),
            Input::Event(Event::Disconnected(reason)) => eprintln!("Offline: {reason}"),
            Input::Event(Event::Stopped(error)) => return Err(error.into()),
            Input::Event(_) => {}
        }
    }
    client.flush(TIMEOUT)?;
    // A message may have failed meanwhile.
    print_latest_messages(client, conversation_id, &mut printed_lines, true)
}

fn report_gap(client: &Client, conversation_id: ConversationId, has_gap: &mut bool) -> Result<()> {
    if std::mem::replace(has_gap, client.get_conversation(conversation_id)?.has_gap) != *has_gap {
        eprintln!("{}", if *has_gap { "Messages may be missing" } else { "No message is missing any more" });
    }
    Ok(())
}

fn print_latest_messages(
    client: &Client,
    conversation_id: ConversationId,
    printed_lines: &mut HashMap<Identity, String>,
    is_connected: bool,
) -> Result<()> {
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
            let may_follow_new_message = is_connected && !printed_lines.contains_key(&message.identity());
            messages.push(message);
            if messages.len() >= 100 && unread_count == 0 && !may_follow_new_message {
                break 'pages;
            }
        }
    }
    messages.iter().rev().for_each(|message| print_message(message, printed_lines));
    let unread_messages: Vec<_> = messages.iter().filter(|message| message.is_unread).map(Message::identity).collect();
    client.mark_messages_read(conversation_id, &unread_messages)?;
    Ok(())
}

fn print_message(message: &Message, printed_lines: &mut HashMap<Identity, String>) {
    let line = format_message(message);
    if printed_lines.get(&message.identity()) != Some(&line) {
        println!("{line}");
        printed_lines.insert(message.identity(), line);
    }
}

fn format_message(message: &Message) -> String {
    let text = if message.content.is_none() { "(deleted)" } else { message.text().unwrap_or("(not a text)") };
    // Another user's text must not control the terminal.
    let changes_layout = |character| matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    let escape_character = |character: char| match character.is_control() || changes_layout(character) {
        true => character.escape_default().to_string(),
        false => character.to_string(),
    };
    let text: String = text.chars().map(escape_character).collect();
    let failure = message.failure_reason.map(|reason| format!(" (failed: {})", reason.code())).unwrap_or_default();
    format!("{:.8}: {text}{}{failure}", message.author, if message.is_edited { " (edited)" } else { "" })
}
