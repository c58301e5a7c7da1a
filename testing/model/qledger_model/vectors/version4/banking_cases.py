"""Assets, the perimeter, suspension, messages, returns, credit limits and net groups (V52 to V62)."""

from collections.abc import Iterator, Sequence

from ...records import MAX_U64, NO_ACCOUNT, Status, encode_u64
from ...version2 import state as state2
from ...version2.builders import build_group, derive_key, encode_hold_target
from ...version2.records import ADMITTED, FREE_SLOT, Account, Kind, Member, Slot, encode_u32
from ...version2.records import Body as BaseBody
from ...version4.banking import (
    MAX_ASSETS,
    MAX_ENTRY_COUNT,
    CreditRecord,
    build_supply_record,
    get_asset,
    get_entry_count,
    has_credit,
    replace_asset,
    replace_credit_flag,
    replace_hold_asset,
)
from ...version4.execution import execute_block
from ...version4.records import RETURN_INDEX_BITS, SET_CREDIT, Body, encode_key
from ...version4.state import AnyState, State
from ...version4.write_set import merge_write_sets
from ..recorder import TIME_MS, derive_bytes, expect_status
from ..version2.recorder import (
    ACCOUNT_COUNT,
    BALANCE,
    CUSTOMER_1,
    CUSTOMER_2,
    CUSTOMER_OF_UNKNOWN_MEMBER,
    FROZEN,
    FROZEN_CREDITS,
    FROZEN_DEBITS,
    ISSUER,
    MEMBER_1,
    MEMBER_2,
    NEW_KEY,
    PAYEE,
    PAYER,
    UNKNOWN_ACCOUNT,
    Case,
    build_accounts,
    build_slot,
    expect_settled,
    expect_skipped,
)
from .recorder import FLOOR_MS, FLOOR_SECOND, SETTINGS, Vector, build_record_slot, expect_failed_group

# The further accounts of `build_banking_state`. BANK_* and FOREIGN_* are admitted by members 1 and 2, and are empty.
BANK_1, BANK_2, FOREIGN_1, FOREIGN_2, FOREIGN_ISSUER, LAST_ASSET_ACCOUNT = range(ACCOUNT_COUNT, ACCOUNT_COUNT + 6)
BANKING_SETTINGS = SETTINGS._replace(
    issuers=(ISSUER, FOREIGN_ISSUER), members=(Member(MEMBER_1, 100), Member(MEMBER_2, 100))
)
MESSAGE_HASH = derive_bytes("message hash", 20)


def build_banking_accounts() -> list[Account]:
    fields = ((1 | ADMITTED, 0), (2 | ADMITTED, 0), (1 | ADMITTED, 1), (2 | ADMITTED, 1), (0, 0))
    return build_accounts() + [
        replace_asset(Account(derive_key(account_id), 0, 0, attributes), asset)
        for account_id, (attributes, asset) in enumerate((*fields, (1 | ADMITTED, MAX_ASSETS - 1)), ACCOUNT_COUNT)
    ]


def build_banking_state(accounts: Sequence[Account] = (), slots: Sequence[Slot] = ()) -> State:
    accounts = list(accounts or build_banking_accounts())
    return State(5, accounts, {}, FLOOR_MS, encode_key(FLOOR_SECOND), slots=list(slots))


class BankingVector(Vector):
    settings4 = BANKING_SETTINGS

    def __init__(self, name: str, description: str, state: AnyState | None = None) -> None:
        super().__init__(name, description, state or build_banking_state())

    def record_twice(self, note: str, cases: Sequence[Case], time_ms: int = TIME_MS) -> None:
        """Record the block with a discard, and then with a commit."""
        for discard in (True, False):
            self.record_orders(note, cases, time_ms=time_ms, discard=discard)

    def build_move(self, sender: int, recipient: int, amount: int = 1, returns: int = 0) -> Body:
        return self.build_order(Kind.TRANSFER, sender, amount, encode_u32(recipient) + encode_u64(returns))

    def build_reservation(self, sender: int, recipient: int, amount: int = 10, expires_ms: int = 0) -> Body:
        return self.build_order(Kind.HOLD, sender, amount, encode_hold_target(recipient, expires_ms))

    def build_credit(self, account_id: int, limit: int, expires_ms: int = 0, issuer: int = ISSUER) -> Body:
        return self.build_order(SET_CREDIT, issuer, limit, encode_hold_target(account_id, expires_ms))

    def build_net_transfers(self, *legs: tuple[int, int, int]) -> list[Body]:
        """Each of `legs` is (sender, recipient, amount)."""
        return [self.build_move(*leg)._replace(lifetime=1) for leg in legs]

    def build_net_group(self, *legs: tuple[int, int, int]) -> list[BaseBody]:
        return build_group(self.build_net_transfers(*legs))

    def assert_credit(self, account_id: int, expected_balance: int, expected_granted: int) -> None:
        account = self.state.accounts[account_id]
        actual = account.balance, self.state.get_credit(account_id).granted, has_credit(account)
        assert actual == (expected_balance, expected_granted, expected_granted > 0), f"{self.name}: {actual}"


def record_assets() -> Vector:
    vector = BankingVector("assets", "V52 to V54, V58, V59, V61: each asset has its issuer and supply")
    fund = vector.build_order(Kind.FUND, FOREIGN_ISSUER, 500, FOREIGN_1)
    hold, expiring = (vector.build_reservation(FOREIGN_1, FOREIGN_2, 10, time_ms) for time_ms in (0, TIME_MS))
    cases = [
        (vector.build_order(Kind.FUND, ISSUER, 1, FOREIGN_1), Status.NOT_AUTHORIZED),
        (vector.build_order(Kind.FUND, FOREIGN_ISSUER, 1, BANK_1), Status.NOT_AUTHORIZED),
        (vector.build_order(Kind.FUND, ISSUER, 1, LAST_ASSET_ACCOUNT), Status.NOT_AUTHORIZED),
        (vector.build_order(Kind.FUND, PAYER, 1, UNKNOWN_ACCOUNT), Status.UNKNOWN_RECIPIENT),
        (vector.build_order(Kind.DEFUND, PAYER, 1, UNKNOWN_ACCOUNT), Status.UNKNOWN_RECIPIENT),
        *expect_settled(fund, vector.build_move(FOREIGN_1, FOREIGN_2, 100), hold, expiring),
        (vector.build_order(Kind.DEFUND, ISSUER, 1, FOREIGN_1), Status.NOT_AUTHORIZED),
        (vector.build_move(FOREIGN_1, BANK_1), Status.ASSET_MISMATCH),
        (vector.build_move(FROZEN, FOREIGN_1, 10**9), Status.ASSET_MISMATCH),
        (vector.build_move(FOREIGN_1, BANK_1, 0), Status.ZERO_AMOUNT),
        (vector.build_reservation(FOREIGN_1, LAST_ASSET_ACCOUNT), Status.ASSET_MISMATCH),
        *expect_failed_group([vector.build_move(PAYER, FOREIGN_1)], {0: Status.ASSET_MISMATCH}),
        *expect_settled(
            *build_group([vector.build_move(PAYER, BANK_1, 7), vector.build_move(FOREIGN_1, FOREIGN_2, 9)])
        ),
    ]
    vector.record_twice("funds, transfers, holds and a group of two assets", cases)
    assert vector.state.slots[0] == build_supply_record(1, 500) and vector.state.supply == ACCOUNT_COUNT * BALANCE

    bodies = [
        vector.build_order(Kind.POST, FOREIGN_1, 4, hold.reference),
        vector.build_order(Kind.DEFUND, FOREIGN_ISSUER, 50, FOREIGN_2),
        vector.build_order(Kind.OPEN_ACCOUNT, FOREIGN_1, 3, NEW_KEY),
        vector.build_order(Kind.OPEN_MEMBER_ACCOUNT, MEMBER_2, 2 + (1 << 16), NEW_KEY),
        vector.build_order(Kind.FREEZE, MEMBER_1, 0, LAST_ASSET_ACCOUNT),
        vector.build_order(Kind.CANCEL, LAST_ASSET_ACCOUNT),
        vector.build_order(Kind.JOIN_MEMBER, FOREIGN_ISSUER, 1),
    ]
    cases = [
        *expect_settled(*bodies),
        (vector.build_order(Kind.FREEZE, MEMBER_1, 3, FOREIGN_ISSUER), Status.NOT_AUTHORIZED),
        (vector.build_order(Kind.REPLACE_KEY, MEMBER_1, FOREIGN_ISSUER, NEW_KEY), Status.NOT_AUTHORIZED),
        (vector.build_order(Kind.FUND, FOREIGN_ISSUER, 1, FOREIGN_1), Status.NOT_AUTHORIZED),
        (vector.build_order(Kind.OPEN_MEMBER_ACCOUNT, MEMBER_1, 1 + (2 << 16), NEW_KEY), Status.UNKNOWN_ASSET),
        (vector.build_order(Kind.OPEN_MEMBER_ACCOUNT, MEMBER_2, 1 + (2 << 16), NEW_KEY), Status.NOT_AUTHORIZED),
        *expect_skipped(
            *(
                vector.build_order(Kind.OPEN_MEMBER_ACCOUNT, MEMBER_1, value, NEW_KEY)
                for value in (1 << 16, 4096, 4097, 1 + (MAX_ASSETS << 16), 1 + 2**32)
            )
        ),
    ]
    vector.record_twice("releases, new accounts, and an issuer as an authority", cases, TIME_MS + 1)
    assert [get_asset(account) for account in vector.state.accounts[-2:]] == [1, 1]
    return vector


def record_supplies() -> Vector:
    accounts = build_banking_accounts()
    accounts[FOREIGN_1] = accounts[FOREIGN_1]._replace(balance=MAX_U64 - 15)
    accounts[FOREIGN_2] = replace_asset(accounts[FOREIGN_2]._replace(entry_count=MAX_ENTRY_COUNT), 1)
    accounts[BANK_1] = accounts[BANK_1]._replace(balance=MAX_U64 - ACCOUNT_COUNT * BALANCE, entry_count=MAX_ENTRY_COUNT)
    slots = [FREE_SLOT, replace_hold_asset(build_slot(0, FOREIGN_1, FOREIGN_2), 1), build_supply_record(1, MAX_U64 - 5)]
    state = build_banking_state(accounts, slots)
    vector = BankingVector("asset-supplies", "V52, V53: each supply has its own bound; entry counts wrap", state)
    vector.settings4 = BANKING_SETTINGS._replace(issuers=(ISSUER, *[FOREIGN_ISSUER] * (MAX_ASSETS - 1)))
    cases = [
        (vector.build_order(Kind.FUND, ISSUER, 1, BANK_1), Status.SUPPLY_OVERFLOW),
        (vector.build_credit(BANK_1, 1), Status.SUPPLY_OVERFLOW),
        (vector.build_order(Kind.FUND, FOREIGN_ISSUER, 6, FOREIGN_2), Status.SUPPLY_OVERFLOW),
        (vector.build_credit(FOREIGN_2, 6, issuer=FOREIGN_ISSUER), Status.SUPPLY_OVERFLOW),
        (vector.build_credit(FOREIGN_2, 3, issuer=FOREIGN_ISSUER), Status.SETTLED),
        (vector.build_credit(FOREIGN_2, 5, issuer=FOREIGN_ISSUER), Status.SETTLED),
        (vector.build_order(Kind.FUND, FOREIGN_ISSUER, MAX_U64, LAST_ASSET_ACCOUNT), Status.SETTLED),
        (vector.build_order(Kind.DEFUND, FOREIGN_ISSUER, MAX_U64, LAST_ASSET_ACCOUNT), Status.SETTLED),
        (vector.build_move(BANK_1, BANK_2), Status.SETTLED),
    ]
    vector.record_twice("three full supplies", cases)
    assert vector.state.slots[3] == build_supply_record(MAX_ASSETS - 1, 0)
    assert [get_entry_count(vector.state.accounts[account_id]) for account_id in (BANK_1, FOREIGN_2)] == [0, 1]
    return vector


def record_perimeter() -> Vector:
    slots = [build_slot(0, PAYER, BANK_1), build_slot(1, CUSTOMER_1, PAYEE), build_slot(2, CUSTOMER_1, BANK_2)]
    vector = BankingVector("perimeter", "V56, V58: only admitted accounts pay", build_banking_state(slots=slots))
    vector.settings4 = BANKING_SETTINGS._replace(is_perimeter_closed=1)
    cases = [
        (vector.build_move(PAYER, PAYEE), Status.SENDER_NOT_ADMITTED),
        (vector.build_move(CUSTOMER_2, BANK_1), Status.SENDER_NOT_ADMITTED),
        (vector.build_move(FROZEN_DEBITS, BANK_1), Status.SENDER_NOT_ADMITTED),
        (vector.build_move(PAYER, FOREIGN_1), Status.ASSET_MISMATCH),
        (vector.build_move(BANK_1, FROZEN), Status.RECIPIENT_NOT_ADMITTED),
        (vector.build_reservation(PAYER, BANK_1), Status.SENDER_NOT_ADMITTED),
        (vector.build_reservation(CUSTOMER_1, PAYER), Status.RECIPIENT_NOT_ADMITTED),
        *expect_failed_group([vector.build_move(PAYER, BANK_1)], {0: Status.SENDER_NOT_ADMITTED}),
        *expect_failed_group(vector.build_net_transfers((CUSTOMER_1, PAYER, 1)), {0: Status.RECIPIENT_NOT_ADMITTED}),
        (vector.build_order(Kind.POST, PAYER, 1, slots[0].reference), Status.SENDER_NOT_ADMITTED),
        (vector.build_order(Kind.POST, CUSTOMER_1, 1, slots[1].reference), Status.RECIPIENT_NOT_ADMITTED),
        (vector.build_order(Kind.OPEN_ACCOUNT, CUSTOMER_1, 0, NEW_KEY), Status.NOT_AUTHORIZED),
        (vector.build_order(Kind.FUND, ISSUER, 1, PAYER), Status.NO_MEMBER),
        (vector.build_order(Kind.FUND, ISSUER, 1, CUSTOMER_2), Status.RECIPIENT_NOT_ADMITTED),
        *expect_settled(
            vector.build_order(Kind.DEFUND, ISSUER, 1, CUSTOMER_2),
            vector.build_credit(CUSTOMER_2, 5),
            vector.build_order(Kind.POST, CUSTOMER_1, 1, slots[2].reference),
            vector.build_order(Kind.VOID, PAYER, 0, slots[0].reference),
            vector.build_order(Kind.CANCEL, PAYER),
            vector.build_record(),
            vector.build_move(CUSTOMER_1, BANK_2),
            vector.build_order(Kind.JOIN_MEMBER, PAYER, 1),
        ),
        (vector.build_move(PAYER, BANK_1), Status.SENDER_NOT_ADMITTED),
        *expect_settled(vector.build_order(Kind.FREEZE, MEMBER_1, 0, PAYER), vector.build_move(PAYER, BANK_1)),
    ]
    vector.record_twice("a closed perimeter, and an admission", cases)
    vector.settings4 = BANKING_SETTINGS
    vector.record_orders("an open perimeter", expect_settled(vector.build_move(PAYEE, CUSTOMER_2)))
    return vector


def record_suspension() -> Vector:
    slots = [build_slot(0, CUSTOMER_1, PAYEE), build_slot(1, CUSTOMER_1, PAYEE)]
    state = build_banking_state(slots=slots)
    vector = BankingVector("suspension", "V56, V58: a suspended member's accounts do not pay", state)
    vector.settings4 = BANKING_SETTINGS._replace(members=(Member(NO_ACCOUNT, 100), Member(UNKNOWN_ACCOUNT, 100)))
    refused = [
        vector.build_move(CUSTOMER_1, PAYEE),
        vector.build_move(FROZEN_DEBITS, FROZEN_CREDITS, 10**9),
        vector.build_reservation(CUSTOMER_1, PAYEE),
        vector.build_order(Kind.POST, CUSTOMER_1, 1, slots[0].reference),
        vector.build_order(Kind.OPEN_ACCOUNT, CUSTOMER_1, 1, NEW_KEY),
        *build_group([vector.build_move(CUSTOMER_1, PAYEE)]),
        *vector.build_net_group((CUSTOMER_1, PAYEE, 1)),
    ]
    allowed = [
        vector.build_move(PAYER, CUSTOMER_1),
        vector.build_move(CUSTOMER_2, PAYEE),
        vector.build_move(CUSTOMER_OF_UNKNOWN_MEMBER, PAYEE),
        vector.build_order(Kind.VOID, CUSTOMER_1, 0, slots[1].reference),
        vector.build_order(Kind.CANCEL, CUSTOMER_1),
        vector.build_order(Kind.FUND, ISSUER, 1, CUSTOMER_1),
        vector.build_order(Kind.DEFUND, ISSUER, 1, CUSTOMER_1),
        vector.build_order(Kind.JOIN_MEMBER, PAYER, 1),
    ]
    cases = expect_status(Status.MEMBER_SUSPENDED, *refused) + expect_settled(*allowed)
    vector.record_twice("member 1 is suspended", [*cases, (vector.build_payment(), Status.MEMBER_SUSPENDED)])
    vector.settings4 = BANKING_SETTINGS
    vector.record_orders("member 1 is restored", expect_settled(vector.build_move(CUSTOMER_1, PAYEE)))
    return vector


def record_messages_and_returns() -> Vector:
    vector = BankingVector("messages-and-returns", "V57, V58, V61")

    def add_message(body: Body) -> Body:
        return body._replace(target=body.target[:12] + MESSAGE_HASH)

    def build_return(height: int, index: int, recipient: int = PAYER, amount: int = 1) -> Body:
        return vector.build_move(PAYEE, recipient, amount, height << RETURN_INDEX_BITS | index)

    transfer = add_message(vector.build_payment())
    others = (vector.build_order(Kind.FUND, ISSUER, 1, BANK_1), vector.build_credit(BANK_1, 1))
    cases = expect_settled(transfer, add_message(vector.build_hold_order()))
    cases += expect_skipped(transfer._replace(target=transfer.target[:4] + bytes(28)), *map(add_message, others))
    vector.record_orders("a message hash is no part of an order's key, and other kinds have none", cases)
    cases = [
        *expect_settled(build_return(6, 0), add_message(build_return(1, 2**RETURN_INDEX_BITS - 1))),
        *expect_status(Status.UNKNOWN_PAYMENT, build_return(7, 0), build_return(0, 1), build_return(2**44 - 1, 0)),
        (build_return(7, 0, FOREIGN_1), Status.UNKNOWN_PAYMENT),
        (build_return(7, 0, amount=0), Status.ZERO_AMOUNT),
        (build_return(6, 0, amount=10**9), Status.INSUFFICIENT_FUNDS),
    ]
    outputs = vector.record_orders("returns in block 7", cases)
    assert all(receipt.detail == 1 for receipt in outputs.receipts)
    return vector


def record_credit() -> Vector:
    vector = BankingVector("credit", "V54, V55, V58, V59, V61: a limit is granted, used, lowered and repaid")
    cases = [
        (vector.build_credit(UNKNOWN_ACCOUNT, 1, issuer=PAYER), Status.UNKNOWN_RECIPIENT),
        (vector.build_credit(BANK_1, 1, issuer=FOREIGN_ISSUER), Status.NOT_AUTHORIZED),
        (vector.build_credit(ISSUER, 1), Status.SELF_TRANSFER),
        (vector.build_credit(PAYER, 1), Status.NO_MEMBER),
        *expect_settled(vector.build_credit(BANK_2, 0), vector.build_credit(FOREIGN_2, 0, issuer=FOREIGN_ISSUER)),
        *expect_skipped(vector.build_credit(BANK_1, 1)._replace(lifetime=1)),
    ]
    assert not vector.record_orders("nothing is granted", cases).hold_changes
    hold = vector.build_reservation(BANK_1, BANK_2, 30)
    cases = [
        *expect_settled(vector.build_credit(BANK_1, 100), vector.build_move(BANK_1, BANK_2, 60), hold),
        (vector.build_move(BANK_1, BANK_2, 11), Status.INSUFFICIENT_FUNDS),
        *expect_settled(vector.build_credit(FOREIGN_1, 7, issuer=FOREIGN_ISSUER), vector.build_credit(FROZEN, 5)),
    ]
    vector.record_twice("limits are granted. A supply record precedes its credit record", cases)
    assert vector.state.slots[2] == build_supply_record(1, 7)
    outputs = vector.record_orders("an equal limit rewrites the slot", expect_settled(vector.build_credit(BANK_1, 100)))
    assert len(outputs.hold_changes) == 1

    cases = [
        *expect_settled(vector.build_credit(BANK_1, 40), vector.build_move(BANK_2, BANK_1, 55)),
        (vector.build_move(BANK_1, BANK_2, 6), Status.INSUFFICIENT_FUNDS),
        (vector.build_reservation(BANK_1, BANK_2, 6), Status.INSUFFICIENT_FUNDS),
        (vector.build_order(Kind.OPEN_ACCOUNT, BANK_1, 6, NEW_KEY), Status.INSUFFICIENT_FUNDS),
        (vector.build_order(Kind.DEFUND, ISSUER, 6, BANK_1), Status.INSUFFICIENT_FUNDS),
        (vector.build_move(BANK_1, BANK_2, MAX_U64), Status.INSUFFICIENT_FUNDS),
        *expect_failed_group([vector.build_move(BANK_1, BANK_2, 6)], {0: Status.INSUFFICIENT_FUNDS}),
        (vector.build_order(Kind.OPEN_ACCOUNT, BANK_1, 5, NEW_KEY), Status.SETTLED),
        (vector.build_order(Kind.POST, BANK_1, 30, hold.reference), Status.SETTLED),
    ]
    vector.record_twice("a limit below the credit in use locks 50, but not the hold", cases)
    vector.assert_credit(BANK_1, 50, 90)
    vector.record_twice("a limit between both values", expect_settled(vector.build_credit(BANK_1, 70)))
    vector.assert_credit(BANK_1, 30, 70)
    bodies = [
        vector.build_move(PAYER, BANK_1, 45),
        vector.build_credit(BANK_1, 0),
        vector.build_credit(FROZEN, 0),
        vector.build_credit(FOREIGN_1, 0, issuer=FOREIGN_ISSUER),
        vector.build_record(),
    ]
    vector.record_twice("all credit is repaid, and a freed slot is reused", expect_settled(*bodies))
    vector.assert_credit(BANK_1, 5, 0)
    return vector


def record_credit_expiry() -> Vector:
    accounts, credit = build_banking_accounts(), CreditRecord(BANK_1, 100, 100, TIME_MS).build_slot()
    accounts[BANK_1] = replace_credit_flag(accounts[BANK_1]._replace(balance=105), True)
    state = build_banking_state(accounts, [credit, build_supply_record(1, 0), build_record_slot(0)])
    vector = BankingVector("credit-expiry", "V54, V55: an expired limit locks the credit, and keeps its slot", state)
    vector.settings4 = BANKING_SETTINGS._replace(hold_quota=2)
    vector.record_orders("at expires_ms", expect_settled(vector.build_move(BANK_1, BANK_2, 105)), discard=True)
    cases = [
        (vector.build_move(BANK_1, BANK_2, 6), Status.INSUFFICIENT_FUNDS),
        (vector.build_move(BANK_1, BANK_2, 5), Status.SETTLED),
        (vector.build_order(Kind.VOID, BANK_1, 0, credit.reference), Status.UNKNOWN_HOLD),
        (vector.build_order(Kind.VOID, MEMBER_1, 0, bytes(16)), Status.UNKNOWN_HOLD),
        *expect_settled(vector.build_record(credit.reference, BANK_1), vector.build_record()),
        (vector.build_credit(BANK_2, 10, expires_ms=1), Status.SETTLED),
        (vector.build_move(BANK_2, BANK_1, 6), Status.INSUFFICIENT_FUNDS),
    ]
    vector.record_twice("after it. The records have no slot reference and no quota", cases, TIME_MS + 1)
    assert vector.state.slots[0] == credit
    cases = expect_settled(vector.build_credit(BANK_1, 100), vector.build_move(BANK_1, BANK_2, 100))
    vector.record_twice("a renewal", cases, TIME_MS + 2)
    return vector


def record_net_groups() -> Vector:
    vector = BankingVector("net-groups", "V57, V60: credits precede debits")
    offsetting = (BANK_1, BANK_2, 100), (BANK_2, BANK_1, 100)
    first, second = vector.build_net_transfers(*offsetting)
    cases = expect_skipped(*build_group([first, second._replace(lifetime=0)]))
    cases += expect_skipped(*build_group([first._replace(lifetime=0), second]))
    cases += expect_skipped(*build_group([first._replace(lifetime=257), second._replace(lifetime=257)]))
    cases += expect_failed_group([vector.build_move(*leg) for leg in offsetting], {0: Status.INSUFFICIENT_FUNDS})
    vector.record_twice("only a net group offsets", cases + expect_settled(*build_group([first, second])))

    def expect_failure(index: int, status: Status, *legs: tuple[int, int, int]) -> list[Case]:
        return expect_failed_group(vector.build_net_transfers(*legs), {index: status})

    late = vector.build_net_transfers((BANK_1, BANK_2, 1), (PAYER, PAYEE, 1))
    cases = [
        *expect_failure(2, Status.INSUFFICIENT_FUNDS, *offsetting, (BANK_1, BANK_2, 1)),
        *expect_failure(1, Status.CREDITS_FROZEN, (BANK_1, BANK_2, 1), (PAYER, FROZEN, 1)),
        *expect_failure(1, Status.BALANCE_OVERFLOW, (BANK_1, BANK_2, MAX_U64), (BANK_1, BANK_2, 1)),
        *expect_failure(1, Status.ASSET_MISMATCH, (BANK_1, BANK_2, 1), (FOREIGN_1, BANK_1, 1)),
        *expect_failed_group([late[0], late[1]._replace(deadline_ms=1)], {1: Status.DEADLINE_PASSED}),
        *expect_settled(*vector.build_net_group((BANK_1, BANK_2, MAX_U64), (BANK_2, BANK_1, MAX_U64))),
    ]
    vector.record_twice("every other check precedes those of the funds", cases)
    legs = (BANK_1, BANK_2, 70), (FOREIGN_1, FOREIGN_2, 9), (BANK_2, PAYER, 60), (PAYER, BANK_1, 1060)
    cases = expect_settled(*vector.build_net_group(*legs, (FOREIGN_2, FOREIGN_1, 9)))
    vector.record_twice("a cycle of three, and a second asset", cases)
    assert [vector.state.accounts[account_id].balance for account_id in (BANK_1, BANK_2, PAYER)] == [990, 10, 0]
    cases = [
        (vector.build_credit(BANK_2, 50, expires_ms=1), Status.SETTLED),
        *expect_failure(0, Status.INSUFFICIENT_FUNDS, (BANK_2, BANK_1, 111), (BANK_1, BANK_2, 100)),
        *expect_settled(*vector.build_net_group((BANK_2, BANK_1, 110), (BANK_1, BANK_2, 100))),
    ]
    vector.record_twice("a locked amount", cases)
    return vector


def record_upgrade_and_write_sets() -> Vector:
    earlier = state2.State(0, build_banking_accounts())
    vector = BankingVector("banking-write-sets", "V48, V62: a genesis with assets, and records that move", earlier)
    bodies = [
        vector.build_credit(BANK_1, 100, TIME_MS + 5),
        vector.build_credit(FOREIGN_1, 50, issuer=FOREIGN_ISSUER),
        vector.build_reservation(FOREIGN_1, FOREIGN_2),
    ]
    outputs = vector.record_orders("a discarded upgrade", expect_settled(*bodies), discard=True)
    vector.record_write_set("the same block", merge_write_sets([outputs]))
    repayment = vector.build_order(Kind.FUND, FOREIGN_ISSUER, 10, FOREIGN_1)
    blocks = (
        [vector.build_credit(BANK_1, 0), repayment, vector.build_credit(FOREIGN_1, 0, issuer=FOREIGN_ISSUER)],
        [vector.build_credit(FOREIGN_1, 30, 1, issuer=FOREIGN_ISSUER), vector.build_credit(BANK_1, 9)],
    )
    state, chain_id = vector.state.copy(), vector.executor.chain_id
    merged = [
        execute_block(state, chain_id, state.height + 1, TIME_MS, BANKING_SETTINGS, [body.encode() for body in block])
        for block in blocks
    ]
    vector.record_write_set("two credit records exchange their slots", merge_write_sets(merged))
    assert vector.state.credit_indexes == {FOREIGN_1: 0, BANK_1: 2}
    cases = [
        (vector.build_move(FOREIGN_1, FOREIGN_2), Status.INSUFFICIENT_FUNDS),
        (vector.build_order(Kind.FUND, FOREIGN_ISSUER, MAX_U64 - 39, FOREIGN_2), Status.SUPPLY_OVERFLOW),
        (vector.build_order(Kind.FUND, FOREIGN_ISSUER, MAX_U64 - 40, FOREIGN_2), Status.SETTLED),
        (vector.build_credit(BANK_1, 0), Status.SETTLED),
    ]
    vector.record_orders("the applied records are in force", cases)
    return vector


def generate_vectors() -> Iterator[Vector]:
    yield from (record_assets(), record_supplies(), record_perimeter(), record_suspension())
    yield from (record_messages_and_returns(), record_credit(), record_credit_expiry(), record_net_groups())
    yield record_upgrade_and_write_sets()
