"""Constants and record types that mirror pipeline.yaml."""

from typing import Any, NamedTuple

Json = dict[str, Any]
Row = tuple[Any, ...]

KEY_COUNT = 128
MAX_AMOUNT = 100_000
SECOND_MS = 1_000
SLOT_MS = 2_000
START_TIME_MS = 1_700_000_000_000
OPEN = -(2**63)
CLOSED = 2**63 - 1

SOURCES = ("payments", "refunds", "votes", "queries")
# This sink is read through a subscription, so it is truncated and cannot be read a second time.
SUBSCRIBED_SINK = "keys"
GATEWAY_SINK = "totals"
# A replacement adds this copy of `totals`.
ADDED_SINK = "added_totals"
# These sinks are tables by `key`: in log order, by sealed time, in the log order of a sequencer, and placed order.
KEY_COLUMNS = {"totals": 0, "payments": 2, "key_numbered": 2, "keys": 0}
TABLE_TIME_COLUMNS: dict[str, int | None] = {"totals": 1, "payments": 1, "key_numbered": 1, "keys": None}


class Event(NamedTuple):
    """A source record, with its derived fields."""

    id: int
    # Epoch milliseconds. The fraction is a multiple of 1/8, which a float holds exactly.
    time: float
    key: int
    amount: int
    label: str | None
    second: int
    slot: int


class Violation(NamedTuple):
    promise: str
    message: str


def create_event(row: list[Any]) -> Event:
    millis = int(row[1])
    return Event(row[0], row[1], row[2], row[3], row[4], millis - millis % SECOND_MS, millis - millis % SLOT_MS)


def apply_seal(sealed_times: list[int], seal: Json) -> None:
    """Raises sealed_times, which is indexed by key, by the seal request `seal`."""
    before = seal["before"] if seal["before"] == CLOSED else seal["before"] // SECOND_MS * SECOND_MS
    for first, last in seal["ranges"] or [(0, KEY_COUNT - 1)]:
        for key in range(first, last + 1):
            sealed_times[key] = max(sealed_times[key], before)
