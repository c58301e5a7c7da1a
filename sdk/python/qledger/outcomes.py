"""The outcome of an order, and the only functions that derive one from receipts (K18 of spec/client.md)."""

from collections.abc import Sequence
from dataclasses import dataclass

from .actions import CANCEL_KIND, EncodedAction
from .records import KINDS, Receipt
from .transactions import Order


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
    """The proved cancel in `receipt` consumed the reference, so the payment did not settle and never will."""

    receipt: Receipt


@dataclass(frozen=True, slots=True)
class Mismatch:
    """The caller's error: a payment with other fields consumed the reference. `receipt` is its proved result."""

    receipt: Receipt


@dataclass(frozen=True, slots=True)
class Expired:
    """A body of version 1 that no reference links to another signing never settled, and never will (K19)."""


@dataclass(frozen=True, slots=True)
class Refused:
    """The client's own check shows that the signature is invalid, so no block can execute these bytes."""

    code: str
    message: str


@dataclass(frozen=True, slots=True)
class OutcomeUnknown:
    """It may have settled, or may settle later. Send the same bytes or reference again, or cancel the reference.

    A node's refusal has no proof, so it appears only as the `reason`.
    """

    reason: str


Decided = Settled | Rejected | Cancelled | Mismatch
Outcome = Decided | Expired | Refused | OutcomeUnknown


def build_unknown(reason: object) -> OutcomeUnknown:
    return OutcomeUnknown(f"outcome unknown: {reason}")


def decide_outcome(
    action: EncodedAction,
    receipt: Receipt | None,
    receipt_action: EncodedAction | None,
    release: Sequence[Receipt] = (),
) -> Outcome:
    """Return the outcome of the order to do `action`. A cancel stands for an order whose fields are not known.

    `receipt` is the first result of its reference, or else that of one signing. For a post or void that its hold
    names (W9), `release` holds the hold's release, and then the post or void that caused it.
    """
    if order := receipt_action if action.kind == CANCEL_KIND else action:
        for first in release:
            if (first.kind, first.amount) == (KINDS.get(order.kind), order.value):
                return Settled(first)
    if receipt is None:
        return build_unknown("the order has no known result")
    if receipt.reason == "duplicate":
        return build_unknown("the payment has an earlier result, which no listed node supplies")
    if receipt.defers_to_reference():
        return build_unknown(f"this signing was rejected ({receipt.reason}), which leaves the reference open")
    if receipt.kind != "cancel" and action.kind != CANCEL_KIND:
        if receipt_action is None and receipt.kind == KINDS.get(action.kind):
            reason = f"the reference has a result in block {receipt.height}, whose transactions no listed node supplies"
            return build_unknown(reason)
        if receipt_action is None or not action.is_retry_of(receipt_action):
            return Mismatch(receipt)
    if receipt.defers_to_hold() and not release:
        reason = f"this signing had no effect ({receipt.reason or 'cancelled'}), and no release of its hold is known"
        return build_unknown(f"{reason}. Post or void the hold again")
    if receipt.kind == "cancel":
        return Cancelled(receipt)
    return Settled(receipt) if receipt.reason is None else Rejected(receipt)


def decide_group(legs: Sequence[Order], outcomes: Sequence[Outcome], settled_group: Sequence[Receipt]) -> list[Outcome]:
    """Give a group one result, although the `outcomes` of its `legs` may come from different heights.

    If a leg has settled, `settled_group` holds the receipts of the group in which the first such leg did, or is empty.
    """
    if (settled := next((item.receipt for item in outcomes if isinstance(item, Settled)), None)) is None:
        cause = next((item for item in outcomes if isinstance(item, Decided)), None)
        return [item if isinstance(item, Decided) else cause or item for item in outcomes]
    if len(settled_group) != len(legs):
        reason = f"a leg settled in block {settled.height}, whose receipts no listed node supplies"
        return [build_unknown(reason)] * len(legs)
    expected = [(*leg.id, int.from_bytes(leg.action.target[:4], "little"), leg.action.value) for leg in legs]
    if expected == [(item.sender, item.reference, item.recipient, item.amount) for item in settled_group]:
        return [Settled(receipt) for receipt in settled_group]
    return [Mismatch(item.receipt if isinstance(item, Decided) else settled) for item in outcomes]
