"""A client for qledger that verifies every answer against the genesis."""

from .chain import VerifiedHeader
from .client import Client
from .errors import (
    ApiError,
    ConflictError,
    QledgerError,
    StateError,
    TransportError,
    UnavailableError,
    VerificationError,
    WrongChainError,
)
from .keys import SecretKey
from .outcomes import Expired, Outcome, OutcomeUnknown, Refused, Rejected, Settled
from .records import Account, Receipt, StatementEntry
from .schema import Genesis, read_genesis
from .stream import BlockEnd, Cursor
from .transactions import Action, OpenAccount, RotateKey, Transaction, Transfer, sign_transaction

__all__ = [
    "Account",
    "Action",
    "ApiError",
    "BlockEnd",
    "Client",
    "ConflictError",
    "Cursor",
    "Expired",
    "Genesis",
    "OpenAccount",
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
    "read_genesis",
    "sign_transaction",
]
