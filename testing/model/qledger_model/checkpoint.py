"""The checkpoint file (E18)."""

import struct

from .containers import Bucket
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
from .state import State

MAGIC = b"QLEDGERC"
FORMAT_VERSION = 1
HEADER_LAYOUT = struct.Struct("<8sIIQQ4064s")
BUCKET_HEADER_LAYOUT = struct.Struct("<QQ")


def encode_buckets(buckets: dict[int, Bucket]) -> bytes:
    return b"".join(
        BUCKET_HEADER_LAYOUT.pack(key, len(bucket)) + b"".join(bucket) for key, bucket in sorted(buckets.items())
    )


def encode_checkpoint(state: State) -> bytes:
    header = HEADER_LAYOUT.pack(MAGIC, FORMAT_VERSION, len(state.window), state.height, len(state.accounts), b"")
    return header + b"".join(account.encode() for account in state.accounts) + encode_buckets(state.window)


class CheckpointReader:
    """Reads and validates the parts that all format versions have."""

    def __init__(self, encoded: bytes) -> None:
        self._encoded = encoded
        self._offset = 0

    def read_bytes(self, size: int) -> bytes:
        start, self._offset = self._offset, self._offset + size
        if self._offset > len(self._encoded):
            raise InvalidInputError(f"checkpoint has {len(self._encoded)} bytes, expected at least {self._offset}")
        return self._encoded[start : self._offset]

    def read_header(self, expected_version: int) -> tuple[int, int, int, bytes]:
        """Return (bucket_count, height, account_count, bytes 32 to 4,095)."""
        header = self.read_bytes(HEADER_LAYOUT.size)
        magic, version, bucket_count, height, account_count, remainder = HEADER_LAYOUT.unpack(header)
        if magic != MAGIC:
            raise InvalidInputError(f"checkpoint magic is {magic!r}, expected {MAGIC!r}")
        if version != expected_version:
            raise InvalidInputError(f"checkpoint version is {version}, expected {expected_version}")
        if height > MAX_HEIGHT:  # E1
            raise InvalidInputError(f"checkpoint height {height} exceeds {MAX_HEIGHT}")
        if not 1 <= account_count <= MAX_ACCOUNTS:  # E2
            raise InvalidInputError(f"checkpoint account_count {account_count} is outside 1..={MAX_ACCOUNTS}")
        return bucket_count, height, account_count, remainder

    def read_buckets(
        self, bucket_count: int, min_key: int, max_key: int, hash_size: int = TRANSACTION_HASH_SIZE
    ) -> dict[int, Bucket]:
        buckets = {}
        for _ in range(bucket_count):
            key, hash_count = BUCKET_HEADER_LAYOUT.unpack(self.read_bytes(BUCKET_HEADER_LAYOUT.size))
            if not min_key <= key <= max_key:
                raise InvalidInputError(f"checkpoint bucket key {key} is outside {min_key}..={max_key}")
            if hash_count == 0:  # E3
                raise InvalidInputError(f"checkpoint bucket with key {key} has hash_count 0")
            buckets[key] = split_records(self.read_bytes(hash_size * hash_count), hash_size)
            min_key = key + 1
        return buckets

    def check_end(self) -> None:
        if self._offset != len(self._encoded):
            raise InvalidInputError(f"checkpoint has {len(self._encoded)} bytes, expected {self._offset}")


def decode_checkpoint(encoded: bytes) -> State:
    reader = CheckpointReader(encoded)
    bucket_count, height, account_count, padding = reader.read_header(FORMAT_VERSION)
    if any(padding):
        raise InvalidInputError("checkpoint bytes 32 to 4095 are not all zero")
    encoded_accounts = reader.read_bytes(ACCOUNT_LAYOUT.size * account_count)
    accounts = [Account(*fields) for fields in ACCOUNT_LAYOUT.iter_unpack(encoded_accounts)]
    window = reader.read_buckets(bucket_count, height + 1, height + MAX_LIFETIME)  # E3
    reader.check_end()
    return State(height, accounts, window)
