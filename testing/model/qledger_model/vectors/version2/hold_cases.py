"""Vectors for holds: slots (V4, V15), releases (V16), expiry (V11), quotas (V5) and hold changes (V20)."""

from collections.abc import Iterator

from ...records import MAX_U64, Status
from ...version2.records import FREE_SLOT, Kind
from ..recorder import TIME_MS
from .recorder import (
    BALANCE,
    CUSTOMER_1,
    CUSTOMER_2,
    CUSTOMER_OF_UNKNOWN_MEMBER,
    FROZEN,
    FROZEN_CREDITS,
    ISSUER,
    MEMBER_2,
    PAYEE,
    PAYER,
    SETTINGS,
    Case,
    Vector,
    build_slot,
    build_state,
    expect_settled,
)


def record_posts() -> Vector:
    vector = Vector("hold-posts", "V15, V16, V19: posts, partial posts and voids", build_state())
    full, partial, voided = (vector.build_hold(amount=amount) for amount in (500, 300, 200))
    foreign = vector.build_hold(CUSTOMER_1)._replace(reference=full.reference)
    cases = [
        (vector.build_post(full), Status.UNKNOWN_HOLD),
        *expect_settled(full, partial, voided, foreign),
        (vector.build_transfer(), Status.INSUFFICIENT_FUNDS),
        (vector.build_transfer(PAYEE, PAYER, BALANCE + 1), Status.INSUFFICIENT_FUNDS),
    ]
    vector.record_block("neither party can spend a held amount", cases)
    cases = [
        (vector.build_body(Kind.POST, PAYEE, 1, full.reference), Status.UNKNOWN_HOLD),
        (vector.build_post(full)._replace(reference=full.reference), Status.DUPLICATE),
        (vector.build_post(full, 501), Status.EXCEEDS_HOLD),
        *expect_settled(vector.build_post(full, 500), vector.build_post(partial, 1), vector.build_void(voided)),
        (vector.build_post(partial, 1), Status.UNKNOWN_HOLD),
        (vector.build_post(voided), Status.UNKNOWN_HOLD),
        (vector.build_void(full), Status.UNKNOWN_HOLD),
        (vector.build_transfer(amount=500), Status.INSUFFICIENT_FUNDS),
        (vector.build_transfer(amount=499), Status.SETTLED),
    ]
    vector.record_block("each hold is released once", cases, discard=True)
    vector.record_block("the discard restored the holds", cases, with_outputs=0)

    vector.settings = SETTINGS._replace(max_lifetime=1)
    zero_hold = vector.build_hold(ISSUER)._replace(reference=bytes(16))
    cases = [
        (vector.build_void(zero_hold), Status.UNKNOWN_HOLD),
        *expect_settled(zero_hold, vector.build_void(zero_hold)),
    ]
    vector.record_block("a free slot is no hold of account 0 with a zero reference", cases)
    repeated = vector.build_hold(CUSTOMER_1, PAYER, 20)._replace(reference=foreign.reference)
    vector.record_block("a hold outlives its payment id", [(repeated, Status.HOLD_EXISTS)], discard=True)
    cases = expect_settled(vector.build_void(foreign), repeated, vector.build_post(repeated, 15))
    vector.record_block("two release receipts with the same id", cases, discard=True)
    body = vector.build_post(foreign)._replace(reference=foreign.reference)
    vector.record_block("a post with its hold's reference", expect_settled(body))
    return vector


def record_slot_reuse() -> Vector:
    vector = Vector("hold-slots", "V4, V15, V20, V21, X8: slot reuse and growth of the hold table", build_state())

    def record_slots(note: str, cases: list[Case], expected_indexes: list[int], discard: bool = False) -> None:
        outputs = vector.record_block(note, cases, discard=discard)
        assert [change.slot_index for change in outputs.hold_changes] == expected_indexes, note

    holds = [vector.build_hold(amount=index + 1) for index in range(24)]
    record_slots("the first slot", expect_settled(holds[0]), [0], discard=True)
    transient = vector.build_hold()
    record_slots("a new slot is freed in its block", expect_settled(transient, vector.build_void(transient)), [0])
    record_slots("fill one leaf", expect_settled(*holds[:8]), list(range(8)))
    record_slots("add a leaf", expect_settled(holds[8]), [8], discard=True)
    voids = [vector.build_void(holds[index]) for index in (5, 2, 7, 1)]
    record_slots("the table does not shrink", expect_settled(*voids[:3]), [2, 5, 7])
    record_slots("fill every free slot", expect_settled(*holds[8:12], voids[3]), [1, 2, 5, 7, 8], discard=True)
    record_slots("the lowest free slot", expect_settled(holds[8], voids[3], holds[9], holds[10]), [1, 2, 5])
    transient = vector.build_hold()
    record_slots("a record for an unchanged slot", expect_settled(transient, vector.build_post(transient)), [7])
    record_slots("three leaves", expect_settled(*holds[11:21]), list(range(7, 17)))
    return vector


def record_expiry() -> Vector:
    expiries = (TIME_MS - 1, 256, TIME_MS, 0, 1, 256, MAX_U64, MAX_U64 - 1, 2**32, TIME_MS)
    slots = [build_slot(index, (PAYER, FROZEN)[index % 2], expires_ms=expiry) for index, expiry in enumerate(expiries)]
    vector = Vector("hold-expiry", "V4, V11, V16: the order of expiry", build_state(slots=[*slots, FREE_SLOT]))

    def record_releases(note: str, time_ms: int, expected_indexes: list[int], discard: bool = False) -> None:
        outputs = vector.record_block(note, [], time_ms=time_ms, discard=discard)
        expected = [slots[index].reference for index in expected_indexes]
        assert [receipt.reference for receipt in outputs.receipts] == expected, note

    record_releases("time 0", 0, [])
    record_releases("time_ms equals expires_ms", 1, [])
    record_releases("by expires_ms, then by slot index", MAX_U64, [4, 1, 5, 8, 0, 2, 9, 7], discard=True)
    short_hold, long_hold = vector.build_hold(expires_ms=TIME_MS), vector.build_hold(expires_ms=TIME_MS + 1)
    cases = [
        (vector.build_post(slots[0]), Status.UNKNOWN_HOLD),
        (vector.build_void(slots[4]), Status.UNKNOWN_HOLD),
        (vector.build_transfer(amount=BALANCE + 30), Status.SETTLED),
        (vector.build_transfer(PAYEE, PAYER, 100), Status.SETTLED),
        (vector.build_post(slots[2]), Status.SETTLED),
        *expect_settled(long_hold, short_hold, vector.build_hold()),
    ]
    vector.record_block("expiry precedes the bodies, which reuse the amounts and the slots", cases)
    slots[:2] = (slots[0]._replace(reference=hold.reference) for hold in (long_hold, short_hold))
    record_releases("an earlier time", 5, [])
    vector.record_block("a discarded hold", expect_settled(vector.build_hold(expires_ms=TIME_MS)), discard=True)
    vector.record_block("a discarded void", expect_settled(vector.build_void(short_hold)), discard=True)
    replacement = vector.build_hold(expires_ms=TIME_MS + 1)
    cases = expect_settled(vector.build_void(long_hold), replacement)
    vector.record_block("another hold with the same slot and expires_ms", cases)
    slots[0] = slots[0]._replace(reference=replacement.reference)
    record_releases("slot 2 does not expire with its former hold", TIME_MS + 1, [1, 9])
    record_releases("the largest time", MAX_U64, [0, 7])
    return vector


def record_hold_quota() -> Vector:
    # A hold counts against its own `member`, and not against its account's.
    slots = [build_slot(0, PAYER, member=1, expires_ms=TIME_MS), build_slot(1, CUSTOMER_1)]
    vector = Vector("hold-quota", "V2, V5, V14: hold pools and their counts", build_state(slots=slots))
    vector.settings = SETTINGS._replace(hold_quota=2)
    before_join = vector.build_hold()
    cases = [
        (before_join, Status.SETTLED),
        (vector.build_hold(PAYEE, PAYER), Status.HOLD_QUOTA),
        (vector.build_hold(CUSTOMER_1), Status.SETTLED),
        (vector.build_hold(FROZEN_CREDITS), Status.HOLD_QUOTA),
        (vector.build_hold(CUSTOMER_2), Status.HOLD_QUOTA),
        (vector.build_body(Kind.JOIN_MEMBER, MEMBER_2, 2), Status.SETTLED),
        (vector.build_hold(MEMBER_2), Status.SETTLED),
        (vector.build_body(Kind.JOIN_MEMBER, PAYER, 2), Status.SETTLED),
        (vector.build_hold(), Status.HOLD_QUOTA),
        (vector.build_body(Kind.FREEZE, MEMBER_2, 0, PAYER), Status.SETTLED),
        (vector.build_hold(), Status.SETTLED),
        (vector.build_hold(PAYEE, PAYER), Status.HOLD_QUOTA),
        (vector.build_void(before_join), Status.SETTLED),
        (vector.build_hold(), Status.HOLD_QUOTA),
        (vector.build_hold(PAYEE, PAYER), Status.SETTLED),
    ]
    vector.record_block("an account uses pool 0 until its member admits it", cases, discard=True)
    vector.record_block("the discard restored the counts", cases, with_outputs=0)
    cases = [(vector.build_hold(CUSTOMER_1), status) for status in (Status.SETTLED, Status.HOLD_QUOTA)]
    vector.record_block("an expiry lowers the count", cases, time_ms=TIME_MS + 1)
    vector.settings = SETTINGS._replace(hold_quota=0)
    cases = [
        (vector.build_hold(CUSTOMER_OF_UNKNOWN_MEMBER), Status.HOLD_QUOTA),
        (vector.build_hold(CUSTOMER_1), Status.HOLD_QUOTA),
        (vector.build_post(slots[1]), Status.SETTLED),
    ]
    vector.record_block("hold_quota 0", cases)
    vector.settings = SETTINGS._replace(hold_quota=1)
    cases = [(vector.build_hold(CUSTOMER_OF_UNKNOWN_MEMBER), status) for status in (Status.SETTLED, Status.HOLD_QUOTA)]
    vector.record_block("a member that does not exist has its own count", cases)
    return vector


def generate_vectors() -> Iterator[Vector]:
    yield record_posts()
    yield record_slot_reuse()
    yield record_expiry()
    yield record_hold_quota()
