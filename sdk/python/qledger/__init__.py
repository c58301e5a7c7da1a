"""A client for qledger that verifies every answer against the genesis."""

from .actions import (
    Action,
    Cancel,
    Defund,
    Freeze,
    Fund,
    Hold,
    JoinMember,
    OpenAccount,
    OpenMemberAccount,
    Post,
    ReplaceKey,
    RotateKey,
    SetCredit,
    Transfer,
    Void,
)
from .banking import Annotations, build_return, compute_leg_reference, compute_message_hash
from .chain import VerifiedHeader
from .client import Client
from .cutoff import Balance, MemberSnapshot, OpenHold
from .errors import (
    ApiError,
    ConflictError,
    DiscardedError,
    QledgerError,
    StateError,
    TransportError,
    UnavailableError,
    VerificationError,
    WrongChainError,
)
from .groups import Group, Leg
from .keys import SecretKey
from .outcomes import Cancelled, Expired, Mismatch, Outcome, OutcomeUnknown, Refused, Rejected, Settled
from .payments import Payment, generate_reference, sign_transaction
from .records import Account, Credit, Receipt, StatementEntry
from .restarts import accept_restart
from .schema import Asset, Genesis, read_genesis
from .stream import BlockEnd, Cursor
from .transactions import Transaction
from .views import DuplicateView, LegView, PaymentView

__all__ = [
    "DuplicateView",
    "LegView",
    "PaymentView",
    "Cancel",
    "Defund",
    "Freeze",
    "Fund",
    "Hold",
    "JoinMember",
    "OpenMemberAccount",
    "Post",
    "ReplaceKey",
    "Void",
    "Group",
    "Leg",
    "Payment",
    "Cancelled",
    "Mismatch",
    "Account",
    "Action",
    "ApiError",
    "Balance",
    "BlockEnd",
    "Client",
    "ConflictError",
    "DiscardedError",
    "accept_restart",
    "Cursor",
    "Expired",
    "Genesis",
    "MemberSnapshot",
    "OpenAccount",
    "OpenHold",
    "Outcome",
    "OutcomeUnknown",
    "QledgerError",
    "Receipt",
    "Refused",
    "Rejected",
    "RotateKey",
    "SecretKey",
    "Settled",
    "StateError",
    "StatementEntry",
    "Transaction",
    "Transfer",
    "TransportError",
    "UnavailableError",
    "VerificationError",
    "VerifiedHeader",
    "WrongChainError",
    "Annotations",
    "Asset",
    "Credit",
    "SetCredit",
    "build_return",
    "compute_leg_reference",
    "compute_message_hash",
    "generate_reference",
    "read_genesis",
    "sign_transaction",
]
