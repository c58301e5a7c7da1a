"""The upgrade by a block and by a write set (V35, V48, X11)."""

from collections.abc import Iterator

from ... import records as records1
from ... import state as state1
from ...records import Status
from ...version2 import state as state2
from ...version2.builders import derive_key
from ...version2.records import FREE_SLOT, Kind
from ...version4.records import MAX_CLOCK_SKEW_MS, UPGRADE_PAUSE_MS, encode_key
from ...version4.write_set import WriteSet, merge_write_sets
from .. import recorder as version1
from ..recorder import SKIPPED, TIME_MS
from ..version2 import recorder as version2
from ..version2.recorder import (
    ACCOUNT_COUNT,
    BALANCE,
    PAYER,
    build_retry,
    build_slot,
    convert_to_version1,
    expect_settled,
    expect_skipped,
)
from .recorder import FLOOR_MS, LIFETIME_MS, SETTINGS, Vector, build_keys, convert_to_version4

UPGRADE_FLOOR_MS = TIME_MS + UPGRADE_PAUSE_MS
CARRY_MS = TIME_MS + MAX_CLOCK_SKEW_MS
CARRY_SECOND = CARRY_MS // 1000


def build_version1_state(height: int, balance: int = BALANCE) -> state1.State:
    accounts = [records1.Account(derive_key(account_id), balance, 0) for account_id in range(ACCOUNT_COUNT)]
    return state1.State(height, accounts, {height + 3: version1.build_bucket("replay", 2)})


def build_version2_state() -> state2.State:
    """Two of the payment hashes have the same first 16 bytes."""
    payments = {2: version1.build_bucket("early", 3), 4: version1.build_bucket("late", 2)}
    payments[4].append(payments[2][1][:16] + bytes(8))
    window = {9: version1.build_bucket("replay", 2)}
    slots = [build_slot(0), FREE_SLOT, build_slot(1, expires_ms=TIME_MS)]
    return state2.State(5, version2.build_accounts(), window, 1, payments, slots=slots)


def record_upgrade_from_2() -> Vector:
    vector = Vector("upgrade-from-2", "V35, X11: the pause, the carried hashes and a discard", build_version2_state())
    paid, forgotten = vector.build_transfer(), vector.build_transfer()
    vector.record_block("a payment under version 2", expect_settled(paid, forgotten))
    vector.record_floor("a discarded upgrade", TIME_MS + 12_345, UPGRADE_FLOOR_MS + 12_345, discard=True)
    vector.settings = vector.settings._replace(rule_version=3)
    vector.record_block("both windows are back", [(paid, SKIPPED), (build_retry(paid), Status.DUPLICATE)])
    cases = [
        (vector.build_transfer(), SKIPPED),
        (vector.build_payment(UPGRADE_FLOOR_MS - 1), SKIPPED),
        (vector.build_payment(UPGRADE_FLOOR_MS), Status.SETTLED),
        (convert_to_version4(paid, UPGRADE_FLOOR_MS), Status.DUPLICATE),
        (convert_to_version4(paid, CARRY_MS), SKIPPED),
        (vector.build_payment(CARRY_MS), Status.SETTLED),
        (vector.build_order(Kind.POST, PAYER, 3, build_slot(0).reference, CARRY_MS - 1), Status.SETTLED),
    ]
    vector.record_orders("a discarded upgrade with bodies", cases, discard=True)
    vector.record_block("version 3 still executes", expect_settled(vector.build_transfer()), discard=True)
    vector.record_orders("the upgrade", cases)
    sealed = vector.build_payment(CARRY_MS + 1000)
    vector.record_orders("the first second with a proof", expect_settled(sealed), time_ms=TIME_MS + 1000)
    vector.record_floor("earlier buckets leave unsealed", CARRY_MS + LIFETIME_MS + 999, CARRY_MS + 999)
    retry = convert_to_version4(forgotten, CARRY_MS + 1000)
    vector.record_orders("the carry bucket stays", [(retry, Status.DUPLICATE)], time_ms=CARRY_MS, discard=True)
    vector.record_floor("it leaves unsealed", CARRY_MS + LIFETIME_MS + 1000, CARRY_MS + 1000)
    vector.record_orders("it excludes no more", expect_settled(retry), time_ms=CARRY_MS)
    vector.record_floor("sealing begins", CARRY_MS + LIFETIME_MS + 2000, CARRY_MS + 2000, 2)
    return vector


def record_full_window() -> Vector:
    vector = Vector("upgrade-with-full-window", "V35, V41: carried hashes count", build_version2_state())
    vector.settings4 = SETTINGS._replace(window_limit=6)
    vector.record_floor("at the limit, with a repeat", TIME_MS + 999, UPGRADE_FLOOR_MS + 999, discard=True)
    cases = expect_settled(vector.build_payment(UPGRADE_FLOOR_MS))
    assert vector.record_orders("one more", cases, discard=True).summary.floor_ms == UPGRADE_FLOOR_MS + 1000
    vector.settings4 = SETTINGS._replace(window_limit=5)
    vector.record_floor("the upgrade's block removes the carry bucket", TIME_MS, CARRY_MS + 1000, discard=True)
    vector.record_block("the payment window is back", [], discard=True)
    vector.record_floor("the same block again", TIME_MS, CARRY_MS + 1000)
    return vector


def record_upgrade_from_1() -> Vector:
    vector = Vector("upgrade-from-1", "V35, X11: version 4 directly after version 1", build_version1_state(5))
    transfer = convert_to_version1(vector.build_transfer())
    assert vector.record_version1_block("a payment under version 1", [transfer]) == [Status.SETTLED]
    cases = expect_skipped(transfer) + expect_settled(vector.build_record(created_ms=UPGRADE_FLOOR_MS))
    vector.record_orders("a discarded upgrade", cases, discard=True)
    assert vector.record_version1_block("the replay window is back", [transfer]) == []
    vector.record_orders("the upgrade", cases)
    return vector


def record_genesis_upgrades() -> Iterator[Vector]:
    for version, state in ((1, build_version1_state(0)), (2, version2.build_state(height=0))):
        vector = Vector(f"upgrade-genesis-{version}", f"V35: a state of version {version} at height 0", state)
        vector.settings4 = SETTINGS._replace(max_floor_step_ms=0)
        cases = expect_settled(vector.build_payment(0))
        assert vector.record_orders("the floor is 0", cases, time_ms=5, discard=True).summary.floor_ms == 0
        cases = expect_skipped(vector.build_payment(FLOOR_MS - 1)) + expect_settled(vector.build_payment(FLOOR_MS))
        outputs = vector.record_orders("no pause, and all earlier seconds are sealed", cases, discard=version == 2)
        assert outputs.summary[2:] == (FLOOR_MS, encode_key(0), encode_key(FLOOR_MS // 1000))
        if version == 2:
            vector.record_write_set("the same block as a write set", merge_write_sets([outputs]))
        vector.record_floor("the next block", TIME_MS + 1000, FLOOR_MS)
        yield vector


def record_upgrades_by_apply() -> Iterator[Vector]:
    for version, state in ((1, build_version1_state(5)), (2, build_version2_state())):
        vector = Vector(f"upgrade-by-apply-{version}", f"V48: from version {version}", state)
        bodies = vector.build_payment(CARRY_MS), vector.build_record(created_ms=UPGRADE_FLOOR_MS)
        outputs = vector.record_orders("a discarded upgrade", expect_settled(*bodies), discard=True)
        expected_root = vector.executor.pending_state.compute_root()
        vector.record_write_set("additions follow the carried hashes", merge_write_sets([outputs]))
        assert vector.state.compute_root() == expected_root
        vector.record_orders("its keys are used", expect_skipped(*bodies))
        yield vector

    vector = Vector("upgrade-by-apply-past-carry", "V48: the carry bucket leaves at once", build_version2_state())
    additions = [*build_keys(CARRY_SECOND, "removed"), *build_keys(CARRY_SECOND + 2, "kept")]
    write_set = WriteSet(200, CARRY_MS + 2500, encode_key(CARRY_SECOND + 2), CARRY_SECOND, additions=additions)
    vector.record_write_set("many merged blocks", write_set)
    vector.record_floor("the kept key is sealed", CARRY_MS + LIFETIME_MS + 3000, CARRY_MS + 3000, 1)
    yield vector


def generate_vectors() -> Iterator[Vector]:
    yield from (record_upgrade_from_2(), record_full_window(), record_upgrade_from_1())
    yield from record_genesis_upgrades()
    yield from record_upgrades_by_apply()
