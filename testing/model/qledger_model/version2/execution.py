"""Executing a block (V9 to V17, V28 to V30), its outputs (V19, V20) and their commitments (V21, V22)."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from hashlib import sha256
from typing import Generic, NamedTuple, TypeVar

from ..commitments import commit_leaves, commit_records
from ..execution import check_block
from ..records import (
    MAX_LIFETIME,
    InvalidInputError,
    Status,
    compute_transaction_hash,
    encode_transaction_id,
    encode_u64,
)
from .checks import check_sender, check_transaction
from .records import (
    ADMITTED,
    FREE_SLOT,
    FREEZE_EFFECTS,
    KINDS_WITH_DETAIL,
    LIFETIME_LIMIT,
    MAX_BLOCK_EXPIRIES,
    MAX_BLOCK_TRANSACTIONS,
    MAX_MEMBERS,
    OPENED_BY_MEMBER,
    RELEASE_KIND,
    Account,
    Body,
    Change,
    HoldChange,
    Kind,
    Receipt,
    ReleaseCause,
    Settings,
    Slot,
    Summary,
    compute_group_hash,
    compute_payment_hash,
    encode_u32,
    is_expired,
)
from .state import LedgerState, State

AnyLedgerState = TypeVar("AnyLedgerState", bound=LedgerState)

KINDS_WITHOUT_RECIPIENT = (Kind.ROTATE_KEY, Kind.CANCEL, Kind.JOIN_MEMBER, Kind.HOLD, Kind.VOID)  # V15


class BlockOutputs(NamedTuple):
    """V20, and the block's height."""

    height: int
    receipts: list[Receipt]
    changes: list[Change]
    hold_changes: list[HoldChange]
    summary: Summary


def execute_block(
    state: State, chain_id: bytes, height: int, time_ms: int, settings: Settings, bodies: Sequence[bytes]
) -> BlockOutputs:
    """V11. Execute a block of 112-byte `bodies`, mutating `state`."""
    check_block(state.height, height, len(bodies), MAX_BLOCK_TRANSACTIONS)
    check_settings(settings)
    salt = compute_salt(state)

    block = BlockExecution(state, chain_id, time_ms, settings)
    block.release_expired_holds()
    block.process_bodies([Body.decode(body) for body in bodies])
    state.remove_bucket(height)  # E11
    state.height = height
    state.set_payments_after(max(state.payments_after, height - settings.max_lifetime))

    summary = Summary(salt, state.supply, state.payments_after)
    return BlockOutputs(height, block.receipts, block.list_changes(), block.list_hold_changes(), summary)


def compute_salt(state: LedgerState) -> bytes:
    """V20, for the block that follows `state`."""
    return sha256(b"\x09" + encode_u64(state.height + 1) + state.compute_accounts_root()).digest()[:16]


def check_settings(settings: Settings) -> None:
    """V10."""
    if not 1 <= settings.max_lifetime <= LIFETIME_LIMIT:
        raise InvalidInputError(f"max_lifetime {settings.max_lifetime} is outside 1..={LIFETIME_LIMIT}")
    if len(settings.members) > MAX_MEMBERS:
        raise InvalidInputError(f"member_count {len(settings.members)} exceeds {MAX_MEMBERS}")


def find_group(bodies: Sequence[Body], start: int) -> Sequence[Body]:
    """V9. Return the legs of the group that starts at index `start`, or an empty list."""
    if bodies[start].kind != Kind.LEG or bodies[start].leg_index != 0:
        return []
    leg_count = bodies[start].leg_count
    legs = bodies[start : start + leg_count]
    if len(legs) != leg_count or not all(
        leg.kind == Kind.LEG and not leg.is_malformed() and leg.leg_index == index and leg.leg_count == leg_count
        for index, leg in enumerate(legs)
    ):
        return []
    group_hash = compute_group_hash(legs)
    return legs if all(leg.group_hash == group_hash for leg in legs) else []


class LedgerExecution(ABC, Generic[AnyLedgerState]):
    """Steps 1 and 2 of V11 and V39, for the block that follows `state`. A subclass has the rules of its windows."""

    kinds_without_recipient: tuple[int, ...] = KINDS_WITHOUT_RECIPIENT

    def __init__(self, state: AnyLedgerState, chain_id: bytes, time_ms: int, settings: Settings) -> None:
        self.state = state
        self.chain_id = chain_id
        self.height = state.height + 1
        self.time_ms = time_ms
        self.settings = settings
        self.receipts: list[Receipt] = []
        self.changed_account_ids: set[int] = set()
        self.changed_slot_indexes: set[int] = set()

    @abstractmethod
    def is_skipped(self, body: Body) -> bool:
        """The conditions that skip a well-formed body."""

    @abstractmethod
    def record_execution(self, body: Body) -> Status | None:
        """Add `body` to the windows. Return the status that rejects it before V14, if any."""

    @abstractmethod
    def check_body(self, body: Body) -> Status | None:
        """V14. Return the status that rejects `body`, if any."""

    def list_changes(self) -> list[Change]:
        return [Change(account_id, self.state.accounts[account_id]) for account_id in sorted(self.changed_account_ids)]

    def list_hold_changes(self) -> list[HoldChange]:
        return [HoldChange(index, self.state.slots[index]) for index in sorted(self.changed_slot_indexes)]

    def release_expired_holds(self) -> None:
        """V11, step 1."""
        holds = self.state.list_referenced_slots()
        expired = [(hold.expires_ms, index) for index, hold in holds if is_expired(hold.expires_ms, self.time_ms)]
        for _, index in sorted(expired)[:MAX_BLOCK_EXPIRIES]:
            self.expire_slot(index)

    def expire_slot(self, slot_index: int) -> None:
        self.release_hold(slot_index, ReleaseCause.EXPIRED)

    def process_bodies(self, bodies: Sequence[Body]) -> None:
        """V11, step 2."""
        index = 0
        while index < len(bodies):
            if legs := self.find_group(bodies, index):
                self.process_group(legs)
                index += len(legs)
            else:
                self.process_body(bodies[index])
                index += 1

    def find_group(self, bodies: Sequence[Body], start: int) -> Sequence[Body]:
        return find_group(bodies, start)

    def process_body(self, body: Body) -> None:
        """V12 to V15, V40."""
        if body.is_malformed(self.settings.rule_version) or body.kind == Kind.LEG or self.is_skipped(body):
            return
        if rejection := self.record_execution(body) or self.check_body(body):
            self.receipts.append(self.build_receipt(body, rejection))
        else:
            self.settle_transaction(body)

    def process_group(self, legs: Sequence[Body]) -> None:
        """V17, V44."""
        if self.is_group_skipped(legs):  # Step 1
            return
        rejections = [self.record_execution(leg) for leg in legs]  # Step 2
        if not any(rejections):
            rejections = self.check_legs(legs)
        if any(rejections):  # Steps 3 and 4
            for leg, rejection in zip(legs, rejections, strict=True):
                self.receipts.append(self.build_receipt(leg, rejection or Status.GROUP_FAILED))
        else:
            self.settle_legs(legs)

    def settle_legs(self, legs: Sequence[Body]) -> None:
        for leg in legs:
            self.settle_transaction(leg)

    def is_group_skipped(self, legs: Sequence[Body]) -> bool:
        return any(self.is_skipped(leg) for leg in legs)

    def check_legs(self, legs: Sequence[Body]) -> list[Status | None]:
        """V17, step 4, as a dry run that restores every balance. At most one leg gets a status."""
        rejections: list[Status | None] = [None] * len(legs)
        passed_legs = []
        for index, leg in enumerate(legs):
            rejections[index] = self.check_body(leg)
            if rejections[index]:
                break
            self.move_amount(leg.sender, leg.recipient, leg.amount)
            passed_legs.append(leg)
        for leg in reversed(passed_legs):
            self.move_amount(leg.recipient, leg.sender, leg.amount)
        return rejections

    def settle_transaction(self, body: Body) -> None:
        """V15, and the settled receipt of V19."""
        recipient_id = self.apply_effect(body)
        sender = self.increment_entry_count(body.sender)
        receipt = self.build_receipt(body, Status.SETTLED)._replace(
            recipient=recipient_id, sender_balance=sender.balance, sender_entry_count=sender.entry_count
        )
        if body.kind not in self.kinds_without_recipient:
            recipient = self.increment_entry_count(recipient_id)
            receipt = receipt._replace(recipient_balance=recipient.balance, recipient_entry_count=recipient.entry_count)
        self.receipts.append(receipt)

    def apply_effect(self, body: Body) -> int:
        """V15's table. Return the receipt's `to`. The caller increments a new account's entry count to 1."""
        state, sender_id, recipient_id = self.state, body.sender, body.recipient
        match body.kind:
            case Kind.TRANSFER | Kind.LEG:
                self.move_amount(sender_id, recipient_id, body.amount)
            case Kind.OPEN_ACCOUNT:
                recipient_id = len(state.accounts)
                state.write_account(recipient_id, self.build_account(body, 0))
                self.move_amount(sender_id, recipient_id, body.amount)
            case Kind.ROTATE_KEY:
                state.write_account(sender_id, state.accounts[sender_id]._replace(key=body.target))
            case Kind.CANCEL:
                pass
            case Kind.OPEN_MEMBER_ACCOUNT:
                recipient_id = len(state.accounts)
                attributes = body.member | OPENED_BY_MEMBER | ADMITTED
                state.write_account(recipient_id, self.build_account(body, attributes))
            case Kind.JOIN_MEMBER:
                set_bits = body.value | (ADMITTED if self.settings.is_member_account(body.value, sender_id) else 0)
                self.update_attributes(sender_id, cleared_bits=OPENED_BY_MEMBER | ADMITTED, set_bits=set_bits)
            case Kind.FREEZE:
                cleared_bits, set_bits = FREEZE_EFFECTS[body.value]  # V30
                self.update_attributes(recipient_id, cleared_bits, set_bits | ADMITTED)
            case Kind.REPLACE_KEY:
                state.write_account(recipient_id, state.accounts[recipient_id]._replace(key=body.target))
            case Kind.FUND:
                self.add_to_balance(recipient_id, body.amount)
            case Kind.DEFUND:
                self.add_to_balance(recipient_id, -body.amount)
            case Kind.HOLD:
                self.add_to_balance(sender_id, -body.amount)
                self.write_slot(state.find_free_slot(), self.build_hold(body))
            case Kind.POST:
                slot_index = state.slot_indexes[sender_id, body.hold_reference]
                recipient_id = self.release_hold(slot_index, ReleaseCause.POSTED).recipient
                self.move_amount(sender_id, recipient_id, body.amount)
            case Kind.VOID:
                slot_index = state.slot_indexes[sender_id, body.hold_reference]
                recipient_id = self.release_hold(slot_index, ReleaseCause.VOIDED).recipient
        return recipient_id

    def build_account(self, body: Body, attributes: int) -> Account:
        return Account(body.target, 0, attributes=attributes)

    def build_hold(self, body: Body) -> Slot:
        hold_pool = self.state.accounts[body.sender].hold_pool
        return Slot(body.sender, body.recipient, body.reference, body.amount, body.expires_ms, hold_pool)

    def release_hold(self, slot_index: int, cause: ReleaseCause) -> Slot:
        """V16, and the release receipt of V19. Return the hold."""
        hold = self.state.slots[slot_index]
        self.add_to_balance(hold.sender, hold.amount)
        sender = self.increment_entry_count(hold.sender)
        self.write_slot(slot_index, FREE_SLOT)
        receipt = Receipt(
            transaction_id=bytes(8) + compute_payment_hash(hold.sender, hold.reference),
            reference=hold.reference,
            kind=RELEASE_KIND,
            status=Status.SETTLED,
            is_unique=False,
            detail=cause,
            sender=hold.sender,
            recipient=hold.recipient,
            amount=hold.amount,
            sender_balance=sender.balance,
            sender_entry_count=sender.entry_count,
        )
        self.receipts.append(receipt)
        return hold

    def build_receipt(self, body: Body, status: Status) -> Receipt:
        """V19: the fields that come from the body, which are all that a rejected receipt has."""
        return Receipt(
            transaction_id=encode_transaction_id(body.expiry_height, self.compute_hash(body)),
            reference=body.reference,
            kind=body.kind,
            status=status,
            is_unique=body.is_unique,
            detail=body.value % 2**16 if body.kind in KINDS_WITH_DETAIL else 0,
            sender=body.sender,
            recipient=body.recipient,
            amount=body.amount,
        )

    def compute_hash(self, body: Body) -> bytes:
        return compute_transaction_hash(self.chain_id, body.encode())

    def add_to_balance(self, account_id: int, amount: int) -> None:
        key, balance, entry_count, attributes = self.state.accounts[account_id]
        self.state.write_account(account_id, Account(key, balance + amount, entry_count, attributes))

    def move_amount(self, sender_id: int, recipient_id: int, amount: int) -> None:
        self.add_to_balance(sender_id, -amount)
        self.add_to_balance(recipient_id, amount)

    def update_attributes(self, account_id: int, cleared_bits: int, set_bits: int) -> None:
        key, balance, entry_count, attributes = self.state.accounts[account_id]
        self.state.write_account(account_id, Account(key, balance, entry_count, attributes & ~cleared_bits | set_bits))

    def increment_entry_count(self, account_id: int) -> Account:
        """V2. The account becomes one of the changes (V20). Return it."""
        key, balance, entry_count, attributes = self.state.accounts[account_id]
        self.state.write_account(account_id, Account(key, balance, (entry_count + 1) % 2**48, attributes))
        self.changed_account_ids.add(account_id)
        return self.state.accounts[account_id]

    def write_slot(self, slot_index: int, slot: Slot) -> None:
        """The slot becomes one of the hold changes (V20)."""
        self.state.write_slot(slot_index, slot)
        self.changed_slot_indexes.add(slot_index)


class BlockExecution(LedgerExecution[State]):
    """The rules of versions 2 and 3."""

    def is_skipped(self, body: Body) -> bool:
        """V12, conditions 2 to 5, or E7's and V28 for a body of version 1."""
        height = self.height
        if self.state.contains_hash(body.expiry_height, self.compute_hash(body)):
            return True
        if not body.is_unique:
            if self.has_forbidden_reference(body):
                return True
            return body.expiry_height < height or body.expiry_height > height + MAX_LIFETIME - 1
        return (
            height <= body.unused_through
            or body.expiry_height < height
            or body.expiry_height > height + self.settings.max_lifetime - 1
            or body.unused_through < self.state.payments_after
        )

    def has_forbidden_reference(self, body: Body) -> bool:
        """V28, for a body of version 1."""
        return self.settings.rule_version >= 3 and any(body.reference)

    def record_execution(self, body: Body) -> Status | None:
        """V13: add `body` to the windows. Return the status that rejects it, if any."""
        self.state.append_hash(body.expiry_height, self.compute_hash(body))  # E8
        rejection = check_sender(self.state, body)
        if body.is_unique and not rejection:
            self.state.append_payment(self.height, compute_payment_hash(body.sender, body.reference))
        return rejection

    def check_body(self, body: Body) -> Status | None:
        return check_transaction(self.state, self.settings, self.time_ms, body)


def compute_receipts_root(salt: bytes, receipts: Sequence[Receipt]) -> bytes:
    """V22."""
    leaves = []
    for index, receipt in enumerate(receipts):
        encoded = receipt.encode()
        balances_digest = sha256(b"\x0d" + salt + encode_u32(index) + encoded[72:]).digest()
        leaves.append(sha256(b"\x00" + encoded[:72] + balances_digest).digest())
    return commit_leaves(0x0E, len(receipts), leaves)


def compute_changes_digest(summary: bytes, changes: Sequence[Change], hold_changes: Sequence[HoldChange]) -> bytes:
    """V21."""
    changes_root = commit_records(0x07, [change.encode() for change in changes], 8)
    hold_changes_root = commit_records(0x07, [change.encode() for change in hold_changes], 8)
    return sha256(b"\x0f" + summary + changes_root + hold_changes_root).digest()


def compute_write_set_digest(outputs: BlockOutputs) -> bytes:
    return compute_changes_digest(outputs.summary.encode(), outputs.changes, outputs.hold_changes)


def compute_execution_result(state: State, outputs: BlockOutputs) -> bytes:
    """E16. `state` is the state after the block."""
    receipts_root = compute_receipts_root(outputs.summary.salt, outputs.receipts)
    return state.compute_root() + receipts_root + compute_write_set_digest(outputs)
