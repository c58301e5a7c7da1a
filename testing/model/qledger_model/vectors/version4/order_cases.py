"""Bodies, skips, duplicates and groups (V36, V37, V40, V44 to V47)."""

from collections.abc import Iterator

from ...records import MAX_U64, NO_ACCOUNT, Status
from ...version2.builders import build_group, derive_key
from ...version2.records import Account, Kind
from ...version4.records import MAX_CLOCK_SKEW_MS, Body, encode_key
from ...version4.state import State
from ..recorder import SKIPPED, TIME_MS, expect_status
from ..version2.recorder import (
    ACCOUNT_COUNT,
    BALANCE,
    CUSTOMER_1,
    CUSTOMER_2,
    FROZEN,
    ISSUER,
    MEMBER_1,
    MEMBER_2,
    NEW_KEY,
    PAYEE,
    PAYER,
    UNKNOWN_ACCOUNT,
    UNUSABLE_KEY,
    build_slot,
    convert_to_version1,
    expect_settled,
    expect_skipped,
)
from .recorder import FLOOR_MS, FLOOR_SECOND, LIFETIME_MS, Vector, build_state, convert_to_version4, expect_failed_group


def record_basic() -> Vector:
    accounts = [Account(derive_key(account_id), BALANCE) for account_id in range(5)]
    state = State(0, accounts, {}, FLOOR_MS, encode_key(FLOOR_SECOND))
    vector = Vector("basic", "V39, V45 to V47: one transfer, its retry, and the block that seals it", state)
    transfer = vector.build_payment()
    vector.record_orders("one transfer", expect_settled(transfer))
    vector.record_orders("its retry is skipped", expect_skipped(transfer))
    vector.record_floor("its key is sealed", TIME_MS + LIFETIME_MS + 1000, TIME_MS + 1000, 1)
    vector.record_orders("its retry is now too old", expect_skipped(transfer), with_outputs=0)
    return vector


def record_every_kind() -> Vector:
    state = build_state(slots=[build_slot(0), build_slot(1)])
    vector = Vector("every-kind", "V43, V45: the receipts of each kind, settled and rejected", state)
    bodies = [*map(convert_to_version4, vector.build_every_kind()[:-1]), vector.build_record()]
    bodies.append(vector.build_order(Kind.FREEZE, MEMBER_1, 6, CUSTOMER_1))
    late = [body._replace(deadline_ms=TIME_MS - 1) for body in bodies]
    vector.record_orders("past the deadline", expect_status(Status.DEADLINE_PASSED, *late), discard=True)
    vector.record_orders("settled", expect_settled(*bodies, *build_group([vector.build_payment()])))
    retries = [body.replace_creation_time(TIME_MS + 1000) for body in late if body.kind != Kind.ROTATE_KEY]
    vector.record_orders("`duplicate` precedes the deadline", expect_status(Status.DUPLICATE, *retries))
    cases = [
        (vector.build_order(Kind.TRANSFER, PAYER, 1, UNKNOWN_ACCOUNT), Status.UNKNOWN_RECIPIENT),
        (vector.build_order(Kind.TRANSFER, PAYER, 1, PAYER), Status.SELF_TRANSFER),
        (vector.build_payment(amount=0), Status.ZERO_AMOUNT),
        (vector.build_payment(amount=MAX_U64), Status.INSUFFICIENT_FUNDS),
        (vector.build_order(Kind.ROTATE_KEY, PAYER, 0, UNUSABLE_KEY), Status.UNUSABLE_KEY),
        (vector.build_order(Kind.TRANSFER, PAYER, 1, CUSTOMER_1), Status.CREDITS_FROZEN),
        (vector.build_order(Kind.FUND, PAYER, 1, CUSTOMER_1), Status.NOT_AUTHORIZED),
        (vector.build_order(Kind.DEFUND, ISSUER, 1, FROZEN), Status.DEBITS_FROZEN),
        (vector.build_order(Kind.OPEN_MEMBER_ACCOUNT, MEMBER_2, 2, NEW_KEY), Status.ACCOUNT_QUOTA),
    ]
    vector.record_orders("V14 still applies", [*cases])
    return vector


def record_malformed() -> Vector:
    vector = Vector("malformed", "V36: each malformed body is skipped, and uses no key", build_state())
    transfer, record, earlier = vector.build_payment(), vector.build_record(), vector.build_transfer()
    versions = [transfer._replace(version=version) for version in (0, 1, 2, 3, 5, 255)]
    valid_earlier = earlier, convert_to_version1(earlier)._replace(reference=bytes(16))
    vector.record_orders("other versions, also well-formed ones", expect_skipped(*versions, *valid_earlier))
    cancel = vector.build_order(Kind.CANCEL, PAYER)
    bodies = [
        *(cancel._replace(kind=kind) for kind in (0, 15, 18, 255)),
        *(transfer._replace(lifetime=reserved) for reserved in (1, 256)),
        *(record._replace(value=value) for value in (1, 2**63)),
        *(record._replace(target=record.target[:26] + padding) for padding in (b"\x01" + bytes(5), bytes(5) + b"\x01")),
        cancel._replace(target=bytes(31) + b"\x01"),
        cancel._replace(value=1),
        vector.build_order(Kind.FREEZE, MEMBER_1, 5, CUSTOMER_1),
        vector.build_order(Kind.JOIN_MEMBER, PAYER, 4096),
    ]
    cases = expect_skipped(*bodies) + expect_settled(transfer, record, cancel)
    vector.record_orders("kinds, reserved bytes, values and padding", cases)
    return vector


def record_skips() -> Vector:
    floor_ms = FLOOR_MS + 500
    vector = Vector("skips", "V40: the floor, the skew and the sender's key", build_state(floor_ms=floor_ms))
    latest_ms = TIME_MS + MAX_CLOCK_SKEW_MS
    skipped = [vector.build_payment(time_ms) for time_ms in (0, floor_ms - 1, latest_ms + 1, 2**63, MAX_U64)]
    cases = expect_skipped(*skipped) + expect_settled(*map(vector.build_payment, (floor_ms, latest_ms)))
    vector.record_orders("both bounds are inclusive, to the millisecond", cases)
    cases = expect_settled(skipped[2], skipped[1].replace_creation_time(floor_ms))
    vector.record_orders("a skipped body used no key", cases, time_ms=TIME_MS + 1)

    transfer, later = vector.build_payment(), vector.build_payment()
    unknown = vector.build_payment(sender=ACCOUNT_COUNT)._replace(key=NEW_KEY)
    cases = expect_skipped(transfer._replace(key=NEW_KEY), unknown, transfer._replace(sender=NO_ACCOUNT))
    cases += expect_settled(transfer, vector.build_order(Kind.OPEN_ACCOUNT, PAYER, 5, NEW_KEY), unknown)
    vector.record_orders("a wrong key and an unknown sender use no reference", cases)
    rotation = vector.build_order(Kind.ROTATE_KEY, PAYER, 0, NEW_KEY)
    cases = expect_settled(rotation) + expect_skipped(later, transfer._replace(key=NEW_KEY))
    cases += expect_settled(later._replace(key=NEW_KEY))
    vector.record_orders("an order keeps its key across a rotation", cases)
    cases = expect_settled(vector.build_payment(floor_ms))
    cases = [(body._replace(key=NEW_KEY), status) for body, status in cases]
    outputs = vector.record_orders("the floor advances after the bodies", cases, time_ms=TIME_MS + 2000)
    assert len(outputs.sealed_keys) == 3
    return vector


def record_duplicates() -> Vector:
    vector = Vector("duplicates", "V32, V40: one reference in one bucket, and in several", build_state())
    transfer, rejected = vector.build_payment(), vector.build_payment(amount=0)
    cancel = vector.build_order(Kind.CANCEL, PAYER)
    cases = [
        (transfer, Status.SETTLED),
        (transfer, SKIPPED),
        (transfer._replace(value=2).replace_creation_time(TIME_MS + 999), SKIPPED),
        (cancel._replace(reference=transfer.reference), SKIPPED),
        (rejected, Status.ZERO_AMOUNT),
        (rejected._replace(value=1), SKIPPED),
        (cancel, Status.SETTLED),
        (transfer._replace(reference=cancel.reference), SKIPPED),
        (vector.build_payment(sender=PAYEE)._replace(reference=transfer.reference), Status.SETTLED),
        (transfer._replace(reference=bytes(16)), Status.SETTLED),
        (transfer._replace(reference=bytes(16), value=2), SKIPPED),
    ]
    vector.record_orders("the first body of a key is its only one", [*cases])
    earlier, later, latest, last = (transfer.replace_creation_time(TIME_MS + ms) for ms in (-1, 1000, 2000, 3000))
    vector.record_orders("a discarded duplicate", [(later, Status.DUPLICATE)], discard=True)
    cases = [(earlier, Status.DUPLICATE), (later, Status.DUPLICATE), (later, SKIPPED)]
    vector.record_orders("other seconds", [*cases, (rejected.replace_creation_time(TIME_MS - 1), Status.DUPLICATE)])
    vector.record_floor("the first buckets leave", TIME_MS + LIFETIME_MS + 1000, TIME_MS + 1000, 7)
    vector.record_orders("a duplicate excludes too", [(later, SKIPPED), (latest, Status.DUPLICATE)])
    vector.record_floor("a discarded removal", TIME_MS + LIFETIME_MS + 3000, TIME_MS + 3000, 2, discard=True)
    vector.record_orders("the hashes are back", [(latest, SKIPPED), (last, Status.DUPLICATE)], discard=True)
    vector.record_floor("every bucket leaves", TIME_MS + LIFETIME_MS + 3000, TIME_MS + 3000, 2)
    vector.record_orders("the reference is free for another time", [(latest, SKIPPED), (last, Status.SETTLED)])
    return vector


def record_groups() -> Vector:
    vector = Vector("groups", "V37, V44", build_state())

    def build_transfers(created_ms: int = TIME_MS) -> list[Body]:
        return [vector.build_payment(created_ms, sender) for sender in (PAYER, PAYEE, CUSTOMER_2)]

    first, second, third = transfers = build_transfers()
    variants = {
        "another millisecond": third.replace_creation_time(TIME_MS + 1),
        "a reserved byte": third._replace(lifetime=2),
        "another version": third._replace(version=2, lifetime=1),
        "a wrong key": third._replace(key=NEW_KEY),
        "an unknown sender": third._replace(sender=UNKNOWN_ACCOUNT),
        "the id hash of the first": first._replace(value=2),
    }
    for name, variant in variants.items():
        vector.record_orders(f"the last leg has {name}", expect_skipped(*build_group([first, second, variant])))
    legs = build_group(transfers)
    outside = [*build_group(build_transfers(FLOOR_MS - 1)), *build_group(build_transfers(TIME_MS + 60_001))]
    vector.record_orders("outside the bounds, and incomplete", expect_skipped(*outside, *legs[:2], *legs[1:]))
    vector.record_orders("no key was used", expect_settled(*legs) + expect_skipped(*legs))

    fresh = build_transfers()
    cases = expect_skipped(*build_group([*fresh[:2], third])) + expect_settled(fresh[0])
    vector.record_orders("one used key skips every leg, and leaves the others unused", cases)
    duplicates = [body.replace_creation_time(TIME_MS + 1000) for body in (first, third)]
    transfers = [duplicates[0], vector.build_payment(TIME_MS + 1000, amount=0), duplicates[1]]
    cases = expect_failed_group(transfers, {0: Status.DUPLICATE, 2: Status.DUPLICATE})
    vector.record_orders("duplicates precede V14", cases + expect_skipped(transfers[1]._replace(value=1)))
    transfers = [vector.build_payment(amount=BALANCE // 2 + 100) for _ in range(3)]
    cases = expect_failed_group(transfers, {1: Status.INSUFFICIENT_FUNDS}) + expect_skipped(transfers[0])
    vector.record_orders("a failed group uses every key", cases)
    return vector


def generate_vectors() -> Iterator[Vector]:
    yield from (record_basic(), record_every_kind(), record_malformed(), record_skips(), record_duplicates())
    yield record_groups()
