"""The state (V1 to V6) and its root (V21)."""

from collections import Counter
from dataclasses import dataclass, field
from hashlib import sha256
from typing import Self

from .. import state as version1
from ..containers import Bucket, RecordList, Window
from ..records import MAX_U64, InvalidInputError, encode_u64
from .records import FREE_SLOT, MAX_MEMBERS, OPENED_BY_MEMBER, Account, Slot


class UnspecifiedInputError(InvalidInputError):
    """V25: input on which an executor may fail or compute any root."""


@dataclass
class State(version1.BaseState[Account]):
    """V1. Mutate all fields but `height` only through the methods, which maintain V5's values and the indexes."""

    payments_after: int = 0
    payments: dict[int, Bucket] = field(default_factory=dict)
    slots: list[Slot] = field(default_factory=list)

    def __post_init__(self) -> None:
        super().__post_init__()
        self._payments = Window(self.payments)
        self._slots = RecordList(self.slots)
        holds = self.list_holds()
        # V5
        self.supply = sum(account.balance for account in self.accounts) + sum(hold.amount for _, hold in holds)
        self.opened_counts = Counter(
            account.member for account in self.accounts if account.attributes & OPENED_BY_MEMBER
        )
        self.hold_counts = Counter(hold.member for _, hold in holds)
        # Indexes, which replace linear searches.
        self.consumed_hashes = {payment_hash for bucket in self.payments.values() for payment_hash in bucket}
        self.slot_indexes = {(hold.sender, hold.reference): index for index, hold in holds}
        self._is_slot_free = bytearray(slot == FREE_SLOT for slot in self.slots)

    def copy(self) -> Self:
        duplicate = super().copy()
        duplicate._payments, duplicate._slots = self._payments.copy(), self._slots.copy()
        duplicate.payments, duplicate.slots = duplicate._payments.buckets, duplicate._slots.records
        for name in ("opened_counts", "hold_counts", "consumed_hashes", "slot_indexes", "_is_slot_free"):
            setattr(duplicate, name, getattr(self, name).copy())
        return duplicate

    def write_account(self, account_id: int, account: Account) -> None:
        if account_id < len(self.accounts):
            previous = self.accounts[account_id]
            self.supply -= previous.balance
            if previous.attributes & OPENED_BY_MEMBER:
                self.opened_counts[previous.member] -= 1
        super().write_account(account_id, account)
        self.supply += account.balance
        if account.attributes & OPENED_BY_MEMBER:
            self.opened_counts[account.member] += 1

    def append_payment(self, height: int, payment_hash: bytes) -> None:
        self._payments.append_hash(height, payment_hash)
        self.consumed_hashes.add(payment_hash)

    def set_payments_after(self, payments_after: int) -> None:
        """Also remove the payment buckets whose key is at most `payments_after`."""
        self.payments_after = payments_after
        for key in [key for key in self.payments if key <= payments_after]:
            self.consumed_hashes.difference_update(self.payments[key])
            self._payments.remove_bucket(key)

    def list_holds(self) -> list[tuple[int, Slot]]:
        """Return (slot index, hold) for each slot that is not free."""
        return [(index, slot) for index, slot in enumerate(self.slots) if slot != FREE_SLOT]

    def find_free_slot(self) -> int:
        """V15: return the lowest index of a free slot, or else the slot count."""
        return self._is_slot_free.index(True) if True in self._is_slot_free else len(self.slots)

    def write_slot(self, index: int, slot: Slot) -> None:
        """Replace a slot, or append it if `index` equals the slot count."""
        if index == len(self.slots):
            self._is_slot_free.append(True)
        elif (previous := self.slots[index]) != FREE_SLOT:
            self.supply -= previous.amount
            self.hold_counts[previous.member] -= 1
            # V23: an earlier hold change may already have stored this hold in a lower slot.
            if self.slot_indexes.get((previous.sender, previous.reference)) == index:
                del self.slot_indexes[previous.sender, previous.reference]
        self._slots.write_record(index, slot)
        self._is_slot_free[index] = slot == FREE_SLOT
        if slot != FREE_SLOT:
            self.supply += slot.amount
            self.hold_counts[slot.member] += 1
            self.slot_indexes[slot.sender, slot.reference] = index

    def check_supply(self) -> None:
        """V5."""
        if self.supply > MAX_U64:
            raise InvalidInputError(f"supply {self.supply} exceeds {MAX_U64}")

    def check_certifiable(self) -> None:
        """V25."""
        if len(self.consumed_hashes) != sum(map(len, self.payments.values())):
            raise UnspecifiedInputError("the payment window repeats a payment hash")
        holds = self.list_holds()
        if len({(hold.sender, hold.reference) for _, hold in holds}) != len(holds):
            raise UnspecifiedInputError("two holds have the same from and reference")
        for index, hold in holds:
            if (
                hold.amount == 0
                or hold.member > MAX_MEMBERS
                or any(hold.padding)
                or max(hold.sender, hold.recipient) >= len(self.accounts)
                or hold.sender == hold.recipient
            ):
                raise UnspecifiedInputError(f"slot {index} violates V25: {hold}")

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
