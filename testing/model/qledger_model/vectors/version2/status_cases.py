"""Vectors for every kind: malformed bodies (V7), statuses and their order (V13, V14), effects (V15), receipts (V19)."""

from collections.abc import Iterator

from ...records import MAX_U64, NO_ACCOUNT, Status
from ...version2.builders import set_group_hash
from ...version2.records import AMOUNTS, BODY_FORMS, Body, Kind
from ..recorder import TIME_MS, expect_status
from .recorder import (
    ACCOUNT_COUNT,
    BALANCE,
    CUSTOMER_1,
    CUSTOMER_OF_UNKNOWN_MEMBER,
    FROZEN,
    FROZEN_CREDITS,
    FROZEN_DEBITS,
    FROZEN_WITHOUT_MEMBER,
    ISSUER,
    MEMBER_1,
    MEMBER_2,
    NEW_KEY,
    PAYEE,
    PAYER,
    SETTINGS,
    UNUSABLE_KEY,
    Case,
    Vector,
    build_slot,
    build_state,
    convert_to_version1,
    expect_settled,
    expect_skipped,
)


def replace_fields(body: Body, sender: int, key: bytes, deadline_ms: int) -> Body:
    """A leg stays a group of one."""
    body = body._replace(sender=sender, key=key, deadline_ms=deadline_ms)
    return set_group_hash([body])[0] if body.kind == Kind.LEG else body


def record_every_kind() -> Vector:
    state = build_state(slots=[build_slot(0), build_slot(1)])
    vector = Vector("every-kind", "V13, V15, V19-V22: each kind settles, and takes the checks common to all", state)
    vector.record_block("empty block", [])
    bodies = [replace_fields(body, body.sender, body.key, TIME_MS) for body in vector.build_every_kind()]
    late_ms = TIME_MS - 1
    rejected = (replace_fields(body, ACCOUNT_COUNT, body.key, late_ms) for body in bodies)
    vector.record_block("unknown_sender is first", expect_status(Status.UNKNOWN_SENDER, *rejected))
    rejected = (replace_fields(body, body.sender, NEW_KEY, late_ms) for body in bodies)
    vector.record_block("wrong_key consumes no payment id", expect_status(Status.WRONG_KEY, *rejected))
    cases: list[Case] = []
    for body in bodies:
        cases += [
            (replace_fields(body, body.sender, body.key, late_ms), Status.DEADLINE_PASSED),
            (replace_fields(body, body.sender, body.key, 1), Status.DUPLICATE),
        ]
    vector.record_block("deadline_passed consumes the payment id, and follows duplicate", cases, discard=True)
    vector.record_block("without outputs", expect_settled(*bodies), with_outputs=0, discard=True)
    vector.record_block("empty block after the discards", [])
    vector.record_block("each kind settles at its deadline", expect_settled(*bodies))
    vector.record_block("replays", expect_skipped(*bodies))
    return vector


def list_malformed_variants(body: Body) -> list[Body]:
    value_range, target_size = BODY_FORMS[body.kind]
    values = [] if value_range is AMOUNTS else [value_range.stop, 2**32 + body.value, 2**63 + body.value]
    if value_range.start == 1:
        values += [0, 2**16 + body.value]
    variants = [body._replace(value=value) for value in values]
    if target_size < 32:
        for offset in (target_size, 31):
            variants.append(body._replace(target=body.target[:offset] + b"\x01" + body.target[offset + 1 :]))
    if body.kind > Kind.ROTATE_KEY:
        variants.append(convert_to_version1(body))
    return variants


def record_malformed_bodies() -> Vector:
    vector = Vector("malformed", "V7, V12: malformed bodies", build_state(slots=[build_slot(0), build_slot(1)]))
    bodies = vector.build_every_kind()
    transfer, cancel = bodies[0], bodies[3]
    variants = [
        *(transfer._replace(version=version) for version in (0, 1, 3, 255)),
        *(cancel._replace(kind=kind) for kind in (0, 15, 16, 255)),
        transfer._replace(lifetime=0),
        transfer._replace(lifetime=transfer.expiry_height + 1),
        convert_to_version1(transfer)._replace(target=transfer.target[:31] + b"\x01"),
        convert_to_version1(bodies[2])._replace(value=1),
    ]
    vector.record_block("version, kind, lifetime and E4", expect_skipped(*variants))
    variants = [variant for body in bodies for variant in list_malformed_variants(body)]
    vector.record_block("each kind's value, padding and version", expect_skipped(*variants))
    cases = [
        *expect_settled(transfer._replace(lifetime=transfer.expiry_height), *bodies[1:]),
        (vector.build_body(Kind.OPEN_MEMBER_ACCOUNT, MEMBER_1, 4095, NEW_KEY), Status.UNKNOWN_MEMBER),
        (vector.build_body(Kind.JOIN_MEMBER, PAYER, 4095), Status.UNKNOWN_MEMBER),
        (vector.build_body(Kind.FREEZE, MEMBER_1, 3, NO_ACCOUNT), Status.UNKNOWN_RECIPIENT),
        (vector.build_body(Kind.REPLACE_KEY, MEMBER_1, NO_ACCOUNT, NEW_KEY), Status.UNKNOWN_RECIPIENT),
        (vector.build_hold(PAYER, NO_ACCOUNT, MAX_U64, MAX_U64), Status.UNKNOWN_RECIPIENT),
        (vector.build_body(Kind.POST, PAYER, MAX_U64, b"\xff" * 16), Status.UNKNOWN_HOLD),
    ]
    vector.record_block("no payment id was consumed, and the largest values are well-formed", cases)
    return vector


def list_transfer_cases(vector: Vector, kind: int) -> list[Case]:
    """The checks that transfers, legs and holds share. A rejected hold is also expired."""
    rows = [
        (FROZEN, ACCOUNT_COUNT, 0, Status.UNKNOWN_RECIPIENT),
        (FROZEN, NO_ACCOUNT, MAX_U64, Status.UNKNOWN_RECIPIENT),
        (FROZEN, FROZEN, 0, Status.SELF_TRANSFER),
        (PAYER, PAYER, MAX_U64, Status.SELF_TRANSFER),
        (FROZEN_DEBITS, FROZEN_CREDITS, 0, Status.ZERO_AMOUNT),
        (FROZEN_DEBITS, FROZEN_CREDITS, BALANCE + 1, Status.DEBITS_FROZEN),
        (FROZEN_WITHOUT_MEMBER, PAYEE, 1, Status.DEBITS_FROZEN),
        (PAYER, FROZEN_CREDITS, BALANCE + 1, Status.CREDITS_FROZEN),
        (FROZEN_CREDITS, FROZEN_DEBITS, BALANCE + 1, Status.INSUFFICIENT_FUNDS),
        (FROZEN_CREDITS, FROZEN_DEBITS, BALANCE, Status.SETTLED),
    ]
    cases: list[Case] = []
    for sender, recipient, amount, status in rows:
        if kind == Kind.HOLD:
            body = vector.build_hold(sender, recipient, amount, 0 if status == Status.SETTLED else 1)
        elif kind == Kind.LEG:
            (body,) = vector.build_group((sender, recipient, amount))
        else:
            body = vector.build_transfer(sender, recipient, amount)
        cases.append((body, status))
    return cases


# (sender, value, target, expected status). Each row also meets as many later conditions of its kind as it can.
ROWS_BY_KIND: dict[int, list[tuple[int, int, bytes | int, Status]]] = {
    Kind.OPEN_ACCOUNT: [
        (FROZEN_DEBITS, 0, UNUSABLE_KEY, Status.ZERO_AMOUNT),
        (FROZEN_DEBITS, BALANCE + 1, UNUSABLE_KEY, Status.DEBITS_FROZEN),
        (FROZEN_CREDITS, BALANCE + 1, UNUSABLE_KEY, Status.INSUFFICIENT_FUNDS),
        (FROZEN_CREDITS, BALANCE, UNUSABLE_KEY, Status.UNUSABLE_KEY),
        (FROZEN_CREDITS, BALANCE, NEW_KEY, Status.SETTLED),
    ],
    Kind.ROTATE_KEY: [
        (FROZEN, 0, UNUSABLE_KEY, Status.UNUSABLE_KEY),
        (FROZEN, 0, NEW_KEY, Status.SETTLED),
    ],
    Kind.OPEN_MEMBER_ACCOUNT: [
        (MEMBER_1, 3, UNUSABLE_KEY, Status.UNKNOWN_MEMBER),
        (MEMBER_1, 2, UNUSABLE_KEY, Status.NOT_AUTHORIZED),
        (CUSTOMER_1, 1, NEW_KEY, Status.NOT_AUTHORIZED),
        (MEMBER_2, 2, UNUSABLE_KEY, Status.ACCOUNT_QUOTA),
        (MEMBER_1, 1, UNUSABLE_KEY, Status.UNUSABLE_KEY),
    ],
    Kind.JOIN_MEMBER: [
        (CUSTOMER_1, 3, b"", Status.UNKNOWN_MEMBER),
        (CUSTOMER_1, 1, b"", Status.HAS_MEMBER),
        (CUSTOMER_OF_UNKNOWN_MEMBER, 2, b"", Status.HAS_MEMBER),
        (FROZEN_WITHOUT_MEMBER, 2, b"", Status.SETTLED),
    ],
    Kind.FREEZE: [
        (PAYER, 1, ACCOUNT_COUNT, Status.UNKNOWN_RECIPIENT),
        (PAYER, 2, FROZEN_WITHOUT_MEMBER, Status.NO_MEMBER),
        (MEMBER_1, 3, MEMBER_1, Status.NO_MEMBER),
        (MEMBER_2, 3, CUSTOMER_1, Status.NOT_AUTHORIZED),
        (ISSUER, 3, CUSTOMER_1, Status.NOT_AUTHORIZED),
        (FROZEN, 0, FROZEN, Status.NOT_AUTHORIZED),
        (MEMBER_2, 3, CUSTOMER_OF_UNKNOWN_MEMBER, Status.NOT_AUTHORIZED),
    ],
    Kind.REPLACE_KEY: [
        (PAYER, ACCOUNT_COUNT, UNUSABLE_KEY, Status.UNKNOWN_RECIPIENT),
        (PAYER, 0, UNUSABLE_KEY, Status.NO_MEMBER),
        (MEMBER_2, CUSTOMER_1, UNUSABLE_KEY, Status.NOT_AUTHORIZED),
        (CUSTOMER_1, CUSTOMER_1, NEW_KEY, Status.NOT_AUTHORIZED),
        (ISSUER, CUSTOMER_OF_UNKNOWN_MEMBER, NEW_KEY, Status.NOT_AUTHORIZED),
        (MEMBER_1, FROZEN, UNUSABLE_KEY, Status.UNUSABLE_KEY),
    ],
    Kind.FUND: [
        (MEMBER_1, 0, ACCOUNT_COUNT, Status.NOT_AUTHORIZED),
        (FROZEN_WITHOUT_MEMBER, MAX_U64, FROZEN_WITHOUT_MEMBER, Status.NOT_AUTHORIZED),
        (MEMBER_1, 1, CUSTOMER_1, Status.NOT_AUTHORIZED),
        (ISSUER, 0, ACCOUNT_COUNT, Status.UNKNOWN_RECIPIENT),
        (ISSUER, 0, ISSUER, Status.SELF_TRANSFER),
        (ISSUER, 0, FROZEN_WITHOUT_MEMBER, Status.ZERO_AMOUNT),
        (ISSUER, MAX_U64, FROZEN_WITHOUT_MEMBER, Status.NO_MEMBER),
        (ISSUER, MAX_U64, FROZEN_CREDITS, Status.CREDITS_FROZEN),
        (ISSUER, MAX_U64, FROZEN_DEBITS, Status.SUPPLY_OVERFLOW),
        (ISSUER, BALANCE + 1, CUSTOMER_OF_UNKNOWN_MEMBER, Status.SETTLED),
    ],
    Kind.DEFUND: [
        (MEMBER_1, 0, ACCOUNT_COUNT, Status.NOT_AUTHORIZED),
        (FROZEN_WITHOUT_MEMBER, MAX_U64, FROZEN_WITHOUT_MEMBER, Status.NOT_AUTHORIZED),
        (MEMBER_1, 1, CUSTOMER_1, Status.NOT_AUTHORIZED),
        (ISSUER, 0, NO_ACCOUNT, Status.UNKNOWN_RECIPIENT),
        (ISSUER, 0, ISSUER, Status.SELF_TRANSFER),
        (ISSUER, 0, FROZEN_WITHOUT_MEMBER, Status.ZERO_AMOUNT),
        (ISSUER, BALANCE + 1, FROZEN_WITHOUT_MEMBER, Status.NO_MEMBER),
        (ISSUER, BALANCE + 1, FROZEN_DEBITS, Status.DEBITS_FROZEN),
        (ISSUER, BALANCE + 1, FROZEN_CREDITS, Status.INSUFFICIENT_FUNDS),
        (ISSUER, BALANCE, CUSTOMER_OF_UNKNOWN_MEMBER, Status.SETTLED),
        (ISSUER, 1, CUSTOMER_OF_UNKNOWN_MEMBER, Status.INSUFFICIENT_FUNDS),
    ],
    Kind.POST: [
        (FROZEN_DEBITS, 0, build_slot(1).reference, Status.UNKNOWN_HOLD),
        (FROZEN_DEBITS, 0, build_slot(0).reference, Status.ZERO_AMOUNT),
        (FROZEN_DEBITS, 11, build_slot(0).reference, Status.EXCEEDS_HOLD),
        (FROZEN_DEBITS, 10, build_slot(0).reference, Status.DEBITS_FROZEN),
        (PAYER, 10, build_slot(1).reference, Status.CREDITS_FROZEN),
        (FROZEN_CREDITS, 10, build_slot(2).reference, Status.SETTLED),
    ],
    Kind.VOID: [
        (FROZEN_CREDITS, 0, build_slot(0).reference, Status.UNKNOWN_HOLD),
        (FROZEN_DEBITS, 0, build_slot(0).reference, Status.SETTLED),
        (FROZEN_DEBITS, 0, build_slot(0).reference, Status.UNKNOWN_HOLD),
    ],
}


def record_check_order() -> Vector:
    slots = [
        build_slot(0, FROZEN_DEBITS, FROZEN_CREDITS),
        build_slot(1, PAYER, FROZEN_CREDITS),
        build_slot(2, FROZEN_CREDITS, FROZEN_DEBITS),
    ]
    vector = Vector("check-order", "V14: the checks of each kind and their order", build_state(slots=slots))
    vector.settings = SETTINGS._replace(hold_quota=len(slots))
    for kind in (Kind.TRANSFER, Kind.LEG, Kind.HOLD, *map(Kind, ROWS_BY_KIND)):
        cases: list[Case]
        if kind in ROWS_BY_KIND:
            rows = ROWS_BY_KIND[kind]
            cases = [(vector.build_body(kind, sender, value, target), status) for sender, value, target, status in rows]
        else:
            cases = list_transfer_cases(vector, kind)
        if kind == Kind.HOLD:
            cases.append((vector.build_hold(), Status.HOLD_QUOTA))
        late = cases[0][0]._replace(reference=vector.generate_reference())
        cases.insert(0, (replace_fields(late, late.sender, late.key, TIME_MS - 1), Status.DEADLINE_PASSED))
        vector.record_block(kind.name.lower(), cases, discard=True)
        if kind <= Kind.ROTATE_KEY:
            cases = [(convert_to_version1(body), status) for body, status in cases]
            vector.record_block(f"{kind.name.lower()}, bodies of version 1", cases, discard=True)
    for expires_ms, status in ((TIME_MS - 1, Status.HOLD_EXPIRED), (TIME_MS, Status.HOLD_EXISTS)):
        body = vector.build_hold(expires_ms=expires_ms)._replace(reference=slots[1].reference)
        vector.record_block(f"hold: {status.name.lower()}", [(body, status)], discard=True)
    return vector


def generate_vectors() -> Iterator[Vector]:
    yield record_every_kind()
    yield record_malformed_bodies()
    yield record_check_order()
