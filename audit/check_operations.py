#!/usr/bin/env python3
"""Checks restores from older disks and from the archive, poison records, and replacements that change sources."""

import json
import re
import shutil
import signal
import time
from collections import Counter
from collections.abc import Iterator

from bulk import PROGRESS_TIMEOUT_SECONDS, BulkClient, BulkConsumer, open_session, read_drained_sink
from cluster import MINIMAL_NODE_COUNTS, Layout, wait_until
from directed import Deployment, Suite, describe_differences, run_suites
from model import SECOND_MS, Row
from product import AUDIT_DIRECTORY

EVENTS_PER_SECOND = 100
KEY_COUNT = 10
RESTORED_SINKS = ("ids", "totals")
CURSOR_TIMEOUT_SECONDS = 30
# The log of a closed session stays open until its replicas have not heard the writer for 3 s.
SESSION_END_SECONDS = 10
# UnboundedCounter never returns for these ids.
POISON_IDS = (-1, -2)


def create_events(seconds: range, first_id: int = 0) -> list[Row]:
    indexes = range(seconds.start * EVENTS_PER_SECOND, seconds.stop * EVENTS_PER_SECOND)
    return [(first_id + index, index * SECOND_MS // EVENTS_PER_SECOND, index % KEY_COUNT) for index in indexes]


def send_windows(session: BulkClient, events: list[Row]) -> None:
    """Sends and seals one second at a time. An event's sequence number follows from its time."""
    for first in range(0, len(events), EVENTS_PER_SECOND):
        rows = events[first : first + EVENTS_PER_SECOND]
        session.run_call("send", first_sequence=rows[0][1] * EVENTS_PER_SECOND // SECOND_MS, rows=rows)
        session.run_call("seal", before=rows[0][1] + SECOND_MS)
        time.sleep(0.1)


def compute_sink(sink: str, events: list[Row]) -> list[Row]:
    if sink == "ids":
        return [event[:1] for event in events]
    sums: Counter[Row] = Counter()
    for event_id, event_time, key, *_ in events:
        sums[key, event_time - event_time % SECOND_MS] += event_id if sink == "totals" else 1
    return [(*group, value) for group, value in sums.items()]


def deliver_windows(session: BulkClient, consumers: dict[str, BulkConsumer], seconds: range) -> dict[str, str]:
    """Returns by sink the cursor after the records of `seconds`."""
    send_windows(session, create_events(seconds))
    for sink, consumer in consumers.items():
        consumer.read_until(len(compute_sink(sink, create_events(range(seconds.stop)))))
    return {sink: consumer.run_call("poll")["cursor"] for sink, consumer in consumers.items()}


def check_restored_cursors(deployment: Deployment) -> Iterator[str]:
    """All disks return to a copy that was taken in the same timeline. Other events then get the same offsets."""
    cluster = deployment.cluster
    session = open_session(deployment, "events")
    consumers = {sink: BulkConsumer(deployment, sink) for sink in RESTORED_SINKS}
    earlier_cursors = deliver_windows(session, consumers, range(10))
    data_directory, backup_directory = cluster.file.parent / "data", deployment.directory / "backup"
    cluster.signal_nodes(cluster.nodes, signal.SIGSTOP)
    time.sleep(0.1)
    shutil.copytree(data_directory, backup_directory)
    cluster.signal_nodes(cluster.nodes, signal.SIGCONT)
    later_cursors = deliver_windows(session, consumers, range(10, 20))
    session.run_call("abort")
    cluster.kill_nodes(cluster.nodes)
    cluster.delete_data()
    backup_directory.rename(data_directory)
    cluster.start_nodes(cluster.nodes)
    cluster.wait_until_recovered()
    connected_client = deployment.client
    deployment.client = deployment.start_adapter("ClientAdapter", str(cluster.file))
    for sink, cursor in later_cursors.items():
        # A log that ends before the cursor cannot be told from a slow replica.
        yield from check_refused_cursor(deployment, sink, cursor, ("INVALID_CURSOR", "UNAVAILABLE"))
    new_events = create_events(range(10, 50), first_id=10**6)
    send_windows(open_session(deployment, "events"), new_events)
    for sink, consumer in consumers.items():
        read_drained_sink(deployment, sink)
        yield from check_refused_cursor(deployment, sink, later_cursors[sink], ("INVALID_CURSOR",))
        yield from check_failed_consumer(consumer, f"the connected consumer of {sink}")
        rows = BulkConsumer(deployment, sink, cursor=earlier_cursors[sink]).read_to_end()
        yield from describe_differences(f"{sink} after an earlier cursor", rows, compute_sink(sink, new_events))
    connected_client.stop_process()


def check_archive(deployment: Deployment) -> Iterator[str]:
    """All disks are erased, and the archive returns to a backup. The producer resends what followed it."""
    cluster = deployment.cluster
    session = open_session(deployment, "events")
    backup_second = deployment.random.randrange(5, 15)
    consumers = {sink: BulkConsumer(deployment, sink) for sink in RESTORED_SINKS}
    earlier_cursors = deliver_windows(session, consumers, range(backup_second))
    deployment.run_command("cluster", "backup").check_returncode()
    saved_archive = deployment.directory / "saved-archive"
    cluster.signal_nodes(cluster.nodes, signal.SIGSTOP)
    time.sleep(0.1)
    shutil.copytree(cluster.archive_directory, saved_archive)
    cluster.signal_nodes(cluster.nodes, signal.SIGCONT)
    later_cursors = deliver_windows(session, consumers, range(backup_second, 20))
    session.run_call("abort")
    cluster.kill_nodes(cluster.nodes)
    cluster.delete_data()
    shutil.rmtree(cluster.archive_directory)
    saved_archive.rename(cluster.archive_directory)
    cluster.start_nodes(cluster.nodes, "--restore")
    cluster.wait_until_recovered()
    deployment.client.stop_process()
    deployment.client = deployment.start_adapter("ClientAdapter", str(cluster.file))
    resent_events = create_events(range(backup_second, 30))
    send_windows(open_session(deployment, "events"), resent_events)
    for sink in (*RESTORED_SINKS, "counts.rows"):
        expected = compute_sink(sink, create_events(range(30)))
        yield from describe_differences(sink, read_drained_sink(deployment, sink), expected)
    for sink in RESTORED_SINKS:
        yield from check_refused_cursor(deployment, sink, later_cursors[sink], ("INVALID_CURSOR",))
        rows = BulkConsumer(deployment, sink, cursor=earlier_cursors[sink]).read_to_end()
        yield from describe_differences(f"{sink} after an earlier cursor", rows, compute_sink(sink, resent_events))


def check_refused_cursor(deployment: Deployment, sink: str, cursor: str, codes: tuple[str, ...]) -> Iterator[str]:
    consumer = BulkClient(deployment)
    if not (result := consumer.get_result("subscribe", sink=sink, cursor=cursor)):
        yield from check_failed_consumer(consumer, f"a consumer of {sink} with a later cursor")
    elif result["error"] not in codes or "restore" not in result["message"]:
        yield f"opening {sink} with a later cursor returned {result}; expected one of {codes}"


def check_failed_consumer(consumer: BulkClient, name: str) -> Iterator[str]:
    deadline = time.monotonic() + CURSOR_TIMEOUT_SECONDS
    while (result := consumer.get_result("poll")).get("entries") == [] and time.monotonic() < deadline:
        pass
    if result.get("error") != "INVALID_CURSOR":
        yield f"{name} returned {result}; expected INVALID_CURSOR"


def check_poison_records(deployment: Deployment) -> Iterator[str]:
    """No worker exits. Each skipped record goes to `errors` once and is not counted, also after a restart."""
    events = create_events(range(30))
    for poison_id, second in zip(POISON_IDS, deployment.random.sample(range(5, 25), 2), strict=True):
        index = second * EVENTS_PER_SECOND + deployment.random.randrange(EVENTS_PER_SECOND)
        events[index] = (poison_id, *events[index][1:])
    send_windows(open_session(deployment, "events"), events)
    rows = BulkConsumer(deployment, "ids").read_until(len(events))
    yield from describe_differences("ids beside a stopped shard", rows, compute_sink("ids", events))
    skipped_ids: set[str] = set()

    def skip_records() -> bool:
        status = deployment.run_command("cluster", "status").stdout
        for record_id in set(re.findall(r"skip-record (\w+)", status)) - skipped_ids:
            if not deployment.run_command("cluster", "skip-record", record_id).returncode:
                skipped_ids.add(record_id)
        return len(skipped_ids) == len(POISON_IDS)

    if not wait_until(skip_records, PROGRESS_TIMEOUT_SECONDS):
        yield f"only the records {skipped_ids} could be skipped"
        return
    yield from (f"{node.name} has exited" for node in deployment.cluster.nodes if node.get_exit_status() is not None)
    deployment.cluster.restart_all_nodes()
    expected_counts = compute_sink("counts.rows", [event for event in events if event[0] not in POISON_IDS])
    for sink, expected in (("counts.rows", expected_counts), ("totals", compute_sink("totals", events))):
        yield from describe_differences(sink, read_drained_sink(deployment, sink), expected)
    errors = ((row[1], json.loads(row[2])["id"]) for row in read_drained_sink(deployment, "errors"))
    yield from describe_differences("errors", errors, (("POISON_RECORD", poison_id) for poison_id in POISON_IDS))


def check_source_changes(deployment: Deployment) -> Iterator[str]:
    """Each replacement is tried while a window is open, and none may change `totals`."""
    session, spare_session = open_session(deployment, "events"), open_session(deployment, "spare")
    spare_session.run_call("send", first_sequence=0, rows=[[7]])
    original_text = (AUDIT_DIRECTORY / "operations.yaml").read_text()
    events: list[Row] = []

    def try_replacement(pattern: str, replacement: str, expected_status: int, *options: str) -> Iterator[str]:
        second = len(events) // EVENTS_PER_SECOND
        rows = create_events(range(second, second + 1))
        session.run_call("send", first_sequence=len(events), rows=rows[:50])
        file = deployment.directory / "replacement.yaml"
        file.write_text(re.sub(pattern, replacement, original_text))
        result = deployment.run_command(
            "deploy", file, "--replace", "--no-verify", "--jar", deployment.directory / "components.jar", *options
        )
        if result.returncode != expected_status:
            yield f"replacing {pattern!r} by {replacement!r} returned {result}"
        session.run_call("send", first_sequence=len(events) + 50, rows=rows[50:])
        session.run_call("seal", before=(second + 1) * SECOND_MS)
        events.extend(rows)

    fields = r"time: timestamp, key: int64\}"
    spare_source = r"  spare: .*\n|spare, "
    yield from try_replacement(fields, "time: timestamp, key: int64, label: string}", 1)
    yield from try_replacement(fields, "time: timestamp, key: {type: int64, max: 5}}", 1)
    yield from try_replacement(r"seal: \[second\]", "seal: [key, second]", 1)
    yield from try_replacement(r"  totals: .*\n|totals, ", "", 1)
    yield from try_replacement(r"sum\(id\)", "sum(key)", 1)
    yield from try_replacement(spare_source, "", 1)
    spare_session.run_call("close_producer")
    time.sleep(SESSION_END_SECONDS)
    yield from try_replacement(spare_source, "", 0)
    if "error" not in BulkClient(deployment).get_result("open", source="spare", producer="a"):
        yield "a removed source has admitted a producer"
    yield from describe_differences("the removed sink spare", read_drained_sink(deployment, "spare"), [(7,)])
    original_text = re.sub(spare_source, "", original_text).replace("sinks: [", "sinks: [labels, ")
    original_text = original_text.replace(
        "components:\n", "components:\n  labels: {type: map, input: events, select: {id: id, label: label}}\n"
    )
    yield from try_replacement(fields, "label: {type: string, optional: true}, time: timestamp, key: int64}", 0)
    expected_labels: list[Row] = [(event[0], None) for event in events[-50:]]
    second = len(events) // EVENTS_PER_SECOND
    labelled_events = [(*event, f"label {event[0]}") for event in create_events(range(second, second + 2))]
    send_windows(open_session(deployment, "events"), labelled_events)
    events += labelled_events
    expected_labels += ((event[0], event[3]) for event in labelled_events)
    yield from describe_differences("labels", read_drained_sink(deployment, "labels"), expected_labels)
    for sink in ("ids", "totals", "counts.rows"):
        yield from describe_differences(sink, read_drained_sink(deployment, sink), compute_sink(sink, events))


if __name__ == "__main__":
    checks = {"restore": check_restored_cursors, "poison": check_poison_records, "sources": check_source_changes}
    layout = Layout(MINIMAL_NODE_COUNTS)
    suites = [Suite(name, "operations.yaml", layout, [check]) for name, check in checks.items()]
    archived_layout = Layout(MINIMAL_NODE_COUNTS, has_archive=True)
    run_suites(__doc__, [*suites, Suite("archive", "operations.yaml", archived_layout, [check_archive])])
