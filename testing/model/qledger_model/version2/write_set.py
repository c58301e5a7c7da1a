"""Merging and applying write sets (V23)."""

from collections.abc import Sequence
from typing import NamedTuple

from .. import execution as version1
from ..records import InvalidInputError, Status
from .execution import BlockOutputs
from .records import LIFETIME_LIMIT, MAX_HOLDS, Change, HoldChange, Payment, compute_payment_hash
from .state import LedgerState, State

NON_CONSUMING_STATUSES = (Status.UNKNOWN_SENDER, Status.WRONG_KEY, Status.DUPLICATE)  # V20


class WriteSet(NamedTuple):
    new_height: int
    payments_after: int
    changes: Sequence[Change] = ()
    transaction_ids: Sequence[bytes] = ()
    payments: Sequence[Payment] = ()
    hold_changes: Sequence[HoldChange] = ()


def merge_write_sets(blocks: Sequence[BlockOutputs], version1_blocks: Sequence[version1.BlockOutputs] = ()) -> WriteSet:
    """Merge one or more consecutive `blocks`, and the `version1_blocks` that precede them."""
    version1_changes, transaction_ids = version1.merge_write_sets(version1_blocks)
    changes = {change.account_id: Change.decode(change.encode()) for change in version1_changes}
    hold_changes: dict[int, HoldChange] = {}
    payments = []
    for block in blocks:
        changes.update((change.account_id, change) for change in block.changes)
        hold_changes.update((change.slot_index, change) for change in block.hold_changes)
        for receipt in block.receipts:
            transaction_ids.append(receipt.transaction_id)
            if receipt.is_unique and receipt.status not in NON_CONSUMING_STATUSES:
                payments.append(Payment(block.height, compute_payment_hash(receipt.sender, receipt.reference)))
    return WriteSet(
        blocks[-1].height,
        blocks[-1].summary.payments_after,
        sorted(changes.values()),
        transaction_ids,
        payments,
        sorted(hold_changes.values()),
    )


def apply_hold_changes(state: LedgerState, hold_changes: Sequence[HoldChange]) -> None:
    min_index = 0
    for index, slot in hold_changes:
        max_index = min(len(state.slots), MAX_HOLDS - 1)
        if not min_index <= index <= max_index:
            raise InvalidInputError(f"slot index {index} is outside {min_index}..={max_index}")
        state.write_slot(index, slot)
        min_index = index + 1


def apply_write_set(state: State, write_set: WriteSet) -> None:
    """Mutate `state`. After InvalidInputError, it may be partially updated."""
    new_height, payments_after, changes, transaction_ids, payments, hold_changes = write_set
    min_payment_height = state.height + 1
    version1.apply_write_set(state, new_height, changes, transaction_ids, LIFETIME_LIMIT)  # Step 1
    apply_hold_changes(state, hold_changes)  # Step 2

    if not state.payments_after <= payments_after <= new_height:  # Step 3
        raise InvalidInputError(f"payments_after {payments_after} is outside {state.payments_after}..={new_height}")
    state.set_payments_after(payments_after)
    for height, payment_hash in payments:
        if not min_payment_height <= height <= new_height:
            raise InvalidInputError(f"payment height {height} is outside {min_payment_height}..={new_height}")
        if height > payments_after:
            state.append_payment(height, payment_hash)
        min_payment_height = height

    state.check_supply()
    state.check_certifiable()
