"""Checks when output was delivered: never before its seals, and without waiting for anything else."""

from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Iterator

from check_producers import ProducerModel
from expected import SINKS
from history import History
from model import CLOSED, OPEN, SLOT_MS, START_TIME_MS, Row, Violation

# A source, a key or None for all keys, and the time before which they must be sealed.
Requirement = tuple[str, int | None, int]

REQUIREMENTS: dict[str, Callable[[Row], list[Requirement]]] = {
    "totals": lambda row: [("payments", row[0], row[1] + SLOT_MS)],
    "holds": lambda row: [("payments", row[0], row[1] + SLOT_MS)],
    "largest": lambda row: [("payments", row[2], row[6] + SLOT_MS)],
    "answers": lambda row: [("payments", row[2], row[6] + SLOT_MS)],
    "slot_totals": lambda row: [("payments", None, row[0] + SLOT_MS)],
    "net": lambda row: [("payments", row[0], row[1] + SLOT_MS), ("refunds", None, row[1] + SLOT_MS)],
    "tallies": lambda row: [("votes", row[0], CLOSED)],
    "balances": lambda row: [("payments", row[0], int(row[2]) + 1), ("refunds", None, int(row[2]) + 1)],
    "summaries.rows": lambda row: [("payments", row[0], row[1] + SLOT_MS)],
    "bursts.rows": lambda row: [("payments", row[0], row[1] + 1), ("refunds", None, row[1] + 1)],
    "expiring_digests.rows": lambda row: [("payments", row[0], int(row[1]) + 1), ("refunds", None, int(row[1]) + 1)],
    "numbered_slots": lambda row: [("payments", None, row[0] + SLOT_MS), ("refunds", None, row[0] + SLOT_MS)],
}
# The sink that must make progress during the outage of a role. Its second column is `slot`.
OUTAGE_SINKS = {"controller": "labels", "sequencer": "totals"}


def find_unsealed_producer(producers: list[ProducerModel], requirement: Requirement, at: float) -> str | None:
    """Returns a member of the producer set that had not yet requested the seal at the time `at`."""
    source, key, before = requirement
    for producer in producers:
        if producer.source == source and any(start <= at <= end for start, end in producer.memberships):
            index = bisect_right(producer.seal_timeline, at, key=lambda seal: seal[0])
            sealed_times = producer.seal_timeline[index - 1][1] if index else None
            sealed_time = OPEN if not sealed_times else min(sealed_times) if key is None else sealed_times[key]
            if sealed_time < before:
                return f"{source}/{producer.name}"
    return None


def check_early_output(history: History, producers: list[ProducerModel], counts: Counter[str]) -> Iterator[Violation]:
    for sink, get_requirements in REQUIREMENTS.items():
        for delivery in history.deliveries[sink].get("live", []):
            counts["rows checked against seals"] += len(delivery.rows)
            for requirement in {requirement for row in delivery.rows for requirement in get_requirements(row)}:
                if name := find_unsealed_producer(producers, requirement, delivery.at):
                    message = f"{sink} delivered a row at {delivery.at:.3f} s before {name} sealed {requirement}"
                    yield Violation("no early output", message)


def check_excess_waits(history: History, producers: list[ProducerModel], counts: Counter[str]) -> Iterator[Violation]:
    for sink in SINKS:
        if not any(delivery.at < history.load_ended_at for delivery in history.deliveries[sink].get("live", [])):
            yield Violation("no excess coordination", f"{sink} delivered nothing before the streams ended")
    # Slow delivery can hide these two, so they are counted and not required.
    for sink, label in (("totals", "totals released by key range"), ("labels", "confluent rows before their seal")):
        counts[label] = sum(
            bool(find_unsealed_producer(producers, ("payments", None, row[1] + SLOT_MS), delivery.at))
            for delivery in history.deliveries[sink].get("live", [])
            for row in delivery.rows
        )
    starts = [fault for fault in history.faults if fault["kind"] == "outage"]
    ends = [fault for fault in history.faults if fault["kind"] == "outage_end"]
    for start, end in zip(starts, ends, strict=False):
        sink = OUTAGE_SINKS[start["target"]]
        counts["outages of a whole role"] += 1
        if not any(
            delivery.at < end["at"] and row[1] > START_TIME_MS + 1000 * start["at"]
            for delivery in history.deliveries[sink].get("live", [])
            for row in delivery.rows
        ):
            yield Violation("no excess coordination", f"{sink} stalled while every {start['target']} was down")
