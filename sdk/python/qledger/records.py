"""Accounts, receipts and statement entries, decoded from proved bytes (E2, E12, V2 and V19 in spec/)."""

import struct
from dataclasses import dataclass
from typing import Literal, Self, get_args

ACCOUNT = struct.Struct("<32sQQ")
RECEIPT = struct.Struct("<32s16sBB6xIIQQQQQ")
RECEIPT_PARTIES = struct.Struct("<56xII40x")
NO_ACCOUNT = 0xFFFFFFFF
# Starts the random reference of a post or void whose order is named by its hold (W9 of spec/payment-view.md).
HOLD_ORDER_PREFIX = b"qlhold"

Direction = Literal["debit", "credit"]
Kind = Literal[
    "transfer",
    "open_account",
    "rotate_key",
    "cancel",
    "open_member_account",
    "join_member",
    "freeze",
    "replace_key",
    "fund",
    "defund",
    "hold",
    "post",
    "void",
    "leg",
    "release",
]
KINDS: dict[int, Kind] = dict(enumerate(get_args(Kind), 1))
POST_CAUSE, VOID_CAUSE, EXPIRY_CAUSE = 1, 2, 3
# By kind and `detail` (W4 of spec/payment-view.md).
OPERATIONS = {
    ("freeze", 0): "unfreeze",
    ("freeze", 1): "freeze_debits_only",
    ("freeze", 2): "freeze_credits_only",
    ("freeze", 4): "unfreeze_credits",
    ("freeze", 6): "freeze_credits",
    ("freeze", 8): "unfreeze_debits",
    ("freeze", 9): "freeze_debits",
    ("release", POST_CAUSE): "release_on_post",
    ("release", VOID_CAUSE): "release_on_void",
    ("release", EXPIRY_CAUSE): "release_on_expiry",
}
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
    "duplicate",
    "unusable_key",
    "debits_frozen",
    "credits_frozen",
    "unknown_member",
    "not_authorized",
    "account_quota",
    "has_member",
    "no_member",
    "supply_overflow",
    "unknown_hold",
    "hold_expired",
    "hold_exists",
    "hold_quota",
    "exceeds_hold",
    "group_failed",
)


@dataclass(frozen=True, slots=True)
class Account:
    id: int
    height: int
    public_key: bytes
    balance: int
    entry_count: int
    member: int | None = None
    are_debits_frozen: bool = False
    are_credits_frozen: bool = False
    # The sum of the open holds, which `balance` excludes. It has no proof, and is None unless two nodes agree (W11).
    held: int | None = None

    @classmethod
    def decode_record(cls, account: int, height: int, record: bytes, held: int | None = None) -> Self:
        public_key, balance, packed = ACCOUNT.unpack(record)
        attributes, entry_count = divmod(packed, 1 << 48)
        frozen = bool(attributes >> 12 & 1), bool(attributes >> 13 & 1)
        return cls(account, height, public_key, balance, entry_count, attributes & 0xFFF or None, *frozen, held)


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
    is_unique: bool = False
    # A member id, the flags of a freeze, or the cause of a release: 1 post, 2 void, 3 expiry.
    detail: int = 0

    @classmethod
    def decode_record(cls, height: int, index: int, time_ms: int, record: bytes) -> Self:
        transaction_id, reference, kind, status, sender, recipient, *values = RECEIPT.unpack(record)
        recipient = None if recipient == NO_ACCOUNT else recipient
        reason = REJECTION_REASONS[status]
        values += record[50] == 1, record[52] | record[53] << 8
        return cls(height, index, time_ms, transaction_id, reference, KINDS[kind], reason, sender, recipient, *values)

    @property
    def operation(self) -> str:
        """The kind, or a more exact name such as `unfreeze` or `release_on_expiry`."""
        return OPERATIONS.get((self.kind, self.detail), self.kind)

    def is_payment_result(self) -> bool:
        """Whether this receipt is the one result of its sender and reference (K18)."""
        if not self.is_unique:
            return self.reason is None and self.kind != "release" and any(self.reference)
        return self.reason not in ("unknown_sender", "wrong_key", "duplicate")

    def defers_to_reference(self) -> bool:
        """Whether it describes only one signing, because it did not consume its reference (V13)."""
        return self.is_unique and not self.is_payment_result()

    def defers_to_hold(self) -> bool:
        """Whether another signing of its post or void, with another reference, can have settled or still can (W9)."""
        is_conclusive = self.reason in (None, "zero_amount", "exceeds_hold", "hold_expired")
        is_open = self.kind == "cancel" or (self.kind in ("post", "void") and not is_conclusive)
        return is_open and self.reference.startswith(HOLD_ORDER_PREFIX)

    def is_result_of(self, payment_id: tuple[int, bytes]) -> bool:
        return (self.sender, self.reference) == payment_id and self.is_payment_result()

    def is_release_of(self, hold: "Receipt") -> bool:
        is_later = (self.height, self.index) > (hold.height, hold.index)
        return is_later and (self.kind, self.sender, self.reference) == ("release", hold.sender, hold.reference)

    def is_settlement(self) -> bool:
        """Whether the order took effect, unlike after a rejection or a cancel."""
        return self.reason is None and self.kind != "cancel"

    def involves_accounts(self, accounts: frozenset[int]) -> bool:
        """A rejected transfer does not involve its recipient."""
        return self.sender in accounts or (self.reason is None and self.recipient in accounts)


@dataclass(frozen=True, slots=True)
class StatementEntry:
    """A settled transaction from one account's side. `entry` counts from 1, and `balance` is the one after it."""

    entry: int
    direction: Direction
    counterparty: int | None
    balance: int
    receipt: Receipt

    @property
    def amount(self) -> int:
        """The change of the balance. It is 0 in the issuer's entry of a fund or defund, unlike `receipt.amount`."""
        is_issuer_entry = self.receipt.kind in ("fund", "defund") and self.counterparty == self.receipt.recipient
        return 0 if is_issuer_entry else self.receipt.amount

    @classmethod
    def from_receipt(cls, account: int, receipt: Receipt) -> Self:
        if receipt.sender == account:
            direction: Direction = "credit" if receipt.kind == "release" else "debit"
            return cls(receipt.sender_entry_count, direction, receipt.recipient, receipt.sender_balance, receipt)
        direction = "debit" if receipt.kind == "defund" else "credit"
        return cls(receipt.recipient_entry_count, direction, receipt.sender, receipt.recipient_balance, receipt)
