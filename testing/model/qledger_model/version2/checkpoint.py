"""The checkpoint file (V24). Both functions also handle format version 1."""

import struct

from .. import checkpoint as version1
from ..checkpoint import HEADER_LAYOUT, MAGIC, CheckpointReader, encode_buckets
from ..records import ACCOUNT_LAYOUT, InvalidInputError, split_records
from .records import LIFETIME_LIMIT, MAX_HOLDS, SLOT_LAYOUT, Account, Slot, decode_integer
from .state import AnyState, State

FORMAT_VERSION = 2
# Bytes 32 to 4,095 of the header.
HEADER_EXTENSION_LAYOUT = struct.Struct("<IIQQ4040s")


def encode_checkpoint(state: AnyState) -> bytes:
    if not isinstance(state, State):
        return version1.encode_checkpoint(state)
    extension = HEADER_EXTENSION_LAYOUT.pack(
        len(state.payments), len(state.slots), state.supply, state.payments_after, b""
    )
    return (
        HEADER_LAYOUT.pack(MAGIC, FORMAT_VERSION, len(state.window), state.height, len(state.accounts), extension)
        + b"".join(account.encode() for account in state.accounts)
        + encode_buckets(state.window)
        + encode_buckets(state.payments)
        + b"".join(slot.encode() for slot in state.slots)
    )


def decode_checkpoint(encoded: bytes) -> AnyState:
    if decode_integer(encoded[8:12]) == version1.FORMAT_VERSION:
        return version1.decode_checkpoint(encoded)
    reader = CheckpointReader(encoded)
    bucket_count, height, account_count, extension = reader.read_header(FORMAT_VERSION)
    payment_bucket_count, slot_count, supply, payments_after, padding = HEADER_EXTENSION_LAYOUT.unpack(extension)
    if any(padding):
        raise InvalidInputError("checkpoint bytes 56 to 4095 are not all zero")
    if payments_after > height:  # V3
        raise InvalidInputError(f"checkpoint payments_after {payments_after} exceeds height {height}")
    if slot_count > MAX_HOLDS:  # V4
        raise InvalidInputError(f"checkpoint slot_count {slot_count} exceeds {MAX_HOLDS}")

    encoded_accounts = reader.read_bytes(ACCOUNT_LAYOUT.size * account_count)
    accounts = [Account.decode(record) for record in split_records(encoded_accounts, ACCOUNT_LAYOUT.size)]
    window = reader.read_buckets(bucket_count, height + 1, height + LIFETIME_LIMIT)  # V1
    payments = reader.read_buckets(payment_bucket_count, payments_after + 1, height)  # V3
    slots = [Slot(*fields) for fields in SLOT_LAYOUT.iter_unpack(reader.read_bytes(SLOT_LAYOUT.size * slot_count))]
    reader.check_end()

    state = State(height, accounts, window, payments_after, payments, slots=slots)
    if supply != state.supply:  # V5
        raise InvalidInputError(f"checkpoint supply is {supply}, but its balances and holds sum to {state.supply}")
    state.check_certifiable()
    return state
