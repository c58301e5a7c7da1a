"""Accounts, receipts and statement entries, decoded from proved bytes (E2, E12, V2, V19 and V52 in spec/)."""

import struct
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import groupby
from typing import Literal, NamedTuple, Self, get_args

ACCOUNT = struct.Struct("<32sQQ")
RECEIPT = struct.Struct("<32s16sBB6xIIQQQQQ")
RECEIPT_PARTIES = struct.Struct("<56xII40x")
HOLD = struct.Struct("<II16sQ16x")
# The account or asset, two amounts, the expiry time and the type of a credit or supply record (V54).
BANKING_RECORD = struct.Struct("<I4xQQ8xQH6x")
CREDIT_RECORD_TYPE, SUPPLY_RECORD_TYPE = 0x8000, 0x8001
ASSET_SHIFT = 42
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
    "record_batch",
    "set_credit",
]
KINDS: dict[int, Kind] = dict(enumerate(get_args(Kind), 1))
# Their receipts name a recipient, but are no entry of it.
SENDER_ONLY_KINDS = "hold", "void", "release"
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
    ("transfer", 1): "return",
    ("leg", 1): "net_leg",
    ("set_credit", 1): "repay_credit",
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
    "record_exists",
    "asset_mismatch",
    "sender_not_admitted",
    "member_suspended",
    "recipient_not_admitted",
    "unknown_asset",
    "unknown_payment",
    "record_limit",
)


class Credit(NamedTuple):
    """The balance includes `granted`. Its part above `limit`, or all of it after `expires_ms`, cannot be spent."""

    granted: int
    limit: int
    expires_ms: int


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
    asset: int = 0
    # Whether its member has admitted it, which a closed perimeter requires.
    is_admitted: bool = False
    credit: Credit | None = None

    @classmethod
    def decode_record(
        cls, account: int, height: int, record: bytes, held: int | None = None, credit: Credit | None = None
    ) -> Self:
        public_key, balance, packed = ACCOUNT.unpack(record)
        attributes, entry_count, asset = packed >> 48, packed % (1 << ASSET_SHIFT), packed >> ASSET_SHIFT & 31
        frozen, is_admitted = (bool(attributes >> 12 & 1), bool(attributes >> 13 & 1)), bool(attributes >> 15)
        member = attributes & 0xFFF or None
        return cls(account, height, public_key, balance, entry_count, member, *frozen, held, asset, is_admitted, credit)

    def compute_spendable_amount(self, time_ms: int) -> int:
        """Return what a block of `time_ms` would let it pay: the balance less the locked amount (V55)."""
        granted, limit, expires_ms = self.credit or (0, 0, 0)
        return max(0, self.balance - granted + (0 if 0 < expires_ms < time_ms else limit))


def has_credit(record: bytes) -> bool:
    return record[45] >> 7 == 1


@dataclass(frozen=True, slots=True)
class Receipt:
    """`reason` is None if the transaction settled. Balances and entry counts are those just after it.

    A member's token gets None as another member's balance, and 0 as its entry count.
    """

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
    sender_balance: int | None
    sender_entry_count: int
    recipient_balance: int | None
    recipient_entry_count: int
    is_unique: bool = False
    # A member id, the flags of a freeze, or the cause of a release: 1 post, 2 void, 3 expiry. It is 1 for a return,
    # a net leg, and a set credit that takes credit back.
    detail: int = 0
    # Only for a body of version 4, whose own receipt this is (O5).
    created_ms: int | None = None
    # That of the recipient if it has an entry, and else of the sender (V61).
    asset: int = 0

    @classmethod
    def decode_record(cls, height: int, index: int, time_ms: int, record: bytes) -> Self:
        transaction_id, reference, kind, status, sender, recipient, *values = RECEIPT.unpack(record)
        recipient = None if recipient == NO_ACCOUNT else recipient
        reason = REJECTION_REASONS[status]
        # An entry's number is at least 1, unless a proof conceals it.
        if not status and not values[2]:
            values[1] = None
        if not status and not values[4] and recipient is not None and KINDS[kind] not in SENDER_ONLY_KINDS:
            values[3] = None
        created_ms = int.from_bytes(record[:8], "big") if record[50] == 4 else None
        values += record[50] != 0, record[52] | record[53] << 8, created_ms, record[54]
        return cls(height, index, time_ms, transaction_id, reference, KINDS[kind], reason, sender, recipient, *values)

    @property
    def operation(self) -> str:
        """The kind, or a more exact name such as `unfreeze` or `release_on_expiry`."""
        return OPERATIONS.get((self.kind, self.detail), self.kind)

    @property
    def supply_change(self) -> int:
        """What it adds to the supply of its asset."""
        sign = {"fund": 1, "set_credit": 1, "defund": -1, "repay_credit": -1}.get(self.operation, 0)
        return 0 if self.reason else sign * self.amount

    def is_net_leg(self) -> bool:
        return self.operation == "net_leg"

    def is_payment_result(self) -> bool:
        """Whether this receipt has used its sender and reference."""
        if not self.is_unique:
            return self.reason is None and self.kind != "release" and any(self.reference)
        return self.reason not in ("unknown_sender", "wrong_key", "duplicate")

    def defers_to_reference(self) -> bool:
        """Whether it describes only one signing, because it did not use its reference (W1)."""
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
        """The change of the balance. It is 0 in an issuer's entry, unlike `receipt.amount`."""
        is_issuer_entry = self.receipt.supply_change != 0 and self.counterparty == self.receipt.recipient
        return 0 if is_issuer_entry else self.receipt.amount

    @classmethod
    def from_receipt(cls, account: int, receipt: Receipt) -> Self:
        """`balance` is 0, like `entry`, if the receipt conceals it."""
        if receipt.sender == account:
            direction: Direction = "credit" if receipt.kind == "release" else "debit"
            return cls(receipt.sender_entry_count, direction, receipt.recipient, receipt.sender_balance or 0, receipt)
        direction = "debit" if receipt.supply_change < 0 else "credit"
        return cls(receipt.recipient_entry_count, direction, receipt.sender, receipt.recipient_balance or 0, receipt)


def list_parties(receipt: Receipt) -> list[int]:
    """Return the accounts for which `receipt` is an entry."""
    recipient = None if receipt.kind in SENDER_ONLY_KINDS else receipt.recipient
    return [] if receipt.reason else [party for party in (receipt.sender, recipient) if party is not None]


def iterate_entries(receipts: Iterable[Receipt]) -> Iterator[tuple[int, StatementEntry]]:
    """Yield each account and entry, so that an account's entries ascend. Only net legs are read ahead (V60)."""
    for is_net, run in groupby(receipts, Receipt.is_net_leg):
        entries = ((party, StatementEntry.from_receipt(party, item)) for item in run for party in list_parties(item))
        yield from sorted(entries, key=lambda row: (row[1].receipt.height, row[1].entry)) if is_net else entries
