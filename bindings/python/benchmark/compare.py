"""Fills a small and a large store, runs each NAME=COMMAND argument on both in turns, and prints the medians' ranges.

Run it under `bindings/with-cluster`. The stores are in TMPDIR; on tmpfs, fsync does not hide the bindings' cost.
"""

import asyncio
import os
import shlex
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import ruvo

ROUND_COUNT = 3
# The conversations, and the messages of the largest one.
STORE_SIZES = {"small": (2, 100), "large": (1_000, 200_000)}


async def fill_store(directory: Path, config: str, conversation_count: int, message_count: int) -> list[str]:
    """Returns the arguments of the timing programs."""
    with (
        (await ruvo.create_account(directory / "device", config)).client as client,
        (await ruvo.create_account(directory / "peer", config)).client as peer,
    ):
        conversation_id = client.open_direct_conversation(peer.account_id()).conversation_id
        for _ in range(conversation_count - 1):
            group_id = client.create_group([peer.account_id()]).conversation_id
            client.send_text(group_id, "x" * 100)
        for _ in range(message_count // 100):
            client.send_batch(conversation_id, [ruvo.Content("text/plain", b"x" * 100)] * 100)
        await client.sync(600)
        return [str(directory / "device"), conversation_id, group_id, peer.account_id()]


def main() -> None:
    commands = dict(argument.split("=", 1) for argument in sys.argv[1:])
    config = Path(os.environ["RUVO_CLIENT_TOML"]).read_text()
    medians: dict[str, dict[str, list[float]]] = defaultdict(lambda: defaultdict(list))
    for size_name, counts in STORE_SIZES.items():
        with tempfile.TemporaryDirectory() as directory:
            arguments = asyncio.run(fill_store(Path(directory), config, *counts))
            for name, command in list(commands.items()) * ROUND_COUNT:
                for line in subprocess.check_output(shlex.split(command) + arguments, text=True).splitlines():
                    call, median = line.split("\t")
                    medians[call][f"{name}, {size_name}"].append(float(median))
    print("| Call, µs |", " | ".join(next(iter(medians.values()))), "|")
    for call, columns in medians.items():
        print(f"| {call} |", " | ".join(f"{min(runs):,.0f}-{max(runs):,.0f}" for runs in columns.values()), "|")


if __name__ == "__main__":
    main()
