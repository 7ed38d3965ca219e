"""One run: load and faults, then draining, then the checks."""

import asyncio
import logging
import shutil
import sys
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import TYPE_CHECKING

import relay_pb2 as relay

from .checks import Expectations, Violation, find_violations
from .cluster import ClusterError, LocalCluster
from .connection import Connector
from .faults import (
    DISK_FAULTS,
    MAJORITY_DISK_FAULTS,
    NETWORK_FAULTS,
    PROCESS_FAULTS,
    RESHAPE_FAULTS,
    SILENT_NODE_FAULTS,
    Fault,
    FaultInjector,
)
from .history import NEVER, History
from .record import Recorder, read_events
from .sdk import checks as sdk_checks
from .sdk import record as sdk_record
from .sdk.model import Model
from .workload import Workload, WorkloadOptions

if TYPE_CHECKING:
    from .sdk.workload import SdkWorkload

DEFAULT_RETENTION_S = 30 * 24 * 3600
SHORT_RETENTION_S = 6
SDK_RECORD_NAME = "sdk-record.gz"
# Makes checkpoints, reads from the store and snapshots frequent.
SMALL_MEMORY_SETTINGS = 'checkpoint_bytes = 65536\ncheckpoint_delay = "100ms"\naccount_cache_capacity = 8'


@dataclass(frozen=True)
class Scenario:
    faults: tuple[Fault, ...]
    expectations: Expectations


SCENARIOS = {
    "processes": Scenario(PROCESS_FAULTS, Expectations(DEFAULT_RETENTION_S)),
    "disks": Scenario(PROCESS_FAULTS[::3] + DISK_FAULTS * 2, Expectations(DEFAULT_RETENTION_S)),
    "silent-node": Scenario(SILENT_NODE_FAULTS, Expectations(DEFAULT_RETENTION_S)),
    "partitions": Scenario(NETWORK_FAULTS, Expectations(DEFAULT_RETENTION_S)),
    "retention": Scenario(PROCESS_FAULTS + DISK_FAULTS, Expectations(SHORT_RETENTION_S)),
    "expiry": Scenario((), Expectations(SHORT_RETENTION_S, is_fault_free=True)),
    "reshape": Scenario(RESHAPE_FAULTS * 2 + DISK_FAULTS[:2], Expectations(DEFAULT_RETENTION_S)),
    "data-loss": Scenario(
        PROCESS_FAULTS[::3] + MAJORITY_DISK_FAULTS, Expectations(DEFAULT_RETENTION_S, allows_data_loss=True)
    ),
}


@dataclass(frozen=True)
class RunOptions:
    """The run starts its own cluster unless it has a `client_config_path`.

    It has SDK devices if `package_directory` contains the unpacked Python wheel.
    """

    name: str
    scenario: Scenario
    seed: int
    directory: Path
    ruvo_path: Path
    client_config_path: Path | None
    package_directory: Path | None
    node_count: int
    replica_count: int
    account_count: int
    sdk_account_count: int
    sends_per_s: float
    duration_s: float
    timeout_s: float
    keeps_record: bool


@dataclass
class RunResult:
    options: RunOptions
    violations: list[Violation] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)


def execute_run(options: RunOptions) -> RunResult:
    """Keeps the record and the nodes' logs in `options.directory` if there is a violation or `keeps_record`."""
    # asyncio warns of each write to a killed node.
    logging.getLogger("asyncio").setLevel(logging.ERROR)
    options.directory.mkdir(parents=True)
    record_path = options.directory / "record"
    result = RunResult(options)
    with record_path.open("wb") as file:
        recorder = Recorder(file)
        sdk_recorder = sdk_record.SdkRecorder(recorder.start_s)
        asyncio.run(_record_run(recorder, sdk_recorder, result))
    history = History(read_events(record_path))
    result.violations += find_violations(history, options.scenario.expectations)
    result.counts.update(count_events(history, options.scenario.expectations.retention_s))
    if sdk_events := sdk_recorder.list_events():
        sdk_record.write_events(options.directory / SDK_RECORD_NAME, sdk_events)
        model = Model(sdk_events)
        result.violations += sdk_checks.find_violations(model, options.scenario.expectations)
        result.counts.update(sdk_checks.count_events(model))
    if not result.violations and not options.keeps_record:
        shutil.rmtree(options.directory)
    return result


def count_events(history: History, retention_s: float) -> Counter[str]:
    """Shows what a run exercised."""
    operations, mailboxes = history.operations.values(), history.mailboxes.values()
    counts = Counter(
        acknowledged=sum(operation.acknowledged_index != NEVER for operation in operations),
        delivered_without_ack=sum(
            operation.completed_index == NEVER != operation.delivered_index for operation in operations
        ),
        envelopes=sum(len(mailbox.deliveries) for mailbox in mailboxes),
        delivered_near_expiry=sum(
            delivery.subscription.time_s - delivery.operation.sent_s > retention_s - 1
            for mailbox in mailboxes
            for delivery in mailbox.deliveries
            if delivery.subscription and delivery.operation
        ),
        sent_in_outage=sum(operation.sent_index in outage for operation in operations for outage in history.outages),
        caught_up=sum(len(mailbox.catch_ups) for mailbox in mailboxes),
        logins=sum(login.welcome_index != NEVER for login in history.logins),
        superseded=sum(login.error.code == relay.ERROR_CODE_DEVICE_SUPERSEDED for login in history.logins),
        revoked=sum(login.error.code == relay.ERROR_CODE_DEVICE_REVOKED for login in history.logins),
        deleted_accounts=len(history.deletion_indexes),
        new_epochs=len(history.new_epoch_indexes),
    )
    reasons = (relay.ResyncReason.Name(resync.message.reason) for mailbox in mailboxes for resync in mailbox.resyncs)
    counts.update(reason.removeprefix("RESYNC_REASON_").lower() for reason in reasons)
    return counts


async def _record_run(recorder: Recorder, sdk_recorder: sdk_record.SdkRecorder, result: RunResult) -> None:
    options = result.options
    if options.client_config_path:
        await _run_workloads(options.client_config_path, None, recorder, sdk_recorder, result)
        return
    cluster = LocalCluster(options.ruvo_path, options.directory / "cluster", options.node_count, options.replica_count)
    try:
        await cluster.create(
            int(options.scenario.expectations.retention_s),
            SMALL_MEMORY_SETTINGS if options.seed % 2 else "",
            has_proxies=any(fault in NETWORK_FAULTS for fault in options.scenario.faults),
        )
        await _run_workloads(cluster.client_config_path, cluster, recorder, sdk_recorder, result)
    finally:
        await cluster.destroy()


def _create_sdk_workload(
    options: RunOptions, client_config_path: Path, recorder: sdk_record.SdkRecorder
) -> "SdkWorkload | None":
    if not options.package_directory:
        return None
    sys.path.insert(0, str(options.package_directory))
    # This imports the binding, which only a run with a wheel has.
    from .sdk.workload import SdkWorkload

    client_config = client_config_path.read_text(encoding="utf-8-sig")
    expectations = options.scenario.expectations
    return SdkWorkload(
        options.directory / "devices", client_config, expectations, recorder, options.timeout_s, options.seed
    )


async def _run_workloads(
    client_config_path: Path,
    cluster: LocalCluster | None,
    recorder: Recorder,
    sdk_recorder: sdk_record.SdkRecorder,
    result: RunResult,
) -> None:
    options = result.options
    expectations = options.scenario.expectations
    workload_options = WorkloadOptions(
        options.account_count, options.sends_per_s, expectations.retention_s, expectations.allows_data_loss
    )
    sdk_workload = _create_sdk_workload(options, client_config_path, sdk_recorder)

    async def prepare_crash() -> None:
        if sdk_workload:
            sdk_workload.prepare_crash()
        await workload.prepare_crash()

    async def scan_relay() -> None:
        if sdk_workload and cluster:
            await sdk_workload.scan_relay(cluster.directory)

    async with asyncio.TaskGroup() as tasks:
        workload = Workload(workload_options, Connector(client_config_path, recorder), recorder, tasks, options.seed)
        try:
            async with asyncio.timeout(options.timeout_s):
                await workload.create_accounts()
            if sdk_workload:
                await sdk_workload.create_accounts(options.sdk_account_count)
                await scan_relay()
                sdk_workload.start_load()
            load = tasks.create_task(workload.generate_load())
            try:
                if cluster:
                    injector = FaultInjector(cluster, recorder, prepare_crash, options.timeout_s, options.seed)
                    result.counts["faults"] = await injector.inject_faults(options.scenario.faults, options.duration_s)
                else:
                    print(f"{options.name}: the load has started", flush=True)
                    await asyncio.sleep(options.duration_s)
            finally:
                load.cancel()
            if sdk_workload:
                sdk_workload.stop_load()
            async with asyncio.timeout(options.timeout_s):
                await workload.drain_mailboxes()
            workload.stop_devices()
            if sdk_workload:
                await sdk_workload.take_final_views()
                await scan_relay()
        except TimeoutError:
            result.violations.append(
                Violation("no_progress", f"after {options.timeout_s} s: {workload.describe_unfinished_work()}")
            )
        except ClusterError as error:
            result.violations.append(Violation("node_failed", str(error)))
        except sdk_record.CallError as error:
            result.violations.append(Violation("sdk_error", f"outside the load: {': '.join(error.args)}"))
        finally:
            workload.stop_devices()
            if sdk_workload:
                await sdk_workload.stop_devices()
