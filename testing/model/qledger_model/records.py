"""Constants and fixed-size records: accounts (E2), bodies (E4), ids (E5), receipts (E12) and changes (E13)."""

import struct
from enum import IntEnum
from hashlib import sha256
from typing import NamedTuple

MAX_LIFETIME = 1024
MAX_BLOCK_TRANSACTIONS = 524_288
MAX_ACCOUNTS = 2**32 - 1
MAX_HEIGHT = 2**63 - 1
MAX_U64 = 2**64 - 1
NO_ACCOUNT = 0xFFFFFFFF
TRANSACTION_HASH_SIZE = 24
TRANSACTION_ID_SIZE = 32

ACCOUNT_LAYOUT = struct.Struct("<32sQQ")
BODY_LAYOUT = struct.Struct("<BBHIQQQ16s32s32s")
RECEIPT_LAYOUT = struct.Struct("<32s16sBB6xIIQQQQQ")
CHANGE_LAYOUT = struct.Struct("<I32sQQ")

TRANSFER = 1
OPEN_ACCOUNT = 2
ROTATE_KEY = 3


class InvalidInputError(ValueError):
    """Input that the specification defines as invalid or as a failure (X2)."""


class Status(IntEnum):
    """E9 and E10. The statuses from 10 begin with rule version 2 (V14, V17), and from 26 with version 4 (V58)."""

    SETTLED = 0
    UNKNOWN_SENDER = 1
    WRONG_KEY = 2
    DEADLINE_PASSED = 3
    UNKNOWN_RECIPIENT = 4
    SELF_TRANSFER = 5
    ZERO_AMOUNT = 6
    INSUFFICIENT_FUNDS = 7
    BALANCE_OVERFLOW = 8
    ACCOUNT_LIMIT = 9
    DUPLICATE = 10
    UNUSABLE_KEY = 11
    DEBITS_FROZEN = 12
    CREDITS_FROZEN = 13
    UNKNOWN_MEMBER = 14
    NOT_AUTHORIZED = 15
    ACCOUNT_QUOTA = 16
    HAS_MEMBER = 17
    NO_MEMBER = 18
    SUPPLY_OVERFLOW = 19
    UNKNOWN_HOLD = 20
    HOLD_EXPIRED = 21
    HOLD_EXISTS = 22
    HOLD_QUOTA = 23
    EXCEEDS_HOLD = 24
    GROUP_FAILED = 25
    RECORD_EXISTS = 26
    ASSET_MISMATCH = 27
    SENDER_NOT_ADMITTED = 28
    MEMBER_SUSPENDED = 29
    RECIPIENT_NOT_ADMITTED = 30
    UNKNOWN_ASSET = 31
    UNKNOWN_PAYMENT = 32
    RECORD_LIMIT = 33


class Account(NamedTuple):
    """E2."""

    key: bytes
    balance: int
    entry_count: int

    def encode(self) -> bytes:
        return ACCOUNT_LAYOUT.pack(*self)


class Body(NamedTuple):
    """E4. `sender` is the field `from`."""

    version: int
    kind: int
    reserved: int
    sender: int
    amount: int
    expiry_height: int
    deadline_ms: int
    reference: bytes
    key: bytes
    target: bytes

    @classmethod
    def decode(cls, encoded: bytes) -> "Body":
        return cls._make(BODY_LAYOUT.unpack(encoded))

    def encode(self) -> bytes:
        return BODY_LAYOUT.pack(*self)

    @property
    def recipient(self) -> int:
        """The field `to` of a transfer."""
        return int.from_bytes(self.target[:4], "little")

    def is_malformed(self) -> bool:
        return (
            self.version != 1
            or self.kind not in (TRANSFER, OPEN_ACCOUNT, ROTATE_KEY)
            or self.reserved != 0
            or (self.kind == TRANSFER and self.target[4:] != bytes(28))
            or (self.kind == ROTATE_KEY and self.amount != 0)
        )


class Receipt(NamedTuple):
    """E12."""

    transaction_id: bytes
    reference: bytes
    kind: int
    status: int
    sender: int
    recipient: int
    amount: int
    sender_balance: int
    sender_entry_count: int
    recipient_balance: int
    recipient_entry_count: int

    def encode(self) -> bytes:
        return RECEIPT_LAYOUT.pack(*self)


class Change(NamedTuple):
    """E13."""

    account_id: int
    account: Account

    def encode(self) -> bytes:
        return CHANGE_LAYOUT.pack(self.account_id, *self.account)


def encode_u64(value: int) -> bytes:
    return value.to_bytes(8, "little")


def encode_transfer_target(recipient: int) -> bytes:
    """E4."""
    return recipient.to_bytes(4, "little") + bytes(28)


def compute_transaction_hash(chain_id: bytes, encoded_body: bytes) -> bytes:
    """E5."""
    return sha256(b"\x08" + chain_id + encoded_body).digest()[:TRANSACTION_HASH_SIZE]


def encode_transaction_id(expiry_height: int, transaction_hash: bytes) -> bytes:
    """E5."""
    return expiry_height.to_bytes(8, "big") + transaction_hash


def decode_transaction_id(transaction_id: bytes) -> tuple[int, bytes]:
    """E5: return (expiry_height, transaction_hash)."""
    return int.from_bytes(transaction_id[:8], "big"), transaction_id[8:]


def split_records(encoded: bytes, record_size: int) -> list[bytes]:
    return [encoded[offset : offset + record_size] for offset in range(0, len(encoded), record_size)]
