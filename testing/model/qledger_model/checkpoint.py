"""The checkpoint file (E18)."""

import struct

from .records import (
    ACCOUNT_LAYOUT,
    MAX_ACCOUNTS,
    MAX_HEIGHT,
    MAX_LIFETIME,
    TRANSACTION_HASH_SIZE,
    Account,
    InvalidInputError,
    split_records,
)
from .state import Bucket, State

MAGIC = b"QLEDGERC"
FORMAT_VERSION = 1
PADDING = bytes(4064)
HEADER_LAYOUT = struct.Struct("<8sIIQQ4064s")
BUCKET_HEADER_LAYOUT = struct.Struct("<QQ")


def encode_checkpoint(state: State) -> bytes:
    parts = [HEADER_LAYOUT.pack(MAGIC, FORMAT_VERSION, len(state.window), state.height, len(state.accounts), PADDING)]
    parts.extend(account.encode() for account in state.accounts)
    for expiry, bucket in sorted(state.window.items()):
        parts.append(BUCKET_HEADER_LAYOUT.pack(expiry, len(bucket)))
        parts.extend(bucket)
    return b"".join(parts)


def decode_checkpoint(encoded: bytes) -> State:
    offset = 0

    def read_bytes(size: int) -> bytes:
        nonlocal offset
        if offset + size > len(encoded):
            raise InvalidInputError(f"checkpoint has {len(encoded)} bytes, expected at least {offset + size}")
        offset += size
        return encoded[offset - size : offset]

    magic, version, bucket_count, height, account_count, padding = HEADER_LAYOUT.unpack(read_bytes(HEADER_LAYOUT.size))
    if magic != MAGIC:
        raise InvalidInputError(f"checkpoint magic is {magic!r}, expected {MAGIC!r}")
    if version != FORMAT_VERSION:
        raise InvalidInputError(f"checkpoint version is {version}, expected {FORMAT_VERSION}")
    if padding != PADDING:
        raise InvalidInputError("checkpoint bytes 32 to 4095 are not all zero")
    if height > MAX_HEIGHT:  # E1
        raise InvalidInputError(f"checkpoint height {height} exceeds {MAX_HEIGHT}")
    if not 1 <= account_count <= MAX_ACCOUNTS:  # E2
        raise InvalidInputError(f"checkpoint account_count {account_count} is outside 1..={MAX_ACCOUNTS}")
    encoded_accounts = read_bytes(ACCOUNT_LAYOUT.size * account_count)
    accounts = [Account(*fields) for fields in ACCOUNT_LAYOUT.iter_unpack(encoded_accounts)]

    window: dict[int, Bucket] = {}
    min_expiry, max_expiry = height + 1, height + MAX_LIFETIME  # E3
    for _ in range(bucket_count):
        expiry, hash_count = BUCKET_HEADER_LAYOUT.unpack(read_bytes(BUCKET_HEADER_LAYOUT.size))
        if not min_expiry <= expiry <= max_expiry:
            raise InvalidInputError(f"checkpoint bucket expiry {expiry} is outside {min_expiry}..={max_expiry}")
        if hash_count == 0:  # E3
            raise InvalidInputError(f"checkpoint bucket with expiry {expiry} has hash_count 0")
        window[expiry] = split_records(read_bytes(TRANSACTION_HASH_SIZE * hash_count), TRANSACTION_HASH_SIZE)
        min_expiry = expiry + 1
    if offset != len(encoded):
        raise InvalidInputError(f"checkpoint has {len(encoded)} bytes, expected {offset}")
    return State(height, accounts, window)
