"""Held and failed operations."""

import shutil
from pathlib import Path

import pytest

import ruvo
from ruvo import Client, Direction, RuvoError


async def test_held_messages_are_cancelled_or_released(friend: Client, config: str, tmp_path: Path) -> None:
    with (await ruvo.create_account(tmp_path / "admin", config)).client as admin:
        group_id = admin.create_group([friend.account_id()]).conversation_id
        await admin.sync()
    shutil.copytree(tmp_path / "admin", tmp_path / "backup")
    with await ruvo.open_device(tmp_path / "admin") as admin:
        await admin.wait_for_acknowledgement(admin.send_text(group_id, "after the backup"))

    with await ruvo.open_device(tmp_path / "backup") as restored:
        events = restored.subscribe()
        cancelled, released = (restored.send_text(group_id, text) for text in ["cancelled", "released"])
        assert (await restored.sync()).held_count == 2
        assert (friend.account_id(), "restore") in [(gap.account_id, gap.cause) for gap in restored.list_gaps()]
        async for event in events:
            if isinstance(event, ruvo.Event.HoldChanged):
                break
        [held, _] = restored.list_held_operations()
        assert (held.message_id, held.reason.code) == (cancelled.message_id, "membership_gap")
        assert restored.get_conversation(group_id).hold_reason == held.reason
        assert restored.read_messages(group_id, Direction.BACKWARD)[0].hold_reason == held.reason

        assert restored.cancel_held_operations(group_id, cancelled.message_id) == [cancelled.message_id]
        with pytest.raises(RuvoError.OperationCancelled):
            await restored.wait_for_acknowledgement(cancelled)
        assert [failure.message_id for failure in restored.list_failed_operations()] == [cancelled.message_id]
        await restored.wait_for_acknowledgement(restored.release_held_operations(group_id))
        with pytest.raises(RuvoError.NotHeld):
            restored.cancel_held_operations(group_id, released.message_id)

    await friend.sync()
    texts = [message.text for message in friend.read_messages(group_id, Direction.FORWARD)]
    assert texts == ["after the backup", "released"]
