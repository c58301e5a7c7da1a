"""The checks that reject a transaction (V43, V58, V60). None of them changes the state."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass

from ..records import MAX_U64, NO_ACCOUNT, Status
from ..version2 import checks as version2
from ..version2.records import ADMITTED, MAX_HOLDS, Account, Kind
from .banking import MAX_CREDIT_RECORDS, get_asset
from .records import ISSUER_KINDS, RECORD_BATCH, RETURN_INDEX_BITS, SET_CREDIT, Body, Settings
from .state import State

# V58's first table.
CHECKS_BY_KIND: dict[int, tuple[int, ...]] = {
    Kind.TRANSFER: (4, 5, 6, 32, 27, 28, 29, 12, 30, 13, 7),
    Kind.LEG: (4, 5, 6, 27, 28, 29, 12, 30, 13, 7),
    Kind.OPEN_ACCOUNT: (15, 6, 29, 12, 7, 9, 11),
    Kind.ROTATE_KEY: (11,),
    Kind.CANCEL: (),
    Kind.OPEN_MEMBER_ACCOUNT: (14, 15, 31, 16, 9, 11),
    Kind.JOIN_MEMBER: (14, 17),
    Kind.FREEZE: (4, 18, 15),
    Kind.REPLACE_KEY: (4, 18, 15, 11),
    Kind.FUND: (4, 15, 5, 6, 18, 30, 13, 19, 33),
    Kind.DEFUND: (4, 15, 5, 6, 18, 12, 7),
    Kind.HOLD: (4, 5, 6, 27, 28, 29, 12, 30, 13, 7, 21, 26, 22, 23),
    Kind.POST: (26, 20, 21, 6, 24, 28, 29, 12, 30, 13),
    Kind.VOID: (26, 20),
    RECORD_BATCH: (26, 22, 23),
    SET_CREDIT: (4, 15, 5, 18, 19, 33),
}


@dataclass
class Transaction(version2.Transaction):
    state: State
    body: Body
    block_settings: Settings

    @property
    def slot_id(self) -> tuple[int, bytes]:
        """The body's `from` and slot reference. A `record_id` has the offset of a `hold_reference`."""
        return self.body.sender, self.body.reference if self.body.kind == Kind.HOLD else self.body.hold_reference

    @property
    def supply_increase(self) -> int:
        """Of a fund or a set credit. It may be negative."""
        granted = self.state.get_credit(self.body.recipient).granted if self.body.kind == SET_CREDIT else 0
        return self.body.value - granted


def is_slot_quota_reached(tx: Transaction) -> bool:
    counts = tx.state.hold_counts if tx.body.kind == Kind.HOLD else tx.state.record_counts
    return counts[tx.sender.hold_pool] >= tx.settings.hold_quota or tx.state.count_occupied_slots() == MAX_HOLDS


def has_insufficient_funds(tx: Transaction) -> bool:
    account_id = tx.body.recipient if tx.body.kind == Kind.DEFUND else tx.body.sender
    locked_amount = tx.state.get_credit(account_id).compute_locked_amount(tx.time_ms)
    return tx.body.amount + locked_amount > tx.debited_account.balance


def is_unauthorized(tx: Transaction) -> bool:
    body, issuers = tx.body, tx.block_settings.issuers
    if body.kind == Kind.OPEN_ACCOUNT:
        return tx.block_settings.is_perimeter_closed == 1
    if body.kind in ISSUER_KINDS:
        asset = get_asset(tx.recipient)
        return asset >= len(issuers) or body.sender != issuers[asset] or tx.sender.member != 0
    if body.kind == Kind.OPEN_MEMBER_ACCOUNT:
        return not version2.can_act_for_member(tx, body.member)
    return version2.is_unauthorized(tx) or body.recipient in issuers


def is_outside_perimeter(tx: Transaction, account: Account) -> bool:
    """V56."""
    return tx.block_settings.is_perimeter_closed == 1 and not account.attributes & ADMITTED


def is_payment_unknown(tx: Transaction) -> bool:
    return tx.body.returns != 0 and not 1 <= tx.body.returns >> RETURN_INDEX_BITS <= tx.state.height


def is_record_limit_reached(tx: Transaction) -> bool:
    state, asset = tx.state, get_asset(tx.recipient)
    is_raised = tx.supply_increase > 0
    creates_credit = is_raised and tx.body.kind == SET_CREDIT and tx.body.recipient not in state.credit_indexes
    creates_supply = is_raised and asset != 0 and asset not in state.supply_indexes
    if creates_credit and len(state.credit_indexes) >= MAX_CREDIT_RECORDS:
        return True
    return state.count_occupied_slots() + creates_credit + creates_supply > MAX_HOLDS


# The second tables of V43 and V58.
CONDITIONS: dict[int, Callable[[Transaction], bool]] = {
    **version2.CONDITIONS,
    Status.INSUFFICIENT_FUNDS: has_insufficient_funds,
    Status.BALANCE_OVERFLOW: lambda tx: tx.recipient.balance + tx.body.amount > MAX_U64,
    Status.NOT_AUTHORIZED: is_unauthorized,
    Status.SUPPLY_OVERFLOW: lambda tx: tx.state.supplies[get_asset(tx.recipient)] + tx.supply_increase > MAX_U64,
    Status.RECORD_EXISTS: lambda tx: tx.slot_id in tx.state.record_indexes,
    Status.HOLD_EXISTS: lambda tx: tx.slot_id in tx.state.slot_indexes,
    Status.HOLD_QUOTA: is_slot_quota_reached,
    Status.ASSET_MISMATCH: lambda tx: get_asset(tx.sender) != get_asset(tx.recipient),
    Status.SENDER_NOT_ADMITTED: lambda tx: is_outside_perimeter(tx, tx.sender),
    Status.MEMBER_SUSPENDED: lambda tx: tx.settings.is_member_account(tx.sender.member, NO_ACCOUNT),
    Status.RECIPIENT_NOT_ADMITTED: lambda tx: is_outside_perimeter(tx, tx.recipient),
    Status.UNKNOWN_ASSET: lambda tx: tx.body.asset >= len(tx.block_settings.issuers),
    Status.UNKNOWN_PAYMENT: is_payment_unknown,
    Status.RECORD_LIMIT: is_record_limit_reached,
}


def find_rejection(transaction: Transaction, statuses: Iterable[int]) -> Status | None:
    return next((Status(status) for status in statuses if CONDITIONS[status](transaction)), None)


def check_transaction(transaction: Transaction) -> Status | None:
    """V58. Return the status that rejects `transaction`, if any."""
    return find_rejection(transaction, (Status.DEADLINE_PASSED, *CHECKS_BY_KIND[transaction.body.kind]))


def check_net_credit(leg: Transaction) -> Status | None:
    """V60, step 1."""
    statuses = (status for status in CHECKS_BY_KIND[Kind.LEG] if status != Status.INSUFFICIENT_FUNDS)
    return find_rejection(leg, (Status.DEADLINE_PASSED, *statuses, Status.BALANCE_OVERFLOW))


def check_net_debit(leg: Transaction) -> Status | None:
    """V60, step 2."""
    return find_rejection(leg, (Status.INSUFFICIENT_FUNDS,))
