"""The calls of `crates/ruvo-ffi/benches/calls.rs`, with its arguments and output, through the Python binding."""

import asyncio
import statistics
import sys
import time
from collections.abc import Callable

import ruvo

TIMEOUT = 600
SAMPLE_COUNT = 101


async def time_call(name: str, call: Callable[[int], object]) -> None:
    durations = []
    for index in range(SAMPLE_COUNT):
        started_at = time.perf_counter()
        if asyncio.iscoroutine(result := call(index)):
            await result
        del result
        durations.append(time.perf_counter() - started_at)
    print(f"{name}\t{statistics.median(durations) * 1e6}")


async def time_calls(directory: str, conversation_id: str, group_id: str, peer: str) -> None:
    async def open_and_close(_: int) -> None:
        (await ruvo.open_device(directory)).close()

    await time_call("open and close", open_and_close)
    client, text = await ruvo.open_device(directory), "x" * 100
    await time_call("list_conversations", lambda _: client.list_conversations())
    await time_call("get_conversation", lambda _: client.get_conversation(conversation_id))
    await time_call("read_messages, 50", lambda _: client.read_messages(conversation_id, ruvo.Direction.BACKWARD))
    await time_call("list_members", lambda _: client.list_members(group_id))
    await time_call("list_devices", lambda _: client.list_devices())
    await time_call("get_state", lambda _: client.get_state(group_id, ruvo.StateScope.ACCOUNT, "muted"))
    await time_call("get_sync_progress", lambda _: client.get_sync_progress())

    message_ids: list[str] = []
    await time_call("send_text", lambda _: message_ids.append(client.send_text(group_id, text).message_id))
    await time_call("edit_text", lambda index: client.edit_text(group_id, message_ids[index], text))
    await time_call("delete_message", lambda index: client.delete_message(group_id, message_ids[index]))
    batch = [ruvo.Content("text/plain", text.encode())] * 20
    await time_call("send_batch, 20", lambda _: client.send_batch(group_id, batch))
    await time_call("mark_read", lambda _: client.mark_read(conversation_id))
    await time_call("open_direct_conversation", lambda _: client.open_direct_conversation(peer))
    await time_call("add_members", lambda _: client.add_members(group_id, [peer]))

    await client.sync(TIMEOUT)
    await time_call("verify_accounts", lambda _: client.verify_accounts([peer]))
    await time_call("flush", lambda _: client.flush())
    await time_call("sync", lambda _: client.sync())
    await time_call("send and acknowledge", lambda _: client.wait_for_acknowledgement(client.send_text(group_id, text)))
    client.close()


if __name__ == "__main__":
    asyncio.run(time_calls(*sys.argv[1:]))
