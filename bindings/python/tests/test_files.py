"""Attachments, between real devices."""

import asyncio
import os
from pathlib import Path

import pytest

import ruvo
from ruvo import Client, Direction, RuvoError


async def test_file_is_sent_downloaded_and_deleted(
    laptop: Client, friend: Client, conversation_id: str, tmp_path: Path
) -> None:
    path, copy_path, data = tmp_path / "отчёт.pdf", tmp_path / "copy", os.urandom(2_500_000)
    path.write_bytes(data)
    receipt = await laptop.send_file(conversation_id, path, caption="Look", thumbnail=b"preview")
    (upload,) = laptop.list_uploads()
    assert (upload.message_id, upload.transferred_bytes, upload.reason) == (receipt.message_id, 0, None)
    await laptop.wait_for_acknowledgement(receipt, timeout=60)

    await friend.sync()
    (message,) = friend.read_messages(conversation_id, Direction.FORWARD)
    assert message.text == "[file: отчёт.pdf]\nLook"
    assert message.attachment == ruvo.Attachment(
        name="отчёт.pdf", media_type="application/pdf", size_bytes=len(data), caption="Look", thumbnail=b"preview"
    )
    reference, events = ruvo.MessageReference(author=message.author, id=message.id), friend.subscribe()
    await friend.download_file(conversation_id, reference, copy_path, timeout=60)
    assert copy_path.read_bytes() == data
    async with asyncio.timeout(60):
        async for event in events:
            if isinstance(event, ruvo.Event.TransferProgress) and event.transferred_bytes == len(data):
                break

    # A download alone does not make the client receive.
    friend.disconnect()
    laptop.delete_message(conversation_id, message.id)
    await laptop.flush()
    with pytest.raises(RuvoError.AttachmentExpired):
        await friend.download_file(conversation_id, reference, copy_path)
    await friend.sync()
    with pytest.raises(RuvoError.MessageDeleted):
        await friend.download_file(conversation_id, reference, copy_path)
    with pytest.raises(RuvoError.IoFailure, match="missing"):
        await laptop.send_file(conversation_id, tmp_path / "missing")
