"""The state (V31 to V34, V52 to V54), its root (V47), and the upgrade that blocks and write sets share (V48)."""

from collections import Counter
from dataclasses import dataclass
from hashlib import sha256
from typing import Self

from ..records import MAX_U64, encode_u64
from ..version2 import state as version2
from ..version2.records import Account, Slot
from ..version2.state import LedgerState, SlotIndexes, UnspecifiedInputError
from .banking import (
    CREDIT_RECORD_TYPE,
    MAX_ASSETS,
    MAX_CREDIT_RECORDS,
    CreditRecord,
    build_supply_record,
    get_asset,
    has_credit,
    is_banking_record,
    replace_hold_asset,
)
from .records import ID_HASH_SIZE, KEY_SIZE, MAX_FLOOR_MS, MAX_SECOND, decode_second, encode_key, is_batch_record


@dataclass
class State(LedgerState):
    """V31. `window` maps a second to its id hashes. Mutate the containers only through the methods."""

    floor_ms: int = 0
    seal_cursor: bytes = bytes(KEY_SIZE)

    def __post_init__(self) -> None:
        # The base class registers the slots, so these tables must exist first.
        self.record_counts: Counter[int] = Counter()
        self.record_indexes: SlotIndexes = {}
        # The slot indexes of V54's records, by account id and by asset.
        self.credit_indexes: dict[int, int] = {}
        self.supply_indexes: dict[int, int] = {}
        super().__post_init__()
        # The number of occurrences of each id hash in the window.
        self.hash_counts = Counter(id_hash for bucket in self.window.values() for id_hash in bucket)

    def copy(self) -> Self:
        duplicate = super().copy()
        for name in ("record_counts", "record_indexes", "credit_indexes", "supply_indexes", "hash_counts"):
            setattr(duplicate, name, getattr(self, name).copy())
        return duplicate

    @property
    def floor_second(self) -> int:
        """V32: the lowest second whose bucket is open."""
        return self.floor_ms // 1000

    @property
    def min_retained_second(self) -> int:
        """V42: the lowest second whose bucket stays."""
        return min(self.floor_second, decode_second(self.seal_cursor))

    def contains_key(self, key: bytes) -> bool:
        return self.contains_hash(decode_second(key), key[8:])

    def append_key(self, key: bytes) -> None:
        self.append_hash(decode_second(key), key[8:])
        self.hash_counts[key[8:]] += 1

    def remove_sealed_buckets(self) -> None:
        """V42."""
        min_second = self.min_retained_second
        for second in [second for second in self.window if second < min_second]:
            for id_hash in self.window[second]:
                self.hash_counts[id_hash] -= 1
                if self.hash_counts[id_hash] == 0:
                    del self.hash_counts[id_hash]
            self.remove_bucket(second)

    def get_credit(self, account_id: int) -> CreditRecord:
        """Without a credit record, `granted` and `limit` are 0."""
        index = self.credit_indexes.get(account_id)
        return CreditRecord(account_id, 0, 0) if index is None else CreditRecord.from_slot(self.slots[index])

    def list_referenced_slots(self) -> list[tuple[int, Slot]]:
        return [(index, slot) for index, slot in self.list_occupied_slots() if not is_banking_record(slot)]

    def _get_asset(self, account: Account) -> int:
        return get_asset(account)

    def _get_hold_asset(self, slot: Slot) -> int:
        return slot.padding[0]

    def _select_banking_indexes(self, slot: Slot) -> dict[int, int]:
        return self.credit_indexes if slot.member == CREDIT_RECORD_TYPE else self.supply_indexes

    def _register_slot(self, index: int, slot: Slot) -> None:
        if is_banking_record(slot):
            self._select_banking_indexes(slot)[slot.sender] = index
        else:
            super()._register_slot(index, slot)

    def _unregister_slot(self, index: int, slot: Slot) -> None:
        if not is_banking_record(slot):
            super()._unregister_slot(index, slot)
        elif (indexes := self._select_banking_indexes(slot)).get(slot.sender) == index:
            del indexes[slot.sender]

    def _select_slot_tables(self, slot: Slot) -> tuple[SlotIndexes, Counter[int]]:
        if is_batch_record(slot):
            return self.record_indexes, self.record_counts
        return super()._select_slot_tables(slot)

    def _has_valid_content(self, slot: Slot) -> bool:
        if is_batch_record(slot):
            return slot.expires_ms != 0
        return super()._has_valid_content(slot._replace(padding=bytes(6))) and all(
            slot == replace_hold_asset(slot, get_asset(self.accounts[account_id]))
            for account_id in (slot.sender, slot.recipient)
        )

    def check_banking_data(self) -> None:
        """V62."""
        credit_ids = [account_id for account_id, account in enumerate(self.accounts) if has_credit(account)]
        credits = list(map(self.get_credit, credit_ids))
        assets = [asset for asset in range(1, MAX_ASSETS) if self.supplies[asset] or asset in self.supply_indexes]
        if any(self.supplies[asset] > MAX_U64 for asset in assets):
            raise UnspecifiedInputError(f"a supply exceeds {MAX_U64}")
        if len(credits) > MAX_CREDIT_RECORDS or any(credit.granted < max(1, credit.limit) for credit in credits):
            raise UnspecifiedInputError("the credit records violate V54")
        expected = [credit.build_slot() for credit in credits]
        expected += [build_supply_record(asset, self.supplies[asset]) for asset in assets]
        if sorted(filter(is_banking_record, self.slots)) != sorted(expected):
            raise UnspecifiedInputError("the credit or supply records do not match the accounts")

    def check_certifiable(self) -> None:
        """V50."""
        cursor_second = decode_second(self.seal_cursor)
        if (max_second := max([cursor_second, *self.window])) > MAX_SECOND or self.floor_ms > MAX_FLOOR_MS:
            raise UnspecifiedInputError(f"second {max_second} or floor_ms {self.floor_ms} is out of range")
        if self.seal_cursor != encode_key(cursor_second) and cursor_second >= self.floor_second:
            raise UnspecifiedInputError(f"seal_cursor is inside the open second {cursor_second}")
        for second, bucket in self.window.items():
            if second >= cursor_second and len(set(bucket)) != len(bucket):
                raise UnspecifiedInputError(f"the bucket of second {second} repeats an id hash")
        self.check_slots()
        self.check_banking_data()

    def compute_root(self) -> bytes:
        """V47: state_root."""
        roots = self._window.compute_root() + self._slots.compute_root(0x0C)
        scalars = encode_u64(self.supply) + encode_u64(self.floor_ms) + self.seal_cursor
        auxiliary_root = sha256(b"\x40" + roots + scalars).digest()
        return sha256(b"\x05" + encode_u64(self.height) + self.compute_accounts_root() + auxiliary_root).digest()


AnyState = version2.AnyState | State


def upgrade_state(state: version2.AnyState, carry_second: int) -> State:
    """V48, step 1. Return a state whose floor and cursor are zero, and that shares nothing with `state`."""
    earlier = version2.upgrade_state(state)
    carried = [payment_hash[:ID_HASH_SIZE] for _, bucket in sorted(earlier.payments.items()) for payment_hash in bucket]
    upgraded = State(earlier.height, earlier.accounts, {carry_second: carried} if carried else {}, slots=earlier.slots)
    upgraded.check_slots()
    upgraded.check_banking_data()
    return upgraded
