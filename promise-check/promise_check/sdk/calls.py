"""The calls of the Python binding. They run in a device's own process, which has one open client."""

import asyncio
import multiprocessing
import os
import tempfile
import threading
from collections import deque
from collections.abc import Callable
from datetime import timedelta
from pathlib import Path
from typing import TypeVar

import ruvo

from .record import CallError, DownloadResult, File, Message, Snapshot

MAX_MESSAGE_COUNT = 1_000_000
RECENT_MESSAGE_COUNT = 12
NOTABLE_EVENT_KINDS = (
    "ResyncRequired",
    "RestoreDetected",
    "InvalidEnvelope",
    "Conflict",
    "DigestMismatch",
    "OperationRefused",
)

_Result = TypeVar("_Result")
_client: ruvo.Client
_notable_events: deque[tuple[str, str]] = deque()
_signals: deque[tuple[str, str, str]] = deque()
_last_receipt: ruvo.Receipt


def exit_with_parent() -> None:
    def wait_for_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    threading.Thread(target=wait_for_parent, daemon=True).start()


def run_call(call: Callable[[], _Result]) -> _Result:
    """Converts the binding's errors, which cannot be pickled."""
    try:
        return call()
    except ruvo.RuvoError as error:
        raise CallError(type(error).__qualname__.rpartition(".")[2], str(error)) from None


def create_account(directory: Path, config: str, timeout_s: float) -> tuple[str, str]:
    """Returns the account ID and the recovery key."""
    account = asyncio.run(ruvo.create_account(directory, config, timeout=timeout_s))
    _set_client(account.client)
    return _client.account_id(), account.recovery_key


def request_link(directory: Path, config: str, timeout_s: float) -> str:
    return str(asyncio.run(ruvo.request_link(directory, config, timeout=timeout_s)))


def approve_link(link_code: str, timeout_s: float) -> None:
    asyncio.run(_client.approve_link(link_code, timeout=timeout_s))


def complete_link(directory: Path, timeout_s: float) -> None:
    _set_client(asyncio.run(ruvo.complete_link(directory, timeout=timeout_s)))


def recover_account(directory: Path, config: str, recovery_key: str, timeout_s: float) -> None:
    _set_client(asyncio.run(ruvo.recover_account(directory, config, recovery_key, timeout=timeout_s)))


def open_device(directory: Path) -> None:
    _set_client(asyncio.run(ruvo.open_device(directory)))


def close_device() -> None:
    _client.close()


def get_device_id() -> str:
    return str(_client.device_id())


def revoke_device(device_id: str, timeout_s: float) -> None:
    asyncio.run(_client.revoke_device(device_id, timeout=timeout_s))


def resume_device() -> None:
    _client.resume()


def block_account(account_id: str, timeout_s: float) -> None:
    asyncio.run(_client.set_blocked(account_id, True, timeout=timeout_s))


def set_connected(is_connected: bool) -> None:
    if is_connected:
        _client.connect()
    else:
        _client.disconnect()


def sync_device(timeout_s: float) -> int:
    """Returns the number of own operations that are not acknowledged."""
    return int(asyncio.run(_client.sync(timeout_s)).pending_count)


def flush_outbox(timeout_s: float) -> None:
    asyncio.run(_client.flush(timeout_s))


def create_conversation(account_ids: list[str], title: str, is_group: bool, lifetime_s: float | None) -> str:
    receipt = _client.create_group(account_ids) if is_group else _client.open_direct_conversation(account_ids[0])
    _client.set_state(receipt.conversation_id, ruvo.StateScope.CONVERSATION, "title", title.encode())
    if lifetime_s:
        _client.set_message_lifetime(receipt.conversation_id, timedelta(seconds=lifetime_s))
    return str(receipt.conversation_id)


def set_member(conversation_id: str, account_id: str, is_member: bool) -> None:
    (_client.add_members if is_member else _client.remove_members)(conversation_id, [account_id])


def send_text(conversation_id: str, text: str) -> str:
    global _last_receipt
    _last_receipt = _client.send_text(conversation_id, text)
    return str(_last_receipt.message_id)


def send_signal(conversation_id: str, text: str, timeout_s: float) -> None:
    content = ruvo.Content(content_type="text/plain", body=text.encode())
    asyncio.run(_client.send_signal(conversation_id, content, timeout=timeout_s))


def send_file(conversation_id: str, file: File) -> str:
    with tempfile.NamedTemporaryFile() as source:
        Path(source.name).write_bytes(file.generate_bytes())
        receipt = asyncio.run(_client.send_file(conversation_id, source.name, caption=file.name, name=file.name))
    return str(receipt.message_id)


def has_object_store(timeout_s: float) -> bool:
    """Sends a file to a new group without other members, and deletes it."""
    conversation_id = _client.create_group([]).conversation_id
    receipt = asyncio.run(_client.send_file(conversation_id, __file__))
    try:
        asyncio.run(_client.wait_for_acknowledgement(receipt, timeout_s))
    except (ruvo.RuvoError.NoObjectStore, ruvo.RuvoError.Refused):
        return False
    finally:
        _client.delete_message(conversation_id, receipt.message_id)
    return True


def download_recent_files(conversation_id: str, count: int, timeout_s: float) -> list[tuple[str, DownloadResult]]:
    """Returns the message ID and the result of each of the newest `count` files."""
    messages = map(_convert_message, _client.iter_messages(conversation_id, ruvo.Direction.BACKWARD))
    files = [(message, message.file) for message in messages if message.file][:count]
    return [(message.message_id, _download_file(conversation_id, message, file, timeout_s)) for message, file in files]


def wait_for_last_send(timeout_s: float) -> str:
    """Returns the ID of the last message of `send_text`, when it is acknowledged."""
    asyncio.run(_client.wait_for_acknowledgement(_last_receipt, timeout_s))
    return str(_last_receipt.message_id)


def change_recent_message(conversation_id: str, rank: int, text: str | None) -> Message | None:
    """Edits, or without `text` deletes, the account's `rank`-th newest message, and returns what it showed before."""
    recent = _client.read_messages(conversation_id, ruvo.Direction.BACKWARD, None, RECENT_MESSAGE_COUNT)
    own = [message for message in recent if message.author == _client.account_id() and not message.is_deleted]
    # A change of a file that is not uploaded yet creates no operation.
    uploading_ids = {upload.message_id for upload in _client.list_uploads(conversation_id)}
    if rank >= len(own) or own[rank].id in uploading_ids:
        return None
    if text is None:
        _client.delete_message(conversation_id, own[rank].id)
    else:
        _client.edit_text(conversation_id, own[rank].id, text)
    return _convert_message(own[rank])


def mark_read(conversation_id: str) -> None:
    _client.mark_read(conversation_id)


def delete_conversation(conversation_id: str) -> None:
    asyncio.run(_client.delete_conversation(conversation_id))


def accept_conversation(conversation_id: str) -> None:
    _client.accept_conversation(conversation_id)


def set_muted(conversation_id: str, is_muted: bool) -> None:
    _client.set_muted(conversation_id, is_muted)


def read_snapshot(conversation_id: str) -> Snapshot:
    """Reads again while the conversation changes between the calls."""
    while True:
        conversation = _client.get_conversation(conversation_id)
        messages = _client.read_messages(conversation_id, ruvo.Direction.FORWARD, None, MAX_MESSAGE_COUNT)
        if conversation == _client.get_conversation(conversation_id):
            return Snapshot(
                tuple(map(_convert_message, messages)),
                conversation.unread_count,
                conversation.has_gap,
                conversation.digest,
                conversation.has_private_gap,
                conversation.is_request,
                conversation.is_muted,
                any(message.state == ruvo.MessageState.DELIVERED for message in messages),
            )


def take_notable_events() -> list[tuple[str, str]]:
    """Returns the class name and the description of each event that is more than a routine change."""
    return [_notable_events.popleft() for _ in range(len(_notable_events))]


def take_signals() -> list[tuple[str, str, str]]:
    """Returns the conversation ID, the sender and the text of each."""
    return [_signals.popleft() for _ in range(len(_signals))]


def _set_client(client: ruvo.Client) -> None:
    global _client
    _client = client
    threading.Thread(target=asyncio.run, args=[_collect_events(client.subscribe())], daemon=True).start()


async def _collect_events(subscription: ruvo.Subscription) -> None:
    kinds = {getattr(ruvo.Event, kind): kind for kind in NOTABLE_EVENT_KINDS}
    async for event in subscription:
        if isinstance(event, ruvo.Event.SignalReceived):
            _signals.append((event.signal.conversation_id, event.signal.sender, event.signal.content.body.decode()))
        elif type(event) in kinds:
            _notable_events.append((kinds[type(event)], repr(event)))


def _convert_message(message: ruvo.Message) -> Message:
    flags = (message.is_edited, message.is_deleted, message.is_unread, message.state == ruvo.MessageState.PENDING)
    if attachment := message.attachment:
        return Message(
            message.id, message.author, attachment.caption, *flags, File(attachment.name, attachment.size_bytes)
        )
    return Message(message.id, message.author, message.text, *flags)


def _download_file(conversation_id: str, message: Message, file: File, timeout_s: float) -> DownloadResult:
    reference = ruvo.MessageReference(author=message.author, id=message.message_id)
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "file"
        try:
            asyncio.run(_client.download_file(conversation_id, reference, path, timeout_s))
        except ruvo.RuvoError.AttachmentExpired:
            return DownloadResult.EXPIRED
        return DownloadResult.INTACT if path.read_bytes() == file.generate_bytes() else DownloadResult.OTHER_BYTES
