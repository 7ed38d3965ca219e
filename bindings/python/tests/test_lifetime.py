"""A client ends with `close` or with the interpreter, and does not depend on what changes while it is in use."""

import asyncio
import datetime
import subprocess
import sys
from pathlib import Path

import pytest

import ruvo
from ruvo import Client, Content, Direction, RuvoError

TIMEOUT = 120
# Its exit handler makes calls on two threads after the SDK's, and its finalization lasts while more events arrive.
APP_SOURCE = """
import asyncio, atexit, sys, threading, time

class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(1)

@atexit.register
def list_accounts():
    print(asyncio.run(client.list_blocked_accounts(120)), flush=True)
    print(asyncio.run_coroutine_threadsafe(client.list_blocked_accounts(120), loop).result(), flush=True)

import ruvo

loop = asyncio.new_event_loop()
threading.Thread(target=loop.run_forever, daemon=True).start()

async def follow_events():
    async for event in client.subscribe():
        has_event.set()

client = asyncio.run(ruvo.open_device(sys.argv[1]))
has_event, sys.finalizer = threading.Event(), SlowFinalizer()
for _ in range(8):
    threading.Thread(target=asyncio.run, args=[follow_events()], daemon=True).start()
client.connect()
has_event.wait()
"""
# Like `APP_SOURCE`, but it first imports `ruvo` in an exit handler, or retains every object that the collector lists.
UNUSUAL_EXIT_SOURCE = """
import asyncio, atexit, gc, sys, threading, time

class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(1)

async def follow_events(client, has_event):
    async for event in client.subscribe():
        has_event.set()

def start_app():
    import ruvo

    client, has_event = asyncio.run(ruvo.open_device(sys.argv[1])), threading.Event()
    for _ in range(8):
        asyncio.run_coroutine_threadsafe(follow_events(client, has_event), loop)
    client.connect()
    has_event.wait()

loop, sys.finalizer = asyncio.new_event_loop(), SlowFinalizer()
threading.Thread(target=loop.run_forever, daemon=True).start()
if sys.argv[2] == "late_import":
    atexit.register(start_app)
else:
    start_app()
    sys.objects = gc.get_objects()
    sys.objects.remove(sys.finalizer)
"""
# Its daemon thread starts calls after the last exit handler.
LATE_CALL_SOURCE = """
import asyncio, atexit, sys, threading, time
import ruvo

class LateHandler:
    def __call__(self):
        pass

    def __del__(self):
        is_exiting.set()
        time.sleep(1)

def sync_late():
    is_exiting.wait()
    while True:
        asyncio.run(client.sync())

client, is_exiting = asyncio.run(ruvo.open_device(sys.argv[1])), threading.Event()
threading.Thread(target=sync_late, daemon=True).start()
atexit.register(LateHandler())
"""


async def test_close_ends_starting_calls_and_releases_the_directory(
    laptop: Client, unresponsive_config: str, tmp_path: Path
) -> None:
    laptop.update_relay_config(unresponsive_config)
    laptop.close()
    for _ in range(20):
        with await ruvo.open_device(tmp_path / "laptop", timeout=0) as client:
            calls = [asyncio.ensure_future(client.sync(TIMEOUT)) for _ in range(8)]
            await asyncio.sleep(0)
        (await ruvo.open_device(tmp_path / "laptop", timeout=0)).close()
        results = await asyncio.gather(*calls, return_exceptions=True)
        assert {type(result) for result in results} == {RuvoError.Disconnected}


@pytest.mark.parametrize("variant", ["usual", "late_import", "retained_objects"])
async def test_interpreter_exits_while_events_arrive(
    laptop: Client, friend: Client, conversation_id: str, tmp_path: Path, variant: str
) -> None:
    friend.close()
    laptop.connect()
    source, expected_output = (APP_SOURCE, b"[]\n" * 2) if variant == "usual" else (UNUSUAL_EXIT_SOURCE, b"")
    for _ in range(3):
        command = [sys.executable, "-c", source, str(tmp_path / "friend"), variant]
        app = asyncio.ensure_future(asyncio.to_thread(subprocess.run, command, capture_output=True, timeout=TIMEOUT))
        while not app.done():
            laptop.send_text(conversation_id, "text")
            await asyncio.sleep(0.02)
        assert (app.result().returncode, app.result().stdout) == (0, expected_output), app.result().stderr


async def test_call_of_a_daemon_thread_prints_nothing_at_exit(laptop: Client, tmp_path: Path) -> None:
    laptop.close()
    command = [sys.executable, "-c", LATE_CALL_SOURCE, str(tmp_path / "laptop")]
    app = await asyncio.to_thread(subprocess.run, command, capture_output=True, timeout=TIMEOUT)
    assert (app.returncode, app.stderr) == (0, b"")


async def test_relative_directory_outlives_the_working_directory(
    config: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.chdir(tmp_path)
    with (await ruvo.create_account("phone", config)).client as client:
        monkeypatch.chdir("phone")
        assert (await client.sync(TIMEOUT)).pending_count == 0
    with await ruvo.open_device(".") as client:
        monkeypatch.chdir("..")
        assert (await client.sync(TIMEOUT)).pending_count == 0


@pytest.mark.parametrize("direction", list(Direction))
async def test_iteration_is_not_disturbed_by_an_upload(
    laptop: Client, conversation_id: str, direction: Direction
) -> None:
    receipts = laptop.send_batch(conversation_id, [Content("text/plain", b"text")] * 600)
    messages = laptop.iter_messages(conversation_id, direction)
    first_id = next(messages).id
    await laptop.sync(TIMEOUT)
    expected_ids = [receipt.message_id for receipt in receipts][:: 1 if direction == Direction.FORWARD else -1]
    assert [first_id, *(message.id for message in messages)] == expected_ids


async def test_all_conversations_are_pruned_without_an_id(laptop: Client, conversation_id: str) -> None:
    for target_id in [conversation_id, laptop.create_group([]).conversation_id]:
        await laptop.wait_for_acknowledgement(laptop.send_text(target_id, "old"), TIMEOUT)
    assert await laptop.prune_history(None, datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=10)) == 2


async def test_subscription_keeps_its_client_open(
    laptop: Client, friend: Client, conversation_id: str, tmp_path: Path
) -> None:
    friend.close()
    client = await ruvo.open_device(tmp_path / "friend")
    events = client.subscribe()
    client.connect()
    del client
    await laptop.wait_for_acknowledgement(laptop.send_text(conversation_id, "text"), TIMEOUT)
    async with asyncio.timeout(TIMEOUT):
        while not isinstance(await anext(events), ruvo.Event.MessagesChanged):
            pass
    del events
    (await ruvo.open_device(tmp_path / "friend", timeout=TIMEOUT)).close()
