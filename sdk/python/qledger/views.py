"""What became of an order: the only interpretation of receipts (spec/payment-view.md)."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Literal, NamedTuple

from .records import EXPIRY_CAUSE, POST_CAUSE, VOID_CAUSE, Receipt

PaymentState = Literal["settled", "rejected", "cancelled", "held", "posted", "voided", "expired", "unknown"]
MAX_AMOUNT = (1 << 64) - 1
# By the `value` of the freeze (V29).
FREEZE_SUMMARIES = {
    0: "Debits and credits of {} unfrozen.",
    1: "Debits of {} frozen, credits allowed.",
    2: "Credits of {} frozen, debits allowed.",
    3: "Debits and credits of {} frozen.",
    4: "Credits of {} unfrozen, debits unchanged.",
    6: "Credits of {} frozen, debits unchanged.",
    8: "Debits of {} unfrozen, credits unchanged.",
    9: "Debits of {} frozen, credits unchanged.",
}


class LegView(NamedTuple):
    id: bytes
    reference: bytes
    recipient: int | None
    amount: int
    reason: str | None


@dataclass(frozen=True, slots=True)
class DuplicateView:
    """A transaction that only repeated the reference. `is_retry` is false if its fields differ from the result's."""

    id: bytes
    height: int
    index: int
    is_retry: bool


@dataclass(frozen=True, slots=True)
class PaymentView:
    """`id`, `height` and `index` locate the result. Money leaves `payer` and reaches `payee`.

    `amount` is what was ordered or reserved. `paid`, `held` and `returned` are None if they are not known.
    """

    operation: str
    reason: str | None
    id: bytes
    height: int
    index: int
    sender: int
    reference: bytes
    payer: int | None
    payee: int | None
    # The account that an operation without money changes.
    account: int | None
    amount: int
    # False if a hold's release or a group's other legs could not be read.
    is_complete: bool
    state: PaymentState = "settled"
    summary: str = ""
    paid: int | None = 0
    held: int | None = 0
    returned: int | None = 0
    hold_reference: bytes | None = None
    released_height: int | None = None
    legs: tuple[LegView, ...] = ()
    duplicate: DuplicateView | None = None
    asset: int = 0


def has_related_receipts(receipt: Receipt) -> bool:
    """Whether the view of `receipt` depends on other receipts (W1)."""
    if receipt.kind == "leg":
        return not receipt.defers_to_reference()
    if receipt.kind == "release":
        return receipt.detail == POST_CAUSE
    return receipt.kind in ("hold", "post", "void") and receipt.reason is None


def get_parties(receipt: Receipt) -> tuple[int | None, int | None, int | None]:
    """Return `payer`, `payee` and `account` (W3)."""
    match receipt.kind:
        case "set_credit" if receipt.detail:
            return receipt.recipient, None, None
        case "fund" | "set_credit":
            return None, receipt.recipient, None
        case "defund":
            return receipt.recipient, None, None
        case "open_member_account" | "freeze" | "replace_key":
            return None, None, receipt.recipient
        case "rotate_key" | "join_member":
            return None, None, receipt.sender
        case "cancel" | "record_batch":
            return None, None, None
    return receipt.sender, receipt.recipient, None


def build_view(result: Receipt, related: Sequence[Receipt] | None) -> PaymentView:
    """`related` holds the receipts of W1, or is None if they are not available (W7)."""
    identity = result.id, result.height, result.index, result.sender, result.reference
    is_complete = related is not None or not has_related_receipts(result)
    view = PaymentView(result.operation, result.reason, *identity, *get_parties(result), result.amount, is_complete)
    if result.kind == "leg":
        view = add_legs(view, related or [result])
    if result.defers_to_reference() or (result.defers_to_hold() and not related):
        view = mark_unknown(view)
    elif result.reason is not None:
        view = replace(view, state="rejected")
    elif result.kind == "cancel":
        view = replace(view, state="cancelled")
    elif result.kind in ("hold", "post", "void", "release"):
        view = add_hold(view, result, related or [])
    else:
        view = replace(view, paid=view.amount)
    return replace(view, summary=build_summary(view, result), asset=result.asset)


def add_duplicate(view: PaymentView, duplicate: Receipt, is_retry: bool) -> PaymentView:
    """Return the view of `duplicate`, which repeated the reference of `view` (W6)."""
    relation = "it repeats the order" if is_retry else "its reference belongs to a different order"
    summary = f"This transaction had no effect: {relation} in block {view.height}. {view.summary}"
    return replace(
        view, summary=summary, duplicate=DuplicateView(duplicate.id, duplicate.height, duplicate.index, is_retry)
    )


def mark_unknown(view: PaymentView) -> PaymentView:
    return replace(view, state="unknown", paid=None, held=None, returned=None, is_complete=False)


def add_legs(view: PaymentView, group: Sequence[Receipt]) -> PaymentView:
    own_legs = (leg for leg in group if leg.sender == view.sender)
    legs = tuple(LegView(leg.id, leg.reference, leg.recipient, leg.amount, leg.reason) for leg in own_legs)
    payee, reason = view.payee if all(leg.recipient == view.payee for leg in legs) else None, view.reason
    if reason == "group_failed":
        reason = next((leg.reason for leg in legs if leg.reason not in (None, "group_failed")), reason)
    return replace(view, legs=legs, amount=min(MAX_AMOUNT, sum(leg.amount for leg in legs)), payee=payee, reason=reason)


def add_hold(view: PaymentView, result: Receipt, related: Sequence[Receipt]) -> PaymentView:
    receipts = {receipt.kind: receipt for receipt in (result, *related)}
    release = receipts.get("release")
    cause = release.detail if release else None
    if hold := release or receipts.get("hold"):
        released_height = release.height if release else None
        view = replace(view, hold_reference=hold.reference, amount=hold.amount, released_height=released_height)
    if post := receipts.get("post"):
        view = replace(view, state="posted", paid=post.amount)
    elif cause == EXPIRY_CAUSE:
        view = replace(view, state="expired")
    elif cause == VOID_CAUSE or result.kind == "void":
        view = replace(view, state="voided")
    elif cause is None and view.is_complete:
        return replace(view, state="held", held=view.amount)
    else:
        return mark_unknown(view)
    return replace(view, returned=hold.amount - (view.paid or 0) if hold else None)


def format_account(account: int | None) -> str:
    return "several accounts" if account is None else f"account {account}"


def format_payment(view: PaymentView) -> str:
    return f"{view.paid} paid from {format_account(view.payer)} to {format_account(view.payee)}"


def build_summary(view: PaymentView, result: Receipt) -> str:
    payer, payee = format_account(view.payer), format_account(view.payee)
    returned = "the amount" if view.returned is None else view.returned
    match view.state:
        case "unknown" if result.reason == "duplicate":
            return "This transaction had no effect: its reference has an earlier result, which may be a payment."
        case "unknown" if result.defers_to_reference() or result.defers_to_hold():
            cause, source = result.reason or "cancelled", "hold" if result.defers_to_hold() else "reference"
            return f"This signing had no effect ({cause}). The order may settle through another: look its {source} up."
        case "unknown":
            return f"A hold of {view.amount} from {payer} for {payee}. This receipt alone shows no payment."
        case "rejected":
            return f"Rejected ({view.reason}): nothing {'changed' if view.payer is view.payee is None else 'was paid'}."
        case "cancelled":
            return "The reference is cancelled: nothing was paid."
        case "held":
            return f"{view.amount} held from {payer} for {payee}: nothing was paid yet."
        case "posted":
            return f"{format_payment(view)}, " + (
                "out of a hold." if view.returned is None else f"{returned} returned."
            )
        case "voided" | "expired":
            return f"Hold {view.state}: nothing was paid, {returned} returned to {payer}."
    return build_settled_summary(view, result)


def build_settled_summary(view: PaymentView, result: Receipt) -> str:
    payment, account = format_payment(view), format_account(view.account)
    match result.kind:
        case "leg" if not view.is_complete:
            return f"{payment} in one leg of a group, which may have others."
        case "leg":
            return f"{payment} in {len(view.legs)} {'leg' if len(view.legs) == 1 else 'legs'} of a group."
        case "open_account":
            return f"{payment}, which it opened."
        case "record_batch":
            return "A batch was recorded: nothing was paid."
        case "transfer" if result.detail:
            return f"{payment}, as a return."
        case "set_credit" if result.detail:
            return f"Credit limit set: {view.amount} taken back from {format_account(view.payer)}."
        case "set_credit":
            return f"Credit limit set: {view.amount} granted to {format_account(view.payee)}."
        case "fund":
            return f"{view.amount} issued to {format_account(view.payee)}."
        case "defund":
            return f"{view.amount} withdrawn from {format_account(view.payer)}."
        case "open_member_account":
            return f"Member {result.detail} opened {account}."
        case "join_member":
            return f"Member {result.detail} was joined by {account}."
        case "rotate_key" | "replace_key":
            return f"The key of {account} was changed."
        case "freeze":
            return FREEZE_SUMMARIES[result.detail].format(account)
    return f"{payment}."
