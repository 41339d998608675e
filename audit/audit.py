#!/usr/bin/env python3
"""Records what clients send and receive while nodes fail, and checks it against docs/guarantees.md."""

import argparse
import gc
import secrets
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from checker import check_history, print_report
from cluster import Cluster
from faults import FaultSchedule
from history import read_history
from mutations import check_mutations
from overlapping_faults import OverlappingFaultSchedule
from product import AUDIT_DIRECTORY, Product
from recording import Recording, RecordingOptions
from short_faults import ShortFaultSchedule

SCHEDULES = {"single": FaultSchedule, "overlapping": OverlappingFaultSchedule, "short": ShortFaultSchedule}
SECONDS_BEFORE_UPGRADE = 25


def record_history(options: RecordingOptions, run_scenario: Callable[[Recording], None]) -> None:
    recording = Recording(options)
    try:
        recording.start_load()
        print("The load has started.", flush=True)
        run_scenario(recording)
        recording.history.append_record("end")
    except (TimeoutError, ChildProcessError) as error:
        recording.history.append_record("failure", message=str(error))
    finally:
        recording.history.close()
        recording.stop_clients()


def create_options(arguments: argparse.Namespace, cluster_file: Path, gateway_url: str | None) -> RecordingOptions:
    return RecordingOptions(
        Product(arguments.upgrade_from or arguments.home),
        cluster_file,
        gateway_url,
        arguments.output,
        arguments.seed,
        arguments.rate,
        arguments.shards,
        arguments.upgrade_from is not None,
    )


def prepare_output(arguments: argparse.Namespace) -> None:
    arguments.output = (arguments.output or Path(tempfile.mkdtemp(prefix="sealflow-audit-"))).resolve()
    arguments.output.mkdir(parents=True, exist_ok=True)
    arguments.history = arguments.output / "history.jsonl"
    print(f"Seed {arguments.seed}, output in {arguments.output}", flush=True)


def upgrade_cluster(cluster: Cluster, recording: Recording, product: Product, kind: str, release: Path) -> None:
    """Ends all nodes under load, with open windows, and starts those of product on their data."""
    had_checksums = "SEQUENCE_CONFLICT" in (release / "docs/clients.md").read_text()
    had_microseconds = "microsecond" in (release / "docs/pipelines.md").read_text()
    time.sleep(SECONDS_BEFORE_UPGRADE)
    print(f"{time.strftime('%T')} upgrade after a {kind}", flush=True)
    recording.history.append_record("fault", kind=f"upgrade after a {kind}", target="all nodes")
    (cluster.kill_nodes if kind == "crash" else cluster.stop_nodes)(cluster.nodes)
    recording.upgrade_clients(product)
    recording.history.record_upgrade(had_checksums, had_microseconds)
    cluster.set_product(product)
    cluster.start_nodes(cluster.nodes)
    cluster.wait_until_recovered()
    if not had_checksums:
        cluster.accept_released_cursors()


def run_local_audit(arguments: argparse.Namespace) -> bool:
    prepare_output(arguments)
    cluster = Cluster(Product(arguments.upgrade_from or arguments.home), arguments.output / "cluster")

    def run_scenario(recording: Recording) -> None:
        if arguments.upgrade_from:
            product = Product(arguments.home)
            upgrade_cluster(cluster, recording, product, arguments.upgrade_after, arguments.upgrade_from)
        if arguments.replace:
            recording.start_replacements()
        schedule = SCHEDULES[arguments.faults](cluster, recording, arguments.seed, arguments.output / "snapshots")
        for _ in range(arguments.cycles):
            schedule.inject_faults()
        recording.finish_load()
        cluster.wait_until_recovered()
        recording.reread_sinks("reread")
        # Readers cannot choose a replica, so the outage of a zone makes them use other copies.
        zone = f"zone-{arguments.seed % 3 + 1}"
        cluster.kill_nodes([node for node in cluster.nodes if node.zone == zone])
        recording.reread_sinks(f"reread without {zone}")

    try:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_recovered()
        gateway_url = cluster.get_url(cluster.get_nodes("gateway")[0])
        record_history(create_options(arguments, cluster.file, gateway_url), run_scenario)
    finally:
        cluster.kill_nodes(cluster.nodes)
    is_passed = check_history_file(arguments)
    if is_passed:
        cluster.delete_data()
    return is_passed


def record_given_cluster(arguments: argparse.Namespace) -> bool:
    prepare_output(arguments)

    def run_scenario(recording: Recording) -> None:
        if arguments.replace:
            recording.start_replacements()
        time.sleep(arguments.duration)
        recording.finish_load()
        recording.reread_sinks("reread")

    record_history(create_options(arguments, arguments.cluster.resolve(), arguments.gateway), run_scenario)
    return check_history_file(arguments)


def check_history_file(arguments: argparse.Namespace) -> bool:
    gc.disable()  # The history is millions of acyclic objects; collections would double the time.
    violations, counts = check_history(read_history(arguments.history))
    print_report(violations, counts)
    return not violations and (not arguments.plant_faults or check_mutations(arguments.history))


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    run = commands.add_parser("run", help="start a local cluster, inject faults under load, and check")
    run.set_defaults(run_command=run_local_audit)
    run.add_argument("--cycles", type=int, default=1, help="repetitions of the fault schedule; default: 1")
    run.add_argument("--faults", choices=SCHEDULES, default="single", help="the fault schedule; default: single")
    run.add_argument("--upgrade-from", type=Path, help="start on the release in this directory, then upgrade to --home")
    run.add_argument("--upgrade-after", choices=("crash", "stop"), default="crash", help="default: crash")
    record = commands.add_parser("record", help="load an empty cluster whose faults you inject, and check")
    record.set_defaults(run_command=record_given_cluster, upgrade_from=None)
    record.add_argument("--cluster", type=Path, required=True, help="the cluster file, beside its credentials/")
    record.add_argument("--gateway", help="the URL of a gateway, for one producer and one reader")
    record.add_argument("--duration", type=float, default=120, help="seconds of load; default: 120")
    for command in (run, record):
        command.add_argument("--replace", action="store_true", help="change the shard count repeatedly")
        command.add_argument("--seed", type=int, default=secrets.randbelow(10**9), help="default: random")
        command.add_argument("--rate", type=int, default=4000, help="events per second; default: 4000")
        command.add_argument("--shards", type=int, default=2, help="shards of each keyed stage; default: 2")
        command.add_argument("--output", type=Path, help="for the history and logs; default: a temporary directory")
        command.add_argument("--home", type=Path, default=AUDIT_DIRECTORY.parent, help="the parent of bin/sealflow")
    check = commands.add_parser("check", help="check a recorded history")
    check.set_defaults(run_command=check_history_file)
    check.add_argument("history", type=Path)
    for command in (run, record, check):
        command.add_argument(
            "--plant-faults", action="store_true", help="also require that planted faults are detected"
        )
    return parser.parse_args()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parsed_arguments = parse_arguments()
    sys.exit(0 if parsed_arguments.run_command(parsed_arguments) else 1)
