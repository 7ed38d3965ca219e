"""A local cluster, controlled through `ruvo cluster`, signals and the nodes' data directories."""

import asyncio
import json
import os
import random
import shutil
import signal
from contextlib import suppress
from pathlib import Path
from typing import Any


class ClusterError(Exception):
    """A command failed, or a node exited by itself."""


class LocalCluster:
    def __init__(self, ruvo_path: Path, directory: Path, node_count: int) -> None:
        self._ruvo_path = ruvo_path
        self._directory = directory
        self.nodes = list(range(node_count))
        self.client_config_path = directory / "client.toml"
        self.leader_counts: dict[int, int] = {}
        self._pids: dict[int, int] = {}

    async def create(self, retention_s: int, node_settings: str) -> None:
        """Starts the cluster, with `node_settings` appended to each relay.toml."""
        await self._run_command("start", "--nodes", len(self.nodes), "--retention", f"{retention_s}s")
        if node_settings:
            await self._run_command("stop")
            for node in self.nodes:
                with (self._directory / f"node-{node}" / "relay.toml").open("a") as file:
                    file.write(f"\n{node_settings}\n")
            await self._run_command("start")
        await self.wait_until_ready()

    async def destroy(self) -> None:
        """Ends the processes and deletes the data, but keeps the logs."""
        await self._run_command("stop", "--simulate-reboot")
        for node in self.nodes:
            self.wipe_disk(node)
            shutil.rmtree(self._get_backup_directory(node), ignore_errors=True)

    async def wait_until_ready(self, corrupt_node: int | None = None) -> None:
        """Restarts `corrupt_node` whenever it exits, as docs/operations.md says. Any other exit is an error."""
        while True:
            statuses = (await self._run_command("status"))["nodes"]
            self._pids = {status["index"]: status["pid"] for status in statuses if status["running"]}
            self.leader_counts = {status["index"]: status["leader_count"] for status in statuses}
            if all(status["ready"] for status in statuses):
                return
            for node in set(self.nodes) - set(self._pids):
                if node != corrupt_node:
                    raise ClusterError(f"node {node} exited by itself")
                with suppress(ClusterError):
                    await self.start_node(node)
            await asyncio.sleep(0.2)

    def send_signal(self, node: int, signal_number: signal.Signals) -> None:
        """Signals the process that the last `wait_until_ready` found."""
        try:
            os.kill(self._pids[node], signal_number)
        except ProcessLookupError as error:
            raise ClusterError(f"node {node} exited by itself") from error

    def resume_node(self, node: int) -> None:
        """Does nothing if the node was killed during its pause."""
        with suppress(ClusterError):
            self.send_signal(node, signal.SIGCONT)

    async def save_admin_status(self) -> Path:
        """Writes what each replica waits for to a file, and returns its path."""
        path = self._directory / "status.json"
        with path.open("w") as file:
            command = ["admin", "--config", str(self._directory / "admin.toml"), "--json", "status"]
            await (await asyncio.create_subprocess_exec(self._ruvo_path, *command, stdout=file)).wait()
        return path

    async def start_node(self, node: int) -> None:
        await self._run_command("start", "--node", node)

    async def stop_node(self, node: int, *, is_reboot: bool = False) -> None:
        """Returns when the process has ended."""
        await self._run_command("stop", "--node", node, *(["--simulate-reboot"] if is_reboot else []))

    def wipe_disk(self, node: int) -> None:
        shutil.rmtree(self._get_data_directory(node), ignore_errors=True)

    def save_disk(self, node: int) -> None:
        shutil.rmtree(self._get_backup_directory(node), ignore_errors=True)
        shutil.copytree(self._get_data_directory(node), self._get_backup_directory(node))

    def has_saved_disk(self, node: int) -> bool:
        return self._get_backup_directory(node).exists()

    def restore_disk(self, node: int) -> None:
        self.wipe_disk(node)
        shutil.copytree(self._get_backup_directory(node), self._get_data_directory(node))

    def corrupt_disk(self, node: int, rng: random.Random) -> str:
        """Flips a bit in, truncates or deletes a random file, and returns what it did."""
        paths = [path for path in sorted(self._get_data_directory(node).rglob("*")) if path.is_file()]
        path = rng.choice([path for path in paths if path.stat().st_size and path.name != "reserve"])
        content = bytearray(path.read_bytes())
        # Preallocated zeros hold no data.
        offset = rng.randrange(max(1, len(content.rstrip(b"\0"))))
        action = rng.choice(["flipped a bit of", "flipped a bit of", "truncated", "deleted"])
        if action == "deleted":
            path.unlink()
        elif action == "truncated":
            os.truncate(path, offset)
        else:
            content[offset] ^= 1 << rng.randrange(8)
            path.write_bytes(content)
        return f"{action} {path.relative_to(self._directory)} at offset {offset}"

    def _get_data_directory(self, node: int) -> Path:
        return self._directory / f"node-{node}" / "data"

    def _get_backup_directory(self, node: int) -> Path:
        return self._directory / f"old-disk-{node}"

    async def _run_command(self, *arguments: object) -> dict[str, Any]:
        command = ["cluster", *map(str, arguments), "--dir", str(self._directory), "--json"]
        process = await asyncio.create_subprocess_exec(
            self._ruvo_path, *command, stdout=asyncio.subprocess.PIPE, stderr=asyncio.subprocess.PIPE
        )
        output, error_output = await process.communicate()
        if process.returncode:
            raise ClusterError(f"ruvo {' '.join(command)} exited with {process.returncode}: {error_output.decode()}")
        result: dict[str, Any] = json.loads(output)
        return result
