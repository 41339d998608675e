"""Seeded producers that send, seal, retry, crash and fence their own sessions."""

import itertools
import random
import threading
import time
from collections import deque
from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any

from adapter import Adapter
from gateway import Gateway
from history import HistoryWriter
from model import CLOSED, KEY_COUNT, MAX_AMOUNT, START_TIME_MS, Json

TICK_SECONDS = 0.05
MAX_OUTSTANDING_CALLS = 40
MEAN_SESSION_SECONDS = 9
# Longer than the session_timeout of payments plus the time to recover a log.
ABSENCE_SECONDS = 14
DISORDER_MS = 400
CHANGED_ID_OFFSET = 10**9
LABELS = (None, "", "a", "b", "é", "\U0001f600", "x" * 200)
KEY_WEIGHTS = list(itertools.accumulate(1 / rank for rank in range(1, KEY_COUNT + 1)))

_identifiers = itertools.count(1)


@dataclass(frozen=True)
class ProducerSpec:
    """A removable producer joins late, and is absent long enough for the session timeout to remove it."""

    source: str
    name: str
    rate_fraction: float
    is_removable: bool = False


PRODUCERS = (
    ProducerSpec("payments", "a", 0.4),
    ProducerSpec("payments", "b", 0.2),
    ProducerSpec("payments", "c", 0.1),
    ProducerSpec("payments", "joiner-1", 0.1, is_removable=True),
    ProducerSpec("payments", "joiner-2", 0.1, is_removable=True),
    ProducerSpec("refunds", "a", 0.05),
    ProducerSpec("refunds", "b", 0.02),
    ProducerSpec("votes", "a", 0.02),
    ProducerSpec("votes", "b", 0.01),
    ProducerSpec("queries", "a", 0.002),
)
GATEWAY_PRODUCER = ProducerSpec("refunds", "b", 0.02)


@dataclass(frozen=True)
class Session:
    client: Adapter | Gateway
    handle: int


class ProducerDriver:
    """Drives the successive sessions of one producer name."""

    def __init__(
        self, spec: ProducerSpec, clients: Sequence[Adapter | Gateway], history: HistoryWriter, seed: int, rate: int
    ) -> None:
        self.spec = spec
        self._clients = clients
        self._history = history
        self._random = random.Random(f"{seed}/{spec.source}/{spec.name}")
        self._mean_batch_size = rate * spec.rate_fraction * TICK_SECONDS
        self._outstanding: deque[Future[Json]] = deque()
        # The first sequence number and the rows of every batch whose numbers have not been reused.
        self._batches: list[tuple[int, list[list[Any]]]] = []
        self._next_sequence = 0
        self._client: Adapter | Gateway | None = None

    def get_client(self) -> Adapter | Gateway | None:
        """Returns the client of the latest session, or None before the first."""
        return self._client

    def run_load(self, stop: threading.Event) -> None:
        if self.spec.is_removable:
            stop.wait(self._random.uniform(3, 12))
            self.open_session()
        while not stop.wait(TICK_SECONDS):
            self._send_batch()
            if self._random.random() < 0.25:
                self._send_seal()
            if self._random.random() < 0.02 and self._batches:
                first, rows = self._random.choice(self._batches)
                self._resend_batch(first, rows)
                if not self._history.is_earlier_release:
                    self._resend_batch(first, [[row[0] + CHANGED_ID_OFFSET, *row[1:]] for row in rows])
            if not self._await_results(MAX_OUTSTANDING_CALLS):
                self.open_session()
            elif self._random.random() < TICK_SECONDS / MEAN_SESSION_SECONDS:
                self._end_session(stop)

    def end_stream(self) -> None:
        """Seals everything, and returns once every call has an outcome."""
        while True:
            if self.spec.source != "queries":
                self._start_call("seal", before=CLOSED, ranges=None)
            if self._await_results(0):
                return
            self.open_session()

    def open_session(self, keeps_sending: bool = False) -> None:
        """With keeps_sending, the previous session sends during and after the opening that fences it."""
        while True:
            session = Session(self._random.choice(self._clients), next(_identifiers))
            request = {"source": self.spec.source, "producer": self.spec.name, "key_count": KEY_COUNT}
            opening = self._record_call(session, "open", removable=self.spec.is_removable, **request)
            for _ in range(MAX_OUTSTANDING_CALLS if keeps_sending else 0):
                self._send_batch()
                if opening.done():
                    self._send_batch()
                    self._send_seal()
                    break
                time.sleep(0.005)
            if "error" not in opening.result():
                break
            time.sleep(0.5)
        self._session = session
        self._client = session.client
        self._outstanding.clear()
        self._resume_after(opening.result()["last_saved"])

    def _resume_after(self, last_saved: int) -> None:
        """Either replays the unsaved batches, or abandons them and gives their numbers to new events."""
        saved_count = sum(first <= last_saved for first, _ in self._batches)
        if self._random.random() < 0.5:
            del self._batches[saved_count:]
            if self._batches:
                first, rows = self._batches.pop()
                self._batches.append((first, rows[: last_saved + 1 - first]))
            self._next_sequence = last_saved + 1
        for first, rows in self._batches[max(0, saved_count - 3) :]:
            self._resend_batch(first, rows)

    def _end_session(self, stop: threading.Event) -> None:
        is_gateway = isinstance(self._session.client, Gateway)
        if not self.spec.is_removable and not is_gateway and self._random.random() < 0.5:
            self.open_session(keeps_sending=True)
            return
        self._send_batch()
        time.sleep(self._random.uniform(0, 0.015))
        self._start_call("abort")
        if self.spec.is_removable:
            stop.wait(self._random.choice((0, 7, ABSENCE_SECONDS)))
        self.open_session()

    def _send_batch(self) -> None:
        row_count = 1 + int(self._random.uniform(0, 2 * self._mean_batch_size))
        rows = [self._generate_row() for _ in range(row_count)]
        self._batches.append((self._next_sequence, rows))
        self._start_call("send", first_sequence=self._next_sequence, rows=rows)
        self._next_sequence += row_count

    def _resend_batch(self, first_sequence: int, rows: list[list[Any]]) -> None:
        self._start_call("send", first_sequence=first_sequence, rows=rows)

    def _generate_row(self) -> list[Any]:
        generator = self._random
        is_late = generator.random() < 0.003
        event_time = self._get_event_time() - generator.randrange(8_000 if is_late else DISORDER_MS)
        event_time += generator.randrange(8) / 8
        if self.spec.source == "votes":
            key = min(KEY_COUNT - 1, max(0, self._get_ballot() + generator.randrange(-8 if is_late else 0, 6)))
        else:
            # The multiplier spreads the frequent keys over both key ranges.
            key = generator.choices(range(KEY_COUNT), cum_weights=KEY_WEIGHTS)[0] * 77 % KEY_COUNT
        amount = MAX_AMOUNT + 1 if generator.random() < 0.001 else generator.randrange(-600, 1000)
        return [next(_identifiers), event_time, key, amount, generator.choice(LABELS)]

    def _send_seal(self) -> None:
        before = self._get_event_time() - DISORDER_MS
        if self.spec.source == "payments":
            self._start_call("seal", before=before, ranges=[[5, 5], [KEY_COUNT // 2, KEY_COUNT - 1]])
            self._start_call("seal", before=before - 3_000, ranges=None)
        elif self.spec.source == "refunds":
            self._start_call("seal", before=before, ranges=None)
        elif self.spec.source == "votes" and self._get_ballot() > 0:
            # Odd keys are sealed later than even ones, so the sealed keys are not one range.
            ballot = self._get_ballot()
            ranges = [[key, key] for key in range(ballot) if key % 2 == 0 or key < ballot - 4]
            self._start_call("seal", before=CLOSED, ranges=ranges)

    def _get_event_time(self) -> int:
        return START_TIME_MS + int(self._history.get_time() * 1000)

    def _get_ballot(self) -> int:
        return min(KEY_COUNT - 1, int(self._history.get_time() / 2))

    def _await_results(self, max_outstanding: int) -> bool:
        """Returns False if a call has failed, which ends the session."""
        while self._outstanding and (len(self._outstanding) > max_outstanding or self._outstanding[0].done()):
            if "error" in self._outstanding.popleft().result():
                return False
        return True

    def _start_call(self, operation: str, **arguments: Any) -> None:
        self._outstanding.append(self._record_call(self._session, operation, **arguments))

    def _record_call(self, session: Session, operation: str, **arguments: Any) -> Future[Json]:
        """Returns a future that completes after the result is in the history."""
        call_id = next(_identifiers)
        request = {"operation": operation, "handle": session.handle, **arguments}
        recorded: Future[Json] = Future()

        def record_result(completed: Future[Json]) -> None:
            self._history.append_record("result", id=call_id, result=completed.result())
            recorded.set_result(completed.result())

        self._history.append_record("call", id=call_id, request=request)
        session.client.start_call(request).add_done_callback(record_result)
        return recorded
