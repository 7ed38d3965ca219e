"""A call's result is what happened, also after a cancellation or a fork."""

import asyncio
import contextlib
import multiprocessing
import socket
import subprocess
import time
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TypeVar

import pytest

import ruvo
from ruvo import Client, Direction, RuvoError

# Bounds every wait. It is far above any expected duration, so that a loaded machine passes.
TIMEOUT = 120
Result = TypeVar("Result")

pytestmark = pytest.mark.filterwarnings("ignore:.*use of fork:DeprecationWarning")


async def cancel_and_repeat(start_call: Callable[[], Awaitable[Result]], iteration_count: int) -> Result:
    """Cancels the call after `iteration_count` slow iterations of the event loop, and then repeats it."""
    call = asyncio.ensure_future(start_call())
    for _ in range(iteration_count):
        await asyncio.sleep(0)
        # Lets the call's thread finish, so that successive counts cancel at each later suspension.
        time.sleep(0.1)  # noqa: ASYNC251
    call.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        return await call
    return await start_call()


@pytest.mark.parametrize("iteration_count", range(1, 8))
async def test_cancelled_enrollment_can_be_repeated(config: str, tmp_path: Path, iteration_count: int) -> None:
    first_path, second_path = tmp_path / "first", tmp_path / "second"
    account = await cancel_and_repeat(lambda: ruvo.create_account(first_path, config, timeout=TIMEOUT), iteration_count)
    account.client.close()
    (await cancel_and_repeat(lambda: ruvo.open_device(first_path, timeout=TIMEOUT), iteration_count)).close()
    with await cancel_and_repeat(
        lambda: ruvo.recover_account(second_path, config, account.recovery_key, timeout=TIMEOUT), iteration_count
    ) as client:
        await client.sync(TIMEOUT)
        assert (client.account_id(), len(client.list_devices())) == (account.client.account_id(), 2)


@pytest.mark.parametrize("is_dropped", [False, True])
async def test_discarded_account_is_returned_again_until_its_client_is_used(
    config: str, tmp_path: Path, *, is_dropped: bool
) -> None:
    def is_key_stored() -> bool:
        # Another process reads the files, because closing them here would release the client's locks.
        secret = recovery_key.removeprefix("ruvo-recovery-")[32:96]
        return subprocess.run(["grep", "-qr", secret, tmp_path], check=False).returncode == 0

    discarded = await ruvo.create_account(tmp_path, config, timeout=TIMEOUT)
    recovery_key = discarded.recovery_key
    if is_dropped:
        del discarded
    account = await ruvo.create_account(tmp_path, config, timeout=5)
    assert (account.recovery_key, is_key_stored()) == (recovery_key, True)
    with account.client as client:
        assert (client.list_conversations(), is_key_stored()) == ([], False)
    with pytest.raises(RuvoError.DeviceExists):
        await ruvo.create_account(tmp_path, config, timeout=TIMEOUT)


@pytest.mark.xfail(raises=RuvoError.DeviceExists, strict=True, reason="journal/open-device-bugs.md lists this bug")
async def test_known_issue_open_keeps_the_recovery_key_of_a_discarded_account(config: str, tmp_path: Path) -> None:
    recovery_key = (await ruvo.create_account(tmp_path, config, timeout=TIMEOUT)).recovery_key
    (await ruvo.open_device(tmp_path, timeout=TIMEOUT)).close()
    assert (await ruvo.create_account(tmp_path, config, timeout=TIMEOUT)).recovery_key == recovery_key


async def test_closing_or_opening_a_new_device_erases_its_recovery_key(config: str, tmp_path: Path) -> None:
    (await ruvo.create_account(tmp_path / "closed", config, timeout=TIMEOUT)).client.close()
    await ruvo.create_account(tmp_path / "opened", config, timeout=TIMEOUT)
    await ruvo.open_device(tmp_path / "opened", timeout=TIMEOUT)
    (await ruvo.create_account(tmp_path / "subscribed", config, timeout=TIMEOUT)).client.subscribe()
    for name in ["closed", "opened", "subscribed"]:
        with pytest.raises(RuvoError.DeviceExists):
            await ruvo.create_account(tmp_path / name, config, timeout=TIMEOUT)


async def test_cancelled_call_releases_the_directory_before_its_timeout(
    config: str, unresponsive_config: str, listener: socket.socket, tmp_path: Path
) -> None:
    call = asyncio.ensure_future(ruvo.create_account(tmp_path, unresponsive_config, timeout=10 * TIMEOUT))
    with (await asyncio.to_thread(listener.accept))[0]:
        call.cancel()
        with (await ruvo.create_account(tmp_path, config, timeout=TIMEOUT)).client as client:
            assert (await client.sync(TIMEOUT)).pending_count == 0


def run_in_child(function: Callable[[], None]) -> None:
    child = multiprocessing.get_context("fork").Process(target=function)
    child.start()
    child.join(TIMEOUT)
    child.kill()
    assert child.exitcode == 0


def test_child_refuses_the_inherited_device_and_leaves_it_usable(config: str, tmp_path: Path) -> None:
    def use_inherited_device() -> None:
        with pytest.raises(RuvoError.Forked):
            client.send_text(conversation_id, "From the child")
        with pytest.raises(RuvoError.Forked):
            asyncio.run(client.sync(TIMEOUT))
        client.close()
        with pytest.raises(RuvoError.Forked):
            asyncio.run(ruvo.open_device(tmp_path, timeout=TIMEOUT))

    with asyncio.run(ruvo.create_account(tmp_path, config)).client as client:
        conversation_id = client.create_group([]).conversation_id
        asyncio.run(client.sync(TIMEOUT))
        run_in_child(use_inherited_device)
        asyncio.run(client.wait_for_acknowledgement(client.send_text(conversation_id, "From the parent"), TIMEOUT))
        with pytest.raises(RuvoError.Timeout):
            asyncio.run(ruvo.open_device(tmp_path, timeout=0))
    with asyncio.run(ruvo.open_device(tmp_path, timeout=0)) as client:
        assert [message.text for message in client.iter_messages(conversation_id, Direction.FORWARD)] == [
            "From the parent"
        ]


def test_child_waits_for_no_event_of_the_inherited_device(config: str, tmp_path: Path) -> None:
    def follow_inherited_device() -> None:
        for call in (client.subscribe, client.get_sync_progress):
            with pytest.raises(RuvoError.Forked):
                call()
        assert not asyncio.run(subscription.wait_for_event())

    with asyncio.run(ruvo.create_account(tmp_path, config)).client as client:
        subscription = client.subscribe()
        run_in_child(follow_inherited_device)
        client.create_group([])
        assert asyncio.run(subscription.wait_for_event())


def test_children_receive_backlogs_and_draw_their_own_random_numbers(config: str, tmp_path: Path) -> None:
    async def exchange_messages(name: str) -> str:
        """Returns digits that this thread has drawn."""
        sender, recipient = [(await ruvo.create_account(tmp_path / f"{name}-{role}", config)).client for role in "ab"]
        with sender, recipient:
            receipt = sender.create_group([recipient.account_id()])
            await send_backlog(sender, receipt.conversation_id)
            await recipient.sync(TIMEOUT)
            assert recipient.get_conversation(receipt.conversation_id).unread_count == 200
            # The last 16 digits of a UUIDv7 are random.
            return receipt.message_id[-16:]

    async def send_backlog(sender: Client, conversation_id: str) -> None:
        receipts = [sender.send_text(conversation_id, str(index)) for index in range(200)]
        await sender.wait_for_acknowledgement(receipts[-1], TIMEOUT)

    def record_random_digits(name: str) -> None:
        (tmp_path / name).write_text(asyncio.run(exchange_messages(name)))

    record_random_digits("parent")
    run_in_child(lambda: record_random_digits("first"))
    run_in_child(lambda: record_random_digits("second"))
    assert (tmp_path / "first").read_text() != (tmp_path / "second").read_text()
