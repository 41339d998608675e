#!/usr/bin/env python3
"""Checks that a full journal, a failed write, spilling, large events and corrupt entries lose nothing silently."""

import re
import resource
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

from bulk import (
    BATCH_ROW_COUNT,
    PAYLOAD_LENGTH,
    PROGRESS_TIMEOUT_SECONDS,
    BulkConsumer,
    BulkProducer,
    check_balances,
    compare_copies,
    create_payload,
    require_success,
)
from cluster import MINIMAL_NODE_COUNTS, Layout, Node, wait_until
from directed import Deployment, Suite, describe_differences, run_suites

DISK_BUDGET_MIB = 64
# The budget, the shares of producers and outputs (docs/internals/logs.md), and two journal files.
MAX_RETAINED_EVENT_COUNT = (DISK_BUDGET_MIB + 64 + 512 + 32) * 2**20 // PAYLOAD_LENGTH
WORKER_HEAP_MIB = 256
SPILLED_EVENT_COUNT = 150_000
EVENT_COUNT = 15_000
MAX_PAYLOAD_LENGTH = 1_048_000
LARGE_EVENT_COUNT = 80
LARGE_EVENT_FAULT_COUNT = 3
CORRUPT_ENTRY_COUNT = 5
# An entry is smaller than the 4 MiB that a writer may leave unacknowledged.
MAX_ENTRY_ROW_COUNT = 4 * 2**20 // PAYLOAD_LENGTH
# A node starts its first scrubbing pass after 10 minutes.
SCRUB_TIMEOUT_SECONDS = 780
STALL_SECONDS = 10
NODE_FAILURE_STATUS = 3


def check_disk_budget(deployment: Deployment) -> Iterator[str]:
    """Fills the journals with an unread sink, restarts every node, and then frees the sink."""
    cluster = deployment.cluster
    producer = BulkProducer(deployment, "copies")
    while "error" not in (result := producer.start_batch().result(PROGRESS_TIMEOUT_SECONDS)):
        if producer.next_id > MAX_RETAINED_EVENT_COUNT:
            yield f"{producer.next_id:,} events were saved without backpressure"
            return
    acknowledged_count = producer.next_id - BATCH_ROW_COUNT
    print(f"The journals were full after {acknowledged_count:,} events", flush=True)
    if result["error"] != "OUTCOME_UNKNOWN" or "'copies'" not in result["message"]:
        yield f"the producer's error does not name the sink: {result}"
    if (status := deployment.run_command("cluster", "status")).returncode != 3 or "'copies'" not in status.stdout:
        yield f"cluster status exited with {status.returncode}: {status.stdout}"
    cluster.wait_until_recovered()
    cluster.kill_nodes(cluster.nodes)
    shutil.rmtree(cluster.get_data_directory(deployment.random.choice(cluster.get_nodes("ingest"))))
    cluster.start_nodes(cluster.nodes)
    cluster.wait_until_recovered()
    producer = BulkProducer(deployment, "copies")
    if producer.next_id < acknowledged_count:
        yield f"{acknowledged_count:,} events were acknowledged, but only {producer.next_id:,} are saved"
    consumer = BulkConsumer(deployment, "copies", subscription="audit")
    with ThreadPoolExecutor() as executor:
        sending = executor.submit(producer.send_until, acknowledged_count + EVENT_COUNT)
        consumer.read_until(acknowledged_count + EVENT_COUNT)
        sending.result()
    yield from compare_copies(consumer.read_until(producer.next_id), range(producer.next_id))


def check_failed_writes(deployment: Deployment) -> Iterator[str]:
    """With a file size limit of 0 bytes, every write of two ingest nodes and one worker fails."""
    cluster = deployment.cluster
    producer = BulkProducer(deployment, "sorted")
    producer.send_until(2_000)
    ingest_nodes = deployment.random.sample(cluster.get_nodes("ingest"), 2)
    worker = deployment.random.choice(cluster.get_nodes("worker"))
    for node in (*ingest_nodes, worker):
        assert node.process
        resource.prlimit(node.process.pid, resource.RLIMIT_FSIZE, (0, 0))
    batch = producer.start_batch()
    if wait([batch], STALL_SECONDS).done:
        yield f"a batch that only one replica could write returned {batch.result()}"
    yield from check_failure_statuses(ingest_nodes)
    cluster.restart_nodes(ingest_nodes)
    require_success(batch)
    producer.send_until(4_000)
    producer.seal_all()
    yield from check_failure_statuses([worker])
    cluster.restart_nodes([worker])
    cluster.wait_until_recovered()
    yield from check_balances(deployment, producer.next_id)


def check_failure_statuses(nodes: list[Node]) -> Iterator[str]:
    wait_until(lambda: all(node.get_exit_status() is not None for node in nodes), PROGRESS_TIMEOUT_SECONDS)
    for node in nodes:
        if node.get_exit_status() != NODE_FAILURE_STATUS:
            yield f"{node.name} has the exit status {node.get_exit_status()} after a failed write"


def check_spilling(deployment: Deployment) -> Iterator[str]:
    """Withholds the seal of a window larger than the heap, and damages the spilled rows of one replica."""
    cluster = deployment.cluster
    corrupt_worker, killed_worker, _ = deployment.random.sample(cluster.get_nodes("worker"), 3)
    producer = BulkProducer(deployment, "sorted")
    producer.send_until(SPILLED_EVENT_COUNT // 2)
    cluster.restart_nodes(cluster.get_nodes("worker"))
    producer.send_until(SPILLED_EVENT_COUNT)
    cluster.wait_until_recovered()
    directory = cluster.get_data_directory(corrupt_worker) / "shards"
    event_id = deployment.random.randrange(SPILLED_EVENT_COUNT // 2)
    if not wait_until(lambda: corrupt_payload(directory, event_id), PROGRESS_TIMEOUT_SECONDS):
        yield f"{corrupt_worker.name} has not spilled the event {event_id}"
    if rows := BulkConsumer(deployment, "balances").read_until(1, idle_timeout_seconds=2):
        yield f"{len(rows):,} balances were delivered before the seal"
    producer.seal_all()
    wait_until(lambda: cluster.sum_metric([killed_worker], "sealflow_shard_output_rows_total") > 0, STALL_SECONDS)
    cluster.restart_nodes([killed_worker])
    yield from check_balances(deployment, SPILLED_EVENT_COUNT)
    cluster.wait_until_recovered()


def check_large_events(deployment: Deployment) -> Iterator[str]:
    """Releases a window of events of the largest size, which together exceed a frame, while disks are erased."""
    payloads = [deployment.random.randbytes(MAX_PAYLOAD_LENGTH // 2).hex() for _ in range(LARGE_EVENT_COUNT)]
    file = deployment.directory / "events.csv"
    file.write_text("id,time,payload\n" + "".join(f"{index},0,{text}\n" for index, text in enumerate(payloads)))
    command = deployment.create_command("produce", "events", file, "--producer", "a", "--seal-all")
    producer = deployment.start_process("produce", command)
    cluster = deployment.cluster
    ingest_nodes = cluster.get_nodes("ingest")
    wait_until(lambda: cluster.sum_metric(ingest_nodes, "sealflow_ingest_entries_total") > 20, PROGRESS_TIMEOUT_SECONDS)
    for _ in range(LARGE_EVENT_FAULT_COUNT):
        nodes = [deployment.random.choice(cluster.get_nodes(role)) for role in ("ingest", "worker", "sequencer")]
        cluster.kill_nodes(nodes)
        for node in nodes:
            shutil.rmtree(cluster.get_data_directory(node))
        cluster.start_nodes(nodes)
        cluster.wait_until_recovered()
    if status := producer.wait(PROGRESS_TIMEOUT_SECONDS):
        yield f"produce exited with {status}"
    file.unlink()
    for sink in ("events", "sorted", "numbered"):
        rows = BulkConsumer(deployment, sink).read_until(LARGE_EVENT_COUNT)
        deployment.cluster.wait_until_recovered()
        yield from describe_differences(sink, ((row[0], row[2]) for row in rows), enumerate(payloads))


def check_scrubbing(deployment: Deployment) -> Iterator[str]:
    """Corrupts entries of a running node, and next reads them when it is the only replica."""
    cluster = deployment.cluster
    store_copies(deployment)
    node, *peers = deployment.random.sample(cluster.get_nodes("ingest"), 3)
    # The most recent entries are read from memory.
    for event_id in deployment.random.sample(range(EVENT_COUNT // 2), CORRUPT_ENTRY_COUNT):
        if not corrupt_payload(cluster.get_data_directory(node), event_id):
            yield f"the journal of {node.name} lacks the event {event_id}"
    if not wait_until(
        lambda: cluster.sum_metric([node], "sealflow_journal_scrub_passes_total") > 0, SCRUB_TIMEOUT_SECONDS
    ):
        yield f"{node.name} completed no scrubbing pass in {SCRUB_TIMEOUT_SECONDS} s"
    time.sleep(STALL_SECONDS)
    cluster.wait_until_recovered()
    cluster.kill_nodes(peers)
    rows = BulkConsumer(deployment, "copies").read_until(EVENT_COUNT)
    yield from compare_copies(rows, range(EVENT_COUNT))


def check_accept_loss(deployment: Deployment) -> Iterator[str]:
    """Corrupts all copies of one entry. Readers must stop before it until the operator gives it up."""
    cluster = deployment.cluster
    store_copies(deployment)
    event_id = deployment.random.randrange(BATCH_ROW_COUNT, EVENT_COUNT // 2)
    nodes = cluster.get_nodes("ingest")
    cluster.kill_nodes(nodes)
    for node in nodes:
        corrupt_payload(cluster.get_data_directory(node), event_id)
    cluster.start_nodes(nodes)
    consumer = BulkConsumer(deployment, "copies")
    if not wait_until(lambda: bool(find_damaged_logs(deployment)), PROGRESS_TIMEOUT_SECONDS):
        yield "cluster status reports no data loss"
    rows = consumer.read_until(EVENT_COUNT, STALL_SECONDS)
    yield from compare_copies(rows, range(min(len(rows), event_id)))
    for log in find_damaged_logs(deployment):
        deployment.run_command("cluster", "accept-loss", log).check_returncode()
    consumer.read_until(EVENT_COUNT - MAX_ENTRY_ROW_COUNT)
    rows = consumer.read_until(EVENT_COUNT, STALL_SECONDS)
    nearby_ids = set(range(event_id - MAX_ENTRY_ROW_COUNT, event_id + MAX_ENTRY_ROW_COUNT))
    lost_ids = nearby_ids - {row[0] for row in rows}
    yield from compare_copies(rows, set(range(EVENT_COUNT)) - lost_ids)


def find_damaged_logs(deployment: Deployment) -> list[str]:
    status = deployment.run_command("cluster", "status")
    return re.findall(r"Log (\S+) is blocked: data loss", status.stdout) if status.returncode == 3 else []


def store_copies(deployment: Deployment) -> None:
    """Returns once the sink's log holds EVENT_COUNT events."""
    BulkProducer(deployment, "copies").send_until(EVENT_COUNT)
    BulkConsumer(deployment, "copies").read_until(EVENT_COUNT)


def corrupt_payload(directory: Path, event_id: int) -> bool:
    """Flips one bit of each copy of the event's payload below directory, and returns whether there is one."""
    payload = create_payload(event_id).encode()
    is_found = False
    for path in filter(Path.is_file, directory.rglob("*")):
        with suppress(FileNotFoundError), path.open("r+b") as file:
            for match in re.finditer(payload, file.read()):
                file.seek(match.start())
                file.write(bytes([payload[0] ^ 1]))
                is_found = True
    return is_found


if __name__ == "__main__":
    layout = Layout(MINIMAL_NODE_COUNTS)
    small_disk = Layout(MINIMAL_NODE_COUNTS, settings={"disk_budget": f"{DISK_BUDGET_MIB}MiB"})
    small_heap = Layout(MINIMAL_NODE_COUNTS, worker_heap=f"{WORKER_HEAP_MIB}m")
    run_suites(
        __doc__,
        [
            Suite("disk-budget", "storage.yaml", small_disk, [check_disk_budget]),
            Suite("spilling", "storage.yaml", small_heap, [check_spilling]),
            Suite("large-events", "large.yaml", Layout({**MINIMAL_NODE_COUNTS, "sequencer": 1}), [check_large_events]),
            Suite("damage", "storage.yaml", layout, [check_failed_writes, check_accept_loss]),
            Suite("scrubbing", "storage.yaml", layout, [check_scrubbing]),
        ],
    )
