"""State transitions: executing a block (E6 to E13) and applying a write set (E17). Neither computes a root."""

from collections.abc import Sequence
from typing import NamedTuple

from .commitments import commit_records
from .containers import Record
from .records import (
    MAX_ACCOUNTS,
    MAX_BLOCK_TRANSACTIONS,
    MAX_HEIGHT,
    MAX_LIFETIME,
    MAX_U64,
    NO_ACCOUNT,
    OPEN_ACCOUNT,
    ROTATE_KEY,
    TRANSFER,
    Account,
    Body,
    Change,
    InvalidInputError,
    Receipt,
    Status,
    compute_transaction_hash,
    decode_transaction_id,
    encode_transaction_id,
)
from .state import BaseState, State


class BlockOutputs(NamedTuple):
    """E12 and E13."""

    receipts: list[Receipt]
    changes: list[Change]


def check_block(state_height: int, height: int, body_count: int, max_body_count: int) -> None:
    if height != state_height + 1:  # E6
        raise InvalidInputError(f"block height {height} is not state height {state_height} plus 1")
    if height > MAX_HEIGHT:  # E1
        raise InvalidInputError(f"block height {height} exceeds {MAX_HEIGHT}")
    if body_count > max_body_count:  # E6
        raise InvalidInputError(f"body_count {body_count} exceeds {max_body_count}")


def execute_block(state: State, chain_id: bytes, height: int, time_ms: int, bodies: Sequence[bytes]) -> BlockOutputs:
    """Execute a block of 112-byte `bodies`, mutating `state`."""
    check_block(state.height, height, len(bodies), MAX_BLOCK_TRANSACTIONS)
    receipts = []
    changed_ids: set[int] = set()
    for encoded_body in bodies:
        body = Body.decode(encoded_body)
        transaction_hash = compute_transaction_hash(chain_id, encoded_body)
        if (  # E7
            body.is_malformed()
            or body.expiry_height < height
            or body.expiry_height > height + MAX_LIFETIME - 1
            or state.contains_hash(body.expiry_height, transaction_hash)
        ):
            continue
        state.append_hash(body.expiry_height, transaction_hash)  # E8
        status = check_transaction(state, body, time_ms)
        if status == Status.SETTLED:
            recipient_id = settle_transaction(state, body)
            changed_ids.update((body.sender, recipient_id))
        else:
            recipient_id = body.recipient if body.kind == TRANSFER else NO_ACCOUNT
        receipts.append(build_receipt(state, body, transaction_hash, status, recipient_id))

    state.remove_bucket(height)  # E11
    state.height = height
    changed_ids.discard(NO_ACCOUNT)
    changes = [Change(account_id, state.accounts[account_id]) for account_id in sorted(changed_ids)]  # E13
    return BlockOutputs(receipts, changes)


def check_transaction(state: State, body: Body, time_ms: int) -> Status:
    """E9."""
    account_count = len(state.accounts)
    if body.sender >= account_count:
        return Status.UNKNOWN_SENDER
    sender = state.accounts[body.sender]
    if sender.key != body.key:
        return Status.WRONG_KEY
    if body.deadline_ms != 0 and time_ms > body.deadline_ms:
        return Status.DEADLINE_PASSED
    if body.kind == TRANSFER and body.recipient >= account_count:
        return Status.UNKNOWN_RECIPIENT
    if body.kind == TRANSFER and body.recipient == body.sender:
        return Status.SELF_TRANSFER
    if body.kind != ROTATE_KEY and body.amount == 0:
        return Status.ZERO_AMOUNT
    if body.kind != ROTATE_KEY and body.amount > sender.balance:
        return Status.INSUFFICIENT_FUNDS
    if body.kind == TRANSFER and state.accounts[body.recipient].balance + body.amount > MAX_U64:
        return Status.BALANCE_OVERFLOW
    if body.kind == OPEN_ACCOUNT and account_count == MAX_ACCOUNTS:
        return Status.ACCOUNT_LIMIT
    return Status.SETTLED


def settle_transaction(state: State, body: Body) -> int:
    """E10. Return the recipient's id, or NO_ACCOUNT for a key rotation."""
    if body.kind == ROTATE_KEY:
        key, balance, entry_count = state.accounts[body.sender]
        state.write_account(body.sender, Account(body.target, balance, increment_count(entry_count)))
        return NO_ACCOUNT

    key, balance, entry_count = state.accounts[body.sender]
    state.write_account(body.sender, Account(key, balance - body.amount, increment_count(entry_count)))
    if body.kind == OPEN_ACCOUNT:
        recipient_id = len(state.accounts)
        state.write_account(recipient_id, Account(body.target, body.amount, 1))
    else:
        recipient_id = body.recipient
        key, balance, entry_count = state.accounts[recipient_id]
        state.write_account(recipient_id, Account(key, balance + body.amount, increment_count(entry_count)))
    return recipient_id


def increment_count(entry_count: int) -> int:
    """E10."""
    return (entry_count + 1) % 2**64


def build_receipt(state: State, body: Body, transaction_hash: bytes, status: Status, recipient_id: int) -> Receipt:
    """E12. `state` is the state just after the transaction."""
    sender_balance = sender_entry_count = recipient_balance = recipient_entry_count = 0
    if status == Status.SETTLED:
        _, sender_balance, sender_entry_count = state.accounts[body.sender]
        if body.kind != ROTATE_KEY:
            _, recipient_balance, recipient_entry_count = state.accounts[recipient_id]
    return Receipt(
        encode_transaction_id(body.expiry_height, transaction_hash),
        body.reference,
        body.kind,
        status,
        body.sender,
        recipient_id,
        body.amount,
        sender_balance,
        sender_entry_count,
        recipient_balance,
        recipient_entry_count,
    )


def compute_execution_result(state: State, outputs: BlockOutputs) -> bytes:
    """E16. `state` is the state after the block."""
    receipts_root = commit_records(0x06, [receipt.encode() for receipt in outputs.receipts], 8)
    write_set_digest = commit_records(0x07, [change.encode() for change in outputs.changes], 8)
    return state.compute_root() + receipts_root + write_set_digest


def merge_write_sets(blocks: Sequence[BlockOutputs]) -> tuple[list[Change], list[bytes]]:
    """E17. Return the changes and the transaction ids of consecutive `blocks`."""
    latest_changes = {change.account_id: change for block in blocks for change in block.changes}
    transaction_ids = [receipt.transaction_id for block in blocks for receipt in block.receipts]
    return sorted(latest_changes.values()), transaction_ids


def apply_changes(state: BaseState[Record], new_height: int, changes: Sequence[tuple[int, Record]]) -> None:
    """E17: check `new_height`, and take step 1."""
    if not state.height < new_height <= MAX_HEIGHT:
        raise InvalidInputError(f"new_height {new_height} is outside {state.height + 1}..={MAX_HEIGHT}")

    previous_id = -1
    for account_id, account in changes:
        if account_id <= previous_id:
            raise InvalidInputError(f"change id {account_id} is not above the previous id {previous_id}")
        if account_id == NO_ACCOUNT or account_id > len(state.accounts):
            raise InvalidInputError(f"change id {account_id} is out of range for account_count {len(state.accounts)}")
        state.write_account(account_id, account)
        previous_id = account_id


def apply_write_set(
    state: BaseState[Record],
    new_height: int,
    changes: Sequence[tuple[int, Record]],
    transaction_ids: Sequence[bytes],
    max_lifetime: int = MAX_LIFETIME,
) -> None:
    """E17, mutating `state`. After InvalidInputError, `state` may be partially updated."""
    apply_changes(state, new_height, changes)
    for transaction_id in transaction_ids:
        expiry, transaction_hash = decode_transaction_id(transaction_id)
        if expiry > new_height + max_lifetime:
            raise InvalidInputError(f"expiry {expiry} exceeds new_height {new_height} plus {max_lifetime}")
        if expiry > new_height:
            state.append_hash(expiry, transaction_hash)

    for expiry in list(state.window):
        if expiry <= new_height:
            state.remove_bucket(expiry)
    state.height = new_height
