"""Makes random accounts and slots obey V62, with assets, credit records and supply records."""

from collections import Counter
from collections.abc import Sequence
from random import Random

from ...records import MAX_U64
from ...version2.records import FREE_SLOT, Account, Change, Slot
from ...version2.state import LedgerState
from ...version4.banking import (
    CREDIT_RECORD_TYPE,
    MAX_ASSETS,
    SUPPLY_RECORD_TYPE,
    CreditRecord,
    build_supply_record,
    get_asset,
    has_credit,
    replace_asset,
    replace_credit_flag,
    replace_hold_asset,
)
from ..version2.states import choose_expires_ms

ASSET_SETS = ((0,), (0,) * 30 + (1,), (0, 1), (0, 1), (1,), (0, 1, 2, MAX_ASSETS - 1))


def list_upgrade_repairs(state: LedgerState) -> list[Change]:
    """Return the changes that a state of an earlier version needs before its upgrade."""
    hold_parties = {account_id for _, hold in state.list_holds() for account_id in (hold.sender, hold.recipient)}
    return [
        Change(account_id, replace_asset(account, 0))
        for account_id, account in enumerate(state.accounts)
        if has_credit(account) or (get_asset(account) != 0 and (account.balance or account_id in hold_parties))
    ]


def add_banking_data(
    random: Random, previous: Sequence[Account], accounts: list[Account], slots: list[Slot], assets: Sequence[int]
) -> bool:
    """Mutate `accounts` and `slots`. The `previous` accounts keep their assets. Return False if a supply overflows."""
    supplies = Counter[int]()
    for account_id, account in enumerate(accounts):
        asset = get_asset(previous[account_id]) if account_id < len(previous) else random.choice(assets)
        accounts[account_id] = replace_asset(account, asset)
        supplies[asset] += account.balance
    for index, slot in enumerate(slots):
        if slot.amount > 0 and (asset := get_asset(accounts[slot.sender])) == get_asset(accounts[slot.recipient]):
            slots[index] = replace_hold_asset(slot, asset)
            supplies[asset] += slot.amount
        elif slot.amount > 0 or slot.member == SUPPLY_RECORD_TYPE:
            slots[index] = FREE_SLOT
    if max(supplies.values()) > MAX_U64:
        return False

    credit_ids = {slot.sender for slot in slots if slot.member == CREDIT_RECORD_TYPE}
    new_ids = {random.randrange(len(accounts)) for _ in range(random.choice((0, 1, 3, 40)))} - credit_ids
    records = [generate_credit(random, account_id, accounts[account_id].balance) for account_id in sorted(new_ids)]
    for account_id in credit_ids | new_ids:
        accounts[account_id] = replace_credit_flag(accounts[account_id], True)
    records += [
        build_supply_record(asset, supplies[asset])
        for asset in range(1, MAX_ASSETS)
        if supplies[asset] or random.random() < 0.05
    ]
    free_indexes = [index for index, slot in enumerate(slots) if slot == FREE_SLOT]
    random.shuffle(free_indexes)
    for record in records:
        index = free_indexes.pop() if free_indexes else len(slots)
        slots[index : index + 1] = [record]
    return True


def generate_credit(random: Random, account_id: int, balance: int) -> Slot:
    granted = min(max(1, random.choice((1, balance // 2, balance, balance + 50, 2 * balance, MAX_U64))), MAX_U64)
    limit = random.choice((0, granted, granted, granted // 2, max(0, granted - 50)))
    return CreditRecord(account_id, granted, limit, choose_expires_ms(random)).build_slot()
