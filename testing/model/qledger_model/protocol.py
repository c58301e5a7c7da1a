"""Frame and payload encodings of the executor protocol (X1, X4 to X7)."""

import struct
from collections.abc import Sequence
from typing import Any

from .records import Change, InvalidInputError, split_records

RULE_VERSIONS = (1, 2, 3, 4)
MAX_PAYLOAD_SIZE = 2**30
MAX_THREAD_COUNT = 1024
MAX_PATH_SIZE = 4096
MAX_MESSAGE_SIZE = 4096

HELLO = 1
IMPORT = 2
APPLY = 3
EXECUTE = 4
COMMIT = 5
DISCARD = 6
APPLY_2 = 7
EXECUTE_2 = 8
EXECUTE_3 = 9
APPLY_4 = 10
EXECUTE_4 = 11
APPLY_PARTIAL = 12
EXECUTE_PARTIAL = 13
ATTEST = 14
FAILURE = 255
EXECUTE_BY_RULE_VERSION = {1: EXECUTE, 2: EXECUTE_2, 3: EXECUTE_3, 4: EXECUTE_4}
MIN_HELLO_VERSIONS = {APPLY_2: 2, EXECUTE_2: 2, EXECUTE_3: 3, APPLY_4: 4, EXECUTE_4: 4}  # X4

FRAME_HEADER_LAYOUT = struct.Struct("<BQ")
HELLO_LAYOUT = struct.Struct("<II32s")
APPLY_HEADER_LAYOUT = struct.Struct("<QII")
EXECUTE_HEADER_LAYOUT = struct.Struct("<QQBI")
OUTPUTS_HEADER_LAYOUT = struct.Struct("<96sII")


def check_payload_size(payload: bytes, expected_size: int) -> None:
    if len(payload) != expected_size:
        raise InvalidInputError(f"payload has {len(payload)} bytes, expected {expected_size}")


def check_with_outputs(with_outputs: int) -> None:
    """X7."""
    if with_outputs not in (0, 1):
        raise InvalidInputError(f"with_outputs is {with_outputs}, expected 0 or 1")


def check_frame_length(length: int) -> None:
    """X1."""
    if length > MAX_PAYLOAD_SIZE:
        raise InvalidInputError(f"frame length {length} exceeds {MAX_PAYLOAD_SIZE}")


def unpack_header(layout: struct.Struct, payload: bytes) -> tuple[Any, ...]:
    if len(payload) < layout.size:
        raise InvalidInputError(f"payload has {len(payload)} bytes, expected at least {layout.size}")
    return layout.unpack_from(payload)


def split_payload(
    payload: bytes, offset: int, record_counts: Sequence[int], record_sizes: Sequence[int]
) -> list[list[bytes]]:
    """Return the lists of records that start at `offset`. They must end where `payload` does."""
    record_lists = []
    for record_count, record_size in zip(record_counts, record_sizes, strict=True):
        record_lists.append(split_records(payload[offset : offset + record_count * record_size], record_size))
        offset += record_count * record_size
    check_payload_size(payload, offset)
    return record_lists


def encode_frame(frame_type: int, payload: bytes) -> bytes:
    return FRAME_HEADER_LAYOUT.pack(frame_type, len(payload)) + payload


def encode_hello(chain_id: bytes, thread_count: int = 1, version: int = 1) -> bytes:
    return HELLO_LAYOUT.pack(version, thread_count, chain_id)


def encode_apply(new_height: int, changes: Sequence[Change], transaction_ids: Sequence[bytes]) -> bytes:
    header = APPLY_HEADER_LAYOUT.pack(new_height, len(changes), len(transaction_ids))
    return header + b"".join(change.encode() for change in changes) + b"".join(transaction_ids)


def encode_execute(height: int, time_ms: int, with_outputs: int, bodies: Sequence[bytes]) -> bytes:
    return EXECUTE_HEADER_LAYOUT.pack(height, time_ms, with_outputs, len(bodies)) + b"".join(bodies)
