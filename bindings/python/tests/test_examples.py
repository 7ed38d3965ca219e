"""The example apps, as processes that chat with each other, and the manual's Python code."""

import asyncio
import re
import subprocess
import sys
from pathlib import Path

import pytest

from ruvo import Client, Content

PYTHON_DIRECTORY = Path(__file__).parents[1]
PYTHON_CHAT = [sys.executable, str(PYTHON_DIRECTORY / "examples/chat.py")]
TIMEOUT = 120


@pytest.mark.parametrize("peer_program", [PYTHON_CHAT, ["ruvo-chat"]], ids=["python", "rust"])
async def test_two_apps_chat(peer_program: list[str], config_path: Path, tmp_path: Path) -> None:
    commands = [[*PYTHON_CHAT, config_path, tmp_path / "first"], [*peer_program, config_path, tmp_path / "second"]]
    arguments = [[str(argument) for argument in command] for command in commands]
    account_ids = [await asyncio.to_thread(subprocess.check_output, command) for command in arguments]
    first, second = [
        await asyncio.create_subprocess_exec(*command, peer_id.strip(), stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        for command, peer_id in zip(arguments, reversed(account_ids), strict=True)
    ]
    try:
        async with asyncio.timeout(TIMEOUT):
            for sender, account_id in zip([first, second], account_ids, strict=True):
                assert sender.stdin
                sender.stdin.write("Привет \x1b[2J\r\n\n".encode())
                for reader in [first, second]:
                    assert reader.stdout
                    line = (await reader.stdout.readline()).decode()
                    assert re.fullmatch(rf"{account_id[:8].decode()}: Привет \\(x1b|u\{{1b\}})\[2J\n", line)
            for process in [first, second]:
                assert process.stdin and process.stdout
                process.stdin.close()
                assert (await process.stdout.read(), await process.wait()) == (b"", 0)
    finally:
        for process in [first, second]:
            if process.returncode is None:
                process.kill()
                await process.wait()


def test_manual_prints_what_it_says(config_path: Path, tmp_path: Path) -> None:
    manual = (PYTHON_DIRECTORY.parents[1] / "docs/bindings.md").read_text()
    match = re.search(r"```python\n(.*?)```.*?```text\n(.*?)```", manual, re.DOTALL)
    assert match
    (tmp_path / "relay").symlink_to(config_path.parent)
    (tmp_path / "hello.py").write_text(match[1])
    subprocess.run([sys.executable, "-m", "mypy", "--strict", "hello.py"], cwd=tmp_path, check=True)
    assert subprocess.check_output([sys.executable, "hello.py"], cwd=tmp_path, text=True, timeout=TIMEOUT) == match[2]


@pytest.mark.parametrize("program", [PYTHON_CHAT, ["ruvo-chat"]], ids=["python", "rust"])
async def test_app_prints_every_unread_message(
    program: list[str], config_path: Path, tmp_path: Path, laptop: Client, friend: Client, conversation_id: str
) -> None:
    laptop.send_batch(conversation_id, [Content("text/plain", b"unread")] * 150)
    for client in [laptop, friend]:
        await client.sync(TIMEOUT)
    friend.close()
    command = [*program, str(config_path), str(tmp_path / "friend"), laptop.account_id()]
    output = await asyncio.to_thread(subprocess.check_output, command, input=b"", timeout=TIMEOUT)
    assert len(output.splitlines()) == 150


@pytest.mark.parametrize("program", [PYTHON_CHAT, ["ruvo-chat"]], ids=["python", "rust"])
async def test_app_prints_the_messages_that_arrive_while_it_prints(
    program: list[str], config_path: Path, tmp_path: Path, laptop: Client, friend: Client, conversation_id: str
) -> None:
    friend.close()
    command = [*program, str(config_path), str(tmp_path / "friend"), laptop.account_id()]
    process = await asyncio.create_subprocess_exec(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout
    # The first batch exceeds the buffers of the pipe and its reader, so the app blocks before it marks them as read.
    batches = [[b"x" * 60_000] * 8, [b"%d" % index for index in range(300)]]
    try:
        async with asyncio.timeout(TIMEOUT):
            for texts in batches:
                laptop.send_batch(conversation_id, [Content("text/plain", text) for text in texts])
                await laptop.sync(TIMEOUT)
                await asyncio.sleep(2)
            printed_texts: list[bytes] = []
            while printed_texts[-1:] != [b"299"]:
                printed_texts.append((await process.stdout.readline()).split()[1])
        assert printed_texts == batches[0] + batches[1]
    finally:
        process.kill()
        await process.communicate()


@pytest.mark.parametrize("program", [PYTHON_CHAT, ["ruvo-chat"]], ids=["python", "rust"])
async def test_app_prints_an_old_delete_a_failure_and_no_override(
    program: list[str], config_path: Path, tmp_path: Path, laptop: Client, friend: Client, conversation_id: str
) -> None:
    receipts = laptop.send_batch(conversation_id, [Content("text/plain", b"text")] * 110)
    await laptop.sync(TIMEOUT)
    friend.close()
    command = [*program, str(config_path), str(tmp_path / "friend"), laptop.account_id()]
    process = await asyncio.create_subprocess_exec(*command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    assert process.stdout
    try:
        async with asyncio.timeout(TIMEOUT):
            for _ in receipts:
                await process.stdout.readline()
            laptop.delete_message(conversation_id, receipts[0].message_id)
            laptop.send_text(conversation_id, "\u202e")
            await laptop.delete_account(TIMEOUT)
            output = (await process.stdout.readline()) + (await process.stdout.readline())
            output += (await process.communicate("\ufeffreply\n".encode()))[0]
        assert b": (deleted)" in output and b"202e" in output and b": reply (failed: unknown_account)" in output
    finally:
        if process.returncode is None:
            process.kill()
            await process.communicate()


@pytest.mark.parametrize("program", [PYTHON_CHAT, ["ruvo-chat"]], ids=["python", "rust"])
async def test_app_reports_a_gap(
    program: list[str], config_path: Path, tmp_path: Path, laptop: Client, friend: Client, conversation_id: str
) -> None:
    await friend.set_blocked(laptop.account_id(), True, TIMEOUT)
    friend.close()
    command = [*program, str(config_path), str(tmp_path / "friend"), laptop.account_id()]
    app = await asyncio.to_thread(subprocess.run, command, input=b"", capture_output=True, timeout=TIMEOUT)
    assert b"Messages may be missing" in app.stderr
