"""The checks that reject a transaction (V13, V14). None of them changes the state."""

from collections.abc import Callable
from dataclasses import dataclass

from ..records import MAX_ACCOUNTS, MAX_U64, Status
from .keys import is_usable_key
from .records import (
    CREDITS_FROZEN,
    DEBITS_FROZEN,
    MAX_HOLDS,
    Account,
    Body,
    Kind,
    Settings,
    Slot,
    compute_payment_hash,
    is_expired,
)
from .state import LedgerState, State

# V14's first table.
CHECKS_BY_KIND: dict[int, tuple[int, ...]] = {
    Kind.TRANSFER: (4, 5, 6, 12, 13, 7),
    Kind.LEG: (4, 5, 6, 12, 13, 7),
    Kind.OPEN_ACCOUNT: (6, 12, 7, 9, 11),
    Kind.ROTATE_KEY: (11,),
    Kind.CANCEL: (),
    Kind.OPEN_MEMBER_ACCOUNT: (14, 15, 16, 9, 11),
    Kind.JOIN_MEMBER: (14, 17),
    Kind.FREEZE: (4, 18, 15),
    Kind.REPLACE_KEY: (4, 18, 15, 11),
    Kind.FUND: (15, 4, 5, 6, 18, 13, 19),
    Kind.DEFUND: (15, 4, 5, 6, 18, 12, 7),
    Kind.HOLD: (4, 5, 6, 12, 13, 7, 21, 22, 23),
    Kind.POST: (20, 21, 6, 24, 12, 13),
    Kind.VOID: (20,),
}


@dataclass
class Transaction:
    """The terms that V14's conditions use. A property is defined once the earlier checks of the kind have passed."""

    state: LedgerState
    settings: Settings
    time_ms: int
    body: Body

    @property
    def hold(self) -> Slot:
        return self.state.slots[self.state.slot_indexes[self.body.sender, self.body.hold_reference]]

    @property
    def sender(self) -> Account:
        return self.state.accounts[self.body.sender]

    @property
    def recipient(self) -> Account:
        return self.state.accounts[self.hold.recipient if self.body.kind == Kind.POST else self.body.recipient]

    @property
    def debited_account(self) -> Account:
        return self.recipient if self.body.kind == Kind.DEFUND else self.sender


def can_act_for_member(tx: Transaction, member_id: int) -> bool:
    return tx.settings.is_member_account(member_id, tx.body.sender) and tx.sender.member in (0, member_id)


def is_unauthorized(tx: Transaction) -> bool:
    body, settings = tx.body, tx.settings
    if body.kind in (Kind.FUND, Kind.DEFUND):
        return body.sender != settings.issuer or tx.sender.member != 0
    if body.kind == Kind.OPEN_MEMBER_ACCOUNT:
        return not can_act_for_member(tx, body.member)
    return (
        not can_act_for_member(tx, tx.recipient.member)
        or body.recipient == settings.issuer
        or any(body.recipient == member.account for member in settings.members)
    )


def is_account_quota_reached(tx: Transaction) -> bool:
    return tx.state.opened_counts[tx.body.member] >= tx.settings.get_member(tx.body.member).account_quota


def is_hold_expired(tx: Transaction) -> bool:
    return is_expired(tx.hold.expires_ms if tx.body.kind == Kind.POST else tx.body.expires_ms, tx.time_ms)


def is_hold_quota_reached(tx: Transaction) -> bool:
    return (
        tx.state.hold_counts[tx.sender.hold_pool] >= tx.settings.hold_quota or len(tx.state.slot_indexes) == MAX_HOLDS
    )


# V14's second table.
CONDITIONS: dict[int, Callable[[Transaction], bool]] = {
    Status.DEADLINE_PASSED: lambda tx: tx.body.deadline_ms != 0 and tx.time_ms > tx.body.deadline_ms,
    Status.UNKNOWN_RECIPIENT: lambda tx: tx.body.recipient >= len(tx.state.accounts),
    Status.SELF_TRANSFER: lambda tx: tx.body.recipient == tx.body.sender,
    Status.ZERO_AMOUNT: lambda tx: tx.body.amount == 0,
    Status.INSUFFICIENT_FUNDS: lambda tx: tx.body.amount > tx.debited_account.balance,
    Status.ACCOUNT_LIMIT: lambda tx: len(tx.state.accounts) == MAX_ACCOUNTS,
    Status.UNUSABLE_KEY: lambda tx: not is_usable_key(tx.body.target),
    Status.DEBITS_FROZEN: lambda tx: tx.debited_account.attributes & DEBITS_FROZEN != 0,
    Status.CREDITS_FROZEN: lambda tx: tx.recipient.attributes & CREDITS_FROZEN != 0,
    Status.UNKNOWN_MEMBER: lambda tx: not tx.settings.has_member(tx.body.member),
    Status.NOT_AUTHORIZED: is_unauthorized,
    Status.ACCOUNT_QUOTA: is_account_quota_reached,
    Status.HAS_MEMBER: lambda tx: tx.sender.member != 0,
    Status.NO_MEMBER: lambda tx: tx.recipient.member == 0,
    Status.SUPPLY_OVERFLOW: lambda tx: tx.state.supply + tx.body.amount > MAX_U64,
    Status.UNKNOWN_HOLD: lambda tx: (tx.body.sender, tx.body.hold_reference) not in tx.state.slot_indexes,
    Status.HOLD_EXPIRED: is_hold_expired,
    Status.HOLD_EXISTS: lambda tx: (tx.body.sender, tx.body.reference) in tx.state.slot_indexes,
    Status.HOLD_QUOTA: is_hold_quota_reached,
    Status.EXCEEDS_HOLD: lambda tx: tx.body.amount > tx.hold.amount,
}


def check_sender(state: State, body: Body) -> Status | None:
    """V13. Return the status that rejects `body`, if any."""
    if body.sender >= len(state.accounts):
        return Status.UNKNOWN_SENDER
    if state.accounts[body.sender].key != body.key:
        return Status.WRONG_KEY
    if body.is_unique and compute_payment_hash(body.sender, body.reference) in state.consumed_hashes:
        return Status.DUPLICATE
    return None


def check_transaction(state: State, settings: Settings, time_ms: int, body: Body) -> Status | None:
    """V14. Return the status that rejects `body`, if any."""
    transaction = Transaction(state, settings, time_ms, body)
    for status in (Status.DEADLINE_PASSED, *CHECKS_BY_KIND[body.kind]):
        if CONDITIONS[status](transaction):
            return Status(status)
    return None
