"""Vectors for groups: their recognition (V9) and their settlement (V17)."""

from collections.abc import Iterator, Sequence

from ...records import Status, compute_transaction_hash, encode_transaction_id
from ...version2.builders import build_group, encode_leg_target, set_group_hash
from ...version2.records import MAX_GROUP_LEGS, Body, Kind
from ...version2.write_set import WriteSet
from ..recorder import TIME_MS, expect_status
from .recorder import (
    BALANCE,
    CUSTOMER_1,
    CUSTOMER_2,
    FROZEN,
    NEW_KEY,
    PAYEE,
    PAYER,
    UNKNOWN_ACCOUNT,
    Case,
    Vector,
    build_state,
    convert_to_version1,
    expect_settled,
    expect_skipped,
    set_heights,
)

CYCLE = ((PAYER, PAYEE, 3), (PAYEE, CUSTOMER_1, 2), (CUSTOMER_1, PAYER, 1))


def expect_failure(legs: Sequence[Body], statuses: dict[int, Status]) -> list[Case]:
    """`statuses` holds, by leg index, each status other than group_failed."""
    return [(leg, statuses.get(index, Status.GROUP_FAILED)) for index, leg in enumerate(legs)]


def replace_leg(legs: Sequence[Body], index: int, leg: Body) -> list[Body]:
    return set_group_hash([*legs[:index], leg, *legs[index + 1 :]])


def record_recognition() -> Vector:
    vector = Vector("group-recognition", "V9, V12: which legs form a group", build_state())
    first, second, third = legs = vector.build_group(*CYCLE)
    other = vector.build_group(*CYCLE)
    vector.record_block("the block ends inside the group", expect_skipped(first, second))
    vector.record_block("the next block has the last leg", expect_skipped(third))
    cases = [*expect_skipped(first), *expect_settled(vector.build_transfer()), *expect_skipped(second, third)]
    vector.record_block("a transfer between the legs", cases)

    def renumber_legs(*numbers: tuple[int, int]) -> list[Body]:
        """Each of `numbers` is (leg_index, leg_count)."""
        return set_group_hash([first._replace(target=encode_leg_target(PAYEE, *pair)) for pair in numbers])

    def corrupt_hash(leg: Body) -> Body:
        return leg._replace(target=leg.target[:31] + bytes([leg.target[31] ^ 1]))

    skipped_blocks = {
        "a malformed body between the legs": [first, second, first._replace(version=0), third],
        "reordered legs": [first, third, second],
        "a repeated leg": [first, second, second, third],
        "a leg of another group": [first, other[1], third],
        "a changed amount": [first, second._replace(value=1), third],
        "a wrong group_hash in the last leg": [first, second, corrupt_hash(third)],
        "the same wrong group_hash in every leg": list(map(corrupt_hash, legs)),
        "the right hash, but a leg of version 1": replace_leg(legs, 2, convert_to_version1(third)),
        "the right hash, but a malformed lifetime": replace_leg(legs, 1, second._replace(lifetime=1000)),
        "the right hash, but descending indexes": renumber_legs((0, 3), (2, 3), (1, 3)),
        "the right hash, but a repeated index": renumber_legs((0, 2), (0, 2)),
        "the right hash, but different counts": renumber_legs((0, 2), (1, 3)),
        "malformed indexes and counts": [
            leg for pair in ((0, 0), (1, 1), (0, MAX_GROUP_LEGS + 1), (0, 0xFFFF)) for leg in renumber_legs(pair)
        ],
    }
    for note, bodies in skipped_blocks.items():
        vector.record_block(note, expect_skipped(*bodies), discard=True)
    bodies = replace_leg(legs, 2, third._replace(kind=Kind.OPEN_ACCOUNT, value=0))
    cases = [*expect_skipped(*bodies[:2]), (bodies[2], Status.ZERO_AMOUNT)]
    vector.record_block("the right hash, but the last body is no leg", cases, discard=True)
    single = vector.build_group(CYCLE[0])
    cases = [
        *expect_skipped(first, second),
        *expect_settled(*legs),
        *expect_skipped(third, *legs, other[0]),
        *expect_settled(*single, *other),
    ]
    vector.record_block("groups directly after incomplete and repeated ones", cases)
    vector.record_block("a replay", expect_skipped(*legs))
    return vector


def record_skipped_groups() -> Vector:
    vector = Vector("group-skips", "V12, V17: one skipped leg skips its group", build_state())
    legs = vector.build_group(*CYCLE)
    transaction_hash = compute_transaction_hash(vector.executor.chain_id, legs[2].encode())
    write_set = WriteSet(6, 4, transaction_ids=[encode_transaction_id(legs[2].expiry_height, transaction_hash)])
    vector.record_apply("add only the last leg to the replay window", write_set)
    vector.record_block("condition 5", expect_skipped(*legs), discard=True)
    heights = {"2, too early": (7, 9), "2, expired": (5, 6), "3": (6, 107), "4": (3, 9)}
    for index, (condition, (unused_through, expiry)) in enumerate(heights.items()):
        bodies = replace_leg(legs, index % 3, set_heights(legs[index % 3], unused_through, expiry))
        vector.record_block(f"condition {condition}", expect_skipped(*bodies), discard=True)
    bodies = set_group_hash([set_heights(legs[0], 6, 7), set_heights(legs[1], 4, 106), legs[2]])
    vector.record_block("a skipped group consumes no id", [*expect_skipped(*legs), *expect_settled(*bodies)])
    return vector


def record_failed_groups() -> Vector:
    vector = Vector("group-failures", "V17, V20: a group settles whole or not at all", build_state())
    chain = ((PAYER, PAYEE, BALANCE), (PAYEE, CUSTOMER_1, 2 * BALANCE), (CUSTOMER_1, PAYER, 3 * BALANCE))
    vector.record_block("each leg spends the one before", expect_settled(*vector.build_group(*chain)), discard=True)
    failed = vector.build_group(*chain, (PAYEE, PAYER, 1), (PAYER, PAYER, 0))
    outputs = vector.record_block("only the first rejection", expect_failure(failed, {3: Status.INSUFFICIENT_FUNDS}))
    assert not outputs.changes
    late = vector.build_group(*CYCLE)
    late = replace_leg(late, 2, late[2]._replace(deadline_ms=TIME_MS - 1))
    frozen = vector.build_group(CYCLE[0], (PAYER, FROZEN, 1), CYCLE[1])
    frozen = replace_leg(frozen, 2, frozen[2]._replace(deadline_ms=TIME_MS - 1))
    cases = [
        *expect_skipped(*failed),
        *expect_status(Status.DUPLICATE, *build_group(failed[::2])),
        (vector.build_transfer(PAYER, CUSTOMER_2), Status.SETTLED),
        *expect_failure(late, {2: Status.DEADLINE_PASSED}),
        *expect_failure(frozen, {1: Status.CREDITS_FROZEN}),
        *expect_failure(vector.build_group((PAYEE, PAYER, BALANCE + 1), CYCLE[0]), {0: Status.INSUFFICIENT_FUNDS}),
        (vector.build_transfer(CUSTOMER_1, CUSTOMER_2, BALANCE), Status.SETTLED),
    ]
    outputs = vector.record_block("failed groups consume their ids, and keep the changes of other bodies", cases)
    assert [change.account_id for change in outputs.changes] == [PAYER, CUSTOMER_1, CUSTOMER_2]

    zero, wrong_key, valid = vector.build_transfer(amount=0), vector.build_transfer(), vector.build_transfer()
    unknown = vector.build_transfer(UNKNOWN_ACCOUNT)
    legs = build_group([zero, wrong_key._replace(key=NEW_KEY), unknown, failed[0], valid])
    repeated, shared = vector.build_transfer(), vector.build_transfer()
    reverse = vector.build_transfer(PAYEE, PAYER)._replace(reference=shared.reference)
    cases = [
        *expect_failure(legs, {1: Status.WRONG_KEY, 2: Status.UNKNOWN_SENDER, 3: Status.DUPLICATE}),
        (zero, Status.DUPLICATE),
        (valid, Status.DUPLICATE),
        (wrong_key, Status.SETTLED),
        *expect_failure(build_group([repeated, repeated]), {1: Status.DUPLICATE}),
        *expect_settled(*build_group([shared, reverse])),
    ]
    vector.record_block("every leg takes V13 before any takes V14", cases)
    return vector


def generate_vectors() -> Iterator[Vector]:
    yield record_recognition()
    yield record_skipped_groups()
    yield record_failed_groups()
