"""The JSON and URL forms of values."""

import json
from datetime import date
from decimal import Decimal
from typing import Any
from urllib.parse import quote


def encode_json(value: object) -> bytes:
    """Returns one line. A datetime, date or Decimal becomes its exact text."""
    return json.dumps(value, separators=(",", ":"), default=format_value).encode()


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
