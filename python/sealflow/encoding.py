"""The JSON and URL forms of values."""

import json
from collections.abc import Iterator, Sequence
from datetime import date
from decimal import Decimal
from typing import Any
from urllib.parse import quote


def encode_json(value: object) -> bytes:
    """Returns one line. A datetime, date or Decimal becomes its exact text, and an unpaired surrogate its JSON escape."""
    return json.dumps(value, separators=(",", ":"), default=format_value, ensure_ascii=False).encode(errors="backslashreplace")


def split_requests(items: Sequence[bytes], max_item_count: int, max_bytes: int) -> Iterator[tuple[int, int]]:
    """Yields the start and end index of each request, which has at least one item, and one separator after each."""
    start = byte_count = 0
    for index, item in enumerate(items):
        if index > start and (index - start == max_item_count or byte_count + len(item) > max_bytes):
            yield start, index
            start, byte_count = index, 0
        byte_count += len(item) + 1
    if items:
        yield start, len(items)


def format_value(value: object) -> str:
    if isinstance(value, date):
        return value.isoformat()
    if isinstance(value, Decimal):
        return format(value, "f")
    raise TypeError(f"a value of type {type(value).__name__} cannot be sent")


def decode_decimals(record: dict[str, Any]) -> dict[str, Any]:
    """Converts a record that was requested with decimals=object. No other value of a record is an object."""
    return {name: Decimal(value["decimal"]) if isinstance(value, dict) else value for name, value in record.items()}


def create_path(*segments: str) -> str:
    return "/v1/" + "/".join(quote(segment, safe="") for segment in segments)
