"""Payload encodings of request types 10 and 11 (X11)."""

import struct
from collections.abc import Sequence
from typing import NamedTuple

from ..protocol import split_payload, unpack_header
from ..records import BODY_LAYOUT, CHANGE_LAYOUT
from ..version2.protocol import MEMBER_LAYOUT
from ..version2.records import HOLD_CHANGE_SIZE, Change, HoldChange, Member, decode_integer, encode_u32
from .execution import BlockOutputs
from .records import KEY_SIZE, Settings
from .write_set import WriteSet

APPLY_HEADER_LAYOUT = struct.Struct("<QQQ24sIII")
EXECUTE_HEADER_LAYOUT = struct.Struct("<QQBIIIQIIII")
ISSUER_SIZE = 4
OUTPUTS_HEADER_LAYOUT = struct.Struct("<96s80sIIII")


class ExecuteRequest(NamedTuple):
    height: int
    time_ms: int
    with_outputs: int
    settings: Settings
    bodies: Sequence[bytes]


def encode_apply(write_set: WriteSet) -> bytes:
    new_height, floor_ms, seal_cursor, carry_second, changes, additions, hold_changes = write_set
    counts = len(changes), len(additions), len(hold_changes)
    return (
        APPLY_HEADER_LAYOUT.pack(new_height, floor_ms, carry_second, seal_cursor, *counts)
        + b"".join(change.encode() for change in changes)
        + b"".join(additions)
        + b"".join(change.encode() for change in hold_changes)
    )


def decode_apply(payload: bytes) -> WriteSet:
    new_height, floor_ms, carry_second, seal_cursor, *counts = unpack_header(APPLY_HEADER_LAYOUT, payload)
    sizes = CHANGE_LAYOUT.size, KEY_SIZE, HOLD_CHANGE_SIZE
    changes, additions, hold_changes = split_payload(payload, APPLY_HEADER_LAYOUT.size, counts, sizes)
    return WriteSet(
        new_height,
        floor_ms,
        seal_cursor,
        carry_second,
        list(map(Change.decode, changes)),
        additions,
        list(map(HoldChange.decode, hold_changes)),
    )


def encode_execute(height: int, time_ms: int, with_outputs: int, settings: Settings, bodies: Sequence[bytes]) -> bytes:
    issuers, members = settings.issuers, settings.members
    counts = settings.is_perimeter_closed, len(issuers), len(members)
    return (
        EXECUTE_HEADER_LAYOUT.pack(height, time_ms, with_outputs, len(bodies), *settings[:4], *counts)
        + b"".join(map(encode_u32, issuers))
        + b"".join(MEMBER_LAYOUT.pack(*member) for member in members)
        + b"".join(bodies)
    )


def decode_execute(payload: bytes) -> ExecuteRequest:
    header = unpack_header(EXECUTE_HEADER_LAYOUT, payload)
    height, time_ms, with_outputs, body_count, *limits, is_perimeter_closed, issuer_count, member_count = header
    counts, sizes = (issuer_count, member_count, body_count), (ISSUER_SIZE, MEMBER_LAYOUT.size, BODY_LAYOUT.size)
    encoded_issuers, encoded_members, bodies = split_payload(payload, EXECUTE_HEADER_LAYOUT.size, counts, sizes)
    members = tuple(Member(*MEMBER_LAYOUT.unpack(member)) for member in encoded_members)
    settings = Settings._make((*limits, tuple(map(decode_integer, encoded_issuers)), members, is_perimeter_closed))
    return ExecuteRequest(height, time_ms, with_outputs, settings, bodies)


def encode_outputs(execution_result: bytes, outputs: BlockOutputs) -> bytes:
    _, receipts, changes, hold_changes, sealed_keys, summary = outputs
    counts = len(receipts), len(changes), len(hold_changes), len(sealed_keys)
    return (
        OUTPUTS_HEADER_LAYOUT.pack(execution_result, summary.encode(), *counts)
        + b"".join(receipt.encode() for receipt in receipts)
        + b"".join(change.encode() for change in changes)
        + b"".join(change.encode() for change in hold_changes)
        + b"".join(sealed_keys)
    )
