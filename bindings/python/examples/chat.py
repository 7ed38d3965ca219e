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
    failure = f" (failed: {message.failure_reason.code})" if message.failure_reason else ""
    return f"{message.author[:8]}: {text}{' (edited)' if message.is_edited else ''}{failure}"


class Printer:
    def __init__(self, client: ruvo.Client, conversation_id: ruvo.ConversationId) -> None:
        self.client, self.conversation_id, self.has_gap = client, conversation_id, False
        self.printed_lines: dict[tuple[ruvo.AccountId, ruvo.MessageId], str] = {}

    def print_message(self, message: ruvo.Message) -> None:
        if self.printed_lines.get((message.author, message.id)) != (line := format_message(message)):
            self.printed_lines[message.author, message.id] = line
            print(line, flush=True)

    def print_latest_messages(self, is_connected: bool) -> None:
        """Considers the last 100 messages, and as many more as it takes to include every new one."""
        conversation = self.client.get_conversation(self.conversation_id)
        if self.has_gap != conversation.has_gap:
            self.has_gap = conversation.has_gap
            print("Messages may be missing" if self.has_gap else "No message is missing any more", file=sys.stderr)
        unread_count = conversation.unread_count
        messages: list[ruvo.Message] = []
        for message in self.client.iter_messages(self.conversation_id, ruvo.Direction.BACKWARD):
            messages.append(message)
            unread_count -= message.is_unread
            # More messages may have arrived since `unread_count` was read.
            may_follow_new_message = is_connected and (message.author, message.id) not in self.printed_lines
            if len(messages) >= 100 and unread_count <= 0 and not may_follow_new_message:
                break
        for message in reversed(messages):
            self.print_message(message)
        references = [ruvo.MessageReference(message.author, message.id) for message in messages if message.is_unread]
        self.client.mark_messages_read(self.conversation_id, references)

    def print_revisions(self, keys: list[tuple[ruvo.AccountId, ruvo.MessageId]]) -> None:
        for key in filter(self.printed_lines.__contains__, keys):
            if message := self.client.get_message(self.conversation_id, ruvo.MessageReference(*key)):
                self.print_message(message)

    async def print_changes(self) -> None:
        events = self.client.subscribe()
        self.print_latest_messages(is_connected=False)
        self.client.connect()
        async for event in events:
            match event:
                case ruvo.Event.ConversationChanged() | ruvo.Event.GapsChanged():
                    self.print_latest_messages(is_connected=True)
                case ruvo.Event.MessagesChanged(_, references):
                    self.print_revisions([(reference.author, reference.id) for reference in references])
                case ruvo.Event.Lagged():
                    self.print_revisions(list(self.printed_lines))
                    self.print_latest_messages(is_connected=True)
                case ruvo.Event.OperationFailed(_, _, failure):
                    print(f"Failed: {failure.description}", file=sys.stderr)
                case ruvo.Event.Disconnected(reason) | ruvo.Event.Stopped(_, reason):
                    print(f"Offline: {reason}", file=sys.stderr)


async def run_chat(config: str, directory: Path, peer: ruvo.AccountId | None) -> None:
    with await open_client(config, directory) as client:
        if peer is None:
            print(client.account_id())
            return
        await client.verify_accounts([peer])
        printer = Printer(client, client.open_direct_conversation(peer).conversation_id)
        async with asyncio.TaskGroup() as tasks:
            printing = tasks.create_task(printer.print_changes())
            while line := await asyncio.to_thread(sys.stdin.readline):
                if text := line.removeprefix("\ufeff").strip():
                    client.send_text(printer.conversation_id, text)
            await client.flush()
            printing.cancel()
        # A message may have failed meanwhile.
        printer.print_latest_messages(is_connected=True)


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
