"""A terminal chat with one other account: it sends each line of standard input, and prints what changes.

Usage: python chat.py CLIENT_TOML DIRECTORY [PEER_ACCOUNT_ID]
Without a peer, it prints the account's ID. The first run creates the account.
"""

import argparse
import asyncio
import sys
from pathlib import Path

import ruvo


async def open_client(config: str, directory: Path) -> ruvo.Client:
    try:
        return await ruvo.open_device(directory)
    except ruvo.RuvoError.NoDevice:
        account = await ruvo.create_account(directory, config)
        print(f"Keep this recovery key: {account.recovery_key}", file=sys.stderr)
        return account.client


def format_message(message: ruvo.Message) -> str:
    text = "(deleted)" if message.is_deleted else message.text or "(not a text)"
    # Another user's text must not control the terminal.
    text = "".join(character if character.isprintable() else ascii(character)[1:-1] for character in text)
    return f"{message.author[:8]}: {text}{' (edited)' if message.is_edited else ''}"


async def print_changes(client: ruvo.Client, conversation_id: ruvo.ConversationId) -> None:
    printed_lines: dict[tuple[ruvo.AccountId, ruvo.MessageId], str] = {}

    def print_latest_messages(is_connected: bool) -> None:
        """Considers the last 100 messages, and as many more as it takes to include every new one."""
        unread_count = client.get_conversation(conversation_id).unread_count
        messages: list[ruvo.Message] = []
        for message in client.iter_messages(conversation_id, ruvo.Direction.BACKWARD):
            messages.append(message)
            unread_count -= message.is_unread
            # More messages may have arrived since `unread_count` was read.
            may_follow_new_message = is_connected and (message.author, message.id) not in printed_lines
            if len(messages) >= 100 and unread_count <= 0 and not may_follow_new_message:
                break
        for message in reversed(messages):
            if printed_lines.get((message.author, message.id)) != (line := format_message(message)):
                printed_lines[message.author, message.id] = line
                print(line, flush=True)
        references = [ruvo.MessageReference(message.author, message.id) for message in messages if message.is_unread]
        client.mark_messages_read(conversation_id, references)

    events = client.subscribe()
    print_latest_messages(is_connected=False)
    client.connect()
    async for event in events:
        match event:
            case ruvo.Event.ConversationChanged() | ruvo.Event.Lagged():
                print_latest_messages(is_connected=True)
            case ruvo.Event.Disconnected(reason) | ruvo.Event.Stopped(_, reason):
                print(f"Offline: {reason}", file=sys.stderr)


async def run_chat(config: str, directory: Path, peer: ruvo.AccountId | None) -> None:
    with await open_client(config, directory) as client:
        if peer is None:
            print(client.account_id())
            return
        await client.verify_accounts([peer])
        conversation_id = client.open_direct_conversation(peer).conversation_id
        async with asyncio.TaskGroup() as tasks:
            printer = tasks.create_task(print_changes(client, conversation_id))
            while line := await asyncio.to_thread(sys.stdin.readline):
                if text := line.strip():
                    client.send_text(conversation_id, text)
            await client.flush()
            printer.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description="Chats with one other account until Ctrl-D.")
    parser.add_argument("client_toml", type=Path)
    parser.add_argument("directory", type=Path)
    parser.add_argument("peer", nargs="?")
    arguments = parser.parse_args()
    try:
        asyncio.run(run_chat(arguments.client_toml.read_text(encoding="utf-8"), arguments.directory, arguments.peer))
    except* (ruvo.RuvoError, OSError) as errors:
        sys.exit(f"error: {errors.exceptions[0]}")


if __name__ == "__main__":
    main()
