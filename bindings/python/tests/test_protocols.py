"""What the binding adds to the SDK: errors, cancellation, subscriptions and closing."""

import asyncio
import contextlib
import time
from pathlib import Path

import pytest

import ruvo
from ruvo import Client, Direction, Event, RuvoError

# Bounds every wait. It is far above any expected duration, so that a loaded machine passes.
TIMEOUT = 120


async def test_bad_input_raises_the_class_of_its_cause(
    laptop: Client, conversation_id: str, config: str, tmp_path: Path
) -> None:
    with pytest.raises(RuvoError.InvalidArgument, match='conversation_id "river" is not 32 hexadecimal digits'):
        laptop.send_text("river", "Hello")
    with pytest.raises(RuvoError.InvalidArgument, match="account_id"):
        await laptop.verify_accounts(["river"])
    with pytest.raises(RuvoError.InvalidArgument, match="position"):
        laptop.read_messages(conversation_id, Direction.FORWARD, "river")
    with pytest.raises(RuvoError.UnknownAccount):
        await laptop.verify_accounts(["0" * 32])
    with pytest.raises(RuvoError.UnknownConversation):
        laptop.send_text("1" * 32, "Hello")
    with pytest.raises(RuvoError.LimitExceeded):
        laptop.send_text(conversation_id, "x" * (96 * 1024 + 1))
    with pytest.raises(RuvoError.InvalidLinkCode):
        await laptop.approve_link("ruvo-link-")
    with pytest.raises(RuvoError.InvalidRecoveryKey):
        await ruvo.recover_account(tmp_path / "new", config, "river")
    with pytest.raises(RuvoError.InvalidConfig, match="text of a client.toml"):
        await ruvo.create_account(tmp_path / "new", "relay/client.toml")
    with pytest.raises(RuvoError.InvalidToken):
        await ruvo.create_account(tmp_path / "new", config, token="river")
    with pytest.raises(RuvoError.InvalidToken):
        await laptop.register_again("river")
    with pytest.raises(RuvoError.NoDevice):
        await ruvo.open_device(str(tmp_path / "missing"))
    assert laptop.read_messages(conversation_id, Direction.FORWARD) == []


async def test_wrong_types_fail_in_the_type_checker_and_at_run_time(laptop: Client, conversation_id: str) -> None:
    # Strict mypy reports an unused ignore comment.
    with pytest.raises(TypeError):
        laptop.send_text(conversation_id, b"Hello")  # type: ignore[arg-type]
    with pytest.raises(TypeError):
        await laptop.sync(timeout="1")  # type: ignore[arg-type]


async def test_config_may_have_a_byte_order_mark_and_crlf(config: str, tmp_path: Path) -> None:
    with (await ruvo.create_account(tmp_path / "водник", "\ufeff" + config.replace("\n", "\r\n"))).client as client:
        assert (await client.sync()).pending_count == 0


def test_records_are_dataclasses() -> None:
    member = ruvo.Member("a", is_admin=False)
    assert repr(member) == "Member(account_id='a', is_admin=False)"
    assert member not in [None, ruvo.Member("a", is_admin=True)] and member in {ruvo.Member("a", is_admin=False)}
    assert repr(Event.Disconnected("reset")) == "Event.Disconnected(reason='reset')"


async def test_waiting_call_does_not_block_the_event_loop(unresponsive_config: str, tmp_path: Path) -> None:
    call = asyncio.ensure_future(ruvo.create_account(tmp_path, unresponsive_config, timeout=1.5))
    tick_count = 0
    while not call.done():
        await asyncio.sleep(0.01)
        tick_count += 1
    assert tick_count > 2
    with pytest.raises(RuvoError.Timeout, match="1.5s"):
        await call


async def test_cancelled_account_creation_keeps_the_recovery_key(config: str, tmp_path: Path) -> None:
    call = asyncio.ensure_future(ruvo.create_account(tmp_path / "laptop", config))
    await asyncio.sleep(0)
    # The event loop stays blocked until the call's thread holds the directory, so the call cannot complete first.
    deadline = time.monotonic() + TIMEOUT
    while not (tmp_path / "laptop/device.sqlite").exists():
        assert time.monotonic() < deadline
    call.cancel()
    with pytest.raises(asyncio.CancelledError):
        await call

    account = await ruvo.create_account(tmp_path / "laptop", config, timeout=TIMEOUT)
    with account.client as laptop, await ruvo.recover_account(tmp_path / "new", config, account.recovery_key) as new:
        assert new.account_id() == laptop.account_id()


async def test_close_releases_the_directory_and_ends_subscriptions(
    laptop: Client, conversation_id: str, tmp_path: Path
) -> None:
    events = laptop.subscribe()
    laptop.send_text(conversation_id, "Kept")
    with pytest.raises(RuvoError.Timeout, match="held"):
        await ruvo.open_device(tmp_path / "laptop", timeout=0.05)
    laptop.close()
    laptop.close()
    async with asyncio.timeout(TIMEOUT):
        assert Event.ConversationChanged(conversation_id) in [event async for event in events]
    with pytest.raises(RuvoError.Closed):
        laptop.list_conversations()
    with await ruvo.open_device(tmp_path / "laptop") as client:
        assert client.read_messages(conversation_id, Direction.FORWARD)[0].text == "Kept"


async def test_every_subscription_sees_a_live_message(laptop: Client, friend: Client, conversation_id: str) -> None:
    subscriptions = [friend.subscribe(), friend.subscribe()]
    friend.connect()
    await laptop.wait_for_acknowledgement(receipt := laptop.send_text(conversation_id, "Live"))
    reference = ruvo.MessageReference(laptop.account_id(), receipt.message_id)
    async with asyncio.timeout(TIMEOUT):
        for events in subscriptions:
            assert await anext(events) == Event.Connected()
            while await anext(events) != Event.MessagesChanged(conversation_id, [reference]):
                pass
    assert friend.read_messages(conversation_id, Direction.FORWARD)[0].text == "Live"


async def test_cancelled_wait_loses_no_event(laptop: Client) -> None:
    events = laptop.subscribe()
    for yield_count in range(5):
        waiter = asyncio.ensure_future(anext(events))
        await asyncio.sleep(0)
        expected = Event.ConversationChanged(laptop.create_group([]).conversation_id)
        for _ in range(yield_count):
            await asyncio.sleep(0)
        waiter.cancel()
        received = []
        with contextlib.suppress(asyncio.CancelledError):
            received.append(await waiter)
        async with asyncio.timeout(TIMEOUT):
            while expected not in received:
                received.append(await anext(events))


async def test_slow_subscription_reports_that_it_lagged(laptop: Client, conversation_id: str) -> None:
    events = laptop.subscribe()
    for _ in range(1_025):
        laptop.send_text(conversation_id, "x")
    assert await anext(events) == Event.Lagged()
