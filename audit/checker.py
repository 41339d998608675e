"""Judges a history against each promise. It imports nothing of the product."""

from collections import Counter

from check_lookups import check_lookups
from check_outputs import check_added_sink, check_contents, check_readers, check_sequences
from check_producers import SAVED, replay_producers
from check_seals import check_early_output, check_excess_waits
from history import History
from model import SOURCES, Event, Violation

PROMISES = (
    "durability",
    "retries",
    "fencing",
    "late events",
    "no early output",
    "confluent output",
    "sealed output",
    "sequence numbers",
    "stable output",
    "lookups",
    "no excess coordination",
    "progress",
)
MAX_PRINTED_VIOLATIONS = 6


def check_history(history: History) -> tuple[list[Violation], Counter[str]]:
    """Returns the violations, and counts that show what the history has exercised."""
    counts: Counter[str] = Counter(faults=sum(fault["kind"] != "outage_end" for fault in history.faults))
    violations = [Violation("progress", failure) for failure in history.failures]
    if not history.is_complete:
        violations.append(Violation("progress", "the recording did not end, so missing rows may only be delayed"))
    for replacement in history.replacements:
        counts["replacements that failed" if replacement["status"] else "replacements"] += 1
    if history.replacements and not counts["replacements"]:
        violations.append(Violation("progress", f"every replacement failed: {history.replacements[-1]['output']}"))
    producers = replay_producers(history, violations, counts)
    saved: dict[str, list[Event]] = {source: [] for source in SOURCES}
    for producer in producers:
        saved[producer.source] += [event for event, outcome in producer.log if outcome == SAVED]
    if history.upgraded_at and not history.had_microseconds:
        # The sources that a release before 0.4.0 has deployed keep rounding to milliseconds.
        saved = {source: [event._replace(time=int(event.time)) for event in saved[source]] for source in SOURCES}
    counts["saved events"] = sum(map(len, saved.values()))
    violations += check_contents(history, saved)
    violations += check_added_sink(history, counts)
    violations += check_sequences(history, saved)
    violations += check_readers(history, counts)
    violations += check_lookups(history, counts)
    violations += check_early_output(history, producers, counts)
    violations += check_excess_waits(history, producers, counts)
    return violations, counts


def print_report(violations: list[Violation], counts: Counter[str]) -> None:
    for name, count in sorted(counts.items()):
        print(f"{count:>12,} {name}")
    for promise in PROMISES:
        print_verdict(promise, [violation.message for violation in violations if violation.promise == promise])


def print_verdict(name: str, messages: list[str]) -> None:
    print(f"{name:<25} {f'VIOLATED ({len(messages)})' if messages else 'holds'}", flush=True)
    for message in messages[:MAX_PRINTED_VIOLATIONS]:
        print(f"    {message[:1500]}", flush=True)
