"""The results of a submission or a transaction look-up."""

from dataclasses import dataclass

from .records import Receipt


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
    """These bytes can no longer execute, and the sender's statement proves that their reference has not settled."""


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


Outcome = Settled | Rejected | Cancelled | Mismatch | Expired | Refused | OutcomeUnknown


def convert_receipt(receipt: Receipt) -> Settled | Rejected:
    return Settled(receipt) if receipt.reason is None else Rejected(receipt)
