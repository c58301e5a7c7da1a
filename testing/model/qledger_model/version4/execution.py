"""Executing a block (V35, V37 to V44, V59, V60), its outputs (V45, V46, V61) and their commitments (V47, V64)."""

from collections.abc import Sequence
from hashlib import sha256
from typing import NamedTuple

from ..commitments import commit_leaves, commit_records
from ..execution import check_block
from ..records import NO_ACCOUNT, InvalidInputError, Status
from ..version2 import execution as version2
from ..version2.records import (
    FREE_SLOT,
    MAX_BLOCK_TRANSACTIONS,
    MAX_U32,
    Account,
    Change,
    HoldChange,
    Kind,
    Receipt,
    ReleaseCause,
    Slot,
)
from ..version2.records import Body as BaseBody
from .banking import (
    MAX_ASSETS,
    MAX_ENTRY_COUNT,
    CreditRecord,
    build_supply_record,
    get_asset,
    get_entry_count,
    replace_asset,
    replace_credit_flag,
    replace_hold_asset,
)
from .checks import Transaction, check_net_credit, check_net_debit, check_transaction
from .records import (
    MAX_BLOCK_SEALED_KEYS,
    MAX_CLOCK_SKEW_MS,
    MAX_OPEN_BUCKETS,
    MAX_TIME_MS,
    RECORD_BATCH,
    RECORD_TARGET_SIZE,
    RULE_VERSION,
    SET_CREDIT,
    UPGRADE_PAUSE_MS,
    Body,
    Settings,
    Summary,
    build_batch_record,
    compute_order_key,
    encode_key,
    is_batch_record,
)
from .state import AnyState, State, upgrade_state

SEALED_KEYS_PER_LEAF = 16


class BlockOutputs(NamedTuple):
    """V46, and the block's height."""

    height: int
    receipts: list[Receipt]
    changes: list[Change]
    hold_changes: list[HoldChange]
    sealed_keys: list[bytes]
    summary: Summary


def prepare_state(state: AnyState, time_ms: int, settings: Settings) -> State:
    """Return a copy of `state` for a block of `time_ms` and `settings`, upgraded by V35 if necessary."""
    if isinstance(state, State):
        return state.copy()
    carry_second = (time_ms + MAX_CLOCK_SKEW_MS) // 1000
    upgraded = upgrade_state(state, carry_second)
    if state.height == 0:
        upgraded.floor_ms = max(0, time_ms - settings.lifetime_ms)
    else:
        upgraded.floor_ms, upgraded.seal_cursor = time_ms + UPGRADE_PAUSE_MS, encode_key(carry_second + 1)
    return upgraded


def execute_block(
    state: State, chain_id: bytes, height: int, time_ms: int, settings: Settings, bodies: Sequence[bytes]
) -> BlockOutputs:
    """V39. Execute a block of 112-byte `bodies`, mutating `state`."""
    check_block(state.height, height, len(bodies), MAX_BLOCK_TRANSACTIONS)
    if time_ms > MAX_TIME_MS:  # V38
        raise InvalidInputError(f"time_ms {time_ms} exceeds {MAX_TIME_MS}")
    if not 1 <= len(settings.issuers) <= MAX_ASSETS:  # V56
        raise InvalidInputError(f"issuer_count {len(settings.issuers)} is outside 1..={MAX_ASSETS}")
    if settings.is_perimeter_closed > 1:
        raise InvalidInputError(f"is_perimeter_closed is {settings.is_perimeter_closed}, expected 0 or 1")
    block = BlockExecution(state, chain_id, time_ms, settings)
    version2.check_settings(block.settings)
    salt, seal_start = version2.compute_salt(state), state.seal_cursor

    block.release_expired_holds()
    block.process_bodies([Body.decode(body) for body in bodies])
    advance_floor(state, time_ms, settings)
    sealed_keys = seal_keys(state)
    state.height = height

    summary = Summary(salt, state.supply, state.floor_ms, seal_start, state.seal_cursor)
    return BlockOutputs(height, block.receipts, block.list_changes(), block.list_hold_changes(), sealed_keys, summary)


def advance_floor(state: State, time_ms: int, settings: Settings) -> None:
    """V41."""
    target_ms = time_ms - settings.lifetime_ms
    if settings.max_floor_step_ms != MAX_U32:
        target_ms = min(target_ms, state.floor_ms + settings.max_floor_step_ms)
    state.floor_ms = max(state.floor_ms, target_ms)
    open_seconds = sorted((second for second in state.window if second >= state.floor_second), reverse=True)
    hash_count = sum(len(state.window[second]) for second in open_seconds)
    while hash_count > settings.window_limit or len(open_seconds) > MAX_OPEN_BUCKETS:
        lowest_second = open_seconds.pop()
        hash_count -= len(state.window[lowest_second])
        state.floor_ms = (lowest_second + 1) * 1000


def seal_keys(state: State) -> list[bytes]:
    """V42. Return the sealed keys."""
    seal_start, limit = state.seal_cursor, encode_key(state.floor_second)
    closed_keys = (
        encode_key(second, id_hash)
        for second, bucket in state.window.items()
        if second < state.floor_second
        for id_hash in bucket
    )
    candidates = sorted(key for key in closed_keys if key >= seal_start)
    is_partial = len(candidates) > MAX_BLOCK_SEALED_KEYS
    state.seal_cursor = candidates[MAX_BLOCK_SEALED_KEYS] if is_partial else max(seal_start, limit)
    state.remove_sealed_buckets()
    return candidates[:MAX_BLOCK_SEALED_KEYS]


def get_creation_time(body: BaseBody) -> int:
    """V36, for a body that has the static type of version 2."""
    return body.expiry_height


def compute_body_key(body: BaseBody) -> bytes:
    return compute_order_key(body.sender, body.reference, get_creation_time(body))


class BlockExecution(version2.LedgerExecution[State]):
    """Steps 1 and 2 of V39. Every body must be a `Body` of version 4, which decides whether it is malformed."""

    kinds_without_recipient = (*version2.KINDS_WITHOUT_RECIPIENT, RECORD_BATCH)

    def __init__(self, state: State, chain_id: bytes, time_ms: int, settings: Settings) -> None:
        super().__init__(state, chain_id, time_ms, settings.convert_to_version2())
        self.block_settings = settings

    def expire_slot(self, slot_index: int) -> None:
        """V39, step 1."""
        if is_batch_record(self.state.slots[slot_index]):
            self.write_slot(slot_index, FREE_SLOT)
        else:
            super().expire_slot(slot_index)

    def find_group(self, bodies: Sequence[BaseBody], start: int) -> Sequence[BaseBody]:
        """V37."""
        legs = super().find_group(bodies, start)
        return legs if len({(get_creation_time(leg), Body(*leg).is_net) for leg in legs}) == 1 else []

    def is_skipped(self, body: BaseBody) -> bool:
        """V40, conditions 2 to 4."""
        accounts = self.state.accounts
        return (
            not self.state.floor_ms <= get_creation_time(body) <= self.time_ms + MAX_CLOCK_SKEW_MS
            or body.sender >= len(accounts)
            or accounts[body.sender].key != body.key
            or self.state.contains_key(compute_body_key(body))
        )

    def is_group_skipped(self, legs: Sequence[BaseBody]) -> bool:
        """V44, step 1. The legs have one second, so equal keys are equal id hashes."""
        return super().is_group_skipped(legs) or len(set(map(compute_body_key, legs))) != len(legs)

    def record_execution(self, body: BaseBody) -> Status | None:
        """V40."""
        key = compute_body_key(body)
        is_duplicate = key[8:] in self.state.hash_counts
        self.state.append_key(key)
        return Status.DUPLICATE if is_duplicate else None

    def build_transaction(self, body: BaseBody) -> Transaction:
        return Transaction(self.state, self.settings, self.time_ms, Body(*body), self.block_settings)

    def check_body(self, body: BaseBody) -> Status | None:
        return check_transaction(self.build_transaction(body))

    def check_legs(self, legs: Sequence[BaseBody]) -> list[Status | None]:
        """V60, as a dry run that restores every balance. At most one leg gets a status."""
        if not Body(*legs[0]).is_net:
            return super().check_legs(legs)
        rejections: list[Status | None] = [None] * len(legs)
        steps = [(index, check_net_credit, leg.recipient, leg.amount) for index, leg in enumerate(legs)]
        steps += [(index, check_net_debit, leg.sender, -leg.amount) for index, leg in enumerate(legs)]
        applied_changes = []
        for index, check_step, account_id, balance_change in steps:
            rejections[index] = check_step(self.build_transaction(legs[index]))
            if rejections[index]:
                break
            self.add_to_balance(account_id, balance_change)
            applied_changes.append((account_id, balance_change))
        for account_id, balance_change in reversed(applied_changes):
            self.add_to_balance(account_id, -balance_change)
        return rejections

    def settle_legs(self, legs: Sequence[BaseBody]) -> None:
        """V60."""
        if not Body(*legs[0]).is_net:
            super().settle_legs(legs)
            return
        recipients = [self.add_entry(leg.recipient, leg.amount) for leg in legs]
        senders = [self.add_entry(leg.sender, -leg.amount) for leg in legs]
        for leg, sender, recipient in zip(legs, senders, recipients, strict=True):
            receipt = self.build_receipt(leg, Status.SETTLED)._replace(
                sender_balance=sender.balance,
                sender_entry_count=sender.entry_count,
                recipient_balance=recipient.balance,
                recipient_entry_count=recipient.entry_count,
            )
            self.receipts.append(receipt)

    def add_entry(self, account_id: int, balance_change: int) -> Account:
        self.add_to_balance(account_id, balance_change)
        return self.increment_entry_count(account_id)

    def increment_entry_count(self, account_id: int) -> Account:
        """V52. Return the account with only the 42 bits of its entry count, as in a receipt."""
        account = self.state.accounts[account_id]
        entry_count = (get_entry_count(account) + 1) & MAX_ENTRY_COUNT
        other_bits = account.entry_count & ~MAX_ENTRY_COUNT
        self.state.write_account(account_id, account._replace(entry_count=other_bits | entry_count))
        self.changed_account_ids.add(account_id)
        return account._replace(entry_count=entry_count)

    def get_account_asset(self, account_id: int) -> int:
        return get_asset(self.state.accounts[account_id])

    def settle_transaction(self, body: BaseBody) -> None:
        """V61."""
        previous_granted = self.state.get_credit(body.recipient).granted
        super().settle_transaction(body)
        receipt = self.receipts[-1]
        if body.kind not in self.kinds_without_recipient:
            receipt = receipt._replace(asset=self.get_account_asset(receipt.recipient))
        if body.kind == SET_CREDIT:
            difference = self.state.get_credit(body.recipient).granted - previous_granted
            receipt = receipt._replace(amount=abs(difference), detail=int(difference < 0))
        self.receipts[-1] = receipt

    def release_hold(self, slot_index: int, cause: ReleaseCause) -> Slot:
        """V61."""
        hold = super().release_hold(slot_index, cause)
        self.receipts[-1] = self.receipts[-1]._replace(asset=self.get_account_asset(hold.sender))
        return hold

    def build_account(self, body: BaseBody, attributes: int) -> Account:
        """V59."""
        asset = self.get_account_asset(body.sender) if body.kind == Kind.OPEN_ACCOUNT else Body(*body).asset
        return replace_asset(super().build_account(body, attributes), asset)

    def build_hold(self, body: BaseBody) -> Slot:
        """V53."""
        return replace_hold_asset(super().build_hold(body), self.get_account_asset(body.sender))

    def apply_effect(self, body: BaseBody) -> int:
        """V43, V59."""
        if body.kind == RECORD_BATCH:
            record_id, digest = body.target[:16], body.target[16:RECORD_TARGET_SIZE]
            hold_pool = self.state.accounts[body.sender].hold_pool
            record = build_batch_record(body.sender, record_id, digest, get_creation_time(body), hold_pool)
            self.write_slot(self.state.find_free_slot(), record)
            return NO_ACCOUNT
        if body.kind == SET_CREDIT:
            self.set_credit(body.recipient, body.value, body.expires_ms)
            return body.recipient
        recipient_id = super().apply_effect(body)
        if body.kind in (Kind.FUND, Kind.DEFUND):
            self.write_supply_record(self.get_account_asset(recipient_id))
        return recipient_id

    def write_supply_record(self, asset: int) -> None:
        """V59."""
        if asset != 0:
            slot_index = self.state.supply_indexes.get(asset, self.state.find_free_slot())
            self.write_slot(slot_index, build_supply_record(asset, self.state.supplies[asset]))

    def set_credit(self, account_id: int, limit: int, expires_ms: int) -> None:
        """V59."""
        state = self.state
        granted = state.get_credit(account_id).granted
        new_granted = max(limit, granted - state.accounts[account_id].balance)  # Step 1
        if new_granted != granted:  # Step 2
            self.add_to_balance(account_id, new_granted - granted)
            self.write_supply_record(self.get_account_asset(account_id))
        slot_index = state.credit_indexes.get(account_id, state.find_free_slot())  # Step 3
        if new_granted > 0:
            self.write_slot(slot_index, CreditRecord(account_id, new_granted, limit, expires_ms).build_slot())
        elif granted > 0:
            self.write_slot(slot_index, FREE_SLOT)
        state.write_account(account_id, replace_credit_flag(state.accounts[account_id], new_granted > 0))

    def build_receipt(self, body: BaseBody, status: Status) -> Receipt:
        """V45, V61. The field `is_unique` is byte 50."""
        receipt, body = super().build_receipt(body, status), Body(*body)
        details: dict[int, int] = {Kind.TRANSFER: int(body.returns != 0), Kind.LEG: body.is_net}
        detail = details.get(body.kind, receipt.detail)
        return receipt._replace(is_unique=RULE_VERSION, detail=detail, asset=self.get_account_asset(body.sender))


def list_additions(receipts: Sequence[Receipt]) -> list[bytes]:
    """V45: the keys that `receipts` added to the window, in order."""
    return [
        compute_order_key(receipt.sender, receipt.reference, int.from_bytes(receipt.transaction_id[:8], "big"))
        for receipt in receipts
        if receipt.is_unique == RULE_VERSION
    ]


def compute_changes_digest(outputs: BlockOutputs) -> bytes:
    """V47."""
    return version2.compute_changes_digest(outputs.summary.encode()[:32], outputs.changes, outputs.hold_changes)


def combine_write_set_digest(seal_start: bytes, seal_end: bytes, sealed_root: bytes, changes_digest: bytes) -> bytes:
    """V47."""
    return sha256(b"\x42" + seal_start + seal_end + sealed_root + changes_digest).digest()


def compute_write_set_digest(outputs: BlockOutputs) -> bytes:
    sealed_root = commit_records(0x41, outputs.sealed_keys, SEALED_KEYS_PER_LEAF)
    summary = outputs.summary
    return combine_write_set_digest(summary.seal_start, summary.seal_end, sealed_root, compute_changes_digest(outputs))


def compute_receipts_root(salt: bytes, receipts: Sequence[Receipt]) -> bytes:
    """V64."""
    leaves = []
    for index, receipt in enumerate(receipts):
        encoded = receipt.encode()
        blinders = sha256(b"\x43" + salt + index.to_bytes(4, "little")).digest()
        sender_digest = sha256(b"\x44" + blinders[:16] + encoded[72:88]).digest()[:20]
        recipient_digest = sha256(b"\x44" + blinders[16:] + encoded[88:]).digest()[:20]
        leaves.append(sha256(b"\x00" + encoded[:72] + sender_digest + recipient_digest).digest())
    return commit_leaves(0x0E, len(receipts), leaves)


def compute_execution_result(state: State, outputs: BlockOutputs) -> bytes:
    """E16. `state` is the state after the block."""
    receipts_root = compute_receipts_root(outputs.summary.salt, outputs.receipts)
    return state.compute_root() + receipts_root + compute_write_set_digest(outputs)
