"""The outcome of an order, and the only functions that derive one from proofs (O7 of spec/payments.md)."""

from collections.abc import Sequence
from dataclasses import dataclass

from .actions import CANCEL_KIND, POST_KIND, VOID_KIND, EncodedAction
from .records import HOLD_ORDER_PREFIX, KINDS, Receipt
from .transactions import Order

# The most leg indexes in one message.
MAX_NAMED_LEGS = 16


@dataclass(frozen=True, slots=True)
class Settled:
    """Executed and proved. A hold or a void settles too: `Client.get_payment_view` shows what was paid."""

    receipt: Receipt


@dataclass(frozen=True, slots=True)
class Rejected:
    """Executed without effect, and proved. `receipt.reason` names the rule."""

    receipt: Receipt


@dataclass(frozen=True, slots=True)
class Cancelled:
    """The proved cancel in `receipt` has the order's key, so the order did not settle and never will."""

    receipt: Receipt


@dataclass(frozen=True, slots=True)
class Mismatch:
    """The caller's error: an order with other fields or another creation time has used the reference, and may be paid.

    `receipt` is that order's proved result, or this order's `duplicate` if no node supplied the other.
    """

    receipt: Receipt


@dataclass(frozen=True, slots=True)
class Expired:
    """A verified proof of absence shows that the order was never executed, and never will be."""


@dataclass(frozen=True, slots=True)
class Refused:
    """The client's own check shows that the signature is invalid, so no block can execute these bytes."""

    code: str
    message: str


@dataclass(frozen=True, slots=True)
class OutcomeUnknown:
    """It may have settled, or may settle later. Send the same order again, or cancel it.

    A node's refusal has no proof, so it appears only as the `reason`.
    """

    reason: str


Decided = Settled | Rejected | Cancelled | Mismatch
Outcome = Decided | Expired | Refused | OutcomeUnknown

INVALID_SIGNATURE = Refused("invalid_signature", "the signature is not valid for this transaction, key and chain")


def build_unknown(reason: object) -> OutcomeUnknown:
    return OutcomeUnknown(f"outcome unknown: {reason}")


@dataclass(slots=True)
class Evidence:
    """What is proved about one order."""

    # Its own receipt (O5).
    receipt: Receipt | None = None
    # Whether it has a proof of absence (O6).
    is_absent: bool = False
    # A receipt with its sender and reference, but not its key (O8).
    other_receipt: Receipt | None = None
    # Whether an earlier rule version may have paid it.
    precedes_upgrade: bool = False
    # The action in the body of `get_result`, if that is known.
    receipt_action: EncodedAction | None = None
    # For a post or void that its hold names (W9): the hold's release, and then the post or void that caused it.
    release: Sequence[Receipt] = ()

    def get_other_settlement(self) -> Receipt | None:
        return self.other_receipt if self.other_receipt and self.other_receipt.is_settlement() else None

    def get_result(self) -> Receipt | None:
        """Return the own receipt, or the settlement of the same order under an earlier rule version."""
        if self.receipt or not self.precedes_upgrade:
            return self.receipt
        return other if (other := self.get_other_settlement()) and other.created_ms is None else None

    def is_final(self) -> bool:
        return self.is_absent or self.get_result() is not None


def build_executed(receipt: Receipt) -> Settled | Rejected:
    return Settled(receipt) if receipt.reason is None else Rejected(receipt)


def defer_to_hold(cause: str) -> OutcomeUnknown:
    reason = f"this signing had no effect ({cause}), and no release of its hold is known. Post or void the hold again"
    return build_unknown(reason)


def describe_repeat(other: Receipt) -> OutcomeUnknown:
    return build_unknown(
        f"account {other.sender} has paid reference {other.reference.hex()} under another creation time, in block "
        f"{other.height}. This order is not sent again, and has a result once it is cancelled or has expired"
    )


def decide_outcome(order: Order, evidence: Evidence) -> Outcome:
    """The action of a cancel stands for an order whose fields are not known."""
    action, receipt_action = order.action, evidence.receipt_action
    if (known := receipt_action if action.kind == CANCEL_KIND else action) and known.kind in (POST_KIND, VOID_KIND):
        for first in evidence.release:
            if (first.kind, first.amount) == (KINDS[known.kind], known.value):
                return Settled(first)
    if (receipt := evidence.get_result()) is None:
        if other := evidence.get_other_settlement():
            return Mismatch(other) if evidence.is_absent else describe_repeat(other)
        if not evidence.is_absent:
            return build_unknown("the order has no known result")
        is_open = order.id[1].startswith(HOLD_ORDER_PREFIX) and not evidence.release
        return defer_to_hold("expired") if is_open else Expired()
    if receipt.reason == "duplicate":
        return Mismatch(evidence.other_receipt or receipt)
    if receipt.kind != "cancel" and action.kind != CANCEL_KIND and action is not receipt_action:
        if receipt_action is None and receipt.kind == KINDS.get(action.kind):
            reason = f"the order has a result in block {receipt.height}, whose transactions no listed node supplies"
            return build_unknown(reason)
        if receipt_action is None or not action.is_retry_of(receipt_action):
            return Mismatch(receipt)
    if (receipt.sender, receipt.reference) != order.id:
        return Mismatch(receipt)
    if receipt.kind == "cancel" and (other := evidence.get_other_settlement()):
        return Mismatch(other)
    if receipt.defers_to_hold() and not evidence.release:
        return defer_to_hold(receipt.reason or "cancelled")
    return Cancelled(receipt) if receipt.kind == "cancel" else build_executed(receipt)


def list_unproved_legs(outcomes: Sequence[Outcome]) -> list[int]:
    """Return the indexes of the legs that are neither cancelled nor expired."""
    return [index for index, outcome in enumerate(outcomes) if not isinstance(outcome, Cancelled | Expired)]


def decide_group(legs: Sequence[Order], outcomes: Sequence[Outcome], executed: Sequence[Receipt]) -> list[Outcome]:
    """Give all `legs` one result, although another group may have used some of their keys.

    If a leg is settled or rejected, `executed` holds the receipts of the first such leg's group, or is empty.
    """
    ranks = {Mismatch: 0, Settled: 1, Rejected: 1, Cancelled: 2, Refused: 3, OutcomeUnknown: 3, Expired: 4}
    outcome = min(outcomes, key=lambda outcome: ranks[type(outcome)])
    if isinstance(outcome, Settled | Rejected):
        first = outcome.receipt
        expected = [(*leg.id, int.from_bytes(leg.action.target[:4], "little"), leg.action.value) for leg in legs]
        actual = [(item.sender, item.reference, item.recipient, item.amount) for item in executed]
        if len(executed) != len(legs):
            outcome = build_unknown(f"a leg was executed in block {first.height}, whose receipts no node supplies")
        elif actual == expected and all(
            receipt.reason != "duplicate" and receipt.is_net_leg() == legs[0].action.is_net for receipt in executed
        ):
            return list(map(build_executed, executed))
        else:
            outcome = Mismatch(first)
    elif isinstance(outcome, Cancelled) and (indexes := list_unproved_legs(outcomes)):
        outcome = build_unknown(
            f"account {outcome.receipt.sender} cancelled its leg in block {outcome.receipt.height}, so this group can "
            f"never settle. But another group with its reference may have paid {len(indexes)} of its legs, with the "
            f"indexes {indexes[:MAX_NAMED_LEGS]}{' and others' * (len(indexes) > MAX_NAMED_LEGS)}. Repeat the call "
            "when every listed node answers, or after their senders have cancelled them or they have expired"
        )
    return [outcome] * len(legs)
