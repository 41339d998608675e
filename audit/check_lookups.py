"""Compares the answers to lookups with the rows that the live readers got."""

import bisect
import itertools
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass

from history import History
from model import KEY_COLUMNS, SECOND_MS, TABLE_TIME_COLUMNS, Json, Row, Violation

PROMISE = "lookups"
ABSENT = -1


@dataclass
class KeyRows:
    """The rows of one key. A rank is a row's position in the order that decides which is last."""

    ranks: dict[Row, int]
    # Ascending sealed times and delivery indexes, each with the greatest rank up to it.
    times: list[float]
    ranks_by_time: list[int]
    indexes: list[int]
    ranks_by_index: list[int]

    def find_least_rank(self, complete_before: int | None, required_rows: int) -> int:
        time_count = 0 if complete_before is None else bisect.bisect_left(self.times, complete_before)
        index_count = bisect.bisect_left(self.indexes, required_rows)
        return max([ABSENT, *self.ranks_by_time[:time_count][-1:], *self.ranks_by_index[:index_count][-1:]])


def round_times(sink: str, row: Row) -> Row:
    """The interfaces differ in the precision of an event's time. Its id still identifies the row."""
    column = TABLE_TIME_COLUMNS[sink]
    return row if column is None else (*row[:column], int(row[column]) // SECOND_MS, *row[column + 1 :])


def rank_rows(sink: str, indexed_rows: list[tuple[int, Row]]) -> KeyRows:
    column = TABLE_TIME_COLUMNS[sink]
    rows = [row for _, row in indexed_rows]
    # Only `payments` is in several logs. Its id is its first field, and so breaks ties.
    ordered = sorted(rows, key=lambda row: (row[1], row[0])) if sink == "payments" else rows
    ranks = {round_times(sink, row): rank for rank, row in enumerate(ordered)}
    row_ranks = [ranks[round_times(sink, row)] for row in rows]
    by_time = [] if column is None else sorted(zip((row[column] for row in rows), row_ranks, strict=True))
    return KeyRows(
        ranks,
        [time for time, _ in by_time],
        list(itertools.accumulate((rank for _, rank in by_time), max)),
        [index for index, _ in indexed_rows],
        list(itertools.accumulate(row_ranks, max)),
    )


def index_tables(history: History) -> dict[tuple[str, int], KeyRows]:
    rows: dict[tuple[str, int], list[tuple[int, Row]]] = {}
    for sink, key_column in KEY_COLUMNS.items():
        for index, row in enumerate(history.get_rows(sink)):
            rows.setdefault((sink, row[key_column]), []).append((index, row))
    return {(sink, key): rank_rows(sink, indexed_rows) for (sink, key), indexed_rows in rows.items()}


def find_fault(lookup: Json, answer: Json, rows: KeyRows, previous: tuple[int, int], rank: int | None) -> str | None:
    if rank is None:
        return "is no committed record of that key"
    if (answer["complete_before"] is None) != (TABLE_TIME_COLUMNS[lookup["sink"]] is None):
        return "misstates whether the sink is sealed"
    if rank < rows.find_least_rank(answer["complete_before"], lookup["required_rows"]):
        return "lacks a record before its complete_before or the required cursor"
    if rank < previous[0] or (answer["complete_before"] or 0) < previous[1]:
        return "is older than the client's previous one"
    return None


def check_lookups(history: History, counts: Counter[str]) -> Iterator[Violation]:
    tables = index_tables(history) if history.lookups else {}
    previous_answers: dict[tuple[str, str, int], tuple[int, int]] = {}
    for lookup in history.lookups:
        sink, result = lookup["sink"], lookup["result"]
        if "error" in result:
            counts["lookups refused for a retry"] += 1
            if result["error"] != "UNAVAILABLE":
                yield Violation(PROMISE, f"a lookup in {sink} failed: {result}")
            continue
        for key, answer in zip(lookup["keys"], result["answers"], strict=True):
            counts["keys looked up"] += 1
            rows = tables.get((sink, key)) or rank_rows(sink, [])
            record = answer["record"]
            rank = ABSENT if record is None else rows.ranks.get(round_times(sink, tuple(record.values())))
            identity = (lookup["client"], sink, key)
            if fault := find_fault(lookup, answer, rows, previous_answers.get(identity, (ABSENT, -(2**63))), rank):
                yield Violation(PROMISE, f"at {lookup['at']:.1f} s, the answer {answer} for {identity} {fault}")
            previous_answers[identity] = (ABSENT if rank is None else rank, answer["complete_before"] or 0)
