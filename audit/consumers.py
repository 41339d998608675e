"""Readers that record every delivery and restart from their cursors."""

import itertools
import random
import threading
import time
from typing import Any

from adapter import Adapter
from gateway import Gateway, parse_time
from history import HistoryWriter
from model import GATEWAY_SINK, SUBSCRIBED_SINK, Json

POLL_INTERVAL_SECONDS = 0.05
RESTART_PROBABILITY = 0.01

_handles = itertools.count(1)


class SinkReader:
    """Reads one sink through the Java client. The history stands for the store of its effects."""

    def __init__(self, sink: str, name: str, adapter: Adapter, history: HistoryWriter) -> None:
        self._sink = sink
        self._name = name
        self._adapter = adapter
        self._history = history
        self._subscription = "audit" if sink == SUBSCRIBED_SINK else None
        self._cursor: str | None = None
        self._handle = 0
        self._upgrade_count = 0
        self.last_row: list[Any] | None = None
        # The cursor, and the number of rows that precede it.
        self.position: tuple[str | None, int] = (None, 0)

    def follow_sink(self, is_drained: threading.Event, seed: int) -> None:
        generator = random.Random(f"{seed}/{self._sink}")
        self._open_consumer(self._cursor)
        while not is_drained.wait(POLL_INTERVAL_SECONDS):
            restarts = generator.random() < RESTART_PROBABILITY
            self._poll_entries(truncate=restarts)
            if restarts:
                is_committed = self._subscription and "error" not in self._call("commit", cursor=self._cursor)
                self._call("close")
                self._open_consumer(None if is_committed else self._cursor)
        self._call("close")
        self.read_to_end()

    def read_to_end(self) -> None:
        self._open_consumer(self._cursor)
        while not self._poll_entries(truncate=False):
            pass
        self._call("close")

    def _open_consumer(self, cursor: str | None) -> None:
        while True:
            self._handle = next(_handles)
            self._upgrade_count = self._adapter.upgrade_count
            result = self._call("subscribe", sink=self._sink, cursor=cursor, subscription=self._subscription)
            if "error" not in result:
                return
            if "CURSOR" in result["error"] and "accept-cursors" not in result["message"]:
                raise RuntimeError(f"opening the sink {self._sink} failed: {result}")
            time.sleep(0.5)

    def _poll_entries(self, truncate: bool) -> bool:
        """Returns whether the consumer has caught up."""
        result = self._call("poll", truncate=truncate)
        if "error" in result and self._upgrade_count != self._adapter.upgrade_count:
            self._open_consumer(self._cursor)
            return False
        if "error" in result:
            raise RuntimeError(f"polling the sink {self._sink} failed: {result}")
        if result["entries"] or result["caught_up"] and self._cursor is None:
            self._history.append_record("delivery", sink=self._sink, reader=self._name, entries=result["entries"])
        if result["entries"]:
            self.last_row = result["entries"][-1]["rows"][-1]
        self._cursor = result["cursor"]
        self.position = (self._cursor, self.position[1] + sum(len(entry["rows"]) for entry in result["entries"]))
        return bool(result["caught_up"])

    def _call(self, operation: str, **arguments: Any) -> Json:
        return self._adapter.start_call({"operation": operation, "handle": self._handle, **arguments}).result()


def follow_gateway_sink(gateway: Gateway, history: HistoryWriter, is_drained: threading.Event) -> None:
    cursor = None
    while True:
        was_drained = is_drained.is_set()
        records, cursor = gateway.read_sink(GATEWAY_SINK, cursor)
        rows = [list({**record, "slot": parse_time(record["slot"])}.values()) for record in records]
        entries = [{"log": "", "offset": 0, "rows": rows}]
        history.append_record("delivery", sink=GATEWAY_SINK, reader="gateway", entries=entries)
        if was_drained and not records:
            return
