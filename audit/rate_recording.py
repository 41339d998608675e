"""Runs the clients of rate.yaml, and checks what they have received."""

import threading
import time
from bisect import bisect_left
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from bulk import PROGRESS_TIMEOUT_SECONDS, BulkClient, BulkConsumer
from directed import Clients, describe_differences
from model import SECOND_MS, START_TIME_MS, Row
from rate_cards import PERIOD_MS
from rate_expected import Load, compute_sinks
from rate_producer import PRODUCER_COUNT, GeneratingProducer
from rate_replacements import (
    CHANGED_SINKS,
    OPTIONAL_SINK,
    check_large_totals,
    check_optional_totals,
    check_sampled_holds,
)

CHECKSUM_MODULUS = 1_000_003
FAULTLESS_END_SECONDS = 10
# The time before which every producer must have sealed, for a row of each sink.
SEAL_REQUIREMENTS: dict[str, Callable[[Row], int]] = {
    **dict.fromkeys(("totals", "holds", *CHANGED_SINKS), lambda row: row[1] + SECOND_MS),
    **dict.fromkeys(("sliding_totals", "sliding_extremes", "sliding_distinct"), lambda row: row[2]),
    **dict.fromkeys(("numbered_seconds", "balance_checksums", "burst_checksums"), lambda row: row[0] + SECOND_MS),
    "card_hold_checksums": lambda row: row[0] + PERIOD_MS,
    "unmatched": lambda row: row[1] + 1,
    "left_pairs": lambda row: row[1] + 1_501,
}
LIVE_SINKS = (*SEAL_REQUIREMENTS, "sampled", "pairs", "hops")


class TimedConsumer(BulkConsumer):
    def __init__(self, clients: Clients, sink: str) -> None:
        super().__init__(clients, sink)
        self.sink = sink
        # The monotonic time and the rows of each poll.
        self.deliveries: list[tuple[float, list[Row]]] = []

    def follow_sink(self, is_stopped: threading.Event) -> None:
        while not is_stopped.is_set():
            if rows := self.poll_rows():
                self.deliveries.append((time.monotonic(), rows))


def check_load(clients: Clients, load: Load, run_faults: Callable[[float], Counter[str]]) -> Iterator[str]:
    """run_faults takes the monotonic time after which it starts no fault, and returns counts for the report."""
    expected = compute_sinks(load)
    consumers = {sink: TimedConsumer(clients, sink) for sink in LIVE_SINKS}
    producers = [GeneratingProducer(clients, load, index) for index in range(PRODUCER_COUNT)]
    executor = ThreadPoolExecutor(len(producers) + len(consumers) + 1)
    is_stopped = threading.Event()
    clients.resources.callback(is_stopped.set)
    print("The load has started.", flush=True)
    started_at = time.monotonic()
    readers = [executor.submit(consumer.follow_sink, is_stopped) for consumer in consumers.values()]
    senders = [executor.submit(producer.send_events, started_at) for producer in producers]
    faults = executor.submit(run_faults, started_at + load.duration_seconds - FAULTLESS_END_SECONDS)
    for sender in senders:
        sender.result()
    rate = load.event_count / (time.monotonic() - started_at)
    print(f"{load.event_count:,} events saved at {rate:,.0f} events/s", flush=True)
    counts = sum((producer.counts for producer in producers), faults.result())
    BulkClient(clients).run_call("drain", timeout_seconds=PROGRESS_TIMEOUT_SECONDS)
    is_stopped.set()
    for reader in readers:
        reader.result()
    # A second reader tells the live one how many rows to await.
    sinks = {sink: BulkConsumer(clients, sink).read_to_end() for sink in (*LIVE_SINKS, OPTIONAL_SINK)}
    for sink, consumer in consumers.items():
        yield from describe_differences(
            f"the live reader of {sink}", consumer.read_until(len(sinks[sink])), sinks[sink]
        )
        yield from check_delivery_times(consumer, producers, counts)
    for producer in producers:
        yield from producer.violations
    for sink, rows in expected.items():
        yield from describe_differences(sink, sinks[sink], rows)
    yield from check_numbered_seconds(sinks["numbered_seconds"], load)
    yield from check_large_totals(sinks["large_totals"], expected["totals"], counts)
    yield from check_sampled_holds(sinks["sampled_holds"], expected["sampled"])
    yield from check_optional_totals(sinks[OPTIONAL_SINK], expected["totals"], counts)
    counts["rows"] = sum(map(len, sinks.values()))
    for name, count in sorted(counts.items()):
        print(f"{count:>12,} {name}", flush=True)


def check_delivery_times(
    consumer: TimedConsumer, producers: list[GeneratingProducer], counts: Counter[str]
) -> Iterator[str]:
    if consumer.sink not in SEAL_REQUIREMENTS:
        return
    for delivered_at, rows in consumer.deliveries:
        counts["rows checked against seals"] += len(rows)
        before = max(map(SEAL_REQUIREMENTS[consumer.sink], rows))
        for producer in producers:
            index = bisect_left(producer.seal_requests, before, key=lambda request: request[1])
            if producer.seal_requests[index][0] > delivered_at:
                yield f"{consumer.sink} delivered a row before {producer.name} sealed the time {before}"


def check_numbered_seconds(rows: list[Row], load: Load) -> Iterator[str]:
    ids_per_second = load.events_per_ms * SECOND_MS
    id_sums = (
        (START_TIME_MS + first_id // load.events_per_ms, (2 * first_id + ids_per_second - 1) * ids_per_second // 2)
        for first_id in range(0, load.event_count, ids_per_second)
    )
    yield from describe_differences("numbered_seconds", (row[:2] for row in rows), id_sums)
    numbers = range(1, load.event_count + 1)
    expected_sums = (sum(numbers), sum(number * number % CHECKSUM_MODULUS for number in numbers))
    actual_sums = (sum(row[2] for row in rows), sum(row[3] for row in rows))
    yield from describe_differences("the sums of the sequence numbers", [actual_sums], [expected_sums])
