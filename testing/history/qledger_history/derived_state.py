"""Derives the state at a height from the recorded receipts, without executing anything."""

import numpy as np

from qledger_model import records as version1
from qledger_model.records import compute_transaction_hash, split_records
from qledger_model.state import State as Version1State
from qledger_model.version2.records import (
    ADMITTED,
    CREDITS_FROZEN,
    DEBITS_FROZEN,
    FREE_SLOT,
    MEMBER_MASK,
    OPENED_BY_MEMBER,
    RELEASE_KIND,
    Account,
    Body,
    Kind,
    Receipt,
    Slot,
)
from qledger_model.version2.records import Settings as Version2Settings
from qledger_model.version2.state import State as Version2State
from qledger_model.version4.banking import (
    AMOUNTS_LAYOUT,
    ASSET_SHIFT,
    CREDIT_RECORD_TYPE,
    HAS_CREDIT,
    SUPPLY_RECORD_TYPE,
    CreditRecord,
    build_supply_record,
    replace_hold_asset,
)
from qledger_model.version4.records import RECORD_BATCH, RECORD_TARGET_SIZE, SET_CREDIT, Settings, build_batch_record
from qledger_model.version4.state import AnyState, State

from .chain import Chain
from .history import TRANSACTION, Array, History, decode_receipt
from .window import WindowTimeline, derive_payment_window

ACCOUNT = np.dtype([("key", "V32"), ("balance", "<u8"), ("entry_count", "<u8")])
CHECKPOINT_HEADER_BYTES = 4096
KIND_OFFSET = 1
KINDS_WITH_KEY = (Kind.OPEN_ACCOUNT, Kind.ROTATE_KEY, Kind.OPEN_MEMBER_ACCOUNT, Kind.REPLACE_KEY)

# By account id: (height, key) for each settled transaction that set its key, in order.
KeyChanges = dict[int, list[tuple[int, bytes]]]


def get_genesis_accounts(history: History) -> Array:
    return history.checkpoint[CHECKPOINT_HEADER_BYTES:].view(ACCOUNT)


def view_bytes(transactions: Array) -> Array:
    return transactions.view("u1").reshape(-1, TRANSACTION.itemsize)


def list_non_transfers(history: History, chain: Chain) -> list[tuple[int, Receipt, Body]]:
    """Each settled receipt of another kind, with its height and body. Receipts hold neither keys nor hold expiries."""
    bodies = history.transactions["body"][view_bytes(history.transactions)[:, KIND_OFFSET] > Kind.TRANSFER].tolist()
    body_by_hash = {compute_transaction_hash(chain.chain_id, body): body for body in bodies}
    return [
        (height, receipt, Body.decode(body_by_hash.get(receipt.transaction_id[8:], bytes(112))))
        for height, receipts in enumerate(block.receipts for block in chain.blocks)
        for receipt in map(decode_receipt, receipts[(receipts["kind"] != Kind.TRANSFER) & (receipts["status"] == 0)])
    ]


def list_key_changes(history: History, chain: Chain) -> KeyChanges:
    key_changes: KeyChanges = {}
    for height, receipt, body in list_non_transfers(history, chain):
        if receipt.kind in KINDS_WITH_KEY:
            account_id = receipt.sender if receipt.kind == Kind.ROTATE_KEY else receipt.recipient
            key_changes.setdefault(account_id, []).append((height, body.target))
    return key_changes


def derive_accounts(history: History, chain: Chain, key_changes: KeyChanges, height: int) -> Array:
    """The accounts with the attributes and assets of the genesis."""
    genesis_accounts = get_genesis_accounts(history)
    new_keys = {
        account_id: key
        for account_id, changes in key_changes.items()
        for change_height, key in changes
        if change_height <= height
    }
    opened_count = sum(account_id >= len(genesis_accounts) for account_id in new_keys)
    accounts = np.concatenate([genesis_accounts, np.zeros(opened_count, ACCOUNT)])
    for account_id, key in new_keys.items():
        accounts["key"][account_id] = key
    for block in chain.blocks[1 : height + 1]:
        receipts = block.receipts
        is_party = np.column_stack([receipts["from_entry_count"], receipts["to_entry_count"]]) != 0
        account_ids = np.column_stack([receipts["from"], receipts["to"]])[is_party]
        balances, counts = (
            np.column_stack([receipts[f"from_{name}"], receipts[f"to_{name}"]])[is_party]
            for name in ("balance", "entry_count")
        )
        # For a repeated index, numpy keeps the last value. In a net group that need not be in the last receipt (V60).
        order = np.argsort(counts, kind="stable")
        account_ids, other_bits = account_ids[order], accounts["entry_count"][account_ids[order]] >> ASSET_SHIFT
        accounts["balance"][account_ids] = balances[order]
        accounts["entry_count"][account_ids] = other_bits << ASSET_SHIFT | counts[order]
    return accounts


def derive_replay_window(chain: Chain, height: int) -> dict[int, list[bytes]]:
    window: dict[int, list[bytes]] = {}
    for block in chain.blocks[1 : height + 1]:
        unexpired = block.receipts[block.receipts["id_prefix"] > height]
        for expiry in np.unique(unexpired["id_prefix"]).tolist():
            hashes = unexpired[unexpired["id_prefix"] == expiry].view("u1").reshape(-1, unexpired.itemsize)[:, 8:32]
            window.setdefault(expiry, []).extend(split_records(hashes.tobytes(), 24))
    return window


def write_record(slots: list[Slot], record_type: int, subject: int, change: int, body: Body) -> int:
    """V59: add `change` to the supply or the granted credit of `subject`. Return the new value."""
    keys = [(slot.member, slot.sender) for slot in slots]
    index = keys.index((record_type, subject)) if (record_type, subject) in keys else None
    value: int = change + (0 if index is None else AMOUNTS_LAYOUT.unpack(slots[index].reference)[0])
    if record_type == SUPPLY_RECORD_TYPE:
        record = build_supply_record(subject, value)
    else:
        record = CreditRecord(subject, value, body.value, body.expires_ms).build_slot() if value else FREE_SLOT
    if index is not None:
        slots[index] = record
    elif record != FREE_SLOT:
        store_slot(slots, record)
    return value


def store_slot(slots: list[Slot], slot: Slot) -> None:
    if FREE_SLOT not in slots:
        slots.append(FREE_SLOT)
    slots[slots.index(FREE_SLOT)] = slot


def apply_banking_receipt(count_bits: list[int], slots: list[Slot], receipt: Receipt, body: Body) -> None:
    """The effects of V59 on the records, and on the 48 bits of each account's entry count."""
    recipient = receipt.recipient
    if receipt.kind in (Kind.OPEN_ACCOUNT, Kind.OPEN_MEMBER_ACCOUNT):
        count_bits[recipient] |= receipt.asset << ASSET_SHIFT
    elif receipt.kind in (Kind.FUND, Kind.DEFUND, SET_CREDIT):
        change = -receipt.amount if receipt.kind == Kind.DEFUND or receipt.detail else receipt.amount
        if receipt.asset and change:
            write_record(slots, SUPPLY_RECORD_TYPE, receipt.asset, change, body)
        if receipt.kind == SET_CREDIT:
            granted = write_record(slots, CREDIT_RECORD_TYPE, recipient, change, body)
            count_bits[recipient] = count_bits[recipient] & ~HAS_CREDIT | (HAS_CREDIT if granted else 0)


def apply_receipt(
    attributes: list[int], slots: list[Slot], settings: Version2Settings, receipt: Receipt, body: Body
) -> None:
    """The effects of V15, V16 and V43 on attributes and slots. No recorded chain is old enough to expire a record."""
    sender, recipient = receipt.sender, receipt.recipient
    if receipt.kind == Kind.OPEN_MEMBER_ACCOUNT:
        attributes[recipient] = receipt.detail | OPENED_BY_MEMBER | ADMITTED
    elif receipt.kind == Kind.JOIN_MEMBER:
        attributes[sender] = receipt.detail | ADMITTED * settings.is_member_account(receipt.detail, sender)
    elif receipt.kind == Kind.FREEZE:
        kept_flags, set_flags = divmod(receipt.detail, 4)  # V29
        attributes[recipient] &= ~(DEBITS_FROZEN | CREDITS_FROZEN) | kept_flags * DEBITS_FROZEN
        attributes[recipient] |= set_flags * DEBITS_FROZEN | ADMITTED
    elif receipt.kind in (Kind.HOLD, RECORD_BATCH):
        pool = attributes[sender] & MEMBER_MASK if attributes[sender] & ADMITTED else 0
        if receipt.kind == Kind.HOLD:
            hold = Slot(sender, recipient, receipt.reference, receipt.amount, body.expires_ms, pool)
            store_slot(slots, replace_hold_asset(hold, receipt.asset))
        else:
            record_id, digest = body.target[:16], body.target[16:RECORD_TARGET_SIZE]
            store_slot(slots, build_batch_record(sender, record_id, digest, body.expiry_height, pool))
    elif receipt.kind == RELEASE_KIND:
        slots[[(slot.sender, slot.reference) for slot in slots].index((sender, receipt.reference))] = FREE_SLOT


def derive_state(
    history: History, chain: Chain, window: WindowTimeline, key_changes: KeyChanges, height: int
) -> AnyState:
    rows = derive_accounts(history, chain, key_changes, height).tolist()
    if height == 0 or chain.get_settings(height) is None:
        return Version1State(height, list(map(version1.Account._make, rows)), derive_replay_window(chain, height))
    attributes, count_bits, slots = [row[2] >> 48 for row in rows], [row[2] % 2**48 for row in rows], list[Slot]()
    for receipt_height, receipt, body in list_non_transfers(history, chain):
        if receipt_height <= height and (settings := chain.get_settings(receipt_height)):
            settings = settings.convert_to_version2() if isinstance(settings, Settings) else settings
            apply_receipt(attributes, slots, settings, receipt, body)
            apply_banking_receipt(count_bits, slots, receipt, body)
    accounts = [Account(*row[:2], *words) for row, *words in zip(rows, count_bits, attributes, strict=True)]
    if isinstance(chain.get_settings(height), Settings):
        floor_ms, seal_cursor = int(window.floors_ms[height]), window.seal_cursors[height]
        return State(height, accounts, window.derive_buckets(height), floor_ms, seal_cursor, slots=slots)
    replay_window = derive_replay_window(chain, height)
    return Version2State(height, accounts, replay_window, *derive_payment_window(chain, height), slots=slots)
