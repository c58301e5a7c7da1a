"""Tests of the model's properties that the vector generator's assertions do not cover."""

import json
from hashlib import sha256
from pathlib import Path
from random import Random

import pytest

from qledger_model import execution
from qledger_model.checkpoint import decode_checkpoint, encode_checkpoint
from qledger_model.commitments import compute_merkle_root
from qledger_model.differential.workload import BlockGenerator, generate_state
from qledger_model.execution import apply_write_set, execute_block, merge_write_sets
from qledger_model.records import Status
from qledger_model.state import State
from qledger_model.vectors import generate_vector_files
from qledger_model.vectors.recorder import Vector, build_accounts

VECTOR_DIRECTORY = Path(__file__).parents[3] / "spec" / "vectors"
MAX_VECTOR_BYTES = 1_500_000
CHAIN_ID = bytes(range(32))


def test_committed_vectors_equal_generator_output() -> None:
    generated = generate_vector_files()
    committed = {str(path.relative_to(VECTOR_DIRECTORY)): path.read_text() for path in VECTOR_DIRECTORY.rglob("*.json")}
    stale_names = [name for name in sorted(generated | committed) if generated.get(name) != committed.get(name)]
    assert not stale_names, "run `python -m qledger_model.vectors spec/vectors` and delete obsolete files"
    for directory in {Path(name).parent for name in generated}:
        assert sum(len(text) for name, text in generated.items() if Path(name).parent == directory) < MAX_VECTOR_BYTES


def test_genesis_root_matches_direct_computation() -> None:
    document = json.loads((VECTOR_DIRECTORY / "basic.json").read_text())
    leaf = sha256(b"\x00" + bytes.fromhex(document["checkpoint"])[4096:]).digest()
    accounts_root = sha256(b"\x02\x03" + bytes(7) + leaf).digest()
    window_root = sha256(b"\x04" + bytes(8) + bytes(32)).digest()
    assert document["state_root"] == sha256(b"\x05" + bytes(8) + accounts_root + window_root).hexdigest()


def test_unpaired_digest_moves_up_unchanged() -> None:
    first, second, third = (bytes([index]) * 32 for index in range(3))
    parent = sha256(b"\x01" + first + second).digest()
    assert compute_merkle_root([first, second, third]) == sha256(b"\x01" + parent + third).digest()


def test_account_limit_is_the_last_check(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(execution, "MAX_ACCOUNTS", 3)
    vector = Vector("account-limit", "E9", State(0, build_accounts(2)))
    bodies = [vector.build_open(0, amount, bytes(32)) for amount in (1, 1, 5000)] + [vector.build_transfer(0, 2)]
    outputs = execute_block(vector.state, CHAIN_ID, 1, 0, [body.encode() for body in bodies])
    expected = [Status.SETTLED, Status.ACCOUNT_LIMIT, Status.INSUFFICIENT_FUNDS, Status.SETTLED]
    assert [receipt.status for receipt in outputs.receipts] == expected


def test_random_blocks_preserve_invariants_and_reach_every_status() -> None:
    statuses: set[int] = set()
    for seed in range(20):
        random = Random(seed)
        state = generate_state(random, 30)
        replica = state.copy()
        total_balance = sum(account.balance for account in state.accounts)
        replay_candidates: list[bytes] = []
        blocks = []
        for _ in range(6):
            generator = BlockGenerator(random, state, replay_candidates)
            bodies = generator.generate_bodies(200)
            blocks.append(execute_block(state, CHAIN_ID, generator.height, generator.time_ms, bodies))
            statuses.update(receipt.status for receipt in blocks[-1].receipts)
            # The decoded state has no cached digests.
            assert state.compute_root() == decode_checkpoint(encode_checkpoint(state)).compute_root()
        assert sum(account.balance for account in state.accounts) == total_balance
        changes, transaction_ids = merge_write_sets(blocks)
        assert len(set(transaction_ids)) == len(transaction_ids)
        apply_write_set(replica, state.height, changes, transaction_ids)
        assert replica == state
    assert statuses == set(range(Status.ACCOUNT_LIMIT))
