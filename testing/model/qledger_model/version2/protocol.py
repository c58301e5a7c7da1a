"""Payload encodings of request types 7 to 9 (X9, X10)."""

import struct
from collections.abc import Sequence
from typing import NamedTuple

from ..protocol import split_payload, unpack_header
from ..records import BODY_LAYOUT, CHANGE_LAYOUT, TRANSACTION_ID_SIZE
from .execution import BlockOutputs
from .records import HOLD_CHANGE_SIZE, PAYMENT_SIZE, Change, HoldChange, Member, Payment, Settings
from .write_set import WriteSet

APPLY_HEADER_LAYOUT = struct.Struct("<QQIIII")
EXECUTE_HEADER_LAYOUT = struct.Struct("<QQBIIIII")
MEMBER_LAYOUT = struct.Struct("<II")
OUTPUTS_HEADER_LAYOUT = struct.Struct("<96s32sIII")


class ExecuteRequest(NamedTuple):
    height: int
    time_ms: int
    with_outputs: int
    settings: Settings
    bodies: Sequence[bytes]


def encode_apply(write_set: WriteSet) -> bytes:
    new_height, payments_after, changes, transaction_ids, payments, hold_changes = write_set
    counts = len(changes), len(transaction_ids), len(payments), len(hold_changes)
    return (
        APPLY_HEADER_LAYOUT.pack(new_height, payments_after, *counts)
        + b"".join(change.encode() for change in changes)
        + b"".join(transaction_ids)
        + b"".join(payment.encode() for payment in payments)
        + b"".join(change.encode() for change in hold_changes)
    )


def decode_apply(payload: bytes) -> WriteSet:
    new_height, payments_after, *counts = unpack_header(APPLY_HEADER_LAYOUT, payload)
    sizes = CHANGE_LAYOUT.size, TRANSACTION_ID_SIZE, PAYMENT_SIZE, HOLD_CHANGE_SIZE
    changes, transaction_ids, payments, hold_changes = split_payload(payload, APPLY_HEADER_LAYOUT.size, counts, sizes)
    return WriteSet(
        new_height,
        payments_after,
        list(map(Change.decode, changes)),
        transaction_ids,
        list(map(Payment.decode, payments)),
        list(map(HoldChange.decode, hold_changes)),
    )


def encode_execute(height: int, time_ms: int, with_outputs: int, settings: Settings, bodies: Sequence[bytes]) -> bytes:
    max_lifetime, hold_quota, issuer, members, _ = settings
    header = EXECUTE_HEADER_LAYOUT.pack(
        height, time_ms, with_outputs, len(bodies), max_lifetime, hold_quota, issuer, len(members)
    )
    return header + b"".join(MEMBER_LAYOUT.pack(*member) for member in members) + b"".join(bodies)


def decode_execute(payload: bytes, rule_version: int = 2) -> ExecuteRequest:
    header = unpack_header(EXECUTE_HEADER_LAYOUT, payload)
    height, time_ms, with_outputs, body_count, max_lifetime, hold_quota, issuer, member_count = header
    counts, sizes = (member_count, body_count), (MEMBER_LAYOUT.size, BODY_LAYOUT.size)
    encoded_members, bodies = split_payload(payload, EXECUTE_HEADER_LAYOUT.size, counts, sizes)
    members = tuple(Member(*MEMBER_LAYOUT.unpack(member)) for member in encoded_members)
    settings = Settings(max_lifetime, hold_quota, issuer, members, rule_version)
    return ExecuteRequest(height, time_ms, with_outputs, settings, bodies)


def encode_outputs(execution_result: bytes, outputs: BlockOutputs) -> bytes:
    _, receipts, changes, hold_changes, summary = outputs
    return (
        OUTPUTS_HEADER_LAYOUT.pack(execution_result, summary.encode(), len(receipts), len(changes), len(hold_changes))
        + b"".join(receipt.encode() for receipt in receipts)
        + b"".join(change.encode() for change in changes)
        + b"".join(change.encode() for change in hold_changes)
    )
