"""Messages, groups and devices, between real devices."""

import asyncio
import contextlib
import datetime
import os
from pathlib import Path

import pytest

import ruvo
from ruvo import Client, Direction, RuvoError


async def sync_clients(*clients: Client) -> None:
    for client in clients:
        await client.sync()


def read_texts(client: Client, conversation_id: str) -> list[str | None]:
    return [message.text for message in client.iter_messages(conversation_id, Direction.FORWARD)]


async def test_message_is_sent_edited_read_and_deleted(laptop: Client, friend: Client, conversation_id: str) -> None:
    text = "Привет\0 🌊\r\n"
    receipt = laptop.send_text(conversation_id, text)
    (message,) = laptop.read_messages(conversation_id, Direction.BACKWARD)
    assert (message.id, message.state, message.time) == (receipt.message_id, ruvo.MessageState.PENDING, None)
    assert laptop.get_sync_progress().pending_count > 0

    await laptop.wait_for_acknowledgement(receipt, timeout=60)
    assert (await friend.sync()).applied_count > 0
    (message,) = friend.read_messages(conversation_id, Direction.BACKWARD)
    assert (message.text, message.content, message.author) == (text, None, laptop.account_id())
    assert message.time and abs(datetime.datetime.now(datetime.UTC) - message.time) < datetime.timedelta(hours=1)
    (conversation,) = friend.list_conversations()
    assert friend.list_recent_conversations(1) == [conversation]
    assert (conversation.direct_peer, conversation.unread_count, message.is_unread) == (laptop.account_id(), 1, True)
    assert conversation.last_message == message
    assert friend.get_sync_progress().downloaded_count == friend.get_sync_progress().backlog_count > 0
    friend.mark_read(conversation_id)
    assert friend.get_conversation(conversation_id).unread_count == 0
    with pytest.raises(RuvoError.NotAuthor, match=laptop.account_id()):
        friend.delete_message(conversation_id, message.id)

    laptop.edit_text(conversation_id, message.id, "Edited")
    await sync_clients(laptop, friend)
    (message,) = friend.read_messages(conversation_id, Direction.BACKWARD)
    assert (message.text, message.is_edited, message.is_deleted) == ("Edited", True, False)

    laptop.delete_message(conversation_id, message.id)
    await sync_clients(laptop, friend)
    (message,) = friend.read_messages(conversation_id, Direction.BACKWARD)
    assert (message.text, message.content, message.is_deleted) == (None, None, True)


async def test_typed_content_keeps_its_bytes_and_relation(laptop: Client, friend: Client, conversation_id: str) -> None:
    question = ruvo.MessageReference(laptop.account_id(), laptop.send_text(conversation_id, "Photo?").message_id)
    content = ruvo.Content("image/png", bytes(range(256)) * 384)
    receipt = laptop.send_content(conversation_id, ruvo.Content("image/png", b""), relates_to=question)
    laptop.edit_content(conversation_id, receipt.message_id, content, relates_to=question)
    await sync_clients(laptop, friend)
    (message,) = friend.read_messages(conversation_id, Direction.BACKWARD, limit=1)
    assert (message.text, message.content, message.relates_to) == (None, content, question)


async def test_silent_message_is_neither_unread_nor_last(laptop: Client, friend: Client, conversation_id: str) -> None:
    question = ruvo.MessageReference(laptop.account_id(), laptop.send_text(conversation_id, "Lunch?").message_id)
    laptop.send_content(conversation_id, ruvo.Content("example/reaction", b"+1"), question, is_silent=True)
    await sync_clients(laptop, friend)
    reaction, message = friend.read_messages(conversation_id, Direction.BACKWARD)
    assert (reaction.is_silent, reaction.is_unread, message.is_silent) == (True, False, False)
    conversation = friend.get_conversation(conversation_id)
    assert (conversation.unread_count, conversation.last_message) == (1, message)


async def test_pages_cover_the_history_in_both_directions(laptop: Client, conversation_id: str) -> None:
    texts = [str(index) for index in range(600)]
    receipts = laptop.send_batch(conversation_id, [ruvo.Content("text/plain", text.encode()) for text in texts])
    assert read_texts(laptop, conversation_id) == texts
    await laptop.flush()
    for receipt in receipts:
        await laptop.wait_for_acknowledgement(receipt)
    newest_first = list(laptop.iter_messages(conversation_id, Direction.BACKWARD))
    assert [message.id for message in newest_first] == [receipt.message_id for receipt in reversed(receipts)]
    assert laptop.read_messages(conversation_id, Direction.BACKWARD, newest_first[9].position) == newest_first[10:60]


async def test_policy_binds_the_members_and_the_log_names_its_author(laptop: Client, friend: Client) -> None:
    group_id = laptop.create_group([friend.account_id()]).conversation_id
    policy = ruvo.GroupPolicy(only_admins_post=True)
    laptop.set_group_policy(group_id, policy)
    await sync_clients(laptop, friend)
    assert friend.get_group_policy(group_id) == policy
    with pytest.raises(RuvoError.NotAdmin):
        friend.send_text(group_id, "Hello?")
    creation, change = friend.read_group_log(group_id)
    assert (creation.promoted, change.author, change.policy) == ([laptop.account_id()], laptop.account_id(), policy)


async def test_group_roles_and_state_reach_the_members(laptop: Client, friend: Client) -> None:
    group_id, friend_ids = laptop.create_group([]).conversation_id, [friend.account_id()]
    laptop.add_members(group_id, friend_ids)
    laptop.add_admins(group_id, friend_ids)
    laptop.set_state(group_id, ruvo.StateScope.CONVERSATION, "title", b"River")
    laptop.set_state(group_id, ruvo.StateScope.ACCOUNT, "muted", b"1")
    await sync_clients(laptop, friend)
    assert ruvo.Member(friend.account_id(), is_admin=True) in friend.list_members(group_id)
    assert friend.get_state(group_id, ruvo.StateScope.CONVERSATION, "title") == b"River"
    assert friend.get_state(group_id, ruvo.StateScope.ACCOUNT, "muted") is None

    laptop.remove_admins(group_id, friend_ids)
    await sync_clients(laptop, friend)
    with pytest.raises(RuvoError.NotAdmin):
        friend.remove_members(group_id, [laptop.account_id()])
    laptop.remove_members(group_id, friend_ids)
    assert laptop.list_members(group_id) == [ruvo.Member(laptop.account_id(), is_admin=True)]


async def test_linked_device_gets_the_history_until_it_is_revoked(
    laptop: Client, conversation_id: str, config: str, tmp_path: Path
) -> None:
    await laptop.wait_for_acknowledgement(laptop.send_text(conversation_id, "Before the link"))
    link_code = await ruvo.request_link(tmp_path / "phone", config)
    with pytest.raises(RuvoError.LinkPending):
        await ruvo.complete_link(tmp_path / "phone", timeout=3)
    linked_phone, _ = await asyncio.gather(ruvo.complete_link(tmp_path / "phone"), laptop.approve_link(link_code))
    with linked_phone as phone:
        phone.schedule_history_audit()
        await sync_clients(*[phone, laptop] * 5)
        assert read_texts(phone, conversation_id) == ["Before the link"]
        assert phone.get_conversation(conversation_id).digest == laptop.get_conversation(conversation_id).digest

        await laptop.revoke_device(phone.device_id())
        assert laptop.list_devices()[1] == ruvo.DeviceInfo(phone.device_id(), is_current=False, is_revoked=True)
        with pytest.raises(RuvoError.DeviceRevoked):
            await phone.sync()


async def test_recovery_key_adds_a_device(config: str, tmp_path: Path, cleanup: contextlib.ExitStack) -> None:
    account = await ruvo.create_account(tmp_path / "lost", config)
    cleanup.enter_context(account.client)
    client = cleanup.enter_context(await ruvo.recover_account(tmp_path / "new", config, account.recovery_key))
    assert client.account_id() == account.client.account_id()
    assert client.device_id() != account.client.device_id()

    new_key = await client.replace_recovery_key()
    with pytest.raises(RuvoError.RecoveryKeyReplaced):
        await ruvo.recover_account(tmp_path / "third", config, account.recovery_key)
    with await ruvo.recover_account(tmp_path / "third", config, new_key) as third:
        assert third.account_id() == client.account_id()


async def test_delivery_receipt_changes_the_state(laptop: Client, friend: Client, conversation_id: str) -> None:
    friend.set_delivery_receipts(True)
    friend.open_direct_conversation(laptop.account_id())
    reference = ruvo.MessageReference(laptop.account_id(), laptop.send_text(conversation_id, "Hello").message_id)
    assert laptop.get_delivery(conversation_id, reference.id) == ruvo.Delivery([], [friend.account_id()])
    assert friend.get_message(conversation_id, reference) is None
    events = laptop.subscribe()
    laptop.connect()
    friend.connect()
    async with asyncio.timeout(120):
        while await anext(events) != ruvo.Event.DeliveryReceipt(conversation_id, friend.account_id()):
            pass
    message = laptop.get_message(conversation_id, reference)
    assert message and message.state == ruvo.MessageState.DELIVERED


async def test_both_users_see_one_safety_number(laptop: Client, friend: Client) -> None:
    number = await laptop.compute_safety_number(friend.account_id())
    assert number == await friend.compute_safety_number(laptop.account_id())
    assert number != await laptop.compute_safety_number(laptop.account_id())


async def test_blocking_and_deletion(laptop: Client, friend: Client, conversation_id: str) -> None:
    await friend.set_push_token("apns:6f1e")
    await friend.set_blocked(laptop.account_id(), True)
    assert await friend.list_blocked_accounts() == [laptop.account_id()]
    await laptop.wait_for_acknowledgement(laptop.send_text(conversation_id, "Withheld"))
    assert (await friend.sync()).applied_count == 0
    await friend.delete_account()
    with pytest.raises(RuvoError.AccountDeleted):
        await friend.sync()


async def test_encrypted_store_is_read_by_a_notification_and_pruned(
    laptop: Client, config: str, tmp_path: Path
) -> None:
    directory, store_key = tmp_path / "encrypted", os.urandom(32)
    with (await ruvo.create_account(directory, config, store_key=store_key)).client as client:
        conversation_id = laptop.open_direct_conversation(client.account_id()).conversation_id
        await laptop.wait_for_acknowledgement(receipt := laptop.send_text(conversation_id, "Hello"))
        reference = ruvo.MessageReference(laptop.account_id(), receipt.message_id)
        # The first envelope opens the conversation.
        assert await ruvo.fetch_notification(directory, 1, store_key) == ruvo.Notification.Silent()
        notification = await ruvo.fetch_notification(directory, 2, store_key)
        assert notification == ruvo.Notification.NewMessage(conversation_id, reference, "Hello", None)
    with pytest.raises(RuvoError.WrongStoreKey):
        await ruvo.open_device(directory)
    with pytest.raises(RuvoError.InvalidStoreKey):
        await ruvo.open_device(directory, store_key=b"short")
    with await ruvo.open_device(directory, store_key=store_key) as client:
        client.update_relay_config(config)
        await client.verify_accounts([laptop.account_id()])
        await client.sync()
        now, hour = datetime.datetime.now(datetime.UTC), datetime.timedelta(hours=1)
        assert [await client.prune_history(conversation_id, time) for time in [now - hour, now + hour]] == [0, 1]
        assert read_texts(client, conversation_id) == []
