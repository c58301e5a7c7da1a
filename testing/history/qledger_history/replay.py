"""Replays a range of heights through the model, and compares receipts, roots and account reads with it.

Ranges are independent, so they can run in parallel. Each starts from the state that the recorded receipts imply, and
checks that state's root against the certified one, which the range before it has checked against the model.
"""

import numpy as np

from qledger_model import execution as version1
from qledger_model.commitments import commit_records
from qledger_model.version2 import execution as version2
from qledger_model.version2.records import Account
from qledger_model.version2.state import State as Version2State
from qledger_model.version2.state import upgrade_state
from qledger_model.version4 import execution as version4
from qledger_model.version4.banking import get_entry_count
from qledger_model.version4.records import RULE_VERSION, Settings
from qledger_model.version4.state import AnyState, State

from .chain import Block, Chain, check_certificates
from .derived_state import KeyChanges, derive_state, view_bytes
from .documents import build_account_view, has_fields
from .encoding import verify_bulk, verify_transaction
from .history import Array, Exchange, History, expand_ranges
from .report import Report
from .window import WindowTimeline

STATE_ROOT_INTERVAL = 32
# Every edge case's signature is verified, and one in this many of the others.
SIGNATURE_SAMPLE_PERIOD = 1000
# So are this many per block of those that the recorder did not send. Other clients may have sent any number.
MAX_FOREIGN_SIGNATURES_PER_BLOCK = 100
EDGE_CASE_FLAG_OFFSET = 32
CONTINUED_SIGNATURE = np.void(b"\xff" * 64)


def check_root(block: Block, name: str, expected: bytes, report: Report) -> None:
    if block.view[name] != expected.hex():
        detail = f"height {block.view['height']}: {name} is {block.view[name]}, the model has {expected.hex()}"
        report.add_violation("execution", detail)


def check_signatures(chain_id: bytes, height: int, transactions: Array, is_sent: Array, report: Report) -> None:
    is_sampled = view_bytes(transactions)[:, EDGE_CASE_FLAG_OFFSET] == 1
    is_sampled[::SIGNATURE_SAMPLE_PERIOD] = True
    is_sampled[np.flatnonzero(~is_sent)[:MAX_FOREIGN_SIGNATURES_PER_BLOCK]] = True
    # A sampled row of a bulk is verified with the whole bulk.
    is_last_row = transactions["signature"] != CONTINUED_SIGNATURE
    is_last_row[-1:] = True
    boundaries = np.append(0, np.flatnonzero(is_last_row) + 1)
    for position in np.unique(np.searchsorted(boundaries, np.flatnonzero(is_sampled), "right")):
        index = boundaries[position - 1]
        rows = transactions[index : boundaries[position]]
        if len(rows) == 1:
            is_valid = verify_transaction(chain_id, rows.tobytes())
        else:
            is_valid = verify_bulk(chain_id, rows["body"].tolist(), rows["signature"][-1].tobytes())
        if not is_valid:
            report.add_violation("signature", f"height {height}: transaction {index} has an invalid signature")
    report.summary["transaction_signatures"] += int(is_sampled.sum())


def check_account_read(state: AnyState, exchange: Exchange, report: Report) -> None:
    view, account_id = exchange.parse_json(), int(exchange.split_path()[1])
    account = state.accounts[account_id] if account_id < len(state.accounts) else None
    if "entries" in view:
        is_correct = account is not None and view["entry_count"] == get_entry_count(Account(*account))
    else:
        is_correct = account is not None and has_fields(view, build_account_view(account_id, Account(*account)))
        credit = state.get_credit(account_id) if isinstance(state, State) else None
        expected = credit and {
            "limit": str(credit.limit),
            "granted": str(credit.granted),
            "expires_ms": credit.expires_ms,
        }
        is_correct &= view.get("credit") == (expected if credit and credit.granted else None)
    if not is_correct:
        report.add_violation("finalized_read", f"{exchange.describe()}: {view}, the model has {account}")
    report.summary["account_reads"] += 1


def replay_block(chain: Chain, state: AnyState, bodies: list[bytes], report: Report) -> int:
    """Execute the block after `state`, compare its outputs, and return its receipt count."""
    height = state.height + 1
    block, settings = chain.blocks[height], chain.get_settings(height)
    rule_version = RULE_VERSION if isinstance(settings, Settings) else settings.rule_version if settings else 1
    if isinstance(state, State):
        assert isinstance(settings, Settings), f"the rule version decreases at height {height}"
        sealed = version4.execute_block(state, chain.chain_id, height, block.view["time_ms"], settings, bodies)
        receipts, salt = [receipt.encode() for receipt in sealed.receipts], sealed.summary.salt
        receipts_root = version4.compute_receipts_root(salt, sealed.receipts)
        write_set_digest = version4.compute_write_set_digest(sealed)
        report.summary["sealed_keys"] += len(sealed.sealed_keys)
    elif isinstance(state, Version2State):
        assert settings and not isinstance(settings, Settings), f"the rule version decreases at height {height}"
        outputs = version2.execute_block(state, chain.chain_id, height, block.view["time_ms"], settings, bodies)
        receipts, salt = [receipt.encode() for receipt in outputs.receipts], outputs.summary.salt
        receipts_root = version2.compute_receipts_root(salt, outputs.receipts)
        write_set_digest = version2.compute_write_set_digest(outputs)
    else:
        unsalted = version1.execute_block(state, chain.chain_id, height, block.view["time_ms"], bodies)
        receipts, salt = [receipt.encode() for receipt in unsalted.receipts], b""
        receipts_root = commit_records(0x06, receipts, 8)
        write_set_digest = commit_records(0x07, [change.encode() for change in unsalted.changes], 8)
    if salt + b"".join(receipts) != block.salt + block.receipts.tobytes():
        report.add_violation("execution", f"height {height}: the served salt or receipts differ from the model's")
    check_root(block, "receipts_root", receipts_root, report)
    check_root(block, "write_set_digest", write_set_digest, report)
    report.summary[f"blocks_of_rule_version_{rule_version}"] += 1
    return len(receipts)


def replay_heights(
    history: History,
    chain: Chain,
    window: WindowTimeline,
    key_changes: KeyChanges,
    account_reads: dict[int, list[Exchange]],
    heights: range,
) -> Report:
    report = Report()
    try:
        state = derive_state(history, chain, window, key_changes, heights.start - 1)
    except (IndexError, ValueError) as error:
        report.add_violation("execution", f"a receipt below height {heights.start} names no account or hold: {error}")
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
        if not isinstance(state, State):
            if isinstance(settings := chain.get_settings(height), Settings):
                state = version4.prepare_state(state, block.view["time_ms"], settings)
            elif settings and not isinstance(state, Version2State):
                state = upgrade_state(state)
        receipt_count = replay_block(chain, state, transactions["body"].tolist(), report)
        if height % STATE_ROOT_INTERVAL == 0 or height == heights[-1]:
            check_root(block, "state_root", state.compute_root(), report)
            report.summary["state_roots"] += 1
        for exchange in account_reads.get(height, []):
            check_account_read(state, exchange, report)
        check_signatures(chain.chain_id, height, transactions, is_sent[indexes], report)
        check_certificates(chain, height, report)
        report.summary["skipped"] += len(transactions) - receipt_count
    return report
