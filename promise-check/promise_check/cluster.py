"""A local cluster, controlled through `ruvo cluster`, signals and the nodes' data directories."""

import asyncio
import json
import os
import random
import shutil
import signal
import tomllib
from contextlib import suppress
from pathlib import Path
from typing import Any

from .network import Network

DEFAULT_REPLICA_COUNT = 3


class ClusterError(Exception):
    """A command failed, or a node exited by itself."""


class LocalCluster:
    def __init__(self, ruvo_path: Path, directory: Path, node_count: int, replica_count: int) -> None:
        self.replica_count = replica_count
        self._ruvo_path = ruvo_path
        self.directory = directory
        self._admin_arguments = ("admin", "--config", directory / "admin.toml")
        self.nodes = list(range(node_count))
        self.client_config_path = directory / "client.toml"
        self.leader_counts: dict[int, int] = {}
        self.network = Network(node_count)
        self._pids: dict[int, int] = {}

    async def create(self, retention_s: int, node_settings: str, *, has_proxies: bool) -> None:
        """Starts the cluster with `node_settings` in each [node] table, connected by `network` if `has_proxies`."""
        await self._run_cluster_command("start", "--nodes", len(self.nodes), "--retention", f"{retention_s}s")
        if self.replica_count != DEFAULT_REPLICA_COUNT:
            await self._run_json_command(
                *self._admin_arguments, "set-policy", f"shard_replica_count={self.replica_count}"
            )
            while min(map(len, await self._list_voters())) < self.replica_count:
                await asyncio.sleep(0.2)
        await self._run_cluster_command("stop")
        for node in self.nodes:
            self._add_settings(node, "node", node_settings)
            if has_proxies:
                self._insert_proxies(node)
        await self._run_cluster_command("start")
        await self.wait_until_ready()

    async def destroy(self) -> None:
        """Ends the processes and deletes the data, but keeps the logs."""
        await self._run_cluster_command("stop", "--simulate-reboot")
        self.network.close()
        shutil.rmtree(self.directory / "backup", ignore_errors=True)
        for node in self.nodes:
            self.wipe_disk(node)
            shutil.rmtree(self._get_saved_disk_directory(node), ignore_errors=True)

    async def wait_until_ready(self, corrupt_node: int | None = None) -> None:
        """Restarts `corrupt_node` whenever it exits, as docs/operations.md says. Any other exit is an error."""
        while not await self.update_status():
            for node in set(self.nodes) - set(self._pids):
                if node != corrupt_node:
                    raise ClusterError(f"node {node} exited by itself")
                with suppress(ClusterError):
                    await self.start_node(node)
            await asyncio.sleep(0.2)

    async def update_status(self) -> bool:
        """Reads the nodes' process IDs and leader counts, and returns whether all are ready."""
        statuses = (await self._run_cluster_command("status"))["nodes"]
        statuses = [status for status in statuses if status["index"] in self.nodes]
        self._pids = {status["index"]: status["pid"] for status in statuses if status["running"]}
        self.leader_counts = {status["index"]: status["leader_count"] for status in statuses}
        return all(status["ready"] for status in statuses)

    def send_signal(self, node: int, signal_number: signal.Signals) -> None:
        """Signals the process that the last `update_status` found."""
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
        path = self.directory / "status.json"
        path.write_bytes((await self._run_ruvo(*self._admin_arguments, "status"))[1])
        return path

    async def create_backup(self) -> None:
        shutil.rmtree(self.directory / "backup", ignore_errors=True)
        await self._run_json_command(*self._admin_arguments, "backup", "--output", self.directory / "backup")

    async def restore_backup(self, node: int) -> None:
        self.wipe_disk(node)
        config_path = self._get_node_directory(node) / "relay.toml"
        await self._run_json_command(
            *self._admin_arguments, "restore", "--backup", self.directory / "backup", "--relay-config", config_path
        )

    async def recover_shards(self) -> int:
        """Forces the recovery of each shard, and returns how many did not refuse."""
        shards = tomllib.loads((self._get_node_directory(0) / "cluster.toml").read_text())["shards"]
        results = [await self._run_ruvo(*self._admin_arguments, "recover-shard", shard["shard_id"]) for shard in shards]
        return sum(exit_code == 0 for exit_code, _ in results)

    async def add_node(self) -> None:
        self.nodes.append((await self._run_cluster_command("add-node"))["nodes"][-1]["index"])

    async def drain_node(self, node: int) -> None:
        """Returns when the moves are planned."""
        await self._run_json_command(*self._admin_arguments, "drain-node", node)

    async def remove_node(self, node: int, timeout_s: float) -> None:
        await self._run_json_command(*self._admin_arguments, "remove-node", node, "--wait", f"{timeout_s:.0f}s")
        self.nodes.remove(node)
        await self.stop_node(node, is_reboot=True)
        self.wipe_disk(node)

    async def list_shard_ids(self) -> list[int]:
        nodes = (await self._run_json_command(*self._admin_arguments, "status"))["nodes"]
        return sorted({shard["shard_id"] for node in nodes for shard in node.get("node", {}).get("shards", [])})

    async def split_shard(self, shard_id: int) -> str:
        """Returns the command's output. It is refused during a move, and may fail when a node does."""
        return (await self._run_ruvo(*self._admin_arguments, "split-shard", shard_id))[1].decode().strip()

    async def wait_until_restartable(self, node: int, timeout_s: float) -> None:
        await self._run_json_command(*self._admin_arguments, "check-restart", node, "--wait", f"{timeout_s:.0f}s")

    async def start_node(self, node: int) -> None:
        await self._run_cluster_command("start", "--node", node)

    async def stop_node(self, node: int, *, is_reboot: bool = False) -> None:
        """Returns when the process has ended."""
        await self._run_cluster_command("stop", "--node", node, *(["--simulate-reboot"] if is_reboot else []))

    def wipe_disk(self, node: int) -> None:
        shutil.rmtree(self._get_data_directory(node), ignore_errors=True)

    async def bootstrap_node(self, node: int) -> None:
        await self._run_json_command("relay", "--config", self._get_node_directory(node) / "relay.toml", "--bootstrap")

    def save_disk(self, node: int) -> None:
        shutil.rmtree(self._get_saved_disk_directory(node), ignore_errors=True)
        shutil.copytree(self._get_data_directory(node), self._get_saved_disk_directory(node))

    def has_saved_disk(self, node: int) -> bool:
        return self._get_saved_disk_directory(node).exists()

    def restore_disk(self, node: int) -> None:
        self.wipe_disk(node)
        shutil.copytree(self._get_saved_disk_directory(node), self._get_data_directory(node))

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
        return f"{action} {path.relative_to(self.directory)} at offset {offset}"

    async def _list_voters(self) -> list[list[int]]:
        """Returns the voters that each replica of a shard knows."""
        nodes = (await self._run_json_command(*self._admin_arguments, "status"))["nodes"]
        return [shard["voters"] for node in nodes for shard in node.get("node", {}).get("shards", [])]

    def _insert_proxies(self, node: int) -> None:
        """Makes `node` reach the other nodes through proxies."""
        cluster_map = tomllib.loads((self._get_node_directory(node) / "cluster.toml").read_text())
        addresses = {peer["node_id"]: peer["peer_address"] for peer in cluster_map["nodes"] if peer["node_id"] != node}
        lines = [f'{peer} = "{address}"' for peer, address in self.network.start_proxies(node, addresses).items()]
        self._add_settings(node, "peer_address_overrides", "\n".join(lines))

    def _add_settings(self, node: int, table: str, settings: str) -> None:
        path, header = self._get_node_directory(node) / "relay.toml", f"\n[{table}]\n"
        before, after = path.read_text().split(header)
        path.write_text(f"{before}{header}{settings}\n{after}")

    def _get_node_directory(self, node: int) -> Path:
        return self.directory / f"node-{node}"

    def _get_data_directory(self, node: int) -> Path:
        return self._get_node_directory(node) / "data"

    def _get_saved_disk_directory(self, node: int) -> Path:
        return self.directory / f"old-disk-{node}"

    async def _run_cluster_command(self, *arguments: object) -> dict[str, Any]:
        return await self._run_json_command("cluster", *arguments, "--dir", self.directory)

    async def _run_json_command(self, *arguments: object) -> dict[str, Any]:
        exit_code, output = await self._run_ruvo(*arguments)
        if exit_code:
            raise ClusterError(f"ruvo {' '.join(map(str, arguments))} exited with {exit_code}: {output.decode()}")
        result: dict[str, Any] = json.loads(output)
        return result

    async def _run_ruvo(self, *arguments: object) -> tuple[int, bytes]:
        process = await asyncio.create_subprocess_exec(
            self._ruvo_path,
            *map(str, arguments),
            "--json",
            stdout=asyncio.subprocess.PIPE,
            stderr=asyncio.subprocess.DEVNULL,
        )
        output, _ = await process.communicate()
        return await process.wait(), output
