"""Replays a range of heights through the model, and compares receipts, roots and account reads with it.

Ranges are independent, so they can run in parallel. Each starts from the state that the recorded receipts imply, and
checks that state's root against the certified one, which the range before it has checked against the model.
"""

import numpy as np

from qledger_model.checkpoint import decode_checkpoint
from qledger_model.commitments import commit_records
from qledger_model.execution import execute_block
from qledger_model.records import (
    OPEN_ACCOUNT,
    ROTATE_KEY,
    TRANSFER,
    Account,
    Body,
    compute_transaction_hash,
    split_records,
)
from qledger_model.state import State

from .chain import Block, Chain, check_certificates
from .encoding import verify_transaction
from .history import TRANSACTION, Array, Exchange, History, expand_ranges
from .report import Report

ACCOUNT = np.dtype([("key", "V32"), ("balance", "<u8"), ("entry_count", "<u8")])
CHECKPOINT_HEADER_BYTES = 4096
STATE_ROOT_INTERVAL = 32
# Every edge case's signature is verified, and one in this many of the others.
SIGNATURE_SAMPLE_PERIOD = 1000
# So are this many per block of those that the recorder did not send. Other clients may have sent any number.
MAX_FOREIGN_SIGNATURES_PER_BLOCK = 100
KIND_OFFSET = 1
EDGE_CASE_FLAG_OFFSET = 32

# By account id: (height, key) for each settled opening or rotation, in order.
KeyChanges = dict[int, list[tuple[int, bytes]]]


def get_genesis_accounts(history: History) -> Array:
    return history.checkpoint[CHECKPOINT_HEADER_BYTES:].view(ACCOUNT)


def view_bytes(transactions: Array) -> Array:
    return transactions.view("u1").reshape(-1, TRANSACTION.itemsize)


def list_key_changes(history: History, chain: Chain) -> KeyChanges:
    """Receipts do not hold new keys, so they are taken from the transactions with the same hash."""
    key_by_hash = {}
    for body in history.transactions["body"][view_bytes(history.transactions)[:, KIND_OFFSET] > TRANSFER].tolist():
        key_by_hash[compute_transaction_hash(chain.chain_id, body)] = Body.decode(body).target
    key_changes: KeyChanges = {}
    for height, block in enumerate(chain.blocks):
        for receipt in block.receipts[(block.receipts["kind"] != TRANSFER) & (block.receipts["status"] == 0)]:
            account_id = int(receipt["to" if receipt["kind"] == OPEN_ACCOUNT else "from"])
            key_changes.setdefault(account_id, []).append((height, key_by_hash.get(receipt.tobytes()[8:32], bytes(32))))
    return key_changes


def derive_state(history: History, chain: Chain, key_changes: KeyChanges, height: int) -> State:
    if height == 0:
        return decode_checkpoint(history.checkpoint.tobytes())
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
    window: dict[int, list[bytes]] = {}
    for block in chain.blocks[1 : height + 1]:
        receipts = block.receipts
        is_settled = receipts["status"] == 0
        is_party = np.column_stack([is_settled, is_settled & (receipts["kind"] != ROTATE_KEY)])
        account_ids = np.column_stack([receipts["from"], receipts["to"]])[is_party]
        for name in ("balance", "entry_count"):
            # For a repeated index, numpy keeps the last value.
            accounts[name][account_ids] = np.column_stack([receipts[f"from_{name}"], receipts[f"to_{name}"]])[is_party]
        unexpired = receipts[receipts["expiry"] > height]
        for expiry in np.unique(unexpired["expiry"]).tolist():
            hashes = unexpired[unexpired["expiry"] == expiry].view("u1").reshape(-1, receipts.itemsize)[:, 8:32]
            window.setdefault(expiry, []).extend(split_records(hashes.tobytes(), 24))
    return State(height, list(map(Account._make, accounts.tolist())), window)


def check_root(block: Block, name: str, expected: bytes, report: Report) -> None:
    if block.view[name] != expected.hex():
        detail = f"height {block.view['height']}: {name} is {block.view[name]}, the model has {expected.hex()}"
        report.add_violation("execution", detail)


def check_signatures(chain_id: bytes, height: int, transactions: Array, is_sent: Array, report: Report) -> None:
    is_sampled = view_bytes(transactions)[:, EDGE_CASE_FLAG_OFFSET] == 1
    is_sampled[::SIGNATURE_SAMPLE_PERIOD] = True
    is_sampled[np.flatnonzero(~is_sent)[:MAX_FOREIGN_SIGNATURES_PER_BLOCK]] = True
    for index in np.flatnonzero(is_sampled):
        if not verify_transaction(chain_id, transactions[index].tobytes()):
            report.add_violation("signature", f"height {height}: transaction {index} has an invalid signature")
    report.summary["transaction_signatures"] += int(is_sampled.sum())


def check_account_read(state: State, exchange: Exchange, report: Report) -> None:
    view, account_id = exchange.parse_json(), int(exchange.split_path()[1])
    account = state.accounts[account_id] if account_id < len(state.accounts) else None
    if "entries" in view:
        is_correct = account is not None and view["entry_count"] == account.entry_count
    else:
        answer = Account(bytes.fromhex(view["key"]), int(view["balance"]), view["entry_count"])
        is_correct = answer == account and view["id"] == account_id
    if not is_correct:
        report.add_violation("finalized_read", f"{exchange.describe()}: {view}, the model has {account}")
    report.summary["account_reads"] += 1


def replay_heights(
    history: History, chain: Chain, key_changes: KeyChanges, account_reads: dict[int, list[Exchange]], heights: range
) -> Report:
    report = Report()
    try:
        state = derive_state(history, chain, key_changes, heights.start - 1)
    except IndexError as error:
        report.add_violation("execution", f"a receipt below height {heights.start} names no account: {error}")
        return report
    check_root(chain.blocks[state.height], "state_root", state.compute_root(), report)
    if state.height == 0:
        for exchange in account_reads.get(0, []):
            check_account_read(state, exchange, report)
    is_sent = history.build_sent_mask()
    for height in heights:
        block = chain.blocks[height]
        indexes = expand_ranges(block.transaction_ranges)
        transactions = history.transactions[indexes]
        outputs = execute_block(state, chain.chain_id, height, block.view["time_ms"], transactions["body"].tolist())
        receipts = [receipt.encode() for receipt in outputs.receipts]
        if b"".join(receipts) != block.receipts.tobytes():
            report.add_violation("execution", f"height {height}: the served receipts differ from the model's")
        check_root(block, "receipts_root", commit_records(0x06, receipts, 8), report)
        changes = [change.encode() for change in outputs.changes]
        check_root(block, "write_set_digest", commit_records(0x07, changes, 8), report)
        if height % STATE_ROOT_INTERVAL == 0 or height == heights[-1]:
            check_root(block, "state_root", state.compute_root(), report)
            report.summary["state_roots"] += 1
        for exchange in account_reads.get(height, []):
            check_account_read(state, exchange, report)
        check_signatures(chain.chain_id, height, transactions, is_sent[indexes], report)
        check_certificates(chain, height, report)
        report.summary["skipped"] += len(transactions) - len(receipts)
    return report
