"""Replaces rate.yaml by variants, and checks the sinks of the components that the variants change or drop."""

import re
import subprocess
from collections import Counter
from collections.abc import Iterator
from itertools import accumulate
from pathlib import Path

from directed import Clients, describe_differences
from expected import group_by
from model import Row
from product import AUDIT_DIRECTORY

LARGE_TOTAL_BOUNDS = (20_000, 30_000)
SAMPLED_HOLD_BOUNDS = (500, 900)
CHANGED_SINKS = ("large_totals", "sampled_holds")
OPTIONAL_SINK = "optional_totals"


def start_replacement(clients: Clients) -> "subprocess.Popen[bytes]":
    generator = clients.random
    text = (AUDIT_DIRECTORY / "rate.yaml").read_text()
    for prefix, bounds in (("having: total >=", LARGE_TOTAL_BOUNDS), ("when: sum(amount) >=", SAMPLED_HOLD_BOUNDS)):
        text = text.replace(f"{prefix} {bounds[0]}\n", f"{prefix} {generator.choice(bounds)}\n")
    shard_count = str(generator.randint(1, 5))
    options = ["--replace", "--shards", shard_count, "--stage-shards", f"holds={shard_count}", "--no-verify"]
    options += ["--jar", str(clients.directory / "components.jar")]
    if generator.random() < 0.5:
        text = re.sub(rf"  {OPTIONAL_SINK}:.*\n|{OPTIONAL_SINK}, ", "", text)
        # `--accept` is refused for a component that neither version has.
        if (
            f"dropped  {OPTIONAL_SINK}"
            in clients.run_command("deploy", write_variant(clients, text), *options, "--dry-run").stdout
        ):
            options += ["--accept", OPTIONAL_SINK]
    command = clients.create_command("deploy", write_variant(clients, text), *options)
    return clients.start_process("replacement", command)


def write_variant(clients: Clients, text: str) -> Path:
    file = clients.directory / "replacement.yaml"
    file.write_text(text)
    return file


def check_large_totals(rows: list[Row], totals: list[Row], counts: Counter[str]) -> Iterator[str]:
    """Each window has the rows of exactly one of the bounds."""
    actual = group_by(rows, lambda row: row[1])
    for second, window_totals in group_by(totals, lambda row: row[1]).items():
        window_rows = sorted(actual.pop(second, []))
        variants = [sorted(row[:3] for row in window_totals if row[2] >= bound) for bound in LARGE_TOTAL_BOUNDS]
        if window_rows in variants:
            counts[f"windows with the bound {LARGE_TOTAL_BOUNDS[variants.index(window_rows)]}"] += 1
        else:
            yield f"large_totals has {len(window_rows)} rows for second={second}, which fit neither bound"
    yield from (f"large_totals has rows for the empty second={second}" for second in actual)


def check_sampled_holds(rows: list[Row], sampled: list[Row]) -> Iterator[str]:
    """A group crosses at most once: not below the lower bound, and at the higher bound at the latest."""
    actual = group_by(rows, lambda row: row[:2])
    lower_bound, higher_bound = SAMPLED_HOLD_BOUNDS
    for group, events in group_by(sampled, lambda event: (event[2], event[4])).items():
        permitted: list[list[Row]] = []
        for event, total in zip(events, accumulate(event[3] for event in events), strict=True):
            if total >= lower_bound:
                permitted.append([(*group, event[0], total)])
            if total >= higher_bound:
                break
        else:
            permitted.append([])
        if (holds := actual.pop(group, [])) not in permitted:
            yield f"sampled_holds has {holds} for {group}; expected one of {permitted}"
    yield from (f"sampled_holds has rows for the empty group {group}" for group in actual)


def check_optional_totals(rows: list[Row], totals: list[Row], counts: Counter[str]) -> Iterator[str]:
    """A component that is dropped and added again emits each window completely and once, or not at all."""
    seconds = {row[1] for row in rows}
    counts[f"windows of {OPTIONAL_SINK}"] = len(seconds)
    if not seconds:
        yield f"{OPTIONAL_SINK} is empty"
    yield from describe_differences(OPTIONAL_SINK, rows, (row[:3] for row in totals if row[1] in seconds))
