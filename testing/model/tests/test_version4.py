"""Tests of the model's rule version 4 that the vector generator's assertions do not cover."""

import json
from itertools import pairwise
from pathlib import Path
from random import Random

import pytest
from test_version2 import CHAIN_ID, hash_parts

from qledger_model.differential.version2.states import generate_account
from qledger_model.differential.version4.invariants import InvariantError, KeyHistory
from qledger_model.differential.version4.states import choose_block_time, generate_settings
from qledger_model.differential.version4.workload import BlockGenerator
from qledger_model.records import Status
from qledger_model.vectors.absence import generate_absence_file
from qledger_model.vectors.version2.recorder import build_slot
from qledger_model.vectors.version4.recorder import (
    FLOOR_MS,
    FLOOR_SECOND,
    Vector,
    build_bucket,
    build_keys,
    build_record_slot,
    build_state,
)
from qledger_model.version2 import state as state2
from qledger_model.version2.records import RELEASE_KIND, HoldChange, Kind
from qledger_model.version2.state import UnspecifiedInputError
from qledger_model.version4 import checks, execution, write_set
from qledger_model.version4.absence import build_proof, is_absence_proved
from qledger_model.version4.banking import replace_asset
from qledger_model.version4.checkpoint import decode_checkpoint, encode_checkpoint
from qledger_model.version4.execution import compute_write_set_digest, execute_block, list_additions, prepare_state
from qledger_model.version4.records import MAX_FLOOR_MS, MAX_SECOND, encode_key
from qledger_model.version4.state import State
from qledger_model.version4.write_set import WriteSet, apply_write_set, merge_write_sets

SPEC_DIRECTORY = Path(__file__).parents[3] / "spec"
CURSOR = encode_key(FLOOR_SECOND)


def test_committed_absence_vectors_equal_generator_output():
    assert (SPEC_DIRECTORY / "absence-vectors.json").read_text() == generate_absence_file()


def test_execution_results_match_direct_computation():
    """V45 to V47 and V64 for one transfer from account 3 to account 4, and its sealing, without the model's code."""
    document = json.loads((SPEC_DIRECTORY / "vectors" / "version-4" / "basic.json").read_text())
    accounts, steps = bytes.fromhex(document["checkpoint"])[4096:], document["steps"]
    body, reply = bytes.fromhex(steps[0]["request"])[-112:], bytes.fromhex(steps[0]["reply"])
    summary, receipt, changes = reply[96:176], reply[192:296], reply[296:]
    second, id_hash = 1_800_000_000, hash_parts(0x0B, body[4:8], body[32:48])[:16]
    cursor = (second - 100).to_bytes(8, "big") + bytes(16)
    assert summary[16:] == (5000).to_bytes(8, "little") + (1000 * (second - 100)).to_bytes(8, "little") + 2 * cursor
    assert receipt[:8] == (1000 * second).to_bytes(8, "big") and receipt[50] == 4

    window_root = hash_parts(0x04, 1, hash_parts(0x00, second, hash_parts(0x03, 1, hash_parts(0x00, id_hash))))
    auxiliary_root = hash_parts(0x40, window_root, hash_parts(0x0C, 0, bytes(32)), summary[16:32], cursor)
    accounts_root = hash_parts(0x02, 5, hash_parts(0x00, accounts[:144], changes[4:52], changes[56:]))
    assert reply[:32] == hash_parts(0x05, 1, accounts_root, auxiliary_root)

    blinders = hash_parts(0x43, summary[:16], bytes(4))
    sender_digest = hash_parts(0x44, blinders[:16], receipt[72:88])[:20]
    recipient_digest = hash_parts(0x44, blinders[16:], receipt[88:])[:20]
    assert reply[32:64] == hash_parts(0x0E, 1, hash_parts(0x00, receipt[:72], sender_digest, recipient_digest))

    reply, key = bytes.fromhex(steps[4]["reply"]), second.to_bytes(8, "big") + id_hash
    assert reply[192:] == key
    changes_digest = hash_parts(0x0F, reply[96:128], *[hash_parts(0x07, 0, bytes(32))] * 2)
    seal_end, sealed_root = (second + 1).to_bytes(8, "big") + bytes(16), hash_parts(0x41, 1, hash_parts(0x00, key))
    assert reply[64:96] == hash_parts(0x42, cursor, seal_end, sealed_root, changes_digest)


def test_sealing_stops_at_the_limit_and_keeps_the_bucket_whole(monkeypatch):
    monkeypatch.setattr(execution, "MAX_BLOCK_SEALED_KEYS", 4)
    window = {FLOOR_SECOND - 2: build_bucket("first", 8), FLOOR_SECOND - 1: build_bucket("second", 4)}
    keys = sorted(build_keys(FLOOR_SECOND - 2, "first", 8) + build_keys(FLOOR_SECOND - 1, "second", 4))
    vector = Vector("limit", "V42", build_state(window, seal_cursor=encode_key(0)))
    for index, (seal_end, seconds) in enumerate(((keys[4], list(window)), (keys[8], [FLOOR_SECOND - 1]), (CURSOR, []))):
        outputs = vector.record_orders("", [])
        assert (outputs.sealed_keys, outputs.summary.seal_end) == (keys[4 * index : 4 * index + 4], seal_end)
        assert vector.state.window == {second: window[second] for second in seconds}


def test_limits_that_no_vector_reaches(monkeypatch):
    monkeypatch.setattr(execution, "MAX_OPEN_BUCKETS", 2)
    monkeypatch.setattr(checks, "MAX_HOLDS", 3)
    vector = Vector("limits", "V41, V43", build_state(slots=[build_slot(0), build_record_slot(0)]))
    cases = [
        (vector.build_record(created_ms=FLOOR_MS + 1000), Status.SETTLED),
        (vector.build_record(), Status.HOLD_QUOTA),
        (vector.build_hold_order(), Status.HOLD_QUOTA),
    ]
    assert vector.record_orders("two buckets", cases).summary.floor_ms == FLOOR_MS
    cases = [(vector.build_payment(FLOOR_MS + 5000), Status.SETTLED)]
    assert vector.record_orders("three buckets", cases).summary.floor_ms == FLOOR_MS + 2000


@pytest.mark.parametrize(
    "fields",
    [
        {"floor_ms": MAX_FLOOR_MS + 1},
        {"seal_cursor": encode_key(MAX_SECOND + 1)},
        {"seal_cursor": encode_key(FLOOR_SECOND, b"\x01" * 16)},
        {"additions": build_keys(FLOOR_SECOND - 1, "closed")},
        {"additions": build_keys(FLOOR_SECOND, "repeated") * 2},
        {"hold_changes": [HoldChange(1, build_record_slot(0, expires_ms=0))]},
        {"hold_changes": [HoldChange(1, build_record_slot(0)._replace(reference=build_slot(0).reference))]},
    ],
)
def test_uncertifiable_write_set_is_unspecified(fields):
    with pytest.raises(UnspecifiedInputError):
        apply_write_set(build_state(slots=[build_slot(0)]), WriteSet(6, FLOOR_MS, CURSOR)._replace(**fields))


def run_random_chain(seed):
    """Return (genesis, final state, the outputs of each block). Each block's invariants are checked."""
    random = Random(seed)
    accounts = [generate_account(random, 0.2) for _ in range(30)]
    # V62: before the upgrade, only an empty account has another asset than 0.
    accounts = [replace_asset(account, int(account.balance == 0)) for account in accounts]
    state = genesis = state2.State(random.choice((0, 1000)), accounts)
    history, payment_ids, replay_candidates, blocks = KeyHistory(), [], [], []
    for _ in range(10):
        settings = generate_settings(random, state)
        time_ms = choose_block_time(random, state, settings)
        state = prepare_state(state, time_ms, settings)
        generator = BlockGenerator(random, state.copy(), CHAIN_ID, time_ms, settings, payment_ids, replay_candidates)
        blocks.append(
            execute_block(state, CHAIN_ID, state.height + 1, time_ms, settings, generator.generate_bodies(200))
        )
        history.check_block(state, blocks[-1], settings.window_limit)
        history.record_block(blocks[-1])
        # The decoded state computes its counts, indexes and digests from its records.
        decoded = decode_checkpoint(encode_checkpoint(state))
        assert decoded.compute_root() == state.compute_root()
        for name in (
            "hold_counts",
            "record_counts",
            "slot_indexes",
            "record_indexes",
            "hash_counts",
            "supplies",
            "credit_indexes",
            "supply_indexes",
        ):
            assert getattr(decoded, name) == getattr(state, name)
    return genesis, state, blocks


def test_random_chains_preserve_invariants_and_reach_every_status(monkeypatch):
    """The lower limit makes partial sealing common."""
    monkeypatch.setattr(execution, "MAX_BLOCK_SEALED_KEYS", 150)
    outcomes, partial_count = set(), 0
    for seed in range(60):
        genesis, state, blocks = run_random_chain(seed)
        merged = merge_write_sets(blocks)
        replica = write_set.prepare_state(genesis, merged.carry_second)
        apply_write_set(replica, merged)
        assert replica == state
        outcomes.update((receipt.kind, receipt.status) for block in blocks for receipt in block.receipts)
        partial_count += sum(any(block.summary.seal_end[8:]) for block in blocks)
    expected = {(RELEASE_KIND, 0), (Kind.LEG, Status.GROUP_FAILED), (Kind.LEG, Status.BALANCE_OVERFLOW)} | {
        (kind, status)
        for kind, statuses in checks.CHECKS_BY_KIND.items()
        for status in (0, 10, 3, *statuses)
        if status not in (Status.ACCOUNT_LIMIT, Status.RECORD_LIMIT)
        and (kind, status) != (Kind.POST, Status.HOLD_EXPIRED)
    }
    assert outcomes == expected
    assert partial_count > 50


def test_exactly_the_keys_without_a_receipt_have_a_proof_of_absence():
    """O6, for each executed key of a chain, and for the key that follows it."""
    proved_count = 0
    for seed in range(3):
        _, _, blocks = run_random_chain(seed)
        executed_keys = {key for block in blocks for key in list_additions(block.receipts)}
        absent_keys = {(int.from_bytes(key) + 1).to_bytes(24) for key in executed_keys} - executed_keys
        for block in blocks:
            digest, leaf_count = compute_write_set_digest(block), -(-len(block.sealed_keys) // 16)
            proofs = [build_proof(block, pair) for pair in pairwise(range(leaf_count))]
            proofs = proofs or [build_proof(block, range(leaf_count))]
            for key in executed_keys | absent_keys:
                if block.summary.seal_start <= key < block.summary.seal_end:
                    assert any(is_absence_proved(proof, digest, key) for proof in proofs) == (key in absent_keys)
                    proved_count += key in absent_keys
    assert proved_count > 500


@pytest.mark.parametrize(
    ("name", "replacement", "rule"),
    [
        ("contains_key", lambda state, key: False, "O1"),
        ("remove_sealed_buckets", lambda state: state.window.clear(), "V42"),
    ],
)
def test_broken_promise_is_detected(monkeypatch, name, replacement, rule):
    monkeypatch.setattr(State, name, replacement)
    vector, history = Vector("defect", "", build_state()), KeyHistory()
    transfer = vector.build_payment()
    state, settings = vector.state, vector.settings4
    with pytest.raises(InvariantError, match=rule):
        for time_ms in (transfer.created_ms, transfer.created_ms + 2 * settings.lifetime_ms):
            outputs = execute_block(state, CHAIN_ID, state.height + 1, time_ms, settings, [transfer.encode()])
            history.check_block(state, outputs, settings.window_limit)
            history.record_block(outputs)
