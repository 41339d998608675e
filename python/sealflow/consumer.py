"""Reads the records of a sink."""

import json
import time
from datetime import datetime
from typing import Any

from sealflow.encoding import create_path, decode_decimals
from sealflow.transport import MAX_WAIT_SECONDS, Transport


class Consumer:
    """Returns each record of a sink once, also across failover. One thread at a time may use it."""

    def __init__(self, transport: Transport, sink: str, cursor: str | None, subscription: str | None) -> None:
        self._transport = transport
        self._sink = sink
        self._subscription = subscription
        start = transport.send_request("GET", create_path("sinks", sink), {"cursor": cursor, "subscription": subscription, "limit": 0})
        self._cursor: str = start.headers["Sealflow-Cursor"]
        missed_text = start.headers.get("Sealflow-Missed-Before")
        self._missed_before = None if missed_text is None else datetime.fromisoformat(missed_text)

    @property
    def cursor(self) -> str:
        """The position after all polled records."""
        return self._cursor

    @property
    def missed_before(self) -> datetime | None:
        """None, unless it has started without a cursor or a commit after the sink deleted records. None since this time is missing."""
        return self._missed_before

    def poll(self, wait_seconds: float = 0, *, limit: int = 10_000) -> list[dict[str, Any]]:
        """Returns up to limit records, or an empty list if none has arrived within wait_seconds."""
        deadline = time.monotonic() + wait_seconds
        while True:
            remaining_seconds = min(max(deadline - time.monotonic(), 0), MAX_WAIT_SECONDS)
            query = {"cursor": self._cursor, "limit": limit, "wait_ms": round(remaining_seconds * 1000), "decimals": "object"}
            response = self._transport.send_request("GET", create_path("sinks", self._sink), query, wait_seconds=remaining_seconds)
            records = [decode_decimals(json.loads(line)) for line in response.body.splitlines()]
            self._cursor = response.headers["Sealflow-Cursor"]
            if records or time.monotonic() >= deadline:
                return records

    def commit(self, cursor: str | None = None) -> None:
        """Stores cursor, by default the present one, in the subscription. The sink may then delete the records before it."""
        if self._subscription is None:
            raise ValueError(f"the consumer of sink {self._sink!r} was opened without a subscription")
        path = create_path("sinks", self._sink, "subscriptions", self._subscription)
        self._transport.send_request("PUT", path, {"cursor": self._cursor if cursor is None else cursor})
