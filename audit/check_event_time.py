#!/usr/bin/env python3
"""Checks decimals and the rules in event time across restarts, reshardings and a replacement."""

import itertools
import json
import random
import statistics
from bisect import bisect_right
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from decimal import ROUND_HALF_UP, Context, Decimal
from fractions import Fraction
from typing import NamedTuple

from cluster import MINIMAL_NODE_COUNTS, Layout
from directed import Deployment, Suite, describe_differences, run_suites
from expected import group_by
from gateway import parse_time
from model import Row
from product import AUDIT_DIRECTORY

PIPELINE_FILE = AUDIT_DIRECTORY / "event_time.yaml"
START_TIME_MS = 1_700_000_000_000
ROUND_MS = 25_000
ROUND_PAYMENT_COUNT = 10_000
# Records of a round's last 3 s are unsealed when the next fault begins.
SEAL_LAG_MS = 3_000
CARD_COUNT = 2_000
CURRENCIES = ("EUR", "GBP", "JPY", "CHF", "SEK")
CLOCK_TOLERANCE = timedelta(seconds=2)
CENT = Decimal("0.01")
# The durations of event_time.yaml.
RATE_TTL_MS, AMOUNT_TTL_MS, ROLLING_SIZE_MS, SESSION_GAP_MS, PERIOD_MS = 20_000, 30_000, 45_000, 5_000, 7_000
SLIDING_PERIOD_MS = 25_000
SINK_FIELDS = {
    "converted": ("id", "value"),
    "labels": ("id", "minute", "clock", "cents", "suffix", "masked"),
    "first_amounts": ("id",),
    "profiles": ("id", "total", "largest", "previous"),
    "statistics": ("card", "window_start", "variance", "largest_id", "median", "amount_count"),
    "sessions": ("card", "window_start", "window_end", "total"),
    "balances": ("card", "time", "balance"),
}
TIME_FIELDS = ("time", "window_start", "window_end")


class Payment(NamedTuple):
    """The fields are in the canonical order."""

    time: int
    id: int
    card: int
    currency: str
    amount: Decimal


class Rate(NamedTuple):
    time: int
    currency: str
    rate: Decimal


def draw_payments(generator: random.Random, round_index: int) -> list[Payment]:
    return [
        Payment(
            START_TIME_MS + round_index * ROUND_MS + 100 * generator.randrange(ROUND_MS // 100),
            round_index * ROUND_PAYMENT_COUNT + index,
            generator.randrange(generator.choice((10, CARD_COUNT))),
            generator.choice(CURRENCIES),
            generator.randrange(-1_000, 10_000) * CENT,
        )
        for index in range(ROUND_PAYMENT_COUNT)
    ]


def draw_rates(generator: random.Random, round_index: int) -> list[Rate]:
    return [
        Rate(
            START_TIME_MS + round_index * ROUND_MS + offset_ms,
            generator.choice(CURRENCIES),
            Decimal(generator.randrange(2_000_000)).scaleb(-6),
        )
        for offset_ms in range(0, ROUND_MS, 2_500)
    ]


def compute_converted(payments: list[Payment], rates: list[Rate]) -> Iterator[Row]:
    for payment in payments:
        valid_rates = [
            rate.rate
            for rate in rates
            if rate.currency == payment.currency and 0 <= payment.time - rate.time < RATE_TTL_MS
        ]
        yield payment.id, (payment.amount * valid_rates[-1]).quantize(CENT, ROUND_HALF_UP) if valid_rates else None


def compute_labels(payment: Payment) -> Row:
    time = datetime.fromtimestamp(payment.time // 1000, UTC)
    suffix = {"EUR": "UR", "JPY": "Y", "SEK": "K"}.get(payment.currency, "")
    masked = payment.currency.replace("E", "<E>").replace("P", "<P>")
    return payment.id, (time.minute + 45) % 60, f"{time:%H:%M:%S}", str(payment.amount)[-2:], suffix, masked


def split_at_gaps(payments: list[Payment], gap_ms: int) -> list[list[Payment]]:
    runs = [[payments[0]]]
    for previous, payment in itertools.pairwise(payments):
        if payment.time - previous.time >= gap_ms:
            runs.append([])
        runs[-1].append(payment)
    return runs


def compute_profiles(payments: list[Payment]) -> Iterator[Row]:
    times, amounts = [payment.time for payment in payments], [payment.amount for payment in payments]
    for index, payment in enumerate(payments):
        window = amounts[bisect_right(times, payment.time - ROLLING_SIZE_MS) : index + 1]
        yield payment.id, sum(window), max(window), window[-2] if len(window) > 1 else None


def compute_statistics(payments: list[Payment]) -> Iterator[Row]:
    """A window has two periods, and fewer values than the size at which distinct counts become estimates."""
    for period in {payment.time // SLIDING_PERIOD_MS - offset for payment in payments for offset in (0, 1)}:
        window = [payment for payment in payments if 0 <= payment.time // SLIDING_PERIOD_MS - period <= 1]
        amounts = [payment.amount for payment in window]
        yield (
            window[0].card,
            period * SLIDING_PERIOD_MS,
            Decimal(repr(float(statistics.pvariance(map(Fraction, amounts))))),
            max((payment.amount, payment.id) for payment in window)[1],
            Context(prec=3, rounding=ROUND_HALF_UP).plus(statistics.median_low(amounts)),
            len(set(amounts)),
        )


def compute_balances(payments: list[Payment]) -> list[Row]:
    balances = itertools.accumulate(payment.amount for payment in payments)
    rows: dict[int, Row] = {
        payment.time // PERIOD_MS: (payment.card, payment.time, balance)
        for payment, balance in zip(payments, balances, strict=True)
    }
    return list(rows.values())


def compute_sinks(payments: list[Payment], rates: list[Rate]) -> dict[str, list[Row]]:
    cards = group_by(payments, lambda payment: payment.card).values()
    amounts = group_by(payments, lambda payment: payment.amount).values()
    return {
        "converted": list(compute_converted(payments, rates)),
        "labels": list(map(compute_labels, payments)),
        "first_amounts": [(run[0].id,) for group in amounts for run in split_at_gaps(group, AMOUNT_TTL_MS)],
        "profiles": [row for group in cards for row in compute_profiles(group)],
        "statistics": [row for group in cards for row in compute_statistics(group)],
        "sessions": [
            (run[0].card, run[0].time, run[-1].time + SESSION_GAP_MS, sum(payment.amount for payment in run))
            for group in cards
            for run in split_at_gaps(group, SESSION_GAP_MS)
        ],
        "balances": [row for group in cards for row in compute_balances(group)],
    }


def produce_round(
    deployment: Deployment, round_index: int, payments: list[Payment], rates: list[Rate], *seal_options: str
) -> None:
    """Writes each amount as a JSON number and each rate as a JSON string."""
    files = {
        "payments": [
            f'{{"id": {payment.id}, "time": {payment.time}, "card": {{"number": {payment.card}}},'
            f' "currency": "{payment.currency}", "amount": {payment.amount}}}'
            for payment in payments
        ],
        "rates": [json.dumps(rate._asdict(), default=str) for rate in rates],
    }
    for source, lines in files.items():
        file = deployment.directory / f"{source}-{round_index}.jsonl"
        file.write_text("\n".join(lines) + "\n")
        run_command(deployment, "produce", source, str(file), "--producer", "a", *seal_options)


def produce_arrivals(deployment: Deployment, round_index: int, ids: list[int]) -> None:
    """Seals nothing, and sends a time that must be ignored."""
    file = deployment.directory / f"arrivals-{round_index}.csv"
    file.write_text("id,time\n" + "".join(f"{event_id},2001-01-01T00:00:00Z\n" for event_id in ids))
    run_command(deployment, "produce", "arrivals", str(file), "--producer", "a")


def check_arrivals(deployment: Deployment, ids: list[int], start_time: datetime) -> Iterator[str]:
    """The source must close by itself, with times of this run in the order of sending."""
    lines = run_command(deployment, "consume", "arrival_pairs", "--follow", "--limit", str(len(ids))).splitlines()
    records = list(map(json.loads, lines))
    actual = [(record["previous_id"], record["id"]) for record in records]
    yield from describe_differences("arrival_pairs", actual, list(itertools.pairwise([None, *ids])))
    times = [datetime.fromisoformat(record["time"]) for record in records]
    if min(times) < start_time - CLOCK_TOLERANCE or max(times) > datetime.now(UTC) + CLOCK_TOLERANCE:
        yield f"the assigned times range from {min(times)} to {max(times)}, but the run started at {start_time}"


def run_command(deployment: Deployment, *arguments: str) -> str:
    result = deployment.run_command(*arguments)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stderr}")
    return result.stdout


def parse_row(sink: str, record: dict[str, object]) -> Row:
    return tuple(parse_time(str(record[name])) if name in TIME_FIELDS else record[name] for name in SINK_FIELDS[sink])


def check_event_time(deployment: Deployment) -> Iterator[str]:
    cluster, generator = deployment.cluster, deployment.random
    edited_file = deployment.directory / "edited.yaml"
    edited_file.write_text(PIPELINE_FILE.read_text().replace("sinks: [", "sinks: [rates, "))
    options = ("--replace", "--no-verify", "--jar", str(deployment.directory / "components.jar"), "--shards")
    faults = [
        lambda: run_command(deployment, "deploy", str(PIPELINE_FILE), *options, "3"),
        cluster.restart_all_nodes,
        lambda: run_command(deployment, "deploy", str(PIPELINE_FILE), *options, "2"),
        lambda: run_command(deployment, "deploy", str(edited_file), *options, "4"),
        lambda: cluster.restart_nodes([generator.choice(cluster.get_nodes("worker"))]),
    ]
    payments: list[Payment] = []
    rates: list[Rate] = []
    arrival_ids: list[int] = []
    start_time = datetime.now(UTC)
    for index in range(len(faults) + 1):
        new_payments, new_rates = draw_payments(generator, index), draw_rates(generator, index)
        payments += new_payments
        rates += new_rates
        new_ids = generator.sample([payment.id for payment in new_payments], ROUND_PAYMENT_COUNT)
        arrival_ids += new_ids
        produce_arrivals(deployment, index, new_ids)
        if index < len(faults):
            sealed_time = START_TIME_MS + (index + 1) * ROUND_MS - SEAL_LAG_MS
            produce_round(deployment, index, new_payments, new_rates, "--seal-before", str(sealed_time))
            faults[index]()
        else:
            produce_round(deployment, index, new_payments, new_rates, "--seal-all")
    yield from check_arrivals(deployment, arrival_ids, start_time)
    expected = compute_sinks(sorted(payments), rates)
    for sink, rows in expected.items():
        lines = run_command(deployment, "consume", sink).splitlines()
        actual = [parse_row(sink, json.loads(line, parse_float=Decimal)) for line in lines]
        yield from describe_differences(sink, actual, rows)
    last_balance = [row for row in expected["balances"] if row[0] == payments[0].card][-1]
    answer = json.loads(run_command(deployment, "get", "balances", str(payments[0].card)), parse_float=Decimal)
    yield from describe_differences("the table balances", [parse_row("balances", answer["record"])], [last_balance])


if __name__ == "__main__":
    run_suites(__doc__, [Suite("event_time", PIPELINE_FILE.name, Layout(MINIMAL_NODE_COUNTS), [check_event_time])])
