#!/usr/bin/env python3
"""Checks the promises of the gateway, `produce`, `consume`, retention and producer names on a local cluster."""

import json
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import DEFAULT_LAYOUT, Cluster, wait_until
from directed import Deployment, Suite, describe_differences, run_suites
from model import CLOSED, OPEN, Json

RETENTION_SECONDS = 30
LINE_COUNT = 600_000
INTERRUPTION_COUNT = 3
# A log is reused after 4,096 further membership changes, and each name makes two.
NAME_COUNT = 2_600
CONCURRENT_NAME_COUNT = 100


def check_gateway(deployment: Deployment) -> Iterator[str]:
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
        if not expected.items() <= (actual := call_gateway(deployment, method, f"{path}/{suffix}", body)).items():
            yield f"{method} {suffix} returned {actual}; expected {expected}"
    yield from compare_counts(deployment, "post_counts", [7])


def check_produce(deployment: Deployment) -> Iterator[str]:
    """Kills `produce` while it sends, repeats it, and reads the result at once with `consume`."""
    first_file = write_lines(deployment, "first.csv", range(LINE_COUNT))
    second_file = write_lines(deployment, "second.csv", range(LINE_COUNT, LINE_COUNT + 10))
    for _ in range(INTERRUPTION_COUNT):
        interrupt_produce(deployment, first_file)
        print(f"produce was killed with {(count := len(deployment.consume_sink('lines'))):,} lines saved", flush=True)
        if count == LINE_COUNT:
            break
        if count and not deployment.run_command("produce", "lines", second_file, "--producer", "a").returncode:
            yield "another file was accepted after an interrupted one"
    for file in (first_file, first_file, second_file, first_file, second_file):
        if (result := deployment.run_command("produce", "lines", file, "--producer", "a")).returncode:
            yield f"produce {file.name} exited with {result.returncode}: {result.stderr}"
    actual = [(record["id"],) for record in deployment.consume_sink("lines")]
    expected = zip(range(LINE_COUNT + 10))
    yield from describe_differences("lines", actual, expected)


def check_producer_names(deployment: Deployment) -> Iterator[str]:
    """A name that takes over a log inherits neither the seals nor the sequence numbers of the former one."""
    adapter = deployment.client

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

    with ThreadPoolExecutor(CONCURRENT_NAME_COUNT) as executor:
        for count, last_saved in ((NAME_COUNT, -1), (NAME_COUNT // 4, 0)):
            for messages in executor.map(run_session, range(count), [last_saved] * count):
                yield from messages
    if deployment.run_command("producers", "list", "visits").stdout.count("name-") >= NAME_COUNT:
        yield f"none of {NAME_COUNT} names was retired"
    call_gateway(deployment, "POST", "/v1/sources/visits/producers/a/seal", json.dumps({"before": "end"}))
    yield from compare_counts(deployment, "visit_counts", list(range(NAME_COUNT)))


def check_retention(deployment: Deployment) -> Iterator[str]:
    """A record is kept for the retention time, which continues after a restart of all controllers."""
    _, start_cursor = deployment.connect_gateway().read_sink("ticks", None)
    send_time = time.monotonic()
    call_gateway(deployment, "POST", "/v1/sources/ticks/producers/a/events?first_sequence=0", '{"id": 1, "time": 0}')

    def is_expired() -> bool:
        return (
            deployment.connect_gateway().send_until_answered("GET", f"/v1/sinks/ticks?cursor={start_cursor}")[1].status
            == 410
        )

    if wait_until(is_expired, send_time + RETENTION_SECONDS * 0.8 - time.monotonic()):
        yield f"a record expired after {time.monotonic() - send_time:.0f} of {RETENTION_SECONDS} s"
    controllers = deployment.cluster.get_nodes("controller")
    deployment.cluster.restart_nodes(controllers)
    deployment.cluster.wait_until_recovered()
    if not wait_until(is_expired, RETENTION_SECONDS * 0.8):
        yield "the retention time began again with a new leader"


def interrupt_produce(deployment: Deployment, file: Path) -> None:
    """Kills the command soon after the ingest nodes have stored one of its entries."""
    entry_count = count_ingested_entries(deployment.cluster)
    command = deployment.create_command("produce", "lines", file, "--producer", "a")
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
        while process.poll() is None and count_ingested_entries(deployment.cluster) == entry_count:
            time.sleep(0.005)
        time.sleep(deployment.random.uniform(0, 0.05))
        process.kill()


def compare_counts(deployment: Deployment, sink: str, event_ids: list[int]) -> Iterator[str]:
    expected = [{"hour": "1970-01-01T00:00:00Z", "event_count": len(event_ids), "id_sum": sum(event_ids)}]
    if (actual := deployment.consume_sink(sink)) != expected:
        yield f"{sink} holds {actual}; expected {expected}"


def write_lines(deployment: Deployment, name: str, event_ids: range) -> Path:
    """Empty lines leave more gaps in the sequence numbers than a log remembers."""
    lines = (f"{event_id},{event_id}\n" + "\n" * (event_id % 100 == 0) for event_id in event_ids)
    file = deployment.directory / name
    file.write_text("id,time\n" + "".join(lines))
    return file


def call_gateway(deployment: Deployment, method: str, path: str, body: str | None) -> Json:
    content, response = deployment.connect_gateway().send_until_answered(method, path, body)
    return {**json.loads(content), "status": response.status}


def count_ingested_entries(cluster: Cluster) -> float:
    return cluster.sum_metric(cluster.get_nodes("ingest")[:2], "sealflow_ingest_entries_total")


if __name__ == "__main__":
    checks = [check_gateway, check_produce, check_retention, check_producer_names]
    run_suites(__doc__, [Suite("interfaces", "interfaces.yaml", DEFAULT_LAYOUT, checks)])
