"""The fields of accounts (V52) and the slots (V53, V54) that assets and credit limits add."""

import struct
from typing import NamedTuple

from ..version2.records import Account, Slot, is_expired

MAX_ASSETS = 32
MAX_CREDIT_RECORDS = 65_536

# V52: the parts of the 48 bits in `Account.entry_count`.
ASSET_SHIFT = 42
MAX_ENTRY_COUNT = (1 << ASSET_SHIFT) - 1
HAS_CREDIT = 1 << 47

# V54: the values of `Slot.member`.
CREDIT_RECORD_TYPE = 0x8000
SUPPLY_RECORD_TYPE = 0x8001
AMOUNTS_LAYOUT = struct.Struct("<QQ")


def get_entry_count(account: Account) -> int:
    return account.entry_count & MAX_ENTRY_COUNT


def get_asset(account: Account) -> int:
    return (account.entry_count >> ASSET_SHIFT) % MAX_ASSETS


def has_credit(account: Account) -> bool:
    return account.entry_count & HAS_CREDIT != 0


def replace_asset(account: Account, asset: int) -> Account:
    """Also clear `has_credit`."""
    return account._replace(entry_count=get_entry_count(account) | asset << ASSET_SHIFT)


def replace_credit_flag(account: Account, is_set: bool) -> Account:
    return account._replace(entry_count=account.entry_count & ~HAS_CREDIT | (HAS_CREDIT if is_set else 0))


def replace_hold_asset(hold: Slot, asset: int) -> Slot:
    return hold._replace(padding=bytes([asset]) + bytes(5))


class CreditRecord(NamedTuple):
    """V54."""

    account_id: int
    granted: int
    limit: int
    expires_ms: int = 0

    @classmethod
    def from_slot(cls, slot: Slot) -> "CreditRecord":
        granted, limit = AMOUNTS_LAYOUT.unpack(slot.reference)
        return cls(slot.sender, granted, limit, slot.expires_ms)

    def build_slot(self) -> Slot:
        amounts = AMOUNTS_LAYOUT.pack(self.granted, self.limit)
        return Slot(self.account_id, 0, amounts, 0, self.expires_ms, CREDIT_RECORD_TYPE)

    def compute_locked_amount(self, time_ms: int) -> int:
        """V55."""
        return self.granted if is_expired(self.expires_ms, time_ms) else self.granted - self.limit


def build_supply_record(asset: int, supply: int) -> Slot:
    """V54."""
    return Slot(asset, 0, AMOUNTS_LAYOUT.pack(supply, 0), 0, 0, SUPPLY_RECORD_TYPE)


def is_banking_record(slot: Slot) -> bool:
    return slot.member in (CREDIT_RECORD_TYPE, SUPPLY_RECORD_TYPE)
