"""Batch records (V34, V39, V43, V46)."""

from collections.abc import Iterator

from ...records import Status
from ...version2.records import FREE_SLOT, Kind
from ...version4.records import RECORD_BATCH, RECORD_RETENTION_MS
from ..recorder import TIME_MS
from ..version2.recorder import (
    CUSTOMER_1,
    CUSTOMER_2,
    FROZEN,
    FROZEN_CREDITS,
    PAYEE,
    PAYER,
    build_slot,
    expect_settled,
)
from .recorder import SETTINGS, Vector, build_record_slot, build_state


def record_batch_records() -> Vector:
    hold, record = build_slot(0), build_record_slot(0)
    state = build_state(slots=[FREE_SLOT, hold, FREE_SLOT, record, build_record_slot(1)])
    vector = Vector("records", "V34, V43: records share their slots and references with holds", state)
    first = vector.build_record(created_ms=TIME_MS - 1234)
    record_id = first.hold_reference
    bodies = [
        first,
        vector.build_record(record_id, CUSTOMER_1),
        vector.build_record(sender=FROZEN),
        vector.build_order(RECORD_BATCH, 0),
    ]
    vector.record_orders("a discarded block", expect_settled(*bodies), discard=True)
    cases = expect_settled(*bodies) + [(vector.build_order(RECORD_BATCH, PAYER, 0, record_id), Status.RECORD_EXISTS)]
    outputs = vector.record_orders("free slots first, any sender, and a zero record_id and digest", cases)
    assert [change.slot_index for change in outputs.hold_changes] == [0, 2, 5, 6]
    cases = [
        (vector.build_record(record.reference), Status.RECORD_EXISTS),
        (vector.build_record(hold.reference), Status.HOLD_EXISTS),
        (vector.build_hold_order(record.reference, expires_ms=1), Status.HOLD_EXPIRED),
        (vector.build_hold_order(record_id), Status.RECORD_EXISTS),
        (vector.build_hold_order(hold.reference), Status.HOLD_EXISTS),
        (vector.build_order(Kind.POST, PAYER, 0, record_id), Status.RECORD_EXISTS),
        (vector.build_order(Kind.VOID, PAYER, 0, record_id), Status.RECORD_EXISTS),
        (vector.build_order(Kind.VOID, PAYER, 0, record_id)._replace(deadline_ms=1), Status.DEADLINE_PASSED),
        (vector.build_order(Kind.VOID, PAYEE, 0, record_id), Status.UNKNOWN_HOLD),
        (vector.build_order(Kind.POST, PAYEE, 1, record_id), Status.UNKNOWN_HOLD),
        (vector.build_order(Kind.VOID, PAYER, 0, hold.reference), Status.SETTLED),
        (vector.build_record(hold.reference), Status.SETTLED),
        (vector.build_order(Kind.VOID, PAYER, 0, hold.reference), Status.RECORD_EXISTS),
    ]
    vector.record_orders("the slot reference of each kind", cases)
    cases = expect_settled(
        vector.build_record()._replace(reference=state.slots[4].reference), vector.build_hold_order()
    )
    vector.record_orders("the `reference` of a record batch is no slot reference", cases, discard=True)
    return vector


def record_quota() -> Vector:
    hold, record = build_slot(0), build_record_slot(0)
    slots = [hold, record, build_record_slot(1, CUSTOMER_1, TIME_MS, member=1)]
    vector = Vector("record-quota", "V34, V43: holds and records are counted apart", build_state(slots=slots))
    vector.settings4 = SETTINGS._replace(hold_quota=2)
    cases = [
        (vector.build_record(sender=CUSTOMER_2), Status.SETTLED),
        (vector.build_record(), Status.HOLD_QUOTA),
        (vector.build_hold_order(), Status.SETTLED),
        (vector.build_hold_order(), Status.HOLD_QUOTA),
        (vector.build_record(record.reference), Status.RECORD_EXISTS),
        (vector.build_record(hold.reference), Status.HOLD_EXISTS),
        (vector.build_hold_order(record.reference), Status.RECORD_EXISTS),
        (vector.build_record(sender=FROZEN_CREDITS), Status.SETTLED),
        (vector.build_record(sender=CUSTOMER_1), Status.HOLD_QUOTA),
        (vector.build_order(Kind.VOID, PAYER, 0, hold.reference), Status.SETTLED),
        (vector.build_record(), Status.HOLD_QUOTA),
    ]
    for discard in (True, False):
        vector.record_orders("pools 0 and 1", [*cases], discard=discard)
    last = vector.build_record(sender=CUSTOMER_1)
    vector.record_orders("an expiry lowers the count", expect_settled(last), time_ms=TIME_MS + 1, discard=True)
    vector.record_orders("a discard restores it", [(last, Status.HOLD_QUOTA)])
    return vector


def record_expiry() -> Vector:
    record = build_record_slot(0, expires_ms=TIME_MS)
    slots = [build_slot(0, expires_ms=TIME_MS), record, build_record_slot(1, PAYEE, TIME_MS - 1)]
    vector = Vector("record-expiry", "V39, V46: an expiry only frees the slot", build_state(slots=slots))
    outputs = vector.record_orders("no receipt and no change", [], discard=True)
    assert not outputs.receipts and not outputs.changes and len(outputs.hold_changes) == 1
    vector.record_orders("at expires_ms it stays", [(vector.build_record(record.reference), Status.RECORD_EXISTS)])
    cases = expect_settled(vector.build_record(record.reference, created_ms=TIME_MS - 7))
    vector.record_orders("its record_id and a hold's slot are reused", cases, time_ms=TIME_MS + 1)
    for offset_ms, freed_count in ((-7, 0), (-6, 1)):
        outputs = vector.record_orders("the retention", [], time_ms=TIME_MS + RECORD_RETENTION_MS + offset_ms)
        assert len(outputs.hold_changes) == freed_count
    return vector


def generate_vectors() -> Iterator[Vector]:
    yield from (record_batch_records(), record_quota(), record_expiry())
