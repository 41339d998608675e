"""Clients that keep looking up keys, and record every answer."""

import json
import random
import threading
from collections.abc import Callable

from adapter import Adapter
from consumers import SinkReader
from gateway import Gateway, parse_time
from history import HistoryWriter
from model import KEY_COUNT, TABLE_TIME_COLUMNS, Json

LOOKUP_INTERVAL_SECONDS = 0.05
WAIT_MS = 500
MAX_KEY_COUNT = 8
TIMESTAMP_FIELDS = {"time", "second", "slot"}
SECONDS_LENGTH = len("2026-01-01T00:00:00")

LookupFunction = Callable[[Json], Json]


def declare_tables(pipeline_text: str) -> str:
    components, sinks = pipeline_text.split("sinks: [")
    names = (name.strip() for name in sinks.strip().removesuffix("]").split(","))
    entries = (f"{{stream: {name}, key: [key]}}" if name in TABLE_TIME_COLUMNS else name for name in names)
    return f"{components}sinks: [{', '.join(entries)}]\n"


def look_up_in_java(adapter: Adapter, request: Json) -> Json:
    return adapter.start_call({"operation": "lookup", **request}).result()


def look_up_over_http(gateway: Gateway, cursors: dict[str, str], request: Json) -> Json:
    """Passes on the last cursor, because the gateway may restart."""
    sink = request["sink"]
    body = {"keys": request["keys"], "wait_ms": request["wait_ms"], "cursor": cursors.get(sink)}
    content, response = gateway.send_until_answered("POST", f"/v1/sinks/{sink}/keys", json.dumps(body))
    result: Json = json.loads(content)
    if response.status != 200:
        return {"error": result["code"], "message": result["message"]}
    cursors[sink] = result["cursor"]
    for answer in result["answers"]:
        record = answer["record"] or {}
        for name in record.keys() & TIMESTAMP_FIELDS:
            record[name] = parse_time(record[name][:SECONDS_LENGTH] + "Z")
        answer["complete_before"] = answer["complete_before"] and parse_time(answer["complete_before"])
    return result


def run_lookups(
    client: str,
    look_up: LookupFunction,
    readers: dict[str, SinkReader],
    history: HistoryWriter,
    is_drained: threading.Event,
) -> None:
    """Makes one call at a time. With `readers`, some calls require the cursor of a delivery."""
    generator = random.Random(client)
    unanswered = set(TABLE_TIME_COLUMNS)
    while unanswered:
        is_final = is_drained.wait(LOOKUP_INTERVAL_SECONDS)
        sink = generator.choice(sorted(unanswered))
        keys = [generator.randrange(KEY_COUNT + 1) for _ in range(generator.randint(1, MAX_KEY_COUNT))]
        cursor, row_count = readers[sink].position if readers and generator.random() < 0.3 else (None, 0)
        result = look_up({"sink": sink, "keys": keys, "cursor": cursor, "wait_ms": WAIT_MS})
        history.append_record("lookup", client=client, sink=sink, keys=keys, required_rows=row_count, result=result)
        if is_final and result.get("error") != "UNAVAILABLE":
            unanswered.remove(sink)
