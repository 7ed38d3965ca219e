"""Operations that fail, and those that do not wait for a gap."""

import shutil
from pathlib import Path

import pytest

import ruvo
from ruvo import Client, Direction, RuvoError


async def test_message_of_a_removed_member_fails(laptop: Client, friend: Client) -> None:
    group_id = laptop.create_group([friend.account_id()]).conversation_id
    await laptop.sync()
    await friend.sync()
    friend.disconnect()
    await laptop.wait_for_acknowledgement(laptop.remove_members(group_id, [friend.account_id()]))

    receipt = friend.send_text(group_id, "late")
    with pytest.raises(RuvoError.NotMember):
        await friend.wait_for_acknowledgement(receipt)
    [failure] = friend.list_failed_operations()
    assert (failure.message_id, failure.reason.code) == (receipt.message_id, "not_member")


async def test_gap_delays_no_message(friend: Client, config: str, tmp_path: Path) -> None:
    with (await ruvo.create_account(tmp_path / "admin", config)).client as admin:
        group_id = admin.create_group([friend.account_id()]).conversation_id
        await admin.sync()
    shutil.copytree(tmp_path / "admin", tmp_path / "backup")
    with await ruvo.open_device(tmp_path / "admin") as admin:
        await admin.wait_for_acknowledgement(admin.send_text(group_id, "after the backup"))

    with await ruvo.open_device(tmp_path / "backup") as restored:
        restored.send_text(group_id, "after the restore")
        assert (await restored.sync()).pending_count == 0
        assert (friend.account_id(), "restore") in [(gap.account_id, gap.cause) for gap in restored.list_gaps()]

    await friend.sync()
    texts = [message.text for message in friend.read_messages(group_id, Direction.FORWARD)]
    assert texts == ["after the backup", "after the restore"]
