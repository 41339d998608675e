#!/usr/bin/env python3
"""Sends generated events at a high rate while nodes fail and the shard count changes, and recomputes every sink."""

import itertools
import signal
import time
from collections import Counter, deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass

from bulk import PROGRESS_TIMEOUT_SECONDS, BulkClient, BulkConsumer, require_success
from cluster import DEFAULT_LAYOUT
from directed import Deployment, Suite, describe_differences, run_suites
from model import CLOSED, SECOND_MS, START_TIME_MS, Json, Row
from product import AUDIT_DIRECTORY

EVENTS_PER_MS = 200
DURATION_SECONDS = 100
EVENT_COUNT = EVENTS_PER_MS * SECOND_MS * DURATION_SECONDS
PRODUCER_COUNT = 4
BATCH_ROW_COUNT = 2_500
MAX_OUTSTANDING_CALLS = 60
MEAN_SESSION_BATCH_COUNT = 400
HOLD_AMOUNT = 3_000
CHECKSUM_MODULUS = 1_000_003


@dataclass(frozen=True)
class ExpectedSinks:
    totals: list[Row]
    holds: list[Row]
    id_sums: list[Row]


def compute_sinks() -> ExpectedSinks:
    """The events are those of IdRange in ClientAdapter.java. A tenth of them have the key 0."""
    sinks = ExpectedSinks([], [], [])
    ids_per_second = EVENTS_PER_MS * SECOND_MS
    for first_id in range(0, EVENT_COUNT, ids_per_second):
        second = START_TIME_MS + first_id // EVENTS_PER_MS
        ids = range(first_id, first_id + ids_per_second)
        totals: dict[int, list[int]] = {}
        holds: dict[int, Row] = {}
        for event_id in ids:
            event_hash = event_id * 2_654_435_761 % 4_294_967_291
            key = (event_hash % 4096) ** 3 >> 26
            total = totals.setdefault(key, [0, 0, 0])
            total[0] += event_hash % 1601 - 600
            total[1] += 1
            total[2] += event_id
            if key not in holds and total[0] >= HOLD_AMOUNT:
                holds[key] = (key, second, event_id, total[0])
        sinks.totals.extend((key, second, *total) for key, total in totals.items())
        sinks.holds.extend(holds.values())
        sinks.id_sums.append((second, sum(ids)))
    return sinks


class GeneratingProducer(BulkClient):
    """Sends every id with the remainder `index`. It aborts sessions with outstanding batches, and resumes."""

    def __init__(self, deployment: Deployment, index: int) -> None:
        super().__init__(deployment)
        self._index = index
        self._abort_offset = deployment.random.randrange(MEAN_SESSION_BATCH_COUNT)
        self._confirmed_sequence = -1

    def send_events(self, started_at: float) -> list[str]:
        """Returns the violations once every event is saved and the stream is sealed."""
        violations = []
        batch_indexes = itertools.count(self._abort_offset)
        while True:
            last_saved = self._call("open", source="events", producer=f"p{self._index}")["last_saved"]
            if last_saved < self._confirmed_sequence:
                violations.append(f"p{self._index}: last_saved={last_saved}, confirmed={self._confirmed_sequence}")
            if self._run_session(last_saved + 1, started_at, batch_indexes):
                return violations
            self._call("abort")

    def _run_session(self, sequence: int, started_at: float, batch_indexes: Iterator[int]) -> bool:
        """Returns whether the stream has ended."""
        outstanding: deque[tuple[int, Future[Json]]] = deque()
        while count := min(BATCH_ROW_COUNT, EVENT_COUNT // PRODUCER_COUNT - sequence):
            first_id = sequence * PRODUCER_COUNT + self._index
            time.sleep(max(0, started_at + first_id / EVENTS_PER_MS / SECOND_MS - time.monotonic()))
            ids = {"first": first_id, "step": PRODUCER_COUNT, "count": count}
            ids |= {"start_time_millis": START_TIME_MS, "ids_per_milli": EVENTS_PER_MS}
            self._start_call("seal", before=START_TIME_MS + first_id // EVENTS_PER_MS)
            outstanding.append((sequence + count - 1, self._start_call("send", first_sequence=sequence, ids=ids)))
            sequence += count
            self._confirm_batches(outstanding, MAX_OUTSTANDING_CALLS)
            if next(batch_indexes) % MEAN_SESSION_BATCH_COUNT == 0:
                return False
        self._confirm_batches(outstanding, 0)
        self._call("seal", before=CLOSED)
        return True

    def _confirm_batches(self, outstanding: deque[tuple[int, Future[Json]]], max_count: int) -> None:
        while outstanding and (len(outstanding) > max_count or outstanding[0][1].done()):
            last_sequence, call = outstanding.popleft()
            require_success(call)
            self._confirmed_sequence = last_sequence


def inject_faults(deployment: Deployment, end_time: float) -> Counter[str]:
    """Each round keeps one node of every role down during a replacement, and restarts a second one meanwhile."""
    cluster, generator = deployment.cluster, deployment.random
    counts: Counter[str] = Counter()
    while time.monotonic() < end_time:
        time.sleep(generator.uniform(2, 5))
        shard_count = str(generator.randint(1, 5))
        options = ("--replace", "--shards", shard_count, "--stage-shards", f"holds={shard_count}", "--no-verify")
        command = deployment.create_command("deploy", AUDIT_DIRECTORY / "rate.yaml", *options)
        replacement = deployment.start_process("replacement", command)
        time.sleep(generator.uniform(0, 4))
        pairs = [
            generator.sample(cluster.get_nodes(role), 2) for role in ("controller", "ingest", "worker", "sequencer")
        ]
        absent, restarted = [pair[0] for pair in pairs], [pair[1] for pair in pairs]
        is_paused = generator.random() < 0.3
        if is_paused:
            cluster.signal_nodes(absent, signal.SIGSTOP)
        else:
            cluster.kill_nodes(absent)
        time.sleep(generator.uniform(1, 4))
        cluster.restart_nodes(restarted)
        time.sleep(generator.uniform(2, 5))
        if is_paused:
            cluster.signal_nodes(absent, signal.SIGCONT)
        else:
            cluster.start_nodes(absent)
        counts["node faults"] += len(absent) + len(restarted)
        counts["replacements that failed" if replacement.wait(PROGRESS_TIMEOUT_SECONDS) else "replacements"] += 1
        cluster.wait_until_recovered()
    return counts


def check_rate(deployment: Deployment) -> Iterator[str]:
    expected = compute_sinks()
    row_counts = {"totals": len(expected.totals), "holds": len(expected.holds), "numbered_seconds": DURATION_SECONDS}
    consumers = {sink: BulkConsumer(deployment, sink) for sink in row_counts}
    executor = ThreadPoolExecutor(PRODUCER_COUNT + len(consumers) + 1)
    started_at = time.monotonic()
    readers = [executor.submit(consumer.read_until, row_counts[sink]) for sink, consumer in consumers.items()]
    producers = [GeneratingProducer(deployment, index) for index in range(PRODUCER_COUNT)]
    results = [executor.submit(producer.send_events, started_at) for producer in producers]
    faults = executor.submit(inject_faults, deployment, started_at + DURATION_SECONDS - 10)
    for result in results:
        yield from result.result()
    print(f"{EVENT_COUNT:,} events saved at {EVENT_COUNT / (time.monotonic() - started_at):,.0f} events/s", flush=True)
    print(dict(faults.result()), flush=True)
    for reader in readers:
        reader.result()
    require_success(deployment.client.start_call({"operation": "drain", "timeout_seconds": PROGRESS_TIMEOUT_SECONDS}))
    totals, holds, numbered = (consumer.read_until(0) for consumer in consumers.values())
    yield from describe_differences("totals", totals, expected.totals)
    yield from describe_differences("holds", holds, expected.holds)
    yield from describe_differences("numbered_seconds", (row[:2] for row in numbered), expected.id_sums)
    numbers = range(1, EVENT_COUNT + 1)
    expected_sums = (sum(numbers), sum(number * number % CHECKSUM_MODULUS for number in numbers))
    actual_sums = (sum(row[2] for row in numbered), sum(row[3] for row in numbered))
    yield from describe_differences("the sums of the sequence numbers", [actual_sums], [expected_sums])


if __name__ == "__main__":
    run_suites(__doc__, [Suite("rate", "rate.yaml", DEFAULT_LAYOUT, [check_rate])])
