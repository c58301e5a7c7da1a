"""Checks of callers' arguments."""

import re
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from uuid import UUID

from .keys import is_usable_key

Reference = bytes | UUID | str
Timestamp = datetime | str
UNIX_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
MILLISECOND = timedelta(milliseconds=1)
REFERENCE_PATTERN = re.compile(r"[0-9a-f]{32}|[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}", re.IGNORECASE)


def parse_reference(reference: Reference) -> bytes:
    """Accept 16 bytes, a UUID, or the text of either."""
    if isinstance(reference, UUID):
        return reference.bytes
    if not isinstance(reference, str):
        return check_bytes("reference", reference, 16)
    if not REFERENCE_PATTERN.fullmatch(reference):
        raise ValueError(f"reference is {reference!r:.80}, expected 32 hexadecimal digits or a UUID")
    return UUID(reference).bytes


def parse_creation_time(created_at: Timestamp) -> int:
    """Accept a datetime with a time zone, or its RFC 3339 text. Return Unix milliseconds."""
    value = created_at
    if isinstance(value, str):
        with suppress(ValueError):
            value = datetime.fromisoformat(value.upper())
    if not isinstance(value, datetime) or value.utcoffset() is None:
        raise ValueError(
            f"created_at is {created_at!r:.80}, expected a datetime with a time zone, or RFC 3339 text such as "
            "'2027-01-31T16:00:00Z'"
        )
    if value < UNIX_EPOCH:
        raise ValueError(f"created_at is {value.isoformat()}, expected a time after 1970")
    return (value - UNIX_EPOCH) // MILLISECOND


def check_integer(name: str, value: int, bit_count: int) -> int:
    if type(value) is not int or not 0 <= value < 1 << bit_count:
        raise ValueError(f"{name} is {value!r}, expected an int from 0 to {(1 << bit_count) - 1}")
    return value


def check_bytes(name: str, value: bytes, length: int) -> bytes:
    if not isinstance(value, bytes) or len(value) != length:
        raise ValueError(f"{name} is {value!r:.80}, expected a bytes object of length {length}")
    return value


def check_new_key(public_key: bytes) -> bytes:
    if not is_usable_key(check_bytes("public_key", public_key, 32)):
        raise ValueError(f"public_key {public_key.hex()} is no canonical curve point, or has small order")
    return public_key
