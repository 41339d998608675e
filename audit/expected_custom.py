"""Models the classes in components/ by the rules of docs/components.md. Events are in processing order."""

from collections import Counter
from collections.abc import Iterable, Iterator
from functools import reduce
from itertools import accumulate

from model import Event, Row

FAILING_ID_DIVISOR = 97
HISTOGRAM_LENGTHS = (3, 70)
BURST_GAP_MS = 300
EXPIRY_MS = 500


def extend_digest(digest: int, value: int) -> int:
    return (digest * 31 + value) % 1_000_000_007


def compute_digests(events: Iterable[Event]) -> list[int]:
    return list(accumulate((event.id for event in events), extend_digest, initial=0))[1:]


def split_at_gaps(events: list[Event], min_gap_ms: int) -> Iterator[list[Event]]:
    start = 0
    for end in range(1, len(events) + 1):
        if end == len(events) or int(events[end].time) - int(events[end - 1].time) >= min_gap_ms:
            yield events[start:end]
            start = end


def compute_summary(events: list[Event]) -> Row | None:
    """Returns None if every record fails, because the partition then has no state."""
    applied = [event for event in events if event.id % FAILING_ID_DIVISOR]
    if not applied:
        return None
    digest = compute_digests(applied)[-1]
    for length in HISTOGRAM_LENGTHS:
        histogram = Counter(event.id % length for event in applied)
        digest = reduce(extend_digest, (histogram[index] for index in range(length)), digest)
    average = reduce(lambda total, event: total * 0.9 + event.id, applied, 0.0)
    last = applied[-1]
    return digest, average, "none" if last.label is None else f"{last.label}{last.id % 2000}"


def compute_bursts(events: list[Event]) -> Iterator[Row]:
    """A timer fires after the records of its own time, so a gap of exactly BURST_GAP_MS ends no burst."""
    for burst in split_at_gaps(events, BURST_GAP_MS + 1):
        yield burst[0].key, int(burst[-1].time) + BURST_GAP_MS, compute_digests(burst)[-1]


def compute_expiring_digests(events: list[Event]) -> Iterator[Row]:
    for run in split_at_gaps(events, EXPIRY_MS):
        for event, digest in zip(run, compute_digests(run), strict=True):
            yield event.key, event.time, digest
