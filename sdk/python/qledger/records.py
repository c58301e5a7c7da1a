"""Accounts, receipts and statement entries, decoded from proved bytes (E2 and E12 of spec/execution.md)."""

import struct
from dataclasses import dataclass
from typing import Literal, Self

ACCOUNT = struct.Struct("<32sQQ")
RECEIPT = struct.Struct("<32s16sBB6xIIQQQQQ")
NO_ACCOUNT = 0xFFFFFFFF

Kind = Literal["transfer", "open_account", "rotate_key"]
KINDS: dict[int, Kind] = {1: "transfer", 2: "open_account", 3: "rotate_key"}
REJECTION_REASONS = (
    None,
    "unknown_sender",
    "wrong_key",
    "deadline_passed",
    "unknown_recipient",
    "self_transfer",
    "zero_amount",
    "insufficient_funds",
    "balance_overflow",
    "account_limit",
)


@dataclass(frozen=True, slots=True)
class Account:
    id: int
    height: int
    public_key: bytes
    balance: int
    entry_count: int


@dataclass(frozen=True, slots=True)
class Receipt:
    """`reason` is None if the transaction settled. Balances and entry counts are those just after it."""

    height: int
    index: int
    time_ms: int
    id: bytes
    reference: bytes
    kind: Kind
    reason: str | None
    sender: int
    recipient: int | None
    amount: int
    sender_balance: int
    sender_entry_count: int
    recipient_balance: int
    recipient_entry_count: int

    @classmethod
    def decode_record(cls, height: int, index: int, time_ms: int, record: bytes) -> Self:
        transaction_id, reference, kind, status, sender, recipient, *values = RECEIPT.unpack(record)
        recipient = None if recipient == NO_ACCOUNT else recipient
        reason = REJECTION_REASONS[status]
        return cls(height, index, time_ms, transaction_id, reference, KINDS[kind], reason, sender, recipient, *values)

    def involves_accounts(self, accounts: frozenset[int]) -> bool:
        """A rejected transfer does not involve its recipient."""
        return self.sender in accounts or (self.reason is None and self.recipient in accounts)


@dataclass(frozen=True, slots=True)
class StatementEntry:
    """A settled transaction from one account's side. `entry` counts from 1, and `balance` is the one after it."""

    entry: int
    direction: Literal["debit", "credit"]
    counterparty: int | None
    balance: int
    receipt: Receipt

    @classmethod
    def from_receipt(cls, account: int, receipt: Receipt) -> Self:
        if receipt.sender == account:
            return cls(receipt.sender_entry_count, "debit", receipt.recipient, receipt.sender_balance, receipt)
        return cls(receipt.recipient_entry_count, "credit", receipt.sender, receipt.recipient_balance, receipt)
