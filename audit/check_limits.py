#!/usr/bin/env python3
"""Checks conflicting retries, the limits of seals, and automatic seals, against docs/clients.md."""

import itertools
import shutil
import signal
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from concurrent.futures import Future

from bulk import PROGRESS_TIMEOUT_SECONDS, BulkClient, BulkConsumer, open_session, read_drained_sink
from cluster import MINIMAL_NODE_COUNTS, Layout
from directed import Deployment, Suite, describe_differences, run_suites
from model import CLOSED, SECOND_MS, START_TIME_MS, Json, Row

DAY_MS = 86_400_000
# Each of up to 1,024 events is compared by itself, and so are the first and the last 32 of more.
EVENT_COUNTS = {"few": 1_024, "many": 40_000}
SEPARATELY_COMPARED_COUNT = 32
MAX_SEALED_KEY_COUNT = 1_250_000
KEYS_PER_SEAL = 50_000
# 4 MiB hold about 500,000 random numbers.
MAX_UNCLOSED_KEY_COUNT = 1_000_000
MERCHANT_COUNT = 300_000
LATENESS_MS = 2_000
INGEST_PAUSE_SECONDS = 6


def check_sequence_conflicts(deployment: Deployment) -> Iterator[str]:
    """Retries differ in one event each, before and after a restart of all nodes."""
    rows = {name: [[sequence, count] for sequence in range(count)] for name, count in EVENT_COUNTS.items()}
    for name in rows:
        session = open_session(deployment, "retried", name)
        for first in range(0, len(rows[name]), 700):
            session.run_call("send", first_sequence=first, rows=rows[name][first : first + 700])
        session.run_call("flush")
        yield from check_retries(deployment, session, rows[name])
        session.run_call("abort")
    deployment.cluster.restart_all_nodes()
    for name in rows:
        yield from check_retries(deployment, open_session(deployment, "retried", name), rows[name])
    expected = (tuple(row) for producer_rows in rows.values() for row in producer_rows)
    yield from describe_differences("retried", read_drained_sink(deployment, "retried"), expected)


def check_retries(deployment: Deployment, session: BulkClient, rows: list[list[int]]) -> Iterator[str]:
    count = len(rows)
    if (result := session.get_result("send", first_sequence=0, rows=rows)) != {"refusals": []}:
        yield f"an equal retry of {count} events returned {result}"
    ends = (0, SEPARATELY_COMPARED_COUNT - 1, count - SEPARATELY_COMPARED_COUNT, count - 1)
    for sequence in (*ends, *deployment.random.sample(range(count), 20)):
        changed_row = [sequence, count + 1]
        conflict = [sequence, "SEQUENCE_CONFLICT"]
        result = session.get_result(
            "send", first_sequence=0, rows=[*rows[:sequence], changed_row, *rows[sequence + 1 :]]
        )
        refusals = result.get("refusals", [])
        max_range_length = 1 if count == EVENT_COUNTS["few"] else max(1, min(sequence, count - 1 - sequence) // 16)
        expected = conflict if len(refusals) == 1 else [sequence, "OUTCOME_UNKNOWN"]
        if expected not in refusals or len(refusals) > max_range_length + 1:
            yield f"a retry of {count} events that differs at {sequence} has {len(refusals)} refusals: {result}"
        if sequence in ends or count == EVENT_COUNTS["few"]:
            result = session.get_result("send", first_sequence=sequence, rows=[changed_row])
            if result != {"refusals": [conflict]}:
                yield f"another event under the number {sequence} of {count} returned {result}"


def check_seal_lead(deployment: Deployment) -> Iterator[str]:
    """A seal beyond max_seal_lead has no effect, in its session or a later one."""
    now = get_wall_time() // SECOND_MS * SECOND_MS
    for sequence, before in enumerate((now + 32 * DAY_MS, now * 1_000, CLOSED - 1)):
        session = open_session(deployment, "leading")
        if (result := session.get_result("seal", before=before)).get("error") != "SEAL_REFUSED":
            yield f"a seal before {before} returned {result}"
        session.run_call("send", first_sequence=sequence, rows=[[sequence, now]])
    if rows := read_drained_sink(deployment, "leading_counts"):
        yield f"refused seals have released {rows}"
    session.run_call("seal", before=now + 30 * DAY_MS)
    yield from describe_differences("leading_counts", read_drained_sink(deployment, "leading_counts"), [(now, 3)])


def check_key_limit(deployment: Deployment) -> Iterator[str]:
    """Seals even keys up to the limit. All stay closed across a restart, and a refused one stays open."""
    session = open_session(deployment, "orders")
    open_key = 2 * MAX_SEALED_KEY_COUNT
    sampled_keys = deployment.random.sample(range(0, open_key, 2), 1_000)
    session.run_call("send", first_sequence=0, rows=[[key, 0] for key in sampled_keys])
    for first in range(0, open_key, 2 * KEYS_PER_SEAL):
        session.run_call("seal", **create_key_seal(range(first, first + 2 * KEYS_PER_SEAL, 2)))
    if (result := session.get_result("seal", **create_key_seal([open_key]))).get("error") != "SEAL_REFUSED":
        yield f"a seal of key number {MAX_SEALED_KEY_COUNT + 1} returned {result}"
    session.run_call("abort")
    deployment.cluster.restart_all_nodes()
    session = open_session(deployment, "orders")
    first = len(sampled_keys)
    keys = [*sampled_keys, *(key + 1 for key in sampled_keys), open_key]
    result = session.get_result("send", first_sequence=first, rows=[[key, 0] for key in keys])
    if result != {"refusals": [[sequence, "WINDOW_SEALED"] for sequence in range(first, 2 * first)]}:
        yield f"events of {first} sealed and {first + 1} open keys returned {result}"
    actual = read_drained_sink(deployment, "order_counts")
    yield from describe_differences("order_counts of sealed keys", actual, ((key, 1) for key in sampled_keys))
    session.run_call("seal", before=CLOSED, ranges=[[0, open_key]])
    actual = read_drained_sink(deployment, "order_counts")
    yield from describe_differences("order_counts", actual, ((key, 1) for key in keys))


def check_unclosed_key_limit(deployment: Deployment) -> Iterator[str]:
    """One of two members seals keys until it is refused. It continues once the other has sealed them."""
    sessions = [open_session(deployment, "shared_orders", name) for name in ("a", "b")]
    keys = [deployment.random.getrandbits(62) for _ in range(MAX_UNCLOSED_KEY_COUNT)]
    sampled_keys = keys[::1_000]
    for session in sessions:
        session.run_call("send", first_sequence=0, rows=[[key, 0] for key in sampled_keys])
    for end in range(KEYS_PER_SEAL, len(keys) + 1, KEYS_PER_SEAL):
        seal = create_key_seal(keys[end - KEYS_PER_SEAL : end])
        if result := sessions[0].get_result("seal", **seal):
            break
    if result.get("error") != "SEAL_REFUSED":
        yield f"the seal of {end:,} keys that another member has not sealed returned {result}"
    if rows := read_drained_sink(deployment, "shared_order_counts"):
        yield f"{len(rows)} rows were released by the seals of one of two members"
    sessions[1].run_call("seal", before=CLOSED)
    read_drained_sink(deployment, "shared_order_counts")
    sessions[0].run_call("seal", **seal)
    expected = ((key, 2) for key in keys[:end:1_000])
    yield from describe_differences(
        "shared_order_counts", read_drained_sink(deployment, "shared_order_counts"), expected
    )


def check_scattered_key_seals(deployment: Deployment) -> Iterator[str]:
    """Two producers seal the keys of each window in different orders, while their sessions end and nodes restart."""
    cluster, generator = deployment.cluster, deployment.random
    sessions = {name: open_session(deployment, "merchants", name) for name in ("a", "b")}
    next_sequences = dict.fromkeys(sessions, 0)
    sealed: dict[str, set[Row]] = {name: set() for name in sessions}
    for second in range(0, 3 * SECOND_MS, SECOND_MS):
        orders = {name: generator.sample(range(MERCHANT_COUNT), MERCHANT_COUNT) for name in sessions}
        for first, name in itertools.product(range(0, MERCHANT_COUNT, KEYS_PER_SEAL), sessions):
            if generator.random() < 0.3:
                sessions[name].run_call("abort")
                cluster.wait_until_recovered()
                restart_random_nodes(deployment)
                sessions[name] = open_session(deployment, "merchants", name)
            keys = orders[name][first : first + KEYS_PER_SEAL]
            late_rows = generator.sample(sorted(sealed[name]), min(200, len(sealed[name])))
            rows = [(key, second) for key in keys if key % 100 == 0]
            sequence = next_sequences[name]
            result = sessions[name].get_result("send", first_sequence=sequence, rows=late_rows + rows)
            if result != {"refusals": [[sequence + index, "WINDOW_SEALED"] for index in range(len(late_rows))]}:
                yield f"{len(late_rows)} late and {len(rows)} other events of {name} returned {result}"
                return
            next_sequences[name] += len(late_rows) + len(rows)
            sessions[name].run_call("seal", **create_key_seal(keys, second + SECOND_MS))
            sealed[name].update(rows)
            if generator.random() < 0.3:
                expected = ((*partition, 2) for partition in sealed["a"] & sealed["b"])
                yield from describe_differences(
                    "sealed keys", read_drained_sink(deployment, "merchant_counts"), expected
                )
    expected = ((*partition, 2) for partition in sealed["a"])
    yield from describe_differences("merchant_counts", read_drained_sink(deployment, "merchant_counts"), expected)


def restart_random_nodes(deployment: Deployment) -> None:
    """Restarts one node of each role, half of them with an empty disk."""
    cluster = deployment.cluster
    nodes = [deployment.random.choice(cluster.get_nodes(role)) for role in MINIMAL_NODE_COUNTS]
    cluster.kill_nodes(nodes)
    for node in nodes:
        if deployment.random.random() < 0.5:
            shutil.rmtree(cluster.get_data_directory(node))
    cluster.start_nodes(nodes)


def check_automatic_seals(deployment: Deployment) -> Iterator[str]:
    """Events wait in the client for longer than the lateness, because two of three ingest nodes are paused."""
    sessions = {
        source: open_session(deployment, source, auto_seal=source.upper(), lateness_millis=LATENESS_MS)
        for source in ("wall_clock", "event_time")
    }
    future_time = get_wall_time() + DAY_MS
    for session in sessions.values():
        session.run_call("send", first_sequence=0, rows=[[0, future_time]])
    paused = deployment.random.sample(deployment.cluster.get_nodes("ingest"), 2)
    # The source, the event's time, whether the event must be saved, and the result.
    calls: list[tuple[str, int, bool, Future[Json]]] = []
    sequence = 0
    for signal_number, seconds in ((signal.SIGCONT, 2), (signal.SIGSTOP, INGEST_PAUSE_SECONDS), (signal.SIGCONT, 2)):
        deployment.cluster.signal_nodes(paused, signal_number)
        end_time = time.monotonic() + seconds
        while time.monotonic() < end_time:
            sequence += 1
            times = {
                "wall_clock": get_wall_time() - deployment.random.randrange(LATENESS_MS),
                "event_time": START_TIME_MS + 100 * sequence - deployment.random.randrange(LATENESS_MS),
            }
            for source, event_time in times.items():
                call = sessions[source].start_call("send", first_sequence=sequence, rows=[[sequence, event_time]])
                # The adapter answers this only after `send` has returned.
                sessions[source].run_call("ping")
                is_timely = source == "event_time" or get_wall_time() - LATENESS_MS <= event_time
                calls.append((source, event_time, is_timely, call))
            time.sleep(0.002)
    saved_seconds: dict[str, Counter[int]] = {source: Counter([future_time // SECOND_MS]) for source in sessions}
    for source, event_time, is_timely, call in calls:
        if (result := call.result(PROGRESS_TIMEOUT_SECONDS)) == {"refusals": []}:
            saved_seconds[source][event_time // SECOND_MS] += 1
        elif is_timely:
            yield f"an event of {source} at {event_time} returned {result}"
    for source, session in sessions.items():
        if not BulkConsumer(deployment, f"{source}_counts").read_until(1):
            yield f"no automatic seal has closed a window of {source}"
        session.run_call("seal", before=CLOSED)
        expected = ((second * SECOND_MS, count) for second, count in saved_seconds[source].items())
        yield from describe_differences(source, read_drained_sink(deployment, f"{source}_counts"), expected)


def create_key_seal(keys: Iterable[int], before: int = CLOSED) -> Json:
    return {"before": before, "ranges": [[key, key] for key in keys]}


def get_wall_time() -> int:
    return time.time_ns() // 1_000_000


if __name__ == "__main__":
    suites = {
        "sessions": [check_sequence_conflicts, check_seal_lead, check_automatic_seals],
        "key-limits": [check_key_limit, check_unclosed_key_limit],
        "key-seals": [check_scattered_key_seals],
    }
    layout = Layout(MINIMAL_NODE_COUNTS)
    run_suites(__doc__, [Suite(name, "limits.yaml", layout, checks) for name, checks in suites.items()])
