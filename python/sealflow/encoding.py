"""The JSON and URL forms of values."""

import json
from datetime import date
from decimal import Decimal
from email.message import Message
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


def create_decoder(headers: Message) -> json.JSONDecoder:
    """Returns a decoder of a response with these headers. It yields a Decimal for each decimal field of a record."""
    if "Sealflow-Decimal-Fields" not in headers:
        return json.JSONDecoder()
    decimal_fields = set(headers["Sealflow-Decimal-Fields"].split(","))

    def convert_number(name: str, value: object) -> object:
        if name in decimal_fields and isinstance(value, int | Decimal):
            return Decimal(value)
        return float(value) if isinstance(value, Decimal) else value

    def convert_members(members: list[tuple[str, Any]]) -> dict[str, object]:
        return {name: convert_number(name, value) for name, value in members}

    return json.JSONDecoder(parse_float=Decimal, object_pairs_hook=convert_members)


def create_path(*segments: str) -> str:
    return "/v1/" + "/".join(quote(segment, safe="") for segment in segments)
