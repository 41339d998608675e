"""Sends events and seals under one producer name."""

import threading
import time
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime

from sealflow.encoding import create_path, encode_json, split_requests
from sealflow.errors import SealflowError
from sealflow.transport import Transport

# Well below the gateway's limits, so that a request ends within one attempt's timeout.
MAX_REQUEST_RECORD_COUNT = 10_000
MAX_REQUEST_BYTES = 4 << 20
# The gateway's limit for a line, in UTF-16 code units.
MAX_RECORD_LENGTH = 1 << 20


@dataclass(frozen=True)
class Rejection:
    """A record that is not saved or, with the code OUTCOME_UNKNOWN, may not be. index is its position in the call."""

    index: int
    code: str
    reason: str


@dataclass(frozen=True)
class SendResult:
    """duplicate_count counts the records that an earlier call, or an earlier attempt of this one, has saved."""

    saved_count: int
    duplicate_count: int


class RejectedRecordsError(SealflowError):
    """All records of the call that rejections does not list are saved."""

    def __init__(self, rejections: Sequence[Rejection], result: SendResult) -> None:
        first = rejections[0]
        super().__init__(first.code, f"{len(rejections)} records are rejected, first the one at index {first.index}: {first.reason}")
        self.args = (rejections, result)
        self.rejections = rejections
        self.result = result


class Producer:
    """A session of one name. Its calls run one at a time."""

    def __init__(self, transport: Transport, source: str, name: str) -> None:
        self._transport = transport
        self._path = create_path("sources", source, "producers", name)
        self._lock = threading.Lock()
        # The first sequence number and the lines of a call whose outcome is unknown.
        self._unfinished_call: tuple[int, list[bytes]] | None = None
        self._token, self._next_sequence = self._open_session()

    @property
    def next_sequence(self) -> int:
        """The default number of the next record. After the opening, it tells how much the name's earlier sessions have sent."""
        return self._next_sequence

    def send(self, records: Iterable[Mapping[str, object]], *, first_sequence: int | None = None) -> SendResult:
        """Saves records under consecutive sequence numbers, by default from next_sequence on. A used number is a retry.

        Raises RejectedRecordsError unless all are saved. After any other error, repeat the call or open the producer again.
        """
        if isinstance(records, Mapping):
            raise TypeError("records must be an iterable of mappings, but is one mapping")
        if first_sequence is not None and first_sequence < 0:
            raise ValueError(f"first_sequence {first_sequence} is negative")
        lines = [_encode_record(record) for record in records]
        with self._lock:
            start = self._next_sequence if first_sequence is None else first_sequence
            if self._unfinished_call not in (None, (start, lines)):
                raise SealflowError("OUTCOME_UNKNOWN", "the previous send has no outcome; repeat it, or open the producer again")
            self._unfinished_call = (start, lines)
            try:
                return self._send_lines(start, lines)
            except SealflowError as error:
                if error.code == "PRODUCER_FENCED":
                    # No later call of this session can take effect, so each may report that cause.
                    self._unfinished_call = None
                raise

    def seal(
        self, before: datetime, *, keys: Iterable[object] | None = None, ranges: Iterable[tuple[object, object]] | None = None
    ) -> None:
        """Promises that no later event lies before that time: for all keys, or for keys and the inclusive ranges."""
        self._send_seal(before, keys, ranges)

    def seal_all(self, *, keys: Iterable[object] | None = None, ranges: Iterable[tuple[object, object]] | None = None) -> None:
        """As seal, for all times."""
        self._send_seal("end", keys, ranges)

    def _open_session(self) -> tuple[str, int]:
        """Passes previous_epoch, so that a delayed copy of the request cannot fence this session or a later one."""
        deadline = time.monotonic() + self._transport.timeout_seconds
        while True:
            epoch = self._transport.send_request("GET", self._path).parse_json().get("epoch", 0)
            try:
                opening = self._transport.send_request("PUT", self._path, {"previous_epoch": epoch}).parse_json()
                return opening["session"], opening["next_sequence"]
            except SealflowError as error:
                # An attempt whose answer was lost may have raised the epoch.
                if error.code != "PRODUCER_FENCED" or time.monotonic() > deadline:
                    raise

    def _send_lines(self, first_sequence: int, lines: list[bytes]) -> SendResult:
        saved_count = duplicate_count = 0
        rejections: list[Rejection] = []
        next_sequence = self._next_sequence
        # The bounds depend only on lines, so a repeated call repeats its requests.
        for start, end in split_requests(lines, MAX_REQUEST_RECORD_COUNT, MAX_REQUEST_BYTES):
            query = {"first_sequence": first_sequence + start, "session": self._token}
            answer = self._transport.send_request("POST", self._path + "/events", query, b"\n".join(lines[start:end])).parse_json()
            saved_count += answer["saved"]
            duplicate_count += answer["duplicates"]
            rejections += [Rejection(start + each["line"] - 1, each["code"], each["reason"]) for each in answer["rejected"]]
            length_reason = f"the JSON text of the record exceeds {MAX_RECORD_LENGTH} characters"
            rejections += [Rejection(index, "INVALID_EVENT", length_reason) for index in range(start, end) if not lines[index]]
            if answer.get("code") != "SEQUENCE_CONFLICT":
                next_sequence = max(next_sequence, first_sequence + end)
            if answer.get("code") in ("SEQUENCE_CONFLICT", "OUTCOME_UNKNOWN"):
                reason = "not sent, because earlier records are not confirmed as the events that are saved under their numbers"
                rejections += [Rejection(index, answer["code"], reason) for index in range(end, len(lines))]
                break
        self._next_sequence, self._unfinished_call = next_sequence, None
        result = SendResult(saved_count, duplicate_count)
        if rejections:
            raise RejectedRecordsError(sorted(rejections, key=lambda rejection: rejection.index), result)
        return result

    def _send_seal(self, before: object, keys: Iterable[object] | None, ranges: Iterable[tuple[object, object]] | None) -> None:
        if isinstance(keys, str):
            raise TypeError(f"keys must be an iterable of keys, but is the string {keys!r}")
        seal = {"before": before} | {name: list(values) for name, values in (("keys", keys), ("ranges", ranges)) if values is not None}
        with self._lock:
            if self._unfinished_call is not None:
                raise SealflowError("OUTCOME_UNKNOWN", "a seal could make the records of the unfinished send late; repeat that call first")
            self._transport.send_request("POST", self._path + "/seal", {"session": self._token}, encode_json(seal))


def _encode_record(record: Mapping[str, object]) -> bytes:
    """Returns a blank line, which only uses its sequence number, for a record at which the gateway would refuse the whole request."""
    line = encode_json(dict(record))
    is_too_long = len(line) > MAX_RECORD_LENGTH and len(line.decode().encode("utf-16-le")) // 2 > MAX_RECORD_LENGTH
    return b"" if is_too_long else line
