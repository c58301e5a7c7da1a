"""Constants and records: keys (V32, V33), batch records (V34), bodies (V36, V57), settings, the summary."""

import struct
from typing import NamedTuple, Self

from ..records import NO_ACCOUNT
from ..version2 import records as version2
from ..version2.records import FREE_SLOT, MEMBER_IDS, Kind, Member, Slot, compute_payment_hash, decode_integer
from .banking import MAX_ASSETS, is_banking_record

RULE_VERSION = 4
MAX_CLOCK_SKEW_MS = 60_000
UPGRADE_PAUSE_MS = 5000
MAX_OPEN_BUCKETS = 65_536
MAX_BLOCK_SEALED_KEYS = 262_144
RECORD_RETENTION_MS = 34_560_000_000
MAX_TIME_MS = 2**63 - 1
# V50
MAX_SECOND = 2**54 - 1
MAX_FLOOR_MS = 2**63 + 2**20 - 1

ID_HASH_SIZE = 16
KEY_SIZE = 24
# V36, V57: the new kinds.
RECORD_BATCH = 16
SET_CREDIT = 17
ISSUER_KINDS = (Kind.FUND, Kind.DEFUND, SET_CREDIT)
RETURN_INDEX_BITS = 20
RECORD_TARGET_SIZE = 26
SUMMARY_LAYOUT = struct.Struct("<16sQQ24s24s")


def compute_id_hash(sender: int, reference: bytes) -> bytes:
    """V32."""
    return compute_payment_hash(sender, reference)[:ID_HASH_SIZE]


def encode_key(second: int, id_hash: bytes = bytes(ID_HASH_SIZE)) -> bytes:
    """V33. Without `id_hash`, the result is `first_key(second)`."""
    return second.to_bytes(8, "big") + id_hash


def decode_second(key: bytes) -> int:
    return int.from_bytes(key[:8], "big")


def compute_order_key(sender: int, reference: bytes, created_ms: int) -> bytes:
    """O1."""
    return encode_key(created_ms // 1000, compute_id_hash(sender, reference))


def build_batch_record(sender: int, record_id: bytes, digest: bytes, created_ms: int, member: int = 0) -> Slot:
    """V34. The 10-byte `digest` occupies a hold's `to` and its padding."""
    return Slot(sender, decode_integer(digest[:4]), record_id, 0, created_ms + RECORD_RETENTION_MS, member, digest[4:])


def is_batch_record(slot: Slot) -> bool:
    return slot.amount == 0 and slot != FREE_SLOT and not is_banking_record(slot)


class Body(version2.Body):
    """V36. The inherited field `lifetime` is bytes 2 and 3, and `expiry_height` is `created_ms`."""

    __slots__ = ()

    @property
    def created_ms(self) -> int:
        return self.expiry_height

    def replace_creation_time(self, created_ms: int) -> Self:
        return self._replace(expiry_height=created_ms)

    @property
    def order_key(self) -> bytes:
        return compute_order_key(self.sender, self.reference, self.created_ms)

    @property
    def amount(self) -> int:
        return 0 if self.kind in (RECORD_BATCH, SET_CREDIT) else super().amount

    @property
    def recipient(self) -> int:
        return decode_integer(self.target[:4]) if self.kind == SET_CREDIT else super().recipient

    @property
    def is_net(self) -> int:
        return self.lifetime

    @property
    def returns(self) -> int:
        return decode_integer(self.target[4:12])

    @property
    def message_hash(self) -> bytes:
        return self.target[12:]

    @property
    def asset(self) -> int:
        """Of an open member account."""
        return self.value >> 16

    def is_malformed(self, rule_version: int = RULE_VERSION) -> bool:
        if self.version != RULE_VERSION or self.lifetime > (1 if self.kind == Kind.LEG else 0):
            return True
        if self.kind == RECORD_BATCH:
            return self.value != 0 or any(self.target[RECORD_TARGET_SIZE:])
        if self.kind == SET_CREDIT:
            return any(self.target[12:])
        if self.kind == Kind.OPEN_MEMBER_ACCOUNT:
            return self.member not in MEMBER_IDS or self.asset >= MAX_ASSETS
        return self.kind not in (Kind.TRANSFER, Kind.HOLD) and self.has_malformed_action(RULE_VERSION)


class Settings(NamedTuple):
    """V38, V56."""

    lifetime_ms: int
    max_floor_step_ms: int
    window_limit: int
    hold_quota: int = 0
    issuers: tuple[int, ...] = (NO_ACCOUNT,)
    members: tuple[Member, ...] = ()
    is_perimeter_closed: int = 0

    def convert_to_version2(self) -> version2.Settings:
        """Return the settings of V10 that remain. No rule of version 4 reads `max_lifetime`."""
        return version2.Settings(1, self.hold_quota, self.issuers[0], self.members, RULE_VERSION)


class Summary(NamedTuple):
    """V46."""

    salt: bytes
    supply: int
    floor_ms: int
    seal_start: bytes
    seal_end: bytes

    def encode(self) -> bytes:
        return SUMMARY_LAYOUT.pack(*self)
