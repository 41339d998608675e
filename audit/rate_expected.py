"""Recomputes the sinks of rate.yaml. An event is a function of its id, as in IdRange of ClientAdapter.java."""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from typing import NamedTuple

from expected import group_by
from model import SECOND_MS, START_TIME_MS, Row
from rate_cards import CARD_COUNT, CARD_EVENT_DIVISOR, CardModel

HOLD_AMOUNT = 3_000
SAMPLE_DIVISOR = 101


class RateEvent(NamedTuple):
    id: int
    time: int
    key: int
    amount: int
    second: int


@dataclass(frozen=True)
class Load:
    """The event count must be a multiple of the rows of one batch of every producer."""

    events_per_ms: int = 200
    duration_seconds: int = 240

    @property
    def event_count(self) -> int:
        return self.events_per_ms * SECOND_MS * self.duration_seconds


def compute_sinks(load: Load) -> dict[str, list[Row]]:
    """Returns the sinks that no replacement changes. A tenth of the events have the key 0."""
    totals: list[Row] = []
    holds: list[Row] = []
    sampled: list[RateEvent] = []
    cards = CardModel()
    ids_per_second = load.events_per_ms * SECOND_MS
    for first_id in range(0, load.event_count, ids_per_second):
        second = START_TIME_MS + first_id // load.events_per_ms
        key_totals: dict[int, list[int]] = {}
        key_holds: dict[int, Row] = {}
        for event_id in range(first_id, first_id + ids_per_second):
            event_hash = event_id * 2_654_435_761 % 4_294_967_291
            key, amount = (event_hash % 4096) ** 3 >> 26, event_hash % 1601 - 600
            total = key_totals.setdefault(key, [0, 0, 0])
            total[0] += amount
            total[1] += 1
            total[2] += event_id
            if key not in key_holds and total[0] >= HOLD_AMOUNT:
                key_holds[key] = (key, second, event_id, total[0])
            if event_id % CARD_EVENT_DIVISOR == 0:
                cards.add_event(
                    event_id, START_TIME_MS + event_id // load.events_per_ms, event_hash % CARD_COUNT, amount
                )
            if event_id % SAMPLE_DIVISOR == 0:
                sampled.append(RateEvent(event_id, START_TIME_MS + event_id // load.events_per_ms, key, amount, second))
        totals += ((key, second, *total) for key, total in key_totals.items())
        holds += key_holds.values()
    return {
        "totals": totals,
        "holds": holds,
        "sampled": list(sampled),
        "hops": [(event.id, hop) for event in sampled if event.id % 10 == 0 for hop in range(4)],
        **cards.finish_sinks(),
        **compute_sliding_sinks(totals, sampled),
        **compute_join_sinks(sampled),
    }


def group_by_window(rows: Iterable[Row], size_ms: int, every_ms: int) -> dict[Row, list[Row]]:
    """Groups rows that start with a key and a time by (key, window start, window end)."""
    windows = defaultdict(list)
    for key, time, *values in rows:
        for start in range(time - time % every_ms, time - size_ms, -every_ms):
            windows[key, start, start + size_ms].append(tuple(values))
    return windows


def compute_sliding_sinks(totals: list[Row], sampled: list[RateEvent]) -> dict[str, list[Row]]:
    amounts = [(event.key, event.time, event.amount) for event in sampled]
    return {
        "sliding_totals": [
            (*window, sum(row[0] for row in rows), sum(row[1] for row in rows))
            for window, rows in group_by_window(totals, 5_000, 1_000).items()
        ],
        "sliding_extremes": [
            (*window, *min(rows), *max(rows)) for window, rows in group_by_window(amounts, 6_000, 2_000).items()
        ],
        "sliding_distinct": [
            (*window, len(set(rows))) for window, rows in group_by_window(amounts, 4_000, 2_000).items()
        ],
    }


def compute_join_sinks(sampled: list[RateEvent]) -> dict[str, list[Row]]:
    refunds = group_by((event for event in sampled if event.amount <= 0), lambda event: event.key)

    def match_charges(from_ms: int, to_ms: int) -> Iterator[tuple[RateEvent, list[Row]]]:
        for charge in (event for event in sampled if event.amount > 0):
            candidates = refunds.get(charge.key, [])
            start = bisect_left(candidates, charge.time + from_ms, key=lambda event: event.time)
            end = bisect_right(candidates, charge.time + to_ms, key=lambda event: event.time)
            yield charge, [(event.id, event.time, event.amount, event.second) for event in candidates[start:end]]

    return {
        "pairs": [(*charge, *match) for charge, matches in match_charges(-20, 30) for match in matches],
        "left_pairs": [
            (*charge, *match) for charge, matches in match_charges(1_490, 1_500) for match in matches or [(None,) * 4]
        ],
        "unmatched": [charge for charge, matches in match_charges(-2_000, 0) if not matches],
    }
