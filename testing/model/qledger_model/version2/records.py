"""Constants and fixed-size records: accounts (V2), slots (V4), bodies (V7 to V9), settings (V10) and outputs (V19)."""

import struct
from collections.abc import Iterable
from enum import IntEnum
from hashlib import sha256
from typing import NamedTuple, Self

from .. import records as version1
from ..records import BODY_LAYOUT, NO_ACCOUNT

LIFETIME_LIMIT = 65_535
MAX_BLOCK_TRANSACTIONS = 245_760
MAX_BLOCK_EXPIRIES = 32_768
MAX_GROUP_LEGS = 4096
MAX_MEMBERS = 4095
MAX_HOLDS = 2**24
MAX_U32 = 2**32 - 1
MAX_ENTRY_COUNT = 2**48 - 1

# V2: the bits of `attributes`.
MEMBER_MASK = 2**12 - 1
DEBITS_FROZEN = 1 << 12
CREDITS_FROZEN = 1 << 13
OPENED_BY_MEMBER = 1 << 14
ADMITTED = 1 << 15

SLOT_LAYOUT = struct.Struct("<II16sQQH6s")
HOLD_CHANGE_SIZE = 52
PAYMENT_SIZE = 32
RECEIPT_LAYOUT = struct.Struct("<32s16sBBBxHBxIIQQQQQ")
SUMMARY_LAYOUT = struct.Struct("<16sQQ")


class Kind(IntEnum):
    """V7."""

    TRANSFER = 1
    OPEN_ACCOUNT = 2
    ROTATE_KEY = 3
    CANCEL = 4
    OPEN_MEMBER_ACCOUNT = 5
    JOIN_MEMBER = 6
    FREEZE = 7
    REPLACE_KEY = 8
    FUND = 9
    DEFUND = 10
    HOLD = 11
    POST = 12
    VOID = 13
    LEG = 14


RELEASE_KIND = 15  # V19: only receipts have it.


class ReleaseCause(IntEnum):
    """V11 and V15."""

    POSTED = 1
    VOIDED = 2
    EXPIRED = 3


AMOUNTS = range(2**64)
MEMBER_IDS = range(1, MAX_MEMBERS + 1)

# V7, by kind: the range of `value`, and the size of `target` without its padding.
BODY_FORMS: dict[int, tuple[range, int]] = {
    Kind.TRANSFER: (AMOUNTS, 4),
    Kind.OPEN_ACCOUNT: (AMOUNTS, 32),
    Kind.ROTATE_KEY: (range(1), 32),
    Kind.CANCEL: (range(1), 0),
    Kind.OPEN_MEMBER_ACCOUNT: (MEMBER_IDS, 32),
    Kind.JOIN_MEMBER: (MEMBER_IDS, 0),
    Kind.FREEZE: (range(4), 4),
    Kind.REPLACE_KEY: (range(2**32), 32),
    Kind.FUND: (AMOUNTS, 4),
    Kind.DEFUND: (AMOUNTS, 4),
    Kind.HOLD: (AMOUNTS, 12),
    Kind.POST: (AMOUNTS, 16),
    Kind.VOID: (range(1), 16),
    Kind.LEG: (AMOUNTS, 32),
}
# V29, by the `value` of a freeze: the bits of `attributes` that it clears, and those that it sets.
FREEZE_EFFECTS = {
    0: (DEBITS_FROZEN | CREDITS_FROZEN, 0),
    1: (CREDITS_FROZEN, DEBITS_FROZEN),
    2: (DEBITS_FROZEN, CREDITS_FROZEN),
    3: (0, DEBITS_FROZEN | CREDITS_FROZEN),
    4: (CREDITS_FROZEN, 0),
    6: (0, CREDITS_FROZEN),
    8: (DEBITS_FROZEN, 0),
    9: (0, DEBITS_FROZEN),
}
KINDS_WITH_TO_IN_TARGET = (Kind.TRANSFER, Kind.FREEZE, Kind.FUND, Kind.DEFUND, Kind.HOLD, Kind.LEG)
KINDS_WITH_DETAIL = (Kind.OPEN_MEMBER_ACCOUNT, Kind.JOIN_MEMBER, Kind.FREEZE)


def encode_u32(value: int) -> bytes:
    return value.to_bytes(4, "little")


def decode_integer(encoded: bytes) -> int:
    return int.from_bytes(encoded, "little")


class Account(NamedTuple):
    """V2."""

    key: bytes
    balance: int
    entry_count: int = 0
    attributes: int = 0

    @classmethod
    def decode(cls, encoded: bytes) -> "Account":
        return cls(encoded[:32], *map(decode_integer, (encoded[32:40], encoded[40:46], encoded[46:48])))

    def encode(self) -> bytes:
        return struct.pack("<32sQ6sH", self.key, self.balance, self.entry_count.to_bytes(6, "little"), self.attributes)

    @property
    def member(self) -> int:
        return self.attributes & MEMBER_MASK

    @property
    def hold_pool(self) -> int:
        return self.member if self.attributes & ADMITTED else 0


class Slot(NamedTuple):
    """V4: a hold, or FREE_SLOT. `sender` and `recipient` are the fields `from` and `to`."""

    sender: int
    recipient: int
    reference: bytes
    amount: int
    expires_ms: int = 0
    member: int = 0
    padding: bytes = bytes(6)

    @classmethod
    def decode(cls, encoded: bytes) -> "Slot":
        return cls._make(SLOT_LAYOUT.unpack(encoded))

    def encode(self) -> bytes:
        return SLOT_LAYOUT.pack(*self)


FREE_SLOT = Slot.decode(bytes(SLOT_LAYOUT.size))


def is_expired(expires_ms: int, time_ms: int) -> bool:
    """V4."""
    return expires_ms != 0 and time_ms > expires_ms


class Body(NamedTuple):
    """V7: a body of either version. `sender` is the field `from`."""

    version: int
    kind: int
    lifetime: int
    sender: int
    value: int
    expiry_height: int
    deadline_ms: int
    reference: bytes
    key: bytes
    target: bytes

    @classmethod
    def decode(cls, encoded: bytes) -> Self:
        return cls._make(BODY_LAYOUT.unpack(encoded))

    def encode(self) -> bytes:
        return BODY_LAYOUT.pack(*self)

    @property
    def is_unique(self) -> bool:
        return self.version == 2

    @property
    def unused_through(self) -> int:
        return self.expiry_height - self.lifetime

    @property
    def amount(self) -> int:
        """0 for a kind whose `value` is no amount."""
        value_range, _ = BODY_FORMS[self.kind]
        return self.value if value_range is AMOUNTS else 0

    @property
    def recipient(self) -> int:
        """The field `to`, or NO_ACCOUNT for a kind without it."""
        if self.kind in KINDS_WITH_TO_IN_TARGET:
            return decode_integer(self.target[:4])
        return self.value if self.kind == Kind.REPLACE_KEY else NO_ACCOUNT

    @property
    def member(self) -> int:
        """Of an open member account or a join member."""
        return self.value % 2**16

    @property
    def expires_ms(self) -> int:
        return decode_integer(self.target[4:12])

    @property
    def hold_reference(self) -> bytes:
        return self.target[:16]

    @property
    def leg_index(self) -> int:
        return decode_integer(self.target[4:6])

    @property
    def leg_count(self) -> int:
        return decode_integer(self.target[6:8])

    @property
    def group_hash(self) -> bytes:
        return self.target[8:]

    def is_malformed(self, rule_version: int = 2) -> bool:
        if self.version == 1:
            return version1.Body._make(self).is_malformed()  # E4
        if self.version != 2 or not 1 <= self.lifetime <= self.expiry_height:
            return True
        return self.has_malformed_action(rule_version)

    def has_malformed_action(self, rule_version: int) -> bool:
        """V7 and V29, for `kind`, `value` and `target`."""
        if self.kind not in BODY_FORMS:
            return True
        value_range, target_size = BODY_FORMS[self.kind]
        if self.kind == Kind.FREEZE and rule_version >= 3:
            is_value_allowed = self.value in FREEZE_EFFECTS  # V29
        else:
            is_value_allowed = value_range.start <= self.value < value_range.stop
        return (
            not is_value_allowed
            or any(self.target[target_size:])
            or (self.kind == Kind.LEG and not self.leg_index < self.leg_count <= MAX_GROUP_LEGS)
        )


def compute_payment_hash(sender: int, reference: bytes) -> bytes:
    """V8."""
    return sha256(b"\x0b" + encode_u32(sender) + reference).digest()[:24]


def compute_group_hash(legs: Iterable[Body]) -> bytes:
    """V9."""
    return sha256(b"\x20" + b"".join(leg.encode()[:88] for leg in legs)).digest()[:24]


class Member(NamedTuple):
    """V10."""

    account: int
    account_quota: int


class Settings(NamedTuple):
    """V10."""

    max_lifetime: int
    hold_quota: int = 0
    issuer: int = NO_ACCOUNT
    members: tuple[Member, ...] = ()
    rule_version: int = 2  # The type of the request selects it (X10).

    def has_member(self, member_id: int) -> bool:
        return 1 <= member_id <= len(self.members)

    def get_member(self, member_id: int) -> Member:
        assert self.has_member(member_id)
        return self.members[member_id - 1]

    def is_member_account(self, member_id: int, account_id: int) -> bool:
        return self.has_member(member_id) and self.get_member(member_id).account == account_id


class Receipt(NamedTuple):
    """V19."""

    transaction_id: bytes
    reference: bytes
    kind: int
    status: int
    is_unique: int
    detail: int
    sender: int
    recipient: int
    amount: int
    sender_balance: int = 0
    sender_entry_count: int = 0
    recipient_balance: int = 0
    recipient_entry_count: int = 0
    asset: int = 0  # V61

    @classmethod
    def decode(cls, encoded: bytes) -> "Receipt":
        fields = RECEIPT_LAYOUT.unpack(encoded)
        return cls._make((*fields[:6], *fields[7:], fields[6]))

    def encode(self) -> bytes:
        return RECEIPT_LAYOUT.pack(*self[:6], self.asset, *self[6:-1])


class Change(NamedTuple):
    """E13."""

    account_id: int
    account: Account

    @classmethod
    def decode(cls, encoded: bytes) -> "Change":
        return cls(decode_integer(encoded[:4]), Account.decode(encoded[4:]))

    def encode(self) -> bytes:
        return encode_u32(self.account_id) + self.account.encode()


class HoldChange(NamedTuple):
    """V20."""

    slot_index: int
    slot: Slot

    @classmethod
    def decode(cls, encoded: bytes) -> "HoldChange":
        return cls(decode_integer(encoded[:4]), Slot.decode(encoded[4:]))

    def encode(self) -> bytes:
        return encode_u32(self.slot_index) + self.slot.encode()


class Summary(NamedTuple):
    """V20."""

    salt: bytes
    supply: int
    payments_after: int

    def encode(self) -> bytes:
        return SUMMARY_LAYOUT.pack(*self)


class Payment(NamedTuple):
    """V23."""

    height: int
    payment_hash: bytes

    @classmethod
    def decode(cls, encoded: bytes) -> "Payment":
        return cls(int.from_bytes(encoded[:8], "big"), encoded[8:])

    def encode(self) -> bytes:
        return self.height.to_bytes(8, "big") + self.payment_hash
