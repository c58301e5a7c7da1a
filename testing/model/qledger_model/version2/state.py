"""The state (V1 to V6) and its root (V21)."""

from collections import Counter
from dataclasses import dataclass, field
from hashlib import sha256
from typing import Self

from .. import state as version1
from ..containers import Bucket, RecordList, Window
from ..records import MAX_U64, InvalidInputError, encode_u64
from .records import FREE_SLOT, MAX_MEMBERS, OPENED_BY_MEMBER, Account, Slot

# The index of a slot, by its `from` and `reference`.
SlotIndexes = dict[tuple[int, bytes], int]


class UnspecifiedInputError(InvalidInputError):
    """V25, V50: input on which an executor may fail or compute any root."""


@dataclass
class LedgerState(version1.BaseState[Account]):
    """The parts that versions 2 and 4 share. Mutate them only through the methods, which maintain V5's values."""

    slots: list[Slot] = field(default_factory=list, kw_only=True)

    def __post_init__(self) -> None:
        super().__post_init__()
        self._slots = RecordList(self.slots)
        # V5
        self.supplies: Counter[int] = Counter()  # By asset.
        for account in self.accounts:
            self.supplies[self._get_asset(account)] += account.balance
        self.opened_counts = Counter(
            account.member for account in self.accounts if account.attributes & OPENED_BY_MEMBER
        )
        self.hold_counts: Counter[int] = Counter()
        # Indexes, which replace linear searches.
        self.slot_indexes: SlotIndexes = {}
        self._is_slot_free = bytearray(slot == FREE_SLOT for slot in self.slots)
        for index, slot in self.list_occupied_slots():
            self._register_slot(index, slot)

    def copy(self) -> Self:
        duplicate = super().copy()
        duplicate._slots = self._slots.copy()
        duplicate.slots = duplicate._slots.records
        for name in ("supplies", "opened_counts", "hold_counts", "slot_indexes", "_is_slot_free"):
            setattr(duplicate, name, getattr(self, name).copy())
        return duplicate

    @property
    def supply(self) -> int:
        """V5, V53: that of asset 0."""
        return self.supplies[0]

    def _get_asset(self, account: Account) -> int:
        return 0

    def _get_hold_asset(self, slot: Slot) -> int:
        return 0

    def write_account(self, account_id: int, account: Account) -> None:
        if account_id < len(self.accounts):
            previous = self.accounts[account_id]
            self.supplies[self._get_asset(previous)] -= previous.balance
            if previous.attributes & OPENED_BY_MEMBER:
                self.opened_counts[previous.member] -= 1
        super().write_account(account_id, account)
        self.supplies[self._get_asset(account)] += account.balance
        if account.attributes & OPENED_BY_MEMBER:
            self.opened_counts[account.member] += 1

    def list_occupied_slots(self) -> list[tuple[int, Slot]]:
        """Return (slot index, slot) for each slot that is not free."""
        return [(index, slot) for index, slot in enumerate(self.slots) if slot != FREE_SLOT]

    def list_referenced_slots(self) -> list[tuple[int, Slot]]:
        """Return (slot index, slot) for each hold and batch record (V34)."""
        return self.list_occupied_slots()

    def list_holds(self) -> list[tuple[int, Slot]]:
        """Return (slot index, hold) for each hold. A batch record (V34) is none."""
        return [(index, slot) for index, slot in enumerate(self.slots) if slot.amount > 0]

    def count_occupied_slots(self) -> int:
        return len(self.slots) - self._is_slot_free.count(True)

    def find_free_slot(self) -> int:
        """V15: return the lowest index of a free slot, or else the slot count."""
        return self._is_slot_free.index(True) if True in self._is_slot_free else len(self.slots)

    def write_slot(self, index: int, slot: Slot) -> None:
        """Replace a slot, or append it if `index` equals the slot count."""
        if index == len(self.slots):
            self._is_slot_free.append(True)
        elif (previous := self.slots[index]) != FREE_SLOT:
            self._unregister_slot(index, previous)
        self._slots.write_record(index, slot)
        self._is_slot_free[index] = slot == FREE_SLOT
        if slot != FREE_SLOT:
            self._register_slot(index, slot)

    def _register_slot(self, index: int, slot: Slot) -> None:
        slot_indexes, counts = self._select_slot_tables(slot)
        self.supplies[self._get_hold_asset(slot)] += slot.amount
        counts[slot.member] += 1
        slot_indexes[slot.sender, slot.reference] = index

    def _unregister_slot(self, index: int, slot: Slot) -> None:
        slot_indexes, counts = self._select_slot_tables(slot)
        self.supplies[self._get_hold_asset(slot)] -= slot.amount
        counts[slot.member] -= 1
        # V23: an earlier hold change may already have stored this hold in a lower slot.
        if slot_indexes.get((slot.sender, slot.reference)) == index:
            del slot_indexes[slot.sender, slot.reference]

    def _select_slot_tables(self, slot: Slot) -> tuple[SlotIndexes, Counter[int]]:
        """Return the index and the counts by pool that include `slot`."""
        return self.slot_indexes, self.hold_counts

    def check_supply(self) -> None:
        """V5."""
        if self.supply > MAX_U64:
            raise InvalidInputError(f"supply {self.supply} exceeds {MAX_U64}")

    def check_slots(self) -> None:
        """V25."""
        slots = self.list_referenced_slots()
        if len({(slot.sender, slot.reference) for _, slot in slots}) != len(slots):
            raise UnspecifiedInputError("two slots have the same from and reference")
        for index, slot in slots:
            if slot.member > MAX_MEMBERS or slot.sender >= len(self.accounts) or not self._has_valid_content(slot):
                raise UnspecifiedInputError(f"slot {index} violates V25: {slot}")

    def _has_valid_content(self, slot: Slot) -> bool:
        return slot.amount > 0 and not any(slot.padding) and slot.sender != slot.recipient < len(self.accounts)


@dataclass
class State(LedgerState):
    """V1. Mutate all fields but `height` only through the methods."""

    payments_after: int = 0
    payments: dict[int, Bucket] = field(default_factory=dict)

    def __post_init__(self) -> None:
        super().__post_init__()
        self._payments = Window(self.payments)
        self.consumed_hashes = {payment_hash for bucket in self.payments.values() for payment_hash in bucket}

    def copy(self) -> Self:
        duplicate = super().copy()
        duplicate._payments, duplicate.consumed_hashes = self._payments.copy(), self.consumed_hashes.copy()
        duplicate.payments = duplicate._payments.buckets
        return duplicate

    def append_payment(self, height: int, payment_hash: bytes) -> None:
        self._payments.append_hash(height, payment_hash)
        self.consumed_hashes.add(payment_hash)

    def set_payments_after(self, payments_after: int) -> None:
        """Also remove the payment buckets whose key is at most `payments_after`."""
        self.payments_after = payments_after
        for key in [key for key in self.payments if key <= payments_after]:
            self.consumed_hashes.difference_update(self.payments[key])
            self._payments.remove_bucket(key)

    def check_certifiable(self) -> None:
        """V25."""
        if len(self.consumed_hashes) != sum(map(len, self.payments.values())):
            raise UnspecifiedInputError("the payment window repeats a payment hash")
        self.check_slots()

    def compute_root(self) -> bytes:
        """V21: state_root."""
        roots = self._window.compute_root() + self._payments.compute_root() + self._slots.compute_root(0x0C)
        auxiliary_root = sha256(b"\x0a" + roots + encode_u64(self.supply) + encode_u64(self.payments_after)).digest()
        return sha256(b"\x05" + encode_u64(self.height) + self.compute_accounts_root() + auxiliary_root).digest()


AnyState = version1.State | State


def upgrade_state(state: AnyState) -> State:
    """V6. Return a state of version 2 that shares nothing with `state`, which may already have that version."""
    if isinstance(state, State):
        return state.copy()
    accounts = [Account.decode(account.encode()) for account in state.accounts]
    upgraded = State(state.height, accounts, state.copy().window)
    upgraded.check_supply()
    return upgraded
