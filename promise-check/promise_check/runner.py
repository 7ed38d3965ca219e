"""One run: load and faults, then draining, then the checks."""

import asyncio
import logging
import shutil
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

import relay_pb2 as relay

from .checks import Expectations, Violation, find_violations
from .cluster import ClusterError, LocalCluster
from .connection import Connector
from .faults import DISK_FAULTS, MAJORITY_DISK_FAULTS, NETWORK_FAULTS, PROCESS_FAULTS, Fault, FaultInjector
from .history import NEVER, History
from .record import Recorder, read_events
from .workload import Workload, WorkloadOptions

DEFAULT_RETENTION_S = 30 * 24 * 3600
SHORT_RETENTION_S = 6
# Makes checkpoints, reads from the store and snapshots frequent.
SMALL_MEMORY_SETTINGS = 'checkpoint_bytes = 65536\ncheckpoint_delay = "100ms"\naccount_cache_capacity = 8'


@dataclass(frozen=True)
class Scenario:
    faults: tuple[Fault, ...]
    expectations: Expectations


SCENARIOS = {
    "processes": Scenario(PROCESS_FAULTS, Expectations(DEFAULT_RETENTION_S)),
    "disks": Scenario(PROCESS_FAULTS[::3] + DISK_FAULTS * 2, Expectations(DEFAULT_RETENTION_S)),
    "partitions": Scenario(NETWORK_FAULTS, Expectations(DEFAULT_RETENTION_S)),
    "retention": Scenario(PROCESS_FAULTS + DISK_FAULTS, Expectations(SHORT_RETENTION_S)),
    "expiry": Scenario((), Expectations(SHORT_RETENTION_S, is_fault_free=True)),
    "data-loss": Scenario(
        PROCESS_FAULTS[::3] + MAJORITY_DISK_FAULTS, Expectations(DEFAULT_RETENTION_S, allows_data_loss=True)
    ),
}


@dataclass(frozen=True)
class RunOptions:
    """The run starts its own cluster unless it has a `client_config_path`."""

    name: str
    scenario: Scenario
    seed: int
    directory: Path
    ruvo_path: Path
    client_config_path: Path | None
    node_count: int
    account_count: int
    sends_per_s: float
    duration_s: float
    timeout_s: float


@dataclass
class RunResult:
    options: RunOptions
    violations: list[Violation] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)


def execute_run(options: RunOptions) -> RunResult:
    """Keeps the record and the nodes' logs in `options.directory` if there is a violation."""
    # asyncio warns of each write to a killed node.
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    options.directory.mkdir(parents=True)
    record_path = options.directory / "record"
    result = RunResult(options)
    with record_path.open("wb") as file:
        asyncio.run(_record_run(Recorder(file), result))
    history = History(read_events(record_path))
    result.violations += find_violations(history, options.scenario.expectations)
    result.counts.update(count_events(history))
    if not result.violations:
        shutil.rmtree(options.directory)
    return result


def count_events(history: History) -> Counter[str]:
    """Shows what a run exercised."""
    operations, mailboxes = history.operations.values(), history.mailboxes.values()
    counts = Counter(
        acknowledged=sum(operation.acknowledged_index != NEVER for operation in operations),
        delivered_without_ack=sum(
            operation.completed_index == NEVER != operation.delivered_index for operation in operations
        ),
        envelopes=sum(len(mailbox.deliveries) for mailbox in mailboxes),
        caught_up=sum(len(mailbox.catch_ups) for mailbox in mailboxes),
        logins=sum(login.welcome_index != NEVER for login in history.logins),
        superseded=sum(login.error.code == relay.ERROR_CODE_DEVICE_SUPERSEDED for login in history.logins),
        revoked=sum(login.error.code == relay.ERROR_CODE_DEVICE_REVOKED for login in history.logins),
        new_epochs=len(history.epoch_indexes) - 1,
    )
    reasons = (relay.ResyncReason.Name(resync.message.reason) for mailbox in mailboxes for resync in mailbox.resyncs)
    counts.update(reason.removeprefix("RESYNC_REASON_").lower() for reason in reasons)
    return counts


async def _record_run(recorder: Recorder, result: RunResult) -> None:
    options = result.options
    if options.client_config_path:
        await _run_workload(Connector(options.client_config_path, recorder), None, recorder, result)
        return
    cluster = LocalCluster(options.ruvo_path, options.directory / "cluster", options.node_count)
    try:
        await cluster.create(
            int(options.scenario.expectations.retention_s),
            SMALL_MEMORY_SETTINGS if options.seed % 2 else "",
            has_proxies=any(fault in NETWORK_FAULTS for fault in options.scenario.faults),
        )
        await _run_workload(Connector(cluster.client_config_path, recorder), cluster, recorder, result)
    finally:
        await cluster.destroy()


async def _run_workload(
    connector: Connector, cluster: LocalCluster | None, recorder: Recorder, result: RunResult
) -> None:
    options = result.options
    expectations = options.scenario.expectations
    workload_options = WorkloadOptions(
        options.account_count, options.sends_per_s, expectations.retention_s, expectations.allows_data_loss
    )
    async with asyncio.TaskGroup() as tasks:
        workload = Workload(workload_options, connector, recorder, tasks, options.seed)
        try:
            async with asyncio.timeout(options.timeout_s):
                await workload.create_accounts()
            load = tasks.create_task(workload.generate_load())
            try:
                if cluster:
                    injector = FaultInjector(cluster, recorder, workload.prepare_crash, options.timeout_s, options.seed)
                    result.counts["faults"] = await injector.inject_faults(options.scenario.faults, options.duration_s)
                else:
                    await asyncio.sleep(options.duration_s)
            finally:
                load.cancel()
            async with asyncio.timeout(options.timeout_s):
                await workload.drain_mailboxes()
        except TimeoutError:
            result.violations.append(
                Violation("no_progress", f"after {options.timeout_s} s: {workload.describe_unfinished_work()}")
            )
        except ClusterError as error:
            result.violations.append(Violation("node_failed", str(error)))
        finally:
            workload.stop_devices()
