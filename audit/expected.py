"""Recomputes every sink of pipeline.yaml from the saved events."""

from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable
from itertools import accumulate
from typing import TypeVar

from expected_custom import (
    FAILING_ID_DIVISOR,
    compute_bursts,
    compute_digests,
    compute_expiring_digests,
    compute_summary,
)
from model import SOURCES, Event, Row

T = TypeVar("T")
K = TypeVar("K", bound=Hashable)

CONFLUENT_SINKS = (*SOURCES, "labels", "busy", "matches", "quotients", "keys", "counters.rows", "errors")
SEALED_SINKS = (
    *("totals", "holds", "overdrafts", "largest", "slot_totals", "net", "answers", "tallies", "balances"),
    *("summaries.rows", "bursts.rows", "expiring_digests.rows"),
)
ORDERED_SINKS = ("numbered", "ordered_balances", "numbered_slots", "key_numbered", "ordered_digests.rows")
SINKS = CONFLUENT_SINKS + SEALED_SINKS + ORDERED_SINKS


def group_by(items: Iterable[T], get_key: Callable[[T], K]) -> dict[K, list[T]]:
    groups = defaultdict(list)
    for item in items:
        groups[get_key(item)].append(item)
    return dict(groups)


def group_by_partition(events: Iterable[Event]) -> dict[tuple[int, int], list[Event]]:
    return group_by(events, lambda event: (event.key, event.slot))


def sum_amounts(events: Iterable[Event]) -> int:
    return sum(event.amount for event in events)


def sort_events(events: Iterable[Event]) -> list[Event]:
    return sorted(events, key=lambda event: (event.time, event.id))


def accumulate_amounts(events: list[Event]) -> Iterable[tuple[Event, int]]:
    """Yields the events by (time, id), each with the running sum of amount."""
    ordered = sort_events(events)
    return zip(ordered, accumulate(event.amount for event in ordered), strict=True)


def has_overdraft(events: list[Event]) -> bool:
    ordered = sorted(events, key=lambda event: (event.second, event.id))
    return min(accumulate(event.amount for event in ordered)) < -300


def compute_confluent_sinks(saved: dict[str, list[Event]]) -> dict[str, list[Row]]:
    refunds = group_by_partition(saved["refunds"])
    remainders = [(event.id, abs(event.amount) % 7, -1 if event.amount < 0 else 1) for event in saved["refunds"]]
    return {
        **{source: list(events) for source, events in saved.items()},
        "labels": list({(event.key, event.slot, event.label) for event in saved["payments"]}),
        "busy": [key for key, events in group_by_partition(saved["payments"]).items() if len(events) >= 20],
        "matches": [
            (*query, refund.id, refund.time, refund.amount, refund.label, refund.second)
            for query in saved["queries"]
            for refund in refunds.get((query.key, query.slot), [])
        ],
        "quotients": [(event_id, sign * (1000 // divisor)) for event_id, divisor, sign in remainders if divisor],
        "errors": [(event_id,) for event_id, divisor, _ in remainders if not divisor]
        + [(event.id,) for event in saved["payments"] if event.id % FAILING_ID_DIVISOR == 0],
        "counters.rows": [(*key, count + 1) for key, events in refunds.items() for count in range(len(events))],
        "keys": [(event.key,) for event in saved["refunds"]],
    }


def compute_sealed_sinks(saved: dict[str, list[Event]]) -> dict[str, list[Row]]:
    payments = group_by_partition(saved["payments"])
    totals = {
        key: (sum_amounts(events), len(events), sum(event.id for event in events)) for key, events in payments.items()
    }
    refunded = {key: sum_amounts(events) for key, events in group_by_partition(saved["refunds"]).items()}
    crossings = {
        key: next(((event.id, total) for event, total in accumulate_amounts(events) if total >= 3000), None)
        for key, events in payments.items()
    }
    sampled = sort_events(event for event in saved["payments"] + saved["refunds"] if event.id % 5 == 0)
    sampled_by_key = group_by(sampled, lambda event: event.key)
    return {
        "totals": [(*key, *total) for key, total in totals.items()],
        "holds": [(*key, *crossing) for key, crossing in crossings.items() if crossing],
        "overdrafts": [key for key, events in payments.items() if has_overdraft(events)],
        "largest": [
            (*event, rank)
            for events in payments.values()
            for rank, event in enumerate(sorted(events, key=lambda event: (-event.amount, event.id))[:2], 1)
        ],
        "slot_totals": [
            (slot, sum(totals[key][0] for key in keys), len(keys))
            for slot, keys in group_by(totals, lambda key: key[1]).items()
        ],
        "net": [(*key, *total, refunded.get(key)) for key, total in totals.items()],
        "answers": [(*query, *totals.get((query.key, query.slot), (None,) * 3)) for query in saved["queries"]],
        "tallies": [
            (key, len(events), sum(event.id for event in events))
            for key, events in group_by(saved["votes"], lambda event: event.key).items()
        ],
        "balances": [
            (key, event.id, event.time, balance)
            for key, events in sampled_by_key.items()
            for event, balance in accumulate_amounts(events)
        ],
        "summaries.rows": [
            (*key, *summary) for key, events in payments.items() if (summary := compute_summary(sort_events(events)))
        ],
        "bursts.rows": [row for events in sampled_by_key.values() for row in compute_bursts(events)],
        "expiring_digests.rows": [
            row for events in sampled_by_key.values() for row in compute_expiring_digests(events)
        ],
    }


def compute_ordered_sinks(numbered: list[Row]) -> dict[str, list[Row]]:
    """Returns the sinks that must agree with the order of the delivered rows of `numbered`."""
    events = [(Event(*row[:-1]), row[-1]) for row in numbered]
    sampled = [(number, event.amount) for event, number in events if event.id % 5 == 0]
    balances = accumulate(amount for _, amount in sampled)
    digests = compute_digests(event for event, _ in events if event.id % 5 == 0)
    return {
        "ordered_digests.rows": [(number, digest) for (number, _), digest in zip(sampled, digests, strict=True)],
        "ordered_balances": [(number, balance) for (number, _), balance in zip(sampled, balances, strict=True)],
        "numbered_slots": [
            (slot, sum(number for _, number in group))
            for slot, group in group_by(events, lambda pair: pair[0].slot).items()
        ],
    }
