"""The history: a JSON Lines file of calls, results, deliveries and faults, on one monotonic clock."""

import json
import threading
import time
from collections import defaultdict
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from model import Json, Row


class HistoryWriter:
    """A call is recorded before it is made and a result after it has arrived."""

    def __init__(self, path: Path, is_earlier_release: bool) -> None:
        self._file = path.open("w", encoding="utf-8", buffering=1)
        self._lock = threading.Lock()
        self._start = time.monotonic()
        self.is_earlier_release = is_earlier_release

    def get_time(self) -> float:
        return time.monotonic() - self._start

    def append_record(self, record_type: str, **fields: Any) -> None:
        with self._lock:
            record = {"type": record_type, "at": self.get_time(), **fields}
            if not self._file.closed:
                self._file.write(json.dumps(record, separators=(",", ":")) + "\n")

    def record_upgrade(self, had_checksums: bool, had_microseconds: bool) -> None:
        """Records that no node or client of the earlier release runs any more."""
        self.append_record("upgrade", had_checksums=had_checksums, had_microseconds=had_microseconds)
        self.is_earlier_release = False

    def close(self) -> None:
        """Discards later records, which stalled client threads may still append."""
        with self._lock:
            self._file.close()


@dataclass
class Call:
    request: Json
    started_at: float
    result: Json = field(default_factory=lambda: {"error": "NO_RESULT"})
    ended_at: float = float("inf")

    @property
    def has_succeeded(self) -> bool:
        return "error" not in self.result


@dataclass
class Delivery:
    """Consecutive rows of one log entry."""

    at: float
    log: str
    offset: int
    rows: list[Row]


@dataclass
class History:
    calls: list[Call] = field(default_factory=list)
    # Indexed by sink, then by reader. The reader "live" ran during the faults.
    deliveries: dict[str, dict[str, list[Delivery]]] = field(default_factory=lambda: defaultdict(dict))
    faults: list[Json] = field(default_factory=list)
    replacements: list[Json] = field(default_factory=list)
    lookups: list[Json] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)
    load_ended_at: float = float("inf")
    upgraded_at: float = 0
    had_checksums: bool = False
    had_microseconds: bool = False
    is_complete: bool = False

    def get_rows(self, sink: str, reader: str = "live") -> list[Row]:
        return [row for delivery in self.deliveries[sink].get(reader, []) for row in delivery.rows]


def read_history(path: Path) -> History:
    history = History()
    calls: dict[int, Call] = {}
    with path.open(encoding="utf-8") as lines:
        for record in map(json.loads, lines):
            match record["type"]:
                case "call":
                    calls[record["id"]] = Call(record["request"], record["at"])
                case "result":
                    calls[record["id"]].result = record["result"]
                    calls[record["id"]].ended_at = record["at"]
                case "delivery":
                    history.deliveries[record["sink"]].setdefault(record["reader"], []).extend(
                        Delivery(record["at"], entry["log"], entry["offset"], list(map(tuple, entry["rows"])))
                        for entry in record["entries"]
                    )
                case "fault":
                    history.faults.append(record)
                case "replacement":
                    history.replacements.append(record)
                case "lookup":
                    history.lookups.append(record)
                case "failure":
                    history.failures.append(record["message"])
                case "upgrade":
                    history.upgraded_at = record["at"]
                    history.had_checksums = record["had_checksums"]
                    history.had_microseconds = record.get("had_microseconds", False)
                case "load_end":
                    history.load_ended_at = record["at"]
                case "end":
                    history.is_complete = True
    history.calls = list(calls.values())
    return history
