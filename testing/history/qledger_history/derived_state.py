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
    Settings,
    Slot,
    compute_payment_hash,
)
from qledger_model.version2.state import AnyState, State

from .chain import Chain
from .history import TRANSACTION, Array, History, decode_receipt
from .payments import build_consumed_mask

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
    """The accounts without their attributes."""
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
        for name in ("balance", "entry_count"):
            # For a repeated index, numpy keeps the last value.
            accounts[name][account_ids] = np.column_stack([receipts[f"from_{name}"], receipts[f"to_{name}"]])[is_party]
    return accounts


def derive_replay_window(chain: Chain, height: int) -> dict[int, list[bytes]]:
    window: dict[int, list[bytes]] = {}
    for block in chain.blocks[1 : height + 1]:
        unexpired = block.receipts[block.receipts["expiry"] > height]
        for expiry in np.unique(unexpired["expiry"]).tolist():
            hashes = unexpired[unexpired["expiry"] == expiry].view("u1").reshape(-1, unexpired.itemsize)[:, 8:32]
            window.setdefault(expiry, []).extend(split_records(hashes.tobytes(), 24))
    return window


def derive_payment_window(chain: Chain, height: int) -> tuple[int, dict[int, list[bytes]]]:
    """V3 and V11."""
    starts = [key - settings.max_lifetime for key in range(1, height + 1) if (settings := chain.get_settings(key))]
    payments_after, buckets = max(0, *starts), {}
    for key in range(payments_after + 1, height + 1):
        receipts = chain.blocks[key].receipts
        if payment_ids := receipts[build_consumed_mask(receipts)][["from", "reference"]].tolist():
            buckets[key] = [compute_payment_hash(*payment_id) for payment_id in payment_ids]
    return payments_after, buckets


def apply_receipt(attributes: list[int], slots: list[Slot], settings: Settings, receipt: Receipt, body: Body) -> None:
    """The effects of V15 and V16 on attributes and holds."""
    sender, recipient = receipt.sender, receipt.recipient
    if receipt.kind == Kind.OPEN_MEMBER_ACCOUNT:
        attributes[recipient] = receipt.detail | OPENED_BY_MEMBER | ADMITTED
    elif receipt.kind == Kind.JOIN_MEMBER:
        attributes[sender] = receipt.detail | ADMITTED * settings.is_member_account(receipt.detail, sender)
    elif receipt.kind == Kind.FREEZE:
        kept_flags, set_flags = divmod(receipt.detail, 4)  # V29
        attributes[recipient] &= ~(DEBITS_FROZEN | CREDITS_FROZEN) | kept_flags * DEBITS_FROZEN
        attributes[recipient] |= set_flags * DEBITS_FROZEN | ADMITTED
    elif receipt.kind == Kind.HOLD:
        pool = attributes[sender] & MEMBER_MASK if attributes[sender] & ADMITTED else 0
        if FREE_SLOT not in slots:
            slots.append(FREE_SLOT)
        slots[slots.index(FREE_SLOT)] = Slot(
            sender, recipient, receipt.reference, receipt.amount, body.expires_ms, pool
        )
    elif receipt.kind == RELEASE_KIND:
        slots[[(slot.sender, slot.reference) for slot in slots].index((sender, receipt.reference))] = FREE_SLOT


def derive_state(history: History, chain: Chain, key_changes: KeyChanges, height: int) -> AnyState:
    rows, window = derive_accounts(history, chain, key_changes, height).tolist(), derive_replay_window(chain, height)
    if height == 0 or chain.get_settings(height) is None:
        return Version1State(height, list(map(version1.Account._make, rows)), window)
    attributes, slots = [0] * len(rows), list[Slot]()
    for receipt_height, receipt, body in list_non_transfers(history, chain):
        if receipt_height <= height and (settings := chain.get_settings(receipt_height)):
            apply_receipt(attributes, slots, settings, receipt, body)
    accounts = [Account._make((*row, value)) for row, value in zip(rows, attributes, strict=True)]
    return State(height, accounts, window, *derive_payment_window(chain, height), slots)
