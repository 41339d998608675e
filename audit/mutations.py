"""Plants one fault at a time in a correct history, to show that the checker detects it."""

from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from checker import check_history
from history import Call, Delivery, History, read_history
from model import KEY_COUNT, OPEN, Json

PROCESS_COUNT = 4


def get_delivery(history: History, sink: str, reader: str = "live", min_row_count: int = 1) -> Delivery:
    deliveries = [delivery for delivery in history.deliveries[sink][reader] if len(delivery.rows) >= min_row_count]
    return deliveries[len(deliveries) // 2]


def find_calls(history: History, operation: str) -> list[Call]:
    return [call for call in history.calls if call.request["operation"] == operation and call.has_succeeded]


def find_reopening(history: History) -> Call:
    openings = find_calls(history, "open")
    return [call for call in openings if call.request["source"] == "payments" and not call.request["removable"]][-1]


def increment_last_value(history: History, sink: str) -> None:
    rows = get_delivery(history, sink).rows
    rows[0] = (*rows[0][:-1], rows[0][-1] + 1)


def lose_acknowledged_events(history: History) -> None:
    find_reopening(history).result["last_saved"] = -1


def lose_seal(history: History) -> None:
    find_reopening(history).result["sealed_times"] = [OPEN] * KEY_COUNT


def accept_late_event(history: History) -> None:
    next(call for call in find_calls(history, "send") if "WINDOW_SEALED" in str(call.result)).result["refusals"] = []


def refuse_saved_retry(history: History) -> None:
    sent_ids: set[int] = set()
    for call in find_calls(history, "send"):
        if call.request["rows"][0][0] in sent_ids and not call.result["refusals"]:
            call.result["refusals"] = [[call.request["first_sequence"], "WINDOW_SEALED"]]
            return
        sent_ids.add(call.request["rows"][0][0])


def acknowledge_changed_retry(history: History) -> None:
    conflict = next(call for call in find_calls(history, "send") if "SEQUENCE_CONFLICT" in str(call.result))
    conflict.result["refusals"] = []


def acknowledge_fenced_sessions(history: History) -> None:
    for call in history.calls:
        if call.request["operation"] == "send" and call.result.get("error") == "PRODUCER_FENCED":
            call.result = {"refusals": []}


def fence_without_successor(history: History) -> None:
    session = find_reopening(history).request["handle"]
    next(call for call in find_calls(history, "send") if call.request["handle"] == session).result = {
        "error": "PRODUCER_FENCED"
    }


def delay_seals(history: History) -> None:
    """Makes it appear that the votes producers sealed only after their tallies were delivered."""
    sessions = {call.request["handle"] for call in find_calls(history, "open") if call.request["source"] == "votes"}
    for call in history.calls:
        if call.request["handle"] in sessions:
            call.started_at += 30


def deliver_total_early(history: History) -> None:
    get_delivery(history, "totals").at = 0


def drop_event(history: History) -> None:
    get_delivery(history, "payments").rows.pop()


def duplicate_hold(history: History) -> None:
    rows = get_delivery(history, "holds").rows
    rows.append(rows[0])


def reorder_reread_rows(history: History) -> None:
    get_delivery(history, "totals", "reread", min_row_count=2).rows.reverse()


def delay_confluent_output(history: History) -> None:
    for delivery in history.deliveries["labels"]["live"]:
        delivery.at += history.load_ended_at


def find_answers(history: History, key: int) -> list[Json]:
    """Returns the Java client's answers with a total of `key`."""
    return [
        answer
        for lookup in history.lookups
        if lookup["client"] == "Java" and lookup["sink"] == "totals"
        for answer in lookup["result"].get("answers", [])
        if answer["record"] and answer["record"]["key"] == key
    ]


def repeat_first_answer(history: History) -> None:
    answers = max((find_answers(history, key) for key in range(KEY_COUNT)), key=len)
    answers[-1].update(answers[0])


def get_last_answer(history: History) -> Json:
    return next(answers[-1] for key in range(KEY_COUNT) if (answers := find_answers(history, key)))


MUTATIONS: dict[str, tuple[str, Callable[[History], None]]] = {
    "acknowledged events are lost": ("durability", lose_acknowledged_events),
    "a confirmed seal is lost": ("late events", lose_seal),
    "a late event is accepted": ("late events", accept_late_event),
    "the retry of a saved event is refused": ("retries", refuse_saved_retry),
    "a changed retry is acknowledged": ("retries", acknowledge_changed_retry),
    "a fenced session is acknowledged": ("fencing", acknowledge_fenced_sessions),
    "a session is fenced without a successor": ("fencing", fence_without_successor),
    "a tally precedes its key's seals": ("no early output", delay_seals),
    "a total precedes its window's seals": ("no early output", deliver_total_early),
    "one event is not delivered": ("confluent output", drop_event),
    "one hold is delivered twice": ("sealed output", duplicate_hold),
    "one total is off by one": ("sealed output", lambda history: increment_last_value(history, "totals")),
    "one custom digest is off by one": ("sealed output", lambda history: increment_last_value(history, "bursts.rows")),
    "one sequence number is skipped": ("sequence numbers", lambda history: increment_last_value(history, "numbered")),
    "a replica has another row order": ("stable output", reorder_reread_rows),
    "a key is falsely absent": ("lookups", lambda history: get_last_answer(history).update(record=None)),
    "an answer is uncommitted": ("lookups", lambda history: get_last_answer(history)["record"].update(event_count=0)),
    "an answer goes back": ("lookups", repeat_first_answer),
    "confluent output waits for the end": ("no excess coordination", delay_confluent_output),
}


def is_mutation_detected(history_file: Path, name: str) -> bool:
    promise, mutate_history = MUTATIONS[name]
    history = read_history(history_file)
    mutate_history(history)
    return any(violation.promise == promise for violation in check_history(history)[0])


def check_mutations(history_file: Path) -> bool:
    """Returns whether the checker attributes every planted fault to the expected promise."""
    with ProcessPoolExecutor(PROCESS_COUNT) as executor:
        results = list(executor.map(is_mutation_detected, [history_file] * len(MUTATIONS), MUTATIONS))
    for name, is_detected in zip(MUTATIONS, results, strict=True):
        print(f"{'detected' if is_detected else 'MISSED':<10}{name}")
    return all(results)
