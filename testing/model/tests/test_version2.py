"""Tests of the model's rule version 2 that the vector generator's assertions do not cover."""

import json
from collections import Counter
from hashlib import sha256
from itertools import pairwise
from pathlib import Path
from random import Random

import pytest

from qledger_model.differential.version2.states import StateGenerator, generate_account, generate_settings
from qledger_model.differential.version2.workload import BlockGenerator
from qledger_model.records import Status
from qledger_model.vectors.version2.recorder import (
    ACCOUNT_COUNT,
    MEMBER_1,
    MEMBER_2,
    NEW_KEY,
    PAYER,
    UNUSABLE_KEY,
    Vector,
    build_slot,
    build_state,
)
from qledger_model.vectors.version2.status_cases import record_check_order
from qledger_model.version2 import checks, edge_keys, execution
from qledger_model.version2.checkpoint import decode_checkpoint, encode_checkpoint
from qledger_model.version2.execution import BlockOutputs, execute_block
from qledger_model.version2.keys import P, is_usable_key
from qledger_model.version2.records import RELEASE_KIND, Body, HoldChange, Kind, Payment, Slot
from qledger_model.version2.state import State, UnspecifiedInputError
from qledger_model.version2.write_set import WriteSet, apply_write_set, merge_write_sets

VECTOR_DIRECTORY = Path(__file__).parents[3] / "spec" / "vectors" / "version-2"
CHAIN_ID = bytes(range(32))


def hash_parts(tag: int, *parts: bytes | int) -> bytes:
    """An integer is a u64."""
    encoded = (part.to_bytes(8, "little") if isinstance(part, int) else part for part in parts)
    return sha256(bytes([tag]) + b"".join(encoded)).digest()


def test_execution_result_matches_direct_computation() -> None:
    """V20 to V22 for one transfer from account 3 to account 4 at height 2, without the model's code."""
    document = json.loads((VECTOR_DIRECTORY / "basic.json").read_text())
    accounts = bytes.fromhex(document["checkpoint"])[4096:]
    body, reply = bytes.fromhex(document["steps"][2]["request"])[-112:], bytes.fromhex(document["steps"][2]["reply"])
    summary, receipt, changes = reply[96:128], reply[140:244], reply[244:]

    def commit_window(key: int, digest: bytes) -> bytes:
        return hash_parts(0x04, 1, hash_parts(0x00, key, hash_parts(0x03, 1, hash_parts(0x00, digest[:24]))))

    salt = hash_parts(0x09, 2, hash_parts(0x02, 5, hash_parts(0x00, accounts)))[:16]
    assert summary == salt + (5000).to_bytes(8, "little") + bytes(8)
    window_root = commit_window(11, hash_parts(0x08, bytes.fromhex(document["chain_id"]), body))
    payments_root = commit_window(2, hash_parts(0x0B, body[4:8], body[32:48]))
    auxiliary_root = hash_parts(0x0A, window_root, payments_root, hash_parts(0x0C, 0, bytes(32)), 5000, 0)
    accounts_root = hash_parts(0x02, 5, hash_parts(0x00, accounts[:144], changes[4:52], changes[56:]))
    assert reply[:32] == hash_parts(0x05, 2, accounts_root, auxiliary_root)
    leaf = hash_parts(0x00, receipt[:72], hash_parts(0x0D, salt, bytes(4), receipt[72:]))
    assert reply[32:64] == hash_parts(0x0E, 1, leaf)
    changes_root = hash_parts(0x07, 2, hash_parts(0x00, changes))
    assert reply[64:96] == hash_parts(0x0F, summary, changes_root, hash_parts(0x07, 0, bytes(32)))


def test_usable_keys_match_point_arithmetic() -> None:
    random = Random(0)
    small_order_points = edge_keys.list_small_order_points()
    assert len(set(small_order_points)) == 8
    for y in (*(y for _, y in small_order_points), *range(40), *(random.randrange(P) for _ in range(100))):
        point = edge_keys.find_point(y)
        expected = point is not None and edge_keys.multiply_point(8, point) != edge_keys.IDENTITY
        assert [is_usable_key(key) for key in edge_keys.encode_keys([y])] == [expected] * 2


# Conditions 4 and 5 exclude each other, as do 6 and 24. Status 21 for a post needs more holds than a vector has.
ADJACENT_CHECKS = [
    (kind, index)
    for kind, statuses in checks.CHECKS_BY_KIND.items()
    for index, pair in enumerate(pairwise(statuses))
    if pair not in ((4, 5), (6, 24), (21, 6)) and Status.ACCOUNT_LIMIT not in pair
]


@pytest.mark.parametrize(("kind", "index"), ADJACENT_CHECKS)
def test_vectors_fix_the_order_of_adjacent_checks(monkeypatch: pytest.MonkeyPatch, kind: int, index: int) -> None:
    statuses = list(checks.CHECKS_BY_KIND[kind])
    statuses[index : index + 2] = statuses[index + 1], statuses[index]
    monkeypatch.setitem(checks.CHECKS_BY_KIND, kind, tuple(statuses))
    with pytest.raises((AssertionError, LookupError)):
        record_check_order()


def test_limits_that_no_vector_reaches(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(checks, "MAX_ACCOUNTS", ACCOUNT_COUNT)
    monkeypatch.setattr(checks, "MAX_HOLDS", 2)
    monkeypatch.setattr(execution, "MAX_BLOCK_EXPIRIES", 1)
    deferred, released = build_slot(0, expires_ms=2), build_slot(1, expires_ms=1)
    vector = Vector("limits", "V11, V14", build_state(slots=[deferred, released]))
    cases = [
        (vector.build_body(Kind.OPEN_ACCOUNT, PAYER, 5000, NEW_KEY), Status.INSUFFICIENT_FUNDS),
        (vector.build_body(Kind.OPEN_ACCOUNT, PAYER, 1, UNUSABLE_KEY), Status.ACCOUNT_LIMIT),
        (vector.build_body(Kind.OPEN_MEMBER_ACCOUNT, MEMBER_2, 2, NEW_KEY), Status.ACCOUNT_QUOTA),
        (vector.build_body(Kind.OPEN_MEMBER_ACCOUNT, MEMBER_1, 1, UNUSABLE_KEY), Status.ACCOUNT_LIMIT),
        (vector.build_post(deferred, 0), Status.HOLD_EXPIRED),
        (vector.build_hold(), Status.SETTLED),
        (vector.build_hold(), Status.HOLD_QUOTA),
        (vector.build_void(deferred), Status.SETTLED),
        (vector.build_hold(), Status.SETTLED),
    ]
    assert vector.record_block("each limit", cases).receipts[0].reference == released.reference


@pytest.mark.parametrize(
    "slot",
    [
        build_slot(0),
        build_slot(1, PAYER, PAYER),
        build_slot(1, PAYER, ACCOUNT_COUNT),
        build_slot(1, member=4096),
        build_slot(1)._replace(amount=0),
        build_slot(1)._replace(padding=b"\x01" * 6),
    ],
)
def test_uncertifiable_slot_is_unspecified(slot: Slot) -> None:
    with pytest.raises(UnspecifiedInputError):
        apply_write_set(build_state(slots=[build_slot(0)]), WriteSet(6, 0, hold_changes=[HoldChange(1, slot)]))


def test_repeated_payment_hash_is_unspecified() -> None:
    with pytest.raises(UnspecifiedInputError):
        apply_write_set(build_state(), WriteSet(7, 0, payments=[Payment(6, bytes(24)), Payment(7, bytes(24))]))


def check_block_invariants(previous: State, state: State, outputs: BlockOutputs) -> None:
    # The decoded state computes V5's values, the indexes and the digests from its records.
    decoded = decode_checkpoint(encode_checkpoint(state))
    assert isinstance(decoded, State) and decoded.compute_root() == state.compute_root()
    for name in ("opened_counts", "hold_counts", "consumed_hashes", "slot_indexes"):
        assert getattr(decoded, name) == getattr(state, name)
    assert decoded.find_free_slot() == state.find_free_slot()

    settled_amounts: Counter[int] = Counter()
    for receipt in outputs.receipts:
        settled_amounts[receipt.kind] += receipt.amount if receipt.status == Status.SETTLED else 0
    assert decoded.supply - previous.supply == settled_amounts[Kind.FUND] - settled_amounts[Kind.DEFUND]
    changed_ids = [
        account_id
        for account_id, account in enumerate(state.accounts)
        if [account] != previous.accounts[account_id:][:1]
    ]
    assert [change.account_id for change in outputs.changes] == changed_ids


def test_random_blocks_preserve_invariants_and_reach_every_status() -> None:
    outcomes: set[tuple[int, int]] = set()
    for seed in range(40):
        random = Random(seed)
        state_generator = StateGenerator(random)
        state = State(random.choice((0, 1000)), [generate_account(random, 0.2) for _ in range(30)])
        replica = state.copy()
        replay_candidates: list[list[Body]] = []
        blocks = []
        for _ in range(6):
            previous, settings = state.copy(), generate_settings(random, state)
            generator = BlockGenerator(
                random, state, CHAIN_ID, settings, state_generator.payment_ids, replay_candidates
            )
            bodies = generator.generate_bodies(300)
            blocks.append(execute_block(state, CHAIN_ID, generator.height, generator.time_ms, settings, bodies))
            check_block_invariants(previous, state, blocks[-1])
            outcomes.update((receipt.kind, receipt.status) for receipt in blocks[-1].receipts)
        apply_write_set(replica, merge_write_sets(blocks))
        assert replica == state
    expected = {(RELEASE_KIND, 0), (Kind.LEG, Status.GROUP_FAILED)} | {
        (kind, status)
        for kind, statuses in checks.CHECKS_BY_KIND.items()
        for status in (0, 1, 2, 10, 3, *statuses)
        if status != Status.ACCOUNT_LIMIT and (kind, status) != (Kind.POST, Status.HOLD_EXPIRED)
    }
    assert outcomes == expected
