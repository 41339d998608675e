"""Sends the generated events of rate.yaml. A call carries only a range of ids."""

import itertools
import time
from collections import Counter, deque
from concurrent.futures import Future

from bulk import PROGRESS_TIMEOUT_SECONDS, BulkClient
from directed import Clients
from model import CLOSED, SECOND_MS, START_TIME_MS, Json
from rate_expected import Load

PRODUCER_COUNT = 4
BATCH_ROW_COUNT = 2_500
# The sequence number after each batch belongs to a late event.
SEQUENCES_PER_BATCH = BATCH_ROW_COUNT + 1
MAX_OUTSTANDING_CALLS = 120
MEAN_SESSION_BATCH_COUNT = 400


class GeneratingProducer(BulkClient):
    """Sends every id with the remainder `index`. It aborts sessions with outstanding batches, and resumes."""

    def __init__(self, clients: Clients, load: Load, index: int) -> None:
        super().__init__(clients)
        self._load = load
        self._index = index
        self._batch_indexes = itertools.count(clients.random.randrange(MEAN_SESSION_BATCH_COUNT))
        self._confirmed_sequence = -1
        # The last sequence number, the expected refusals and the result of each call.
        self._outstanding: deque[tuple[int, list[list[object]], Future[Json]]] = deque()
        self.name = f"p{index}"
        self.violations: list[str] = []
        self.counts: Counter[str] = Counter()
        # The monotonic time of each request, and the time before which it seals. Both ascend.
        self.seal_requests: list[tuple[float, int]] = []

    def send_events(self, started_at: float) -> None:
        """Returns once every event is saved and the stream is sealed."""
        while True:
            self.counts["sessions"] += 1
            last_saved = self.run_call("open", source="events", producer=self.name)["last_saved"]
            if last_saved < self._confirmed_sequence:
                self.violations.append(f"{self.name}: last_saved={last_saved}, confirmed={self._confirmed_sequence}")
            self._outstanding.clear()
            if self._run_session(last_saved + 1, started_at):
                return
            self.run_call("abort")

    def _run_session(self, sequence: int, started_at: float) -> bool:
        """Returns whether the stream has ended."""
        load = self._load
        while True:
            batch_index, row_index = divmod(sequence, SEQUENCES_PER_BATCH)
            first_id = (batch_index * BATCH_ROW_COUNT + row_index) * PRODUCER_COUNT + self._index
            if first_id >= load.event_count:
                break
            time.sleep(max(0, started_at + first_id / load.events_per_ms / SECOND_MS - time.monotonic()))
            first_time = START_TIME_MS + first_id // load.events_per_ms
            sealed_time = first_time - first_time % SECOND_MS
            self._start_seal(sealed_time)
            late_sequence = sequence + BATCH_ROW_COUNT - row_index
            if count := late_sequence - sequence:
                ids = {"first": first_id, "step": PRODUCER_COUNT, "count": count}
                ids |= {"start_time_millis": START_TIME_MS, "ids_per_milli": load.events_per_ms}
                call = self.start_call("send", first_sequence=sequence, ids=ids)
                self._outstanding.append((late_sequence - 1, [], call))
            late_row = [-1, sealed_time - 1, 0, 1]
            call = self.start_call("send", first_sequence=late_sequence, rows=[late_row])
            self._outstanding.append((late_sequence, [[late_sequence, "WINDOW_SEALED"]], call))
            sequence = late_sequence + 1
            self._confirm_calls(MAX_OUTSTANDING_CALLS)
            if next(self._batch_indexes) % MEAN_SESSION_BATCH_COUNT == 0:
                return False
        self._confirm_calls(0)
        if "error" in (result := self._start_seal(CLOSED).result(PROGRESS_TIMEOUT_SECONDS)):
            self.violations.append(f"{self.name}: the last seal returned {result}")
        return True

    def _start_seal(self, before: int) -> Future[Json]:
        if not self.seal_requests or before > self.seal_requests[-1][1]:
            self.seal_requests.append((time.monotonic(), before))
        return self.start_call("seal", before=before)

    def _confirm_calls(self, max_count: int) -> None:
        while self._outstanding and (len(self._outstanding) > max_count or self._outstanding[0][2].done()):
            last_sequence, refusals, call = self._outstanding.popleft()
            if (result := call.result(PROGRESS_TIMEOUT_SECONDS)) != {"refusals": refusals}:
                raise RuntimeError(f"{self.name}: sequence {last_sequence} got {result}; expected refusals={refusals}")
            self.counts["late events"] += len(refusals)
            self._confirmed_sequence = last_sequence
