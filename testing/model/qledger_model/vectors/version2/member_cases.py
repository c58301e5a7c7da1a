"""Vectors for members, the issuer and the supply (V2, V5, V10, V14, V15)."""

from collections.abc import Iterator

from ...protocol import EXECUTE_2
from ...records import MAX_U64, NO_ACCOUNT, Status
from ...version2.builders import derive_key
from ...version2.protocol import encode_execute
from ...version2.records import MAX_ENTRY_COUNT, MAX_MEMBERS, MAX_U32, Body, Kind, Member
from ...version2.state import State
from .recorder import (
    ACCOUNT_COUNT,
    CUSTOMER_1,
    CUSTOMER_2,
    FROZEN,
    FROZEN_WITHOUT_MEMBER,
    ISSUER,
    MEMBER_1,
    MEMBER_2,
    NEW_KEY,
    PAYEE,
    PAYER,
    SETTINGS,
    UNKNOWN_ACCOUNT,
    Case,
    Vector,
    build_accounts,
    build_slot,
    build_state,
    convert_to_version1,
    expect_settled,
)


def record_account_quota() -> Vector:
    vector = Vector("account-quota", "V5, V14, V15: opened counts", build_state())

    def build_open(member_id: int = 1, sender: int = MEMBER_1) -> Body:
        return vector.build_body(Kind.OPEN_MEMBER_ACCOUNT, sender, member_id, derive_key(ACCOUNT_COUNT))

    cases = [
        (vector.build_body(Kind.JOIN_MEMBER, FROZEN_WITHOUT_MEMBER, 1), Status.SETTLED),
        (build_open(), Status.SETTLED),
        (vector.build_body(Kind.FUND, ISSUER, 50, ACCOUNT_COUNT), Status.SETTLED),
        (vector.build_body(Kind.OPEN_ACCOUNT, ACCOUNT_COUNT, 50, NEW_KEY), Status.SETTLED),
        (build_open(), Status.SETTLED),
        (build_open(), Status.ACCOUNT_QUOTA),
    ]
    vector.record_block("an imported account counts, and one that joined does not", cases, discard=True)
    vector.record_block("the discard restored the opened count", cases, with_outputs=0)
    vector.settings = SETTINGS._replace(members=(Member(MEMBER_1, 2), Member(MEMBER_1, 1)))
    cases = [
        (build_open(), Status.ACCOUNT_QUOTA),
        (build_open(2), Status.SETTLED),
        (build_open(2), Status.ACCOUNT_QUOTA),
    ]
    vector.record_block("a quota below the count, and one account for two members", cases)
    vector.settings = SETTINGS._replace(members=())
    vector.record_block("no members", [(build_open(), Status.UNKNOWN_MEMBER)])
    vector.settings = SETTINGS._replace(members=(Member(PAYER, 4),))
    cases = [
        (build_open(), Status.NOT_AUTHORIZED),
        (build_open(sender=PAYER), Status.SETTLED),
        (build_open(sender=PAYER), Status.ACCOUNT_QUOTA),
    ]
    vector.record_block("the member exists again, with another account and the same count", cases)
    return vector


def record_authorities() -> Vector:
    vector = Vector("authorities", "V10, V14, V15: freezing, key replacement and authorities", build_state())
    cases: list[Case] = []
    for flags in (3, 1, 2, 0):
        cases += [
            (vector.build_body(Kind.FREEZE, MEMBER_1, flags, CUSTOMER_1), Status.SETTLED),
            (vector.build_transfer(CUSTOMER_1, PAYEE), Status.DEBITS_FROZEN if flags & 1 else Status.SETTLED),
            (vector.build_transfer(PAYER, CUSTOMER_1), Status.CREDITS_FROZEN if flags & 2 else Status.SETTLED),
        ]
    cases += [
        (vector.build_body(Kind.REPLACE_KEY, MEMBER_1, CUSTOMER_1, NEW_KEY), Status.SETTLED),
        (vector.build_transfer(CUSTOMER_1), Status.WRONG_KEY),
        (vector.build_transfer(CUSTOMER_1)._replace(key=NEW_KEY), Status.SETTLED),
    ]
    vector.record_block("each freeze and a new key take effect within the block", cases)

    def list_member_actions(account_id: int, status: Status) -> list[Case]:
        return [
            (vector.build_body(Kind.FREEZE, MEMBER_1, 3, account_id), status),
            (vector.build_body(Kind.REPLACE_KEY, MEMBER_1, account_id, derive_key(account_id)), status),
        ]

    authorities = (ISSUER, MEMBER_1, MEMBER_2)
    vector.settings = SETTINGS._replace(issuer=NO_ACCOUNT, members=(Member(UNKNOWN_ACCOUNT, 0),))
    cases = expect_settled(*(vector.build_body(Kind.JOIN_MEMBER, account_id, 1) for account_id in authorities))
    cases.append((vector.build_body(Kind.FUND, ISSUER, 1, CUSTOMER_1), Status.NOT_AUTHORIZED))
    cases.append((vector.build_body(Kind.FUND, NO_ACCOUNT, 1, CUSTOMER_1), Status.UNKNOWN_SENDER))
    vector.record_block("no issuer, and a member whose account does not exist", cases)
    vector.settings = SETTINGS
    cases = [case for account_id in authorities for case in list_member_actions(account_id, Status.NOT_AUTHORIZED)]
    vector.record_block("a member has no power over an authority that belongs to it", cases)
    cases = [
        (vector.build_body(Kind.FUND, ISSUER, 1, CUSTOMER_1), Status.NOT_AUTHORIZED),
        (vector.build_body(Kind.DEFUND, ISSUER, 1, CUSTOMER_1), Status.NOT_AUTHORIZED),
        (vector.build_body(Kind.OPEN_MEMBER_ACCOUNT, MEMBER_2, 2, NEW_KEY), Status.NOT_AUTHORIZED),
        (vector.build_body(Kind.FREEZE, MEMBER_2, 0, CUSTOMER_2), Status.NOT_AUTHORIZED),
        (vector.build_body(Kind.REPLACE_KEY, MEMBER_2, CUSTOMER_2, NEW_KEY), Status.NOT_AUTHORIZED),
        (vector.build_body(Kind.OPEN_MEMBER_ACCOUNT, MEMBER_1, 1, NEW_KEY), Status.SETTLED),
    ]
    vector.record_block("an authority that belongs to another member cannot act", cases, discard=True)
    vector.settings = SETTINGS._replace(issuer=ACCOUNT_COUNT, members=SETTINGS.members[:1])
    cases = [
        *list_member_actions(ISSUER, Status.SETTLED),
        *list_member_actions(MEMBER_2, Status.SETTLED),
        (vector.build_body(Kind.OPEN_ACCOUNT, PAYER, 1, derive_key(ACCOUNT_COUNT)), Status.SETTLED),
        (vector.build_body(Kind.FUND, ACCOUNT_COUNT, 2, CUSTOMER_1), Status.SETTLED),
    ]
    vector.record_block("former authorities, and an issuer that is opened in the block", cases)
    vector.settings = SETTINGS._replace(issuer=FROZEN_WITHOUT_MEMBER, members=(Member(FROZEN, 9),))
    cases = expect_settled(
        vector.build_body(Kind.FUND, FROZEN_WITHOUT_MEMBER, 5000, CUSTOMER_1),
        vector.build_body(Kind.DEFUND, FROZEN_WITHOUT_MEMBER, 4000, CUSTOMER_1),
        vector.build_body(Kind.OPEN_MEMBER_ACCOUNT, FROZEN, 1, NEW_KEY),
        vector.build_body(Kind.FREEZE, FROZEN, 0, CUSTOMER_1),
    )
    vector.record_block("a frozen authority can act", cases)
    return vector


def record_member_limit() -> Vector:
    vector = Vector("member-limit", "V2, V10: 4,095 members, and the largest quotas", build_state())
    members = (*[Member(MEMBER_1, 0)] * (MAX_MEMBERS - 2), Member(CUSTOMER_1, 0), Member(MEMBER_2, MAX_U32))
    vector.settings = SETTINGS._replace(hold_quota=MAX_U32, members=members)
    cases = expect_settled(
        vector.build_body(Kind.OPEN_MEMBER_ACCOUNT, MEMBER_2, MAX_MEMBERS, NEW_KEY),
        vector.build_body(Kind.JOIN_MEMBER, PAYER, MAX_MEMBERS),
        vector.build_body(Kind.FREEZE, MEMBER_2, 2, PAYER),
        vector.build_hold(),
    )
    cases.append((vector.build_body(Kind.FREEZE, MEMBER_1, 1, CUSTOMER_1), Status.NOT_AUTHORIZED))
    vector.record_block("the last member acts", cases)
    payload = encode_execute(vector.height + 1, 0, 1, SETTINGS._replace(members=(*members, members[0])), [])
    vector.record_step("X9: one more member must fail", EXECUTE_2, payload, expect_failure=True)
    return vector


def record_supply_limit() -> Vector:
    state = build_state(slots=[build_slot(0)])
    vector = Vector("supply-limit", "V5, V14: the supply includes holds, and changes within a block", state)
    headroom = MAX_U64 - state.supply
    hold = vector.build_hold(CUSTOMER_1, PAYEE, headroom)
    cases = [
        (vector.build_body(Kind.FUND, ISSUER, headroom + 1, CUSTOMER_1), Status.SUPPLY_OVERFLOW),
        (vector.build_body(Kind.FUND, ISSUER, headroom, CUSTOMER_1), Status.SETTLED),
        (hold, Status.SETTLED),
        (vector.build_body(Kind.FUND, ISSUER, 1, CUSTOMER_2), Status.SUPPLY_OVERFLOW),
        (vector.build_body(Kind.DEFUND, ISSUER, 7, CUSTOMER_1), Status.SETTLED),
        (vector.build_body(Kind.FUND, ISSUER, 8, CUSTOMER_2), Status.SUPPLY_OVERFLOW),
        (vector.build_body(Kind.FUND, ISSUER, 7, CUSTOMER_2), Status.SETTLED),
    ]
    vector.record_block("fund up to 2^64 - 1", cases, discard=True)
    vector.record_block("the discard restored the supply", cases, with_outputs=0)
    cases = [
        (vector.build_post(hold, headroom - 1), Status.SETTLED),
        (vector.build_transfer(PAYEE, PAYER, headroom), Status.SETTLED),
        (vector.build_body(Kind.FUND, ISSUER, 1, CUSTOMER_2), Status.SUPPLY_OVERFLOW),
    ]
    vector.record_block("move nearly the whole supply", cases)
    return vector


def record_entry_count_overflow() -> Vector:
    accounts = [account._replace(entry_count=MAX_ENTRY_COUNT) for account in build_accounts()]
    expired = build_slot(2, FROZEN_WITHOUT_MEMBER, expires_ms=1)
    state = State(5, accounts, slots=[build_slot(0), build_slot(1), expired])
    vector = Vector("entry-count-overflow", "V2, V19: an entry count wraps without changing the attributes", state)
    vector.record_block("a post increments twice", expect_settled(vector.build_post(build_slot(0))), discard=True)
    legacy = convert_to_version1(vector.build_transfer(CUSTOMER_1, CUSTOMER_2))
    vector.record_block("a body of version 1", expect_settled(legacy), discard=True)
    vector.record_block("every kind", expect_settled(*vector.build_every_kind()))
    return vector


def generate_vectors() -> Iterator[Vector]:
    yield record_account_quota()
    yield record_authorities()
    yield record_member_limit()
    yield record_supply_limit()
    yield record_entry_count_overflow()
