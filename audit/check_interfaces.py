#!/usr/bin/env python3
"""Checks the promises of the gateway, `produce`, `consume`, retention and producer names on a local cluster."""

import argparse
import json
import random
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from adapter import Adapter
from check_outputs import compare_rows
from cluster import Cluster, wait_until
from gateway import Gateway
from model import CLOSED, OPEN, Json
from product import AUDIT_DIRECTORY, Product

RETENTION_SECONDS = 30
LINE_COUNT = 600_000
INTERRUPTION_COUNT = 3
# A log is reused after 4,096 further membership changes, and each name makes two.
NAME_COUNT = 2_600
CONCURRENT_NAME_COUNT = 100
COMMAND_TIMEOUT_SECONDS = 180


class InterfaceChecks:
    """Each check yields a description of every violation."""

    def __init__(self, product: Product, cluster: Cluster, directory: Path, seed: int) -> None:
        self._product = product
        self._cluster = cluster
        self._directory = directory
        self._random = random.Random(seed)
        self._gateway = Gateway(cluster.get_url(cluster.get_nodes("gateway")[0]), cluster.file.parent / "credentials")

    def check_gateway(self) -> Iterator[str]:
        path = "/v1/sources/posts/producers"
        event = json.dumps({"id": 7, "time": 0})
        overflowing_event = json.dumps({"id": 8, "time": OPEN})
        for method, suffix, body, expected in (
            ("POST", "a/events", event, {"status": 400}),
            ("GET", "mistyped", None, {"member": False}),
            ("POST", "a/events?first_sequence=0", event, {"saved": 1}),
            ("POST", "a/events?first_sequence=1", overflowing_event, {"status": 422, "saved": 0}),
            ("POST", "a/seal", json.dumps({"before": "end"}), {"status": 200}),
            ("POST", "a/events?first_sequence=0", event, {"saved": 0, "duplicates": 1}),
            ("POST", "a/events?first_sequence=2", event, {"status": 409, "saved": 0}),
        ):
            if not expected.items() <= (actual := self._call_gateway(method, f"{path}/{suffix}", body)).items():
                yield f"{method} {suffix} returned {actual}; expected {expected}"
        yield from self._compare_counts("post_counts", [7])

    def check_produce(self) -> Iterator[str]:
        """Kills `produce` while it sends, repeats it, and reads the result at once with `consume`."""
        first_file = self._write_lines("first.csv", range(LINE_COUNT))
        second_file = self._write_lines("second.csv", range(LINE_COUNT, LINE_COUNT + 10))
        for _ in range(INTERRUPTION_COUNT):
            self._interrupt_produce(first_file)
            print(f"produce was killed with {(count := len(self._consume_sink('lines'))):,} lines saved", flush=True)
            if count == LINE_COUNT:
                break
            if count and not self._run_command("produce", "lines", second_file, "--producer", "a").returncode:
                yield "another file was accepted after an interrupted one"
        for file in (first_file, first_file, second_file, first_file, second_file):
            if (result := self._run_command("produce", "lines", file, "--producer", "a")).returncode:
                yield f"produce {file.name} exited with {result.returncode}: {result.stderr}"
        actual = [(record["id"],) for record in self._consume_sink("lines")]
        expected = zip(range(LINE_COUNT + 10))
        yield from (violation.message for violation in compare_rows("produce", "lines", actual, expected))

    def check_producer_names(self) -> Iterator[str]:
        """A name that takes over a log inherits neither the seals nor the sequence numbers of the former one."""
        command = [*self._product.compile_adapter(self._directory / "classes"), str(self._cluster.file)]
        adapter = Adapter(command, self._directory / "client.log")

        def run_session(number: int, last_saved: int) -> list[str]:
            name = {"source": "visits", "producer": f"name-{number}", "handle": number}
            calls: list[tuple[Json, Json]] = [
                ({"operation": "open"}, {"last_saved": last_saved}),
                ({"operation": "send", "first_sequence": 0, "rows": [[number, 0]]}, {"refusals": []}),
                ({"operation": "seal", "before": CLOSED}, {}),
                ({"operation": "abort"}, {}),
                ({"operation": "remove"}, {}),
            ]
            results = [(expected, adapter.start_call(name | request).result()) for request, expected in calls]
            return [
                f"name-{number} got {actual}; expected {expected}"
                for expected, actual in results
                if "error" in actual or not expected.items() <= actual.items()
            ]

        try:
            with ThreadPoolExecutor(CONCURRENT_NAME_COUNT) as executor:
                for count, last_saved in ((NAME_COUNT, -1), (NAME_COUNT // 4, 0)):
                    for messages in executor.map(run_session, range(count), [last_saved] * count):
                        yield from messages
        finally:
            adapter.stop_process()
        if self._run_command("producers", "list", "visits").stdout.count("name-") >= NAME_COUNT:
            yield f"none of {NAME_COUNT} names was retired"
        self._call_gateway("POST", "/v1/sources/visits/producers/a/seal", json.dumps({"before": "end"}))
        yield from self._compare_counts("visit_counts", list(range(NAME_COUNT)))

    def check_retention(self) -> Iterator[str]:
        """A record is kept for the retention time, which includes an outage of all controllers."""
        _, start_cursor = self._gateway.read_sink("ticks", None)
        send_time = time.monotonic()
        self._call_gateway("POST", "/v1/sources/ticks/producers/a/events?first_sequence=0", '{"id": 1, "time": 0}')

        def is_expired() -> bool:
            return self._gateway.send_until_answered("GET", f"/v1/sinks/ticks?cursor={start_cursor}")[1].status == 410

        if wait_until(is_expired, send_time + RETENTION_SECONDS * 0.8 - time.monotonic()):
            yield f"a record expired after {time.monotonic() - send_time:.0f} of {RETENTION_SECONDS} s"
        controllers = self._cluster.get_nodes("controller")
        self._cluster.kill_nodes(controllers)
        self._cluster.start_nodes(controllers)
        self._cluster.wait_until_recovered()
        if not wait_until(is_expired, RETENTION_SECONDS * 0.8):
            yield "the retention time began again with a new leader"

    def _interrupt_produce(self, file: Path) -> None:
        """Kills the command soon after the ingest nodes have stored one of its entries."""
        entry_count = self._count_ingested_entries()
        command = self._create_command("produce", "lines", file, "--producer", "a")
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            while process.poll() is None and self._count_ingested_entries() == entry_count:
                time.sleep(0.005)
            time.sleep(self._random.uniform(0, 0.05))
            process.kill()

    def _count_ingested_entries(self) -> float:
        return sum(
            float(line.split()[-1])
            for node in self._cluster.get_nodes("ingest")[:2]
            for line in self._cluster.read_metrics(node).splitlines()
            if line.startswith("sealflow_ingest_entries_total")
        )

    def _compare_counts(self, sink: str, event_ids: list[int]) -> Iterator[str]:
        expected = [{"hour": "1970-01-01T00:00:00Z", "event_count": len(event_ids), "id_sum": sum(event_ids)}]
        if (actual := self._consume_sink(sink)) != expected:
            yield f"{sink} holds {actual}; expected {expected}"

    def _write_lines(self, name: str, event_ids: range) -> Path:
        """Empty lines leave more gaps in the sequence numbers than a log remembers."""
        lines = (f"{event_id},{event_id}\n" + "\n" * (event_id % 100 == 0) for event_id in event_ids)
        file = self._directory / name
        file.write_text("id,time\n" + "".join(lines))
        return file

    def _call_gateway(self, method: str, path: str, body: str | None) -> Json:
        content, response = self._gateway.send_until_answered(method, path, body)
        return {**json.loads(content), "status": response.status}

    def _consume_sink(self, sink: str) -> list[Json]:
        result = self._run_command("consume", sink)
        result.check_returncode()
        return [json.loads(line) for line in result.stdout.splitlines()]

    def _create_command(self, *arguments: str | Path) -> list[str | Path]:
        return [self._product.launcher, *arguments, "--cluster", self._cluster.file]

    def _run_command(self, *arguments: str | Path) -> "subprocess.CompletedProcess[str]":
        command = self._create_command(*arguments)
        return subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS)


def run_checks(product: Product, directory: Path, seed: int) -> bool:
    cluster = Cluster(product, directory / "cluster")
    is_passed = True
    try:
        cluster.start_nodes(cluster.nodes)
        cluster.wait_until_recovered()
        product.run_command("deploy", AUDIT_DIRECTORY / "interfaces.yaml", "--cluster", cluster.file)
        checks = InterfaceChecks(product, cluster, directory, seed)
        for check in (checks.check_gateway, checks.check_produce, checks.check_retention, checks.check_producer_names):
            messages = list(check())
            print(f"{check.__name__:<24}{f'VIOLATED ({len(messages)})' if messages else 'holds'}", flush=True)
            for message in messages[:6]:
                print(f"    {message}")
            is_passed &= not messages
    finally:
        cluster.kill_nodes(cluster.nodes)
    return is_passed


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**9), help="default: random")
    parser.add_argument("--output", type=Path, help="for the cluster's data and logs; default: a temporary directory")
    parser.add_argument("--home", type=Path, default=AUDIT_DIRECTORY.parent, help="the parent of bin/sealflow")
    options = parser.parse_args()
    print(f"Seed {options.seed}", flush=True)
    with tempfile.TemporaryDirectory() as temporary_directory:
        output_directory = (options.output or Path(temporary_directory)).resolve()
        sys.exit(0 if run_checks(Product(options.home), output_directory, options.seed) else 1)
