"""Looks up the keys of a sink."""

import threading
from collections.abc import Iterable
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

from sealflow.encoding import create_path, decode_decimals, encode_json, split_requests
from sealflow.errors import SealflowError
from sealflow.transport import Transport

# The gateway's limit for one request.
MAX_REQUEST_KEY_COUNT = 10_000
# Leaves half of the gateway's limit for a body to the cursor and the other members.
MAX_REQUEST_KEY_BYTES = 512 << 10
# How long a gateway waits for a replica that can answer, before the client tries the next gateway.
WAIT_SECONDS = 1


@dataclass(frozen=True)
class Answer:
    """record is None if the sink has none for the key. The answer reflects every event before complete_before, if that is known."""

    record: dict[str, Any] | None
    complete_before: datetime | None
    # The position in the sink that the answer reflects, from which a consumer gets every later record of the key.
    cursor: str = field(default="", compare=False, repr=False)


class Table:
    """No answer is older than an earlier one of this object. Its calls therefore run one at a time; open one for each thread."""

    def __init__(self, transport: Transport, sink: str, cursor: str | None) -> None:
        self._transport = transport
        self._path = create_path("sinks", sink, "keys")
        self._lock = threading.Lock()
        self._cursor = cursor

    @property
    def cursor(self) -> str | None:
        """Covers all answers so far. A table that is opened with it gives no older ones. A consumer continues from Answer.cursor."""
        return self._cursor

    def get(self, key: object, *, complete_before: datetime | None = None) -> Answer:
        """Looks up one value, or a tuple for a key of several fields. Waits until the table is complete before complete_before."""
        return self.get_many([key], complete_before=complete_before)[0]

    def get_many(self, keys: Iterable[object], *, complete_before: datetime | None = None) -> list[Answer]:
        """As get, with one answer for each key, in their order."""
        if isinstance(keys, str):
            raise TypeError(f"keys must be an iterable of keys, but is the string {keys!r}")
        key_list = list(keys)
        answers: list[Answer] = []
        with self._lock:
            for start, end in split_requests([encode_json(key) for key in key_list], MAX_REQUEST_KEY_COUNT, MAX_REQUEST_KEY_BYTES):
                answers += self._look_up_keys(key_list[start:end], complete_before)
        return answers

    def _look_up_keys(self, keys: list[object], complete_before: datetime | None) -> list[Answer]:
        """Halves keys until the gateway can hold their records."""
        request = {"keys": keys, "complete_before": complete_before, "cursor": self._cursor, "wait_ms": WAIT_SECONDS * 1000}
        body = encode_json({name: value for name, value in request.items() if value is not None})
        try:
            response = self._transport.send_request("POST", self._path, {"decimals": "object"}, body, WAIT_SECONDS).parse_json()
        except SealflowError as error:
            if error.code != "BODY_TOO_LARGE" or len(keys) == 1:
                raise
            middle = len(keys) // 2
            return self._look_up_keys(keys[:middle], complete_before) + self._look_up_keys(keys[middle:], complete_before)
        self._cursor = response["cursor"]
        return [_parse_answer(answer) for answer in response["answers"]]


def _parse_answer(answer: dict[str, Any]) -> Answer:
    return Answer(answer["record"] and decode_decimals(answer["record"]), _parse_time(answer["complete_before"]), answer["cursor"])


def _parse_time(text: str | None) -> datetime | None:
    return None if text is None else datetime.fromisoformat(text)
