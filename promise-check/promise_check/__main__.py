"""Records clients of a Ruvo cluster while its nodes fail, and checks the record against Ruvo's promises."""

import argparse
import shutil
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from pathlib import Path

from google.protobuf import text_format
from google.protobuf.message import Message

from .checks import Expectations
from .cluster import DEFAULT_REPLICA_COUNT
from .record import read_events
from .runner import DEFAULT_RETENTION_S, SCENARIOS, SDK_RECORD_NAME, RunOptions, RunResult, Scenario, execute_run
from .sdk import record as sdk_record

EXAMPLES_PER_KIND = 3
MIN_SDK_ACCOUNT_COUNT = 5
MAX_PRINTED_EVENT_LENGTH = 1000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "promise-check/run", description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    parser.add_argument("--seed", type=int, default=0, help="the first seed")
    parser.add_argument("--seed-count", type=int, default=1, help="runs per scenario")
    parser.add_argument("--jobs", type=int, default=1, help="parallel runs, each of which needs about 1 core")
    parser.add_argument("--duration", type=float, default=60, help="seconds of load per run")
    parser.add_argument(
        "--timeout", type=float, default=120, help="seconds for setup, for each recovery and for draining"
    )
    parser.add_argument("--accounts", type=int, default=40, help="accounts per run")
    parser.add_argument("--rate", type=float, default=200, help="sends per second per run")
    parser.add_argument("--wheel", type=Path, help="the Python binding's wheel, which adds SDK devices to each run")
    parser.add_argument("--sdk-accounts", type=int, default=7, help="accounts of SDK devices per run")
    parser.add_argument("--keep-records", action="store_true", help="keep the records of runs that pass, too")
    parser.add_argument("--print-record", type=Path, help="print the record of a failed run, and exit")
    local = parser.add_argument_group("local cluster")
    local.add_argument("--scenario", nargs="+", choices=SCENARIOS, default=list(SCENARIOS), help="the scenarios to run")
    local.add_argument("--ruvo", type=Path, default=Path(__file__).parents[2] / "target/debug/ruvo", help="the binary")
    local.add_argument("--nodes", type=int, default=3, help="nodes per cluster")
    local.add_argument("--replicas", type=int, choices=(3, 5), default=DEFAULT_REPLICA_COUNT, help="replicas per shard")
    existing = parser.add_argument_group("existing cluster, whose faults someone else injects")
    existing.add_argument("--relay", type=Path, help="its client.toml, with a reusable sign-up token")
    existing.add_argument("--retention", type=float, default=DEFAULT_RETENTION_S, help="its retention in seconds")
    existing.add_argument("--allow-data-loss", action="store_true", help="accept new epochs")
    arguments = parser.parse_args()
    for name in ("seed_count", "jobs", "duration", "timeout", "accounts", "rate", "retention"):
        if getattr(arguments, name) <= 0:
            parser.error(f"--{name.replace('_', '-')} is {getattr(arguments, name)}, expected a positive number")
    if arguments.replicas > arguments.nodes:
        parser.error(f"--replicas is {arguments.replicas}, expected at most --nodes {arguments.nodes}")
    if arguments.sdk_accounts < MIN_SDK_ACCOUNT_COUNT:
        parser.error(f"--sdk-accounts is {arguments.sdk_accounts}, expected at least {MIN_SDK_ACCOUNT_COUNT}")
    for path in (arguments.print_record or arguments.relay or arguments.ruvo, arguments.wheel):
        if path and not path.is_file():
            parser.error(f"{path} is not a file")
    return arguments


def plan_runs(arguments: argparse.Namespace, output_directory: Path, package_directory: Path) -> list[RunOptions]:
    scenarios = {name: SCENARIOS[name] for name in arguments.scenario}
    if arguments.relay:
        scenarios = {"existing": Scenario((), Expectations(arguments.retention, arguments.allow_data_loss))}
    return [
        RunOptions(
            name=f"{name} seed {seed}",
            scenario=scenario,
            seed=seed,
            directory=output_directory / f"{name}-{seed}",
            ruvo_path=arguments.ruvo.resolve(),
            client_config_path=arguments.relay,
            package_directory=package_directory if arguments.wheel else None,
            node_count=arguments.nodes,
            replica_count=arguments.replicas,
            sdk_account_count=arguments.sdk_accounts,
            account_count=arguments.accounts,
            sends_per_s=arguments.rate,
            duration_s=arguments.duration,
            timeout_s=arguments.timeout,
            keeps_record=arguments.keep_records,
        )
        for seed in range(arguments.seed, arguments.seed + arguments.seed_count)
        for name, scenario in scenarios.items()
    ]


def format_counts(counts: Counter[str]) -> str:
    return ", ".join(f"{name} {count}" for name, count in counts.items() if count)


def print_result(result: RunResult) -> None:
    print(f"{result.options.name}: {'FAILED' if result.violations else 'passed'}: {format_counts(result.counts)}")
    for kind, count in Counter(violation.kind for violation in result.violations).items():
        print(f"  {kind}: {count}")
        for violation in [violation for violation in result.violations if violation.kind == kind][:EXAMPLES_PER_KIND]:
            print(f"    {violation.description}")
    if result.violations or result.options.keeps_record:
        print(f"  The record and the logs are in {result.options.directory}")
    sys.stdout.flush()


def print_record(path: Path) -> None:
    if path.name == SDK_RECORD_NAME:
        for index, (time_s, observation) in enumerate(sdk_record.read_events(path)):
            print(f"{index} {time_s:.3f} {observation}")
        return
    for event in read_events(path):
        message = event.message
        text = text_format.MessageToString(message, as_one_line=True) if isinstance(message, Message) else repr(message)
        print(f"{event.index} {event.time_s:.3f} connection {event.connection_id}: {text[:MAX_PRINTED_EVENT_LENGTH]}")


def main() -> int:
    arguments = parse_arguments()
    if arguments.print_record:
        print_record(arguments.print_record)
        return 0
    output_directory = Path(tempfile.mkdtemp(prefix="ruvo-promise-check-"))
    totals: Counter[str] = Counter()
    with (
        tempfile.TemporaryDirectory() as package_directory,
        ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as executor,
    ):
        if arguments.wheel:
            shutil.unpack_archive(arguments.wheel, package_directory, "zip")
        runs = plan_runs(arguments, output_directory, Path(package_directory))
        for future in as_completed(executor.submit(execute_run, options) for options in runs):
            result = future.result()
            print_result(result)
            totals.update(runs=1, failed_runs=int(bool(result.violations)), **result.counts)
    print(f"total: {format_counts(totals)}")
    if not totals["failed_runs"] and not arguments.keep_records:
        output_directory.rmdir()
    return int(totals["failed_runs"] > 0)


if __name__ == "__main__":
    sys.exit(main())
