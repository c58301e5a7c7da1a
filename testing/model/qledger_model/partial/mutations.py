"""Requests that a partial state must refuse (X15 to X17), each derived from a valid one."""

from collections.abc import Iterator

from .. import protocol
from ..records import encode_u64
from ..version2.records import decode_integer, encode_u32
from .conversion import Exchange
from .session import APPLY_HEADER_LAYOUT, BRANCH_CHANGE_SIZE, find_witness_offset
from .tree import BRANCH_SIZE, ENTRY_LAYOUT


def replace_bytes(payload: bytes, offset: int, replacement: bytes) -> bytes:
    return payload[:offset] + replacement + payload[offset + len(replacement) :]


def list_invalid_blocks(payload: bytes) -> Iterator[tuple[str, bytes]]:
    start = find_witness_offset(payload)
    entry_count = decode_integer(payload[start : start + 4])
    first_entry, first_proof = start + 4, start + 4 + ENTRY_LAYOUT.size * entry_count
    yield "no-witness", payload[:start]
    yield "truncated-witness", payload[:-1]
    yield "entry-count-overflow", replace_bytes(payload, start, encode_u32(2**32 - 1))
    yield "empty-mask", replace_bytes(payload, first_entry + 4, b"\x00")
    yield "unknown-branch", replace_bytes(payload, first_proof - ENTRY_LAYOUT.size, encode_u32(2**32 - 1))
    yield "first-proof-byte", replace_bytes(payload, first_proof, bytes([payload[first_proof] ^ 1]))
    yield "last-proof-byte", payload[:-1] + bytes([payload[-1] ^ 0x80])
    yield "height", replace_bytes(payload, 0, encode_u64(decode_integer(payload[:8]) + 1))
    if entry_count > 1:
        second_entry = first_entry + ENTRY_LAYOUT.size
        yield "repeated-branch", replace_bytes(payload, second_entry, payload[first_entry : first_entry + 4])


def list_invalid_write_sets(payload: bytes) -> Iterator[tuple[str, bytes]]:
    account_count, branch_count = decode_integer(payload[24:32]), decode_integer(payload[64:68])
    first_change = APPLY_HEADER_LAYOUT.size
    yield "truncated", payload[:-1]
    yield "height", replace_bytes(payload, 0, bytes(8))
    yield "lower-account-count", replace_bytes(payload, 24, bytes(8))
    yield "account-count-limit", replace_bytes(payload, 24, encode_u64(2**32))
    yield "new-branch-without-change", replace_bytes(payload, 24, encode_u64(account_count + BRANCH_SIZE))
    if branch_count > 0:
        yield "unknown-branch", replace_bytes(payload, first_change, encode_u32(2**32 - 1))
    if branch_count > 1:
        second_change = first_change + BRANCH_CHANGE_SIZE
        yield "repeated-branch", replace_bytes(payload, second_change, payload[first_change : first_change + 4])


def list_invalid_requests(exchange: Exchange) -> list[Exchange]:
    """Each note is a short name."""
    _, request_type, payload, _ = exchange
    cases = [("trailing-byte", payload + b"\x00")]
    other_type = protocol.IMPORT
    if request_type == protocol.EXECUTE_PARTIAL:
        cases += list_invalid_blocks(payload)
        other_type, payload = protocol.EXECUTE_4, payload[: find_witness_offset(payload)]
    elif request_type == protocol.APPLY_PARTIAL:
        cases += list_invalid_write_sets(payload)
        other_type = protocol.APPLY_4
    invalid = [Exchange(name, request_type, mutated, None) for name, mutated in cases]
    return [*invalid, Exchange("other-type", other_type, payload, None)]
