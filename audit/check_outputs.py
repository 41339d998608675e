"""Checks the contents of the sinks."""

import json
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

import expected
from history import Delivery, History
from model import ADDED_SINK, START_TIME_MS, Event, Row, Violation

ERROR_RECORD_COLUMN = -1


def compare_rows(promise: str, name: str, actual: Iterable[Row], expected_rows: Iterable[Row]) -> Iterator[Violation]:
    difference = Counter(actual)
    difference.subtract(Counter(expected_rows))
    for label, rows in (("unexpected", +difference), ("missing", -difference)):
        if rows:
            yield Violation(promise, f"{name} has {rows.total()} {label} rows, such as {next(iter(rows))}")


def check_contents(history: History, saved: dict[str, list[Event]]) -> Iterator[Violation]:
    for sink, rows in expected.compute_confluent_sinks(saved).items():
        actual = history.get_rows(sink)
        if sink == "errors":
            actual = [(json.loads(row[ERROR_RECORD_COLUMN])["id"],) for row in actual]
        yield from compare_rows("confluent output", sink, actual, rows)
    for sink, rows in expected.compute_sealed_sinks(saved).items():
        # Until its rules are upgraded, a deployment of an earlier release breaks ties by read fields only.
        if sink != "overdrafts" or not history.upgraded_at:
            yield from compare_rows("sealed output", sink, history.get_rows(sink), rows)
    for key, rows in expected.group_by(history.get_rows("balances"), lambda row: row[0]).items():
        if rows != sorted(rows, key=lambda row: (row[2], row[1])):
            yield Violation("sealed output", f"balances of key {key} were not delivered by (time, id)")


def check_added_sink(history: History, counts: Counter[str]) -> Iterator[Violation]:
    """From its first window on, the sink that a replacement has added equals `totals`."""
    activations = [replacement["at"] for replacement in history.replacements if replacement["status"] == 0]
    if not activations:
        return
    rows = history.get_rows(ADDED_SINK)
    counts["rows of an added component"] = len(rows)
    first_slots = [row[1] for row in rows]
    # After an upgrade from 0.1.0, the first complete window follows the wall clock, and so all of the audit's events.
    if not history.upgraded_at or history.had_checksums:
        first_slots.append(START_TIME_MS + 1000 * activations[0] + 1)
    first_slot = min(first_slots, default=float("inf"))
    expected_rows = (row for row in history.get_rows("totals") if row[1] >= first_slot)
    yield from compare_rows("sealed output", ADDED_SINK, rows, expected_rows)


def check_numbering(name: str, rows: Sequence[Row]) -> Iterator[Violation]:
    for number, row in enumerate(rows, 1):
        if row[-1] != number:
            yield Violation("sequence numbers", f"row {number} of {name} has the sequence number {row[-1]}")
            return


def check_sequences(history: History, saved: dict[str, list[Event]]) -> Iterator[Violation]:
    promise = "sequence numbers"
    numbered, key_numbered = history.get_rows("numbered"), history.get_rows("key_numbered")
    yield from check_numbering("numbered", numbered)
    yield from compare_rows(promise, "numbered", (row[:-1] for row in numbered), saved["payments"] + saved["refunds"])
    for key, rows in expected.group_by(key_numbered, lambda row: row[2]).items():
        yield from check_numbering(f"key_numbered with key {key}", rows)
    yield from compare_rows(promise, "key_numbered", (row[:-1] for row in key_numbered), saved["refunds"])
    for sink, rows in expected.compute_ordered_sinks(numbered).items():
        yield from compare_rows(promise, sink, history.get_rows(sink), rows)


def index_entries(deliveries: list[Delivery]) -> dict[tuple[str, int], list[Row]]:
    entries: dict[tuple[str, int], list[Row]] = {}
    for delivery in deliveries:
        entries.setdefault((delivery.log, delivery.offset), []).extend(delivery.rows)
    return entries


def check_readers(history: History, counts: Counter[str]) -> Iterator[Violation]:
    """Every reader gets the same rows at the same offset of the same log, in ascending offsets."""
    promise = "stable output"
    for sink, readers in history.deliveries.items():
        live_entries = index_entries(readers.get("live", []))
        for reader, deliveries in readers.items():
            counts["rows delivered live" if reader == "live" else "rows read again"] += sum(
                len(d.rows) for d in deliveries
            )
            for log, group in expected.group_by(deliveries, lambda delivery: delivery.log).items():
                offsets = [delivery.offset for delivery in group]
                if offsets != sorted(offsets):
                    yield Violation(promise, f"the reader {reader} of {sink} got offsets of {log} out of order")
            if reader == "gateway":
                yield from compare_rows(
                    promise, f"{sink} over HTTP", history.get_rows(sink, reader), history.get_rows(sink)
                )
            elif reader != "live" and (entries := index_entries(deliveries)) != live_entries:
                position = min(
                    key for key in entries.keys() | live_entries.keys() if entries.get(key) != live_entries.get(key)
                )
                yield Violation(promise, f"the readers live and {reader} of {sink} differ first at {position}")
