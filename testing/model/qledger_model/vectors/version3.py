"""The vectors in spec/vectors/version-3, and the one of version 2 that refuses type 9."""

from collections.abc import Iterator

from .. import state as state1
from ..protocol import EXECUTE, EXECUTE_3, encode_execute
from ..records import Account, Status
from ..version2 import protocol as protocol2
from ..version2.builders import derive_key
from ..version2.records import Body, Kind
from ..version2.write_set import merge_write_sets
from .recorder import SKIPPED, TIME_MS
from .version2 import recorder
from .version2.recorder import (
    ACCOUNT_COUNT,
    BALANCE,
    CUSTOMER_1,
    CUSTOMER_2,
    MEMBER_1,
    MEMBER_2,
    NEW_KEY,
    PAYEE,
    PAYER,
    UNKNOWN_ACCOUNT,
    Case,
    build_retry,
    build_slot,
    build_state,
    convert_to_version1,
    expect_settled,
    expect_skipped,
)

SETTINGS = recorder.SETTINGS._replace(rule_version=3)
UNFREEZE_CREDITS, FREEZE_CREDITS, UNFREEZE_DEBITS, FREEZE_DEBITS = MASKED_VALUES = (4, 6, 8, 9)


class Vector(recorder.Vector):
    hello_version = 3
    settings = SETTINGS

    def build_freeze(self, value: int) -> Body:
        return self.build_body(Kind.FREEZE, MEMBER_1, value, CUSTOMER_1)

    def expect_flags(self, flags: int) -> list[Case]:
        """Transfers whose statuses show both flags of CUSTOMER_1."""
        return [
            (self.build_transfer(CUSTOMER_1, PAYEE), Status.DEBITS_FROZEN if flags & 1 else Status.SETTLED),
            (self.build_transfer(PAYER, CUSTOMER_1), Status.CREDITS_FROZEN if flags & 2 else Status.SETTLED),
        ]


def remove_reference(body: Body) -> Body:
    return body._replace(reference=bytes(16))


def record_references() -> Vector:
    vector = Vector("references", "V28: a body of version 1 with a reference is skipped", build_state())
    transfer = convert_to_version1(vector.build_transfer())
    opening = convert_to_version1(vector.build_body(Kind.OPEN_ACCOUNT, PAYER, 8, NEW_KEY))
    rotation = convert_to_version1(vector.build_body(Kind.ROTATE_KEY, CUSTOMER_2, 0, NEW_KEY))
    rejected = transfer._replace(value=2 * BALANCE), transfer._replace(key=NEW_KEY)
    vector.record_block("every kind, and no rejection", expect_skipped(transfer, opening, rotation, *rejected))
    bodies = [transfer._replace(reference=(1 << 8 * index + index % 8).to_bytes(16, "little")) for index in range(16)]
    vector.record_block("each byte of the reference counts", expect_skipped(*bodies))
    vector.record_block("the zero reference", expect_settled(*map(remove_reference, (transfer, opening, rotation))))

    first, second = vector.build_transfer(), vector.build_transfer()
    cases = expect_skipped(convert_to_version1(first)) + expect_settled(first, second)
    vector.record_block("one order in both versions settles once", [*cases, (convert_to_version1(second), SKIPPED)])

    unique = remove_reference(vector.build_transfer(amount=2))
    cases = expect_settled(convert_to_version1(unique), unique, convert_to_version1(build_retry(unique)))
    vector.record_block(
        "only a unique body consumes the zero reference", [*cases, (build_retry(unique), Status.DUPLICATE)]
    )

    first_leg, second_leg = vector.build_group((PAYER, PAYEE, 1), (PAYEE, PAYER, 2))
    vector.record_block("a skipped body separates two legs", expect_skipped(first_leg, transfer, second_leg))
    return vector


def record_masks() -> Vector:
    vector = Vector("freeze-masks", "V29, V30: each mask on each pair of flags", build_state())
    for flags in range(4):
        cases = []
        for value, expected_flags in zip(MASKED_VALUES, (flags & 1, flags | 2, flags & 2, flags | 1), strict=True):
            cases += expect_settled(vector.build_freeze(flags), vector.build_freeze(value))
            cases += vector.expect_flags(expected_flags)
        vector.record_block(f"the kept bit of flags {flags} comes from the same block", cases)
    vector.record_block("freeze only the debits", expect_settled(vector.build_freeze(1)))
    vector.record_block("a discarded unfreeze", expect_settled(vector.build_freeze(UNFREEZE_DEBITS)), discard=True)
    cases = expect_settled(vector.build_freeze(FREEZE_CREDITS)) + vector.expect_flags(3)
    vector.record_block("the kept bit comes from an earlier block", cases)
    return vector


def record_freeze_values() -> Vector:
    vector = Vector("freeze-values", "V29, V30: malformed values, rejections and admission", build_state())
    values = (5, 7, *range(10, 18), *(FREEZE_DEBITS | 1 << bit for bit in (4, 8, 16, 32, 63)), 2**64 - 1)
    vector.record_block("malformed values", expect_skipped(*map(vector.build_freeze, values)))
    admission = vector.build_body(Kind.FREEZE, MEMBER_2, UNFREEZE_CREDITS, CUSTOMER_2)
    cases = [
        (admission, Status.SETTLED),
        (build_retry(admission), Status.DUPLICATE),
        (vector.build_body(Kind.FREEZE, MEMBER_2, FREEZE_DEBITS, CUSTOMER_1), Status.NOT_AUTHORIZED),
        (vector.build_body(Kind.FREEZE, MEMBER_1, FREEZE_CREDITS, UNKNOWN_ACCOUNT), Status.UNKNOWN_RECIPIENT),
    ]
    vector.record_block("a freeze that changes no flag admits, and each detail has the mask", cases)
    return vector


def record_rule_selection() -> Vector:
    state = build_state(slots=[build_slot(0), build_slot(1)])
    vector = Vector("rule-selection", "V27, X10: the type of each request selects its rules", state)
    every_kind = expect_settled(*vector.build_every_kind())
    outputs = vector.record_block("every kind under version 3", every_kind, discard=True)
    vector.settings = recorder.SETTINGS
    assert vector.record_block("the same result under version 2", every_kind, discard=True) == outputs
    vector.record_apply("type 7 applies a block of version 3", merge_write_sets([outputs]))
    for discard in (True, False):
        for rule_version in (3, 2, 3):
            vector.settings = SETTINGS._replace(rule_version=rule_version)
            transfer, freeze = convert_to_version1(vector.build_transfer()), vector.build_freeze(FREEZE_DEBITS)
            settled, skipped = (freeze, transfer) if rule_version == 3 else (transfer, freeze)
            cases = expect_skipped(skipped) + expect_settled(settled)
            vector.record_block(f"version {rule_version}", cases, discard=discard)
    vector.record_block("without outputs", expect_settled(vector.build_freeze(FREEZE_CREDITS)), with_outputs=0)
    return vector


def record_upgrade() -> Vector:
    state = state1.State(5, [Account(derive_key(account_id), BALANCE, 0) for account_id in range(ACCOUNT_COUNT)])
    vector = Vector("upgrade-from-1", "V27, X10: version 3 directly after version 1", state)
    settled, withheld = (convert_to_version1(vector.build_transfer()) for _ in range(2))
    vector.record_block("a discarded upgrade", expect_skipped(settled), discard=True)
    assert vector.record_version1_block("version 1 still executes", [settled]) == [Status.SETTLED]
    vector.record_block("the upgrade", expect_skipped(withheld) + expect_settled(vector.build_transfer()))
    payload = encode_execute(vector.height + 1, TIME_MS, 1, [])
    vector.record_step("X9: version 1 must fail after the upgrade", EXECUTE, payload, expect_failure=True)
    return vector


def generate_failures() -> Iterator[recorder.Vector]:
    for vector, request_type, height in (
        (recorder.Vector("invalid-execute-version-3", "X4", build_state()), EXECUTE_3, 6),
        (Vector("invalid-type-10", "X2", build_state()), EXECUTE_3 + 1, 6),
        (Vector("invalid-execute-height-gap", "X10", build_state()), EXECUTE_3, 7),
    ):
        payload = protocol2.encode_execute(height, TIME_MS, 1, SETTINGS, [])
        vector.record_step("must fail", request_type, payload, expect_failure=True)
        yield vector


def generate_vectors() -> Iterator[recorder.Vector]:
    yield from (record_references(), record_masks(), record_freeze_values(), record_rule_selection(), record_upgrade())
    yield from generate_failures()
