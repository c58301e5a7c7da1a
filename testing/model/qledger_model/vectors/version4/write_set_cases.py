"""Write sets and checkpoints of a state of version 4 (V48, V49)."""

from collections.abc import Iterator

from ...records import MAX_U64, Status
from ...version2.records import FREE_SLOT, Account, Change, HoldChange, Kind
from ...version4.records import encode_key
from ...version4.state import State
from ...version4.write_set import WriteSet, merge_write_sets
from ..recorder import SKIPPED, TIME_MS
from ..version2.recorder import ACCOUNT_COUNT, NEW_KEY, PAYER, build_slot, expect_settled, expect_skipped
from .recorder import (
    FLOOR_MS,
    FLOOR_SECOND,
    LIFETIME_MS,
    SECOND,
    SETTINGS,
    Vector,
    build_bucket,
    build_keys,
    build_record_slot,
    build_state,
)


def record_merged_blocks() -> Vector:
    state = build_state({FLOOR_SECOND: build_bucket("old", 2)}, [build_slot(0, expires_ms=TIME_MS)])
    vector, source = (Vector("apply-merged", "V45, V48: three blocks as one write set", state) for _ in range(2))
    kept, sealed, record = source.build_payment(), source.build_payment(FLOOR_MS + 1000), source.build_record()
    duplicate = kept.replace_creation_time(TIME_MS - 1000)
    blocks = [
        source.record_orders(
            "", expect_settled(kept, sealed, source.build_order(Kind.OPEN_ACCOUNT, PAYER, 3, NEW_KEY))
        ),
        source.record_orders("", [(duplicate, Status.DUPLICATE), (record, Status.SETTLED)], time_ms=TIME_MS + 1000),
        source.record_orders("", [(source.build_payment(amount=0), Status.ZERO_AMOUNT)], time_ms=TIME_MS + 2500),
    ]
    vector.record_write_set("carry_second is ignored", merge_write_sets(blocks)._replace(carry_second=MAX_U64))
    assert vector.state == source.state
    cases = expect_skipped(kept, sealed, duplicate) + expect_settled(sealed.replace_creation_time(TIME_MS))
    cases.append((source.build_record(record.hold_reference), Status.RECORD_EXISTS))
    vector.record_orders("the applied keys and the record count", cases)
    return vector


def record_cursors() -> Vector:
    vector = Vector("apply-cursors", "V42, V48: a write set may end inside a bucket", build_state())
    transfer = vector.build_payment(FLOOR_MS + 1000)
    keys = [*build_keys(FLOOR_SECOND + 1, "partial", 20), transfer.order_key]
    additions = [
        *keys[:10],
        *build_keys(FLOOR_SECOND, "removed", 2),
        *build_keys(FLOOR_SECOND + 2, "closed"),
        *keys[10:],
    ]
    vector.record_write_set("nothing but the height", WriteSet(6, FLOOR_MS, encode_key(FLOOR_SECOND)))
    vector.record_write_set(
        "the bucket stays whole", WriteSet(9, FLOOR_MS + 3000, sorted(keys)[5], additions=additions)
    )
    vector.record_floor("the remainder is sealed", TIME_MS, FLOOR_MS + 3000, 17, discard=True)
    vector.record_write_set("the cursor advances within it", WriteSet(10, FLOOR_MS + 3000, sorted(keys)[-1]))
    retry = transfer.replace_creation_time(TIME_MS)
    outputs = vector.record_orders("it still excludes", [(retry, Status.DUPLICATE)], discard=True)
    assert len(outputs.sealed_keys) == 2
    vector.record_write_set("it leaves", WriteSet(2**40, FLOOR_MS + 3000, encode_key(FLOOR_SECOND + 2)))
    assert len(vector.record_orders("it excludes no more", expect_settled(retry)).sealed_keys) == 1
    return vector


def record_slots() -> Vector:
    hold, record = build_slot(0), build_record_slot(0)
    state = build_state(slots=[FREE_SLOT, hold, record, build_record_slot(1)])
    vector = Vector("apply-slots", "V34, V48: records and holds change slots and roles", state)
    slots = [record, record._replace(reference=hold.reference), hold._replace(reference=state.slots[3].reference)]
    slots += [FREE_SLOT, build_record_slot(2, ACCOUNT_COUNT, TIME_MS)]
    changes = [Change(ACCOUNT_COUNT, Account(NEW_KEY, 7))]
    hold_changes = list(map(HoldChange, range(len(slots)), slots))
    vector.record_write_set("each slot changes", WriteSet(7, FLOOR_MS, state.seal_cursor, 0, changes, (), hold_changes))
    vector.settings4 = SETTINGS._replace(hold_quota=3)
    cases = [
        (vector.build_record(record.reference), Status.RECORD_EXISTS),
        (vector.build_order(Kind.VOID, PAYER, 0, hold.reference), Status.RECORD_EXISTS),
        (vector.build_order(Kind.VOID, PAYER, 0, slots[2].reference), Status.SETTLED),
        (vector.build_record(), Status.HOLD_QUOTA),
    ]
    vector.record_orders("the indexes and counts follow", [*cases])
    vector.record_orders("an applied record expires", expect_settled(vector.build_record()), time_ms=TIME_MS + 1)
    return vector


def record_imports() -> Iterator[Vector]:
    vector = Vector("import-minimal", "V49: one account and nothing else", State(0, [Account(bytes(32), 0)]))
    vector.record_floor("a state of version 4 is not upgraded at height 0", TIME_MS, SETTINGS.max_floor_step_ms)
    yield vector

    carried = Vector("builder", "", build_state()).build_payment()
    window = {SECOND - 5: build_bucket("gap", 2), SECOND: [carried.order_key[8:]] * 2, SECOND + 1: build_bucket("new")}
    state = build_state(window, seal_cursor=encode_key(SECOND + 1))
    vector = Vector("import-carry", "V35, V49, V50: buckets below the cursor, one with a repeat", state)
    retry = carried.replace_creation_time(TIME_MS + 1000)
    vector.record_orders("the repeat excludes", [(carried, SKIPPED), (retry, Status.DUPLICATE)], discard=True)
    vector.record_floor("they leave unsealed", TIME_MS + LIFETIME_MS + 1000, TIME_MS + 1000)
    vector.record_orders("both occurrences are gone", expect_settled(retry))
    yield vector


def generate_vectors() -> Iterator[Vector]:
    yield from (record_merged_blocks(), record_cursors(), record_slots())
    yield from record_imports()
