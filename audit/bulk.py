"""Sends and reads the large, incompressible events of storage.yaml."""

import hashlib
import itertools
import time
from collections.abc import Iterable, Iterator
from concurrent.futures import Future

from directed import Clients, describe_differences
from model import CLOSED, Json, Row

BATCH_ROW_COUNT = 250
PAYLOAD_LENGTH = 2_000
KEY_COUNT = 7
PROGRESS_TIMEOUT_SECONDS = 180

_handles = itertools.count(1)


def create_payload(event_id: int) -> str:
    return hashlib.shake_128(str(event_id).encode()).hexdigest(PAYLOAD_LENGTH // 2)


def create_row(event_id: int) -> Row:
    return event_id, event_id, event_id % KEY_COUNT, create_payload(event_id)


class BulkClient:
    """A session of a producer or a consumer."""

    def __init__(self, clients: Clients) -> None:
        self._client = clients.client
        self._handle = next(_handles)

    def start_call(self, operation: str, **arguments: object) -> Future[Json]:
        return self._client.start_call({"operation": operation, "handle": self._handle, **arguments})

    def get_result(self, operation: str, **arguments: object) -> Json:
        """Unlike run_call, also returns an error or refusals."""
        return self.start_call(operation, **arguments).result(PROGRESS_TIMEOUT_SECONDS)

    def run_call(self, operation: str, **arguments: object) -> Json:
        return require_success(self.start_call(operation, **arguments))


class BulkProducer(BulkClient):
    """An event's id is its sequence number."""

    def __init__(self, clients: Clients, source: str) -> None:
        super().__init__(clients)
        self.next_id: int = self.run_call("open", source=source, producer="a")["last_saved"] + 1

    def start_batch(self) -> Future[Json]:
        ids = range(self.next_id, self.next_id + BATCH_ROW_COUNT)
        self.next_id = ids.stop
        return self.start_call("send", first_sequence=ids.start, rows=list(map(create_row, ids)))

    def send_until(self, end_id: int) -> None:
        while self.next_id < end_id:
            require_success(self.start_batch())

    def seal_all(self) -> None:
        self.run_call("seal", before=CLOSED)


class BulkConsumer(BulkClient):
    def __init__(self, clients: Clients, sink: str, subscription: str | None = None, cursor: str | None = None) -> None:
        super().__init__(clients)
        self._subscription = subscription
        self.run_call("subscribe", sink=sink, subscription=subscription, cursor=cursor)
        self._has_caught_up = False
        self.rows: list[Row] = []

    def read_until(self, row_count: int, idle_timeout_seconds: float = PROGRESS_TIMEOUT_SECONDS) -> list[Row]:
        """Reads and commits until `rows` has row_count rows and nothing follows, or nothing arrives in the timeout."""
        deadline = time.monotonic() + idle_timeout_seconds
        while time.monotonic() < deadline:
            if self.poll_rows():
                deadline = time.monotonic() + idle_timeout_seconds
            elif len(self.rows) >= row_count:
                break
        return self.rows

    def read_to_end(self) -> list[Row]:
        """Reads all records that the sink held when this consumer was opened."""
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        while not self._has_caught_up:
            if time.monotonic() > deadline:
                raise TimeoutError(f"a consumer did not catch up within {PROGRESS_TIMEOUT_SECONDS} s")
            self.poll_rows()
        return self.rows

    def poll_rows(self) -> list[Row]:
        """Returns the next rows, which it also appends to `rows` and commits."""
        result = self.run_call("poll")
        rows = [tuple(row) for entry in result["entries"] for row in entry["rows"]]
        self.rows += rows
        self._has_caught_up = result["caught_up"]
        if rows and self._subscription:
            self.run_call("commit", cursor=result["cursor"])
        return rows


def open_session(clients: Clients, source: str, producer: str = "a", **options: object) -> BulkClient:
    session = BulkClient(clients)
    session.run_call("open", source=source, producer=producer, **options)
    return session


def read_drained_sink(clients: Clients, sink: str) -> list[Row]:
    """Returns the sink's rows once the pipeline has processed all saved input."""
    BulkClient(clients).run_call("drain", timeout_seconds=PROGRESS_TIMEOUT_SECONDS)
    return BulkConsumer(clients, sink).read_to_end()


def require_success(call: Future[Json]) -> Json:
    result = call.result(PROGRESS_TIMEOUT_SECONDS)
    if "error" in result or result.get("refusals"):
        raise RuntimeError(f"a call returned {result}")
    return result


def compare_copies(rows: list[Row], expected_ids: Iterable[int]) -> Iterator[str]:
    return describe_differences("copies", rows, map(create_row, expected_ids))


def check_balances(clients: Clients, event_count: int) -> Iterator[str]:
    expected: list[Row] = []
    for key in range(KEY_COUNT):
        ids = sorted(range(key, event_count, KEY_COUNT), key=create_payload)
        balances = zip(ids, itertools.accumulate(ids), strict=True)
        expected += ((key, 0, event_id, balance, create_payload(event_id)) for event_id, balance in balances)
    return describe_differences("balances", BulkConsumer(clients, "balances").read_until(event_count), expected)
