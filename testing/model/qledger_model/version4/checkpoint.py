"""The checkpoint file (V49). Both functions also handle format versions 1 and 2."""

import struct

from ..checkpoint import HEADER_LAYOUT, MAGIC, CheckpointReader, encode_buckets
from ..records import ACCOUNT_LAYOUT, MAX_U64, InvalidInputError, split_records
from ..version2 import checkpoint as version2
from ..version2.records import MAX_HOLDS, SLOT_LAYOUT, Account, Slot, decode_integer
from .records import ID_HASH_SIZE, decode_second
from .state import AnyState, State

FORMAT_VERSION = 4
# Bytes 32 to 4,095 of the header.
HEADER_EXTENSION_LAYOUT = struct.Struct("<IIQQ24s4016s")


def encode_checkpoint(state: AnyState) -> bytes:
    if not isinstance(state, State):
        return version2.encode_checkpoint(state)
    extension = HEADER_EXTENSION_LAYOUT.pack(0, len(state.slots), state.supply, state.floor_ms, state.seal_cursor, b"")
    return (
        HEADER_LAYOUT.pack(MAGIC, FORMAT_VERSION, len(state.window), state.height, len(state.accounts), extension)
        + b"".join(account.encode() for account in state.accounts)
        + encode_buckets(state.window)
        + b"".join(slot.encode() for slot in state.slots)
    )


def decode_checkpoint(encoded: bytes) -> AnyState:
    if decode_integer(encoded[8:12]) != FORMAT_VERSION:
        return version2.decode_checkpoint(encoded)
    reader = CheckpointReader(encoded)
    bucket_count, height, account_count, extension = reader.read_header(FORMAT_VERSION)
    reserved, slot_count, supply, floor_ms, seal_cursor, padding = HEADER_EXTENSION_LAYOUT.unpack(extension)
    if reserved != 0 or any(padding):
        raise InvalidInputError("checkpoint bytes 32 to 35 and 80 to 4095 are not all zero")
    if slot_count > MAX_HOLDS:
        raise InvalidInputError(f"checkpoint slot_count {slot_count} exceeds {MAX_HOLDS}")

    encoded_accounts = reader.read_bytes(ACCOUNT_LAYOUT.size * account_count)
    accounts = [Account.decode(record) for record in split_records(encoded_accounts, ACCOUNT_LAYOUT.size)]
    min_second = min(floor_ms // 1000, decode_second(seal_cursor))  # V42
    window = reader.read_buckets(bucket_count, min_second, MAX_U64, ID_HASH_SIZE)
    slots = [Slot(*fields) for fields in SLOT_LAYOUT.iter_unpack(reader.read_bytes(SLOT_LAYOUT.size * slot_count))]
    reader.check_end()

    state = State(height, accounts, window, floor_ms, seal_cursor, slots=slots)
    if supply != state.supply:  # V5
        raise InvalidInputError(f"checkpoint supply is {supply}, but its balances and holds sum to {state.supply}")
    state.check_certifiable()
    return state
