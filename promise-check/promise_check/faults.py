"""Faults of a local cluster. Each one starts with all nodes ready, and ends with all of them running."""

import asyncio
import itertools
import random
import signal
import time
from collections.abc import Awaitable, Callable, Sequence

from .cluster import DEFAULT_REPLICA_COUNT, ClusterError, LocalCluster
from .record import Recorder

MAX_NODE_COUNT = 7
# These are never removed, so that the devices keep addresses that work.
PERMANENT_NODE_COUNT = 2
# SIGSTOP takes effect asynchronously.
OUTAGE_START_DELAY_S = 0.05


class FaultInjector:
    def __init__(
        self,
        cluster: LocalCluster,
        recorder: Recorder,
        prepare_crash: Callable[[], Awaitable[None]],
        recovery_timeout_s: float,
        seed: int,
    ) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._prepare_crash = prepare_crash
        self._recovery_timeout_s = recovery_timeout_s
        self._rng = random.Random(seed)

    async def inject_faults(self, faults: Sequence["Fault"], duration_s: float) -> int:
        """Goes through `faults` in random orders until `duration_s` has passed, and returns how many it injected."""
        end_s = time.monotonic() + duration_s
        remaining: list[Fault] = []
        fault_count = 0
        while time.monotonic() < end_s:
            await asyncio.sleep(self._rng.uniform(0.2, 2.5))
            await self._wait_until_ready()
            if remaining := remaining or self._rng.sample(faults, len(faults)):
                fault = remaining.pop()
                self._recorder.record_note(f"fault {fault.__name__}")
                await fault(self)
                await self._wait_until_ready()
                fault_count += 1
        return fault_count

    async def kill_leader(self) -> None:
        await self._crash_and_restart([self._choose_leader()])

    async def kill_several(self) -> None:
        await self._crash_and_restart(self._choose_several())

    async def kill_again_during_start(self) -> None:
        node = self._choose_leader()
        await self._crash_and_restart([node], is_reboot=self._rng.random() < 0.5)
        await self._interrupt_recovery(node)

    async def stop_gracefully(self) -> None:
        node = self._choose_leader()
        await self._cluster.stop_node(node)
        await self._restart([node])

    async def reboot_leader(self) -> None:
        await self._crash_and_restart([self._choose_leader()], is_reboot=True)

    async def reboot_several(self) -> None:
        await self._crash_and_restart(self._choose_several(), is_reboot=True)

    async def reboot_all(self) -> None:
        await self._crash_and_restart(self._cluster.nodes, is_reboot=True)

    async def pause_leader(self) -> None:
        await self._pause([self._choose_leader()], self._rng.uniform(0.3, 5))

    async def pause_in_turn(self) -> None:
        """Pauses each node before the previous one has caught up."""
        for node in self._choose_several():
            await self._pause([node], self._rng.uniform(0.5, 2))

    async def kill_leader_of_lagging_follower(self) -> None:
        """Leaves the entries that were committed during a pause on only one running node."""
        leader = self._choose_leader()
        follower = self._choose_other(leader)
        await self._pause([follower], self._rng.uniform(1, 3), lambda: self._crash([leader]))
        await self._restart([leader])

    async def pause_all_but_leader(self) -> None:
        leader = self._choose_leader()
        others = [node for node in self._cluster.nodes if node != leader]
        await self._pause(others, 0, lambda: self._record_outage(self._rng.uniform(0.5, 4)))

    async def wipe_disk(self) -> None:
        node = self._choose_leader()
        await self._crash([node], is_reboot=self._rng.random() < 0.5)
        self._cluster.wipe_disk(node)
        await self._restart([node])
        if self._rng.random() < 0.5:
            await self._interrupt_recovery(node)

    async def restore_old_disk(self) -> None:
        node = await self._choose_node_with_saved_disk()
        await self._crash([node], is_reboot=self._rng.random() < 0.5)
        self._cluster.restore_disk(node)
        await self._restart([node])

    async def bootstrap_beside_lagging_follower(self) -> None:
        """An operator bootstraps a node again that has lost its disk, while the only current node is paused."""
        node = self._choose_leader()
        follower = self._choose_other(node)
        await self._pause([follower], self._rng.uniform(1.5, 3), lambda: self._crash([node], is_reboot=True))
        self._cluster.wipe_disk(node)
        await self._cluster.bootstrap_node(node)
        await self._start_beside(node, follower)

    async def lose_disk_beside_lagging_follower(self) -> None:
        """Lets a node with an old or empty disk meet a follower that lags, while the only current node is paused."""
        node = await self._choose_node_with_saved_disk()
        follower = self._choose_other(node)
        is_reboot = self._rng.random() < 0.5
        await self._pause([follower], self._rng.uniform(1.5, 3), lambda: self._crash([node], is_reboot=is_reboot))
        self._rng.choice([self._cluster.wipe_disk, self._cluster.restore_disk])(node)
        await self._start_beside(node, follower)

    async def shut_down_beside_dead_node(self) -> None:
        """Nodes reboot in turn after clean shutdowns, each with a proof that its disk is current."""
        dead_node = self._choose_leader()
        await self._crash([dead_node])
        for _ in range(2):
            node = self._choose_other(dead_node)
            await self._shut_down(node, is_reboot=True)
            await self._restart([node])
            await asyncio.sleep(self._rng.uniform(0, 3))
        await self._restart([dead_node])

    async def replay_shutdown_image(self) -> None:
        """A node returns to the image of a clean shutdown, beside a lagging node that may have held its ticket."""
        node = self._choose_leader()
        dead_node, holder = self._rng.sample([other for other in self._cluster.nodes if other != node], 2)
        await self._crash([dead_node])
        await self._shut_down(node, is_reboot=self._rng.random() < 0.5)
        self._cluster.save_disk(node)
        await self._restart([node, dead_node])
        await self._wait_until_ready()
        await self._pause([holder], self._rng.uniform(1.5, 3), lambda: self._crash([node], is_reboot=True))
        self._cluster.restore_disk(node)
        await asyncio.gather(self._pause([dead_node], 5), self._cluster.start_node(node))

    async def reboot_with_old_disk_beside_dead_node(self) -> None:
        """All nodes reboot while a minority lags. One of the others stays dead, and another gets an old disk.

        Three replicas may start a new epoch for that disk, so they all keep theirs.
        """
        old_node = await self._choose_node_with_saved_disk()
        others = [node for node in self._cluster.nodes if node != old_node]
        dead_node, *lagging_nodes = self._rng.sample(others, 1 + self._cluster.replica_count // 2)
        nodes = self._cluster.nodes
        await self._pause(lagging_nodes, self._rng.uniform(1.5, 3), lambda: self._crash(nodes, is_reboot=True))
        if self._cluster.replica_count > DEFAULT_REPLICA_COUNT:
            self._cluster.restore_disk(old_node)
        await self._restart([node for node in nodes if node != dead_node])
        await asyncio.sleep(6)
        await self._restart([dead_node])

    async def reboot_beside_paused_leader(self) -> None:
        """The leader resumes with its earlier term and acknowledgements, after a follower has lost its disk."""
        node = await self._choose_node_with_saved_disk()
        await self._prepare_crash()

        async def replace_disk() -> None:
            await self._crash([node], is_reboot=True)
            self._rng.choice([self._cluster.wipe_disk, self._cluster.restore_disk])(node)
            await self._cluster.start_node(node)
            await asyncio.sleep(self._rng.uniform(0.5, 4))

        await self._pause([self._choose_other(node)], 0, replace_disk)

    async def corrupt_disk(self) -> None:
        node = self._choose_leader()
        await self._crash([node], is_reboot=self._rng.random() < 0.5)
        self._recorder.record_note(self._cluster.corrupt_disk(node, self._rng))
        for _ in range(3):
            await self._wait_until_ready(corrupt_node=node)
            await asyncio.sleep(1)
        # Damage that no read has found yet would make the next disk fault a fault of the majority.
        await self._cluster.stop_node(node, is_reboot=True)
        self._cluster.wipe_disk(node)
        await self._cluster.start_node(node)

    async def lose_disk_and_reboot_all(self) -> None:
        """The relay cannot rule out a loss after this, and may start a new epoch."""
        node = self._choose_leader()
        await self._crash(self._cluster.nodes, is_reboot=True)
        self._cluster.wipe_disk(node)
        await self._restart(self._cluster.nodes)

    async def lose_the_only_current_disks(self) -> None:
        """Loses acknowledged data: one node lags, one gets an old disk, and one an empty disk."""
        old_node = await self._choose_node_with_saved_disk()
        follower = self._choose_other(old_node)
        others = [node for node in self._cluster.nodes if node != follower]
        await self._pause([follower], self._rng.uniform(1.5, 3), lambda: self._crash(self._cluster.nodes))
        self._cluster.restore_disk(old_node)
        self._cluster.wipe_disk(next(node for node in others if node != old_node))
        await self._cluster.stop_node(old_node, is_reboot=True)
        await self._restart(self._cluster.nodes)

    async def restore_backup(self) -> None:
        """Loses everything since a backup, on all nodes or on all but one."""
        await self._cluster.create_backup()
        await asyncio.sleep(self._rng.uniform(0.5, 3))
        await self._crash(self._cluster.nodes, is_reboot=True)
        for node in self._rng.sample(self._cluster.nodes, len(self._cluster.nodes) - self._rng.randrange(2)):
            await self._cluster.restore_backup(node)
        await self._restart(self._cluster.nodes)

    async def force_recovery(self) -> None:
        """Abandons the only node with the latest entries, which later returns with them."""
        old_node = await self._choose_node_with_saved_disk()
        follower, abandoned = self._rng.sample([node for node in self._cluster.nodes if node != old_node], 2)
        await self._pause(
            [follower], self._rng.uniform(1.5, 3), lambda: self._crash([old_node, abandoned], is_reboot=True)
        )
        self._cluster.restore_disk(old_node)
        await self._cluster.start_node(old_node)
        await asyncio.sleep(2)
        self._recorder.record_note(f"forced the recovery of {await self._cluster.recover_shards()} shards")
        await asyncio.sleep(self._rng.uniform(0, 3))
        await self._restart([abandoned])

    async def isolate_leader(self) -> None:
        """Devices still reach the isolated node."""
        await self._partition(self._list_links(self._choose_leader()))

    async def isolate_all(self) -> None:
        self._cluster.network.block_links(itertools.permutations(self._cluster.nodes, 2))
        await self._record_outage(self._rng.uniform(0.5, 4))
        self._cluster.network.block_links([])

    async def block_random_links(self) -> None:
        """Changes the partition several times, without time to recover. A link may be blocked in one direction."""
        for _ in range(3):
            links = itertools.permutations(self._cluster.nodes, 2)
            await self._partition([link for link in links if self._rng.random() < 0.35])

    async def isolate_follower_and_restart_leader(self) -> None:
        leader = self._choose_leader()
        self._cluster.network.block_links(self._list_links(self._choose_other(leader)))
        await asyncio.sleep(self._rng.uniform(0.5, 2))
        await self._crash([leader], is_reboot=True)
        if self._rng.random() < 0.5:
            self._cluster.wipe_disk(leader)
        self._cluster.network.block_links([])
        await self._restart([leader])
        await self.block_random_links()

    async def crash_during_split(self) -> None:
        shard_id = self._rng.choice(await self._cluster.list_shard_ids())
        async with asyncio.TaskGroup() as tasks:
            split = tasks.create_task(self._cluster.split_shard(shard_id))
            await asyncio.sleep(self._rng.uniform(0, 0.4))
            await self._rng.choice([self.kill_leader, self.kill_several, self.reboot_all, self.wipe_disk])()
        self._recorder.record_note(f"split of shard {shard_id}: {split.result()}")

    async def crash_during_growth(self) -> None:
        if len(self._cluster.nodes) < MAX_NODE_COUNT:
            await self._add_node()
        await asyncio.sleep(self._rng.uniform(0, 1.5))
        await self._rng.choice([self.kill_leader, self.reboot_several, self.wipe_disk])()

    async def crash_during_replacement(self) -> None:
        node = self._rng.choice(self._cluster.nodes[PERMANENT_NODE_COUNT:])
        await self._add_node()
        self._recorder.record_note(f"draining node {node}")
        await self._cluster.drain_node(node)
        await asyncio.sleep(self._rng.uniform(0, 1.5))
        await self._rng.choice([self.kill_leader, self.reboot_several, self.wipe_disk])()
        await self._wait_until_ready()
        await self._cluster.remove_node(node, self._recovery_timeout_s)

    async def restart_in_turn(self) -> None:
        """A rolling restart, as docs/operations.md describes it."""
        for node in self._cluster.nodes:
            await self._cluster.wait_until_restartable(node, self._recovery_timeout_s)
            await self._prepare_crash()
            self._recorder.record_note(f"restarting node {node}")
            await self._cluster.stop_node(node)
            await self._cluster.start_node(node)

    async def _start_beside(self, node: int, follower: int) -> None:
        others = [other for other in self._cluster.nodes if other not in (node, follower)]
        await asyncio.gather(self._pause(others, 4), self._cluster.start_node(node))

    async def _add_node(self) -> None:
        self._recorder.record_note("adding a node")
        await self._cluster.add_node()
        await self._cluster.update_status()

    async def _partition(self, links: list[tuple[int, int]]) -> None:
        await self._prepare_crash()
        self._recorder.record_note(f"blocking links {links}")
        self._cluster.network.block_links(links)
        await asyncio.sleep(self._rng.uniform(0.3, 4))
        self._cluster.network.block_links([])

    async def _record_outage(self, duration_s: float) -> None:
        """Makes every device send while no two nodes can communicate."""
        await asyncio.sleep(OUTAGE_START_DELAY_S)
        self._recorder.record_outage(is_start=True)
        await self._prepare_crash()
        await asyncio.sleep(duration_s)
        self._recorder.record_outage(is_start=False)

    def _list_links(self, node: int) -> list[tuple[int, int]]:
        return [link for link in itertools.permutations(self._cluster.nodes, 2) if node in link]

    def _choose_leader(self) -> int:
        return self._rng.choices(
            self._cluster.nodes, [self._cluster.leader_counts[node] + 0.1 for node in self._cluster.nodes]
        )[0]

    def _choose_other(self, node: int) -> int:
        return self._rng.choice([other for other in self._cluster.nodes if other != node])

    def _choose_several(self) -> list[int]:
        return self._rng.sample(self._cluster.nodes, self._rng.randint(2, len(self._cluster.nodes)))

    async def _choose_node_with_saved_disk(self) -> int:
        node = self._choose_leader()
        if not self._cluster.has_saved_disk(node) or self._rng.random() < 0.5:
            await self._crash([node])
            self._cluster.save_disk(node)
            await self._restart([node])
            await self._wait_until_ready()
        return node

    async def _crash(self, nodes: list[int], *, is_reboot: bool = False) -> None:
        await self._prepare_crash()
        self._recorder.record_note(f"{'rebooting' if is_reboot else 'killing'} nodes {nodes}")
        for node in nodes:
            self._cluster.send_signal(node, signal.SIGKILL)
        for node in nodes:
            await self._cluster.stop_node(node, is_reboot=is_reboot)

    async def _shut_down(self, node: int, *, is_reboot: bool) -> None:
        await self._prepare_crash()
        self._recorder.record_note(f"shutting down node {node}{', which then reboots' if is_reboot else ''}")
        await self._cluster.stop_node(node)
        if is_reboot:
            await self._cluster.stop_node(node, is_reboot=True)

    async def _restart(self, nodes: list[int]) -> None:
        for node in self._rng.sample(nodes, len(nodes)):
            await asyncio.sleep(self._rng.choice([0, self._rng.uniform(0, 4 / len(nodes))]))
            self._recorder.record_note(f"starting node {node}")
            await self._cluster.start_node(node)

    async def _crash_and_restart(self, nodes: list[int], *, is_reboot: bool = False) -> None:
        await self._crash(nodes, is_reboot=is_reboot)
        await self._restart(nodes)

    async def _interrupt_recovery(self, node: int) -> None:
        await asyncio.sleep(self._rng.uniform(0, 0.5))
        self._recorder.record_note(f"rebooting node {node} during its start")
        await self._cluster.stop_node(node, is_reboot=True)
        await self._restart([node])

    async def _pause(
        self, nodes: list[int], duration_s: float, before_resume: Callable[[], Awaitable[None]] | None = None
    ) -> None:
        self._recorder.record_note(f"pausing nodes {nodes} for {duration_s:.1f} s")
        for node in nodes:
            self._cluster.send_signal(node, signal.SIGSTOP)
        await asyncio.sleep(duration_s)
        if before_resume:
            await before_resume()
        for node in nodes:
            self._cluster.resume_node(node)

    async def _wait_until_ready(self, corrupt_node: int | None = None) -> None:
        try:
            async with asyncio.timeout(self._recovery_timeout_s):
                await self._cluster.wait_until_ready(corrupt_node)
        except TimeoutError as error:
            status_path = await self._cluster.save_admin_status()
            raise ClusterError(
                f"the nodes are not ready after {self._recovery_timeout_s} s; see {status_path}"
            ) from error


Fault = Callable[[FaultInjector], Awaitable[None]]

PROCESS_FAULTS: tuple[Fault, ...] = (
    FaultInjector.kill_leader,
    FaultInjector.kill_several,
    FaultInjector.kill_again_during_start,
    FaultInjector.stop_gracefully,
    FaultInjector.reboot_leader,
    FaultInjector.reboot_several,
    FaultInjector.reboot_all,
    FaultInjector.pause_leader,
    FaultInjector.pause_in_turn,
    FaultInjector.kill_leader_of_lagging_follower,
    FaultInjector.pause_all_but_leader,
)
DISK_FAULTS: tuple[Fault, ...] = (
    FaultInjector.wipe_disk,
    FaultInjector.restore_old_disk,
    FaultInjector.lose_disk_beside_lagging_follower,
    FaultInjector.corrupt_disk,
    FaultInjector.bootstrap_beside_lagging_follower,
)
SILENT_NODE_FAULTS: tuple[Fault, ...] = (
    FaultInjector.shut_down_beside_dead_node,
    FaultInjector.replay_shutdown_image,
    FaultInjector.reboot_with_old_disk_beside_dead_node,
    FaultInjector.reboot_beside_paused_leader,
)
MAJORITY_DISK_FAULTS: tuple[Fault, ...] = (
    FaultInjector.lose_disk_and_reboot_all,
    FaultInjector.lose_the_only_current_disks,
    FaultInjector.restore_backup,
    FaultInjector.force_recovery,
)
RESHAPE_FAULTS: tuple[Fault, ...] = (
    FaultInjector.crash_during_split,
    FaultInjector.crash_during_growth,
    FaultInjector.crash_during_replacement,
    FaultInjector.restart_in_turn,
)
NETWORK_FAULTS: tuple[Fault, ...] = (
    FaultInjector.isolate_leader,
    FaultInjector.isolate_all,
    FaultInjector.block_random_links,
    FaultInjector.isolate_follower_and_restart_leader,
)
