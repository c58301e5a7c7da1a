"""Reconciles the members' balances and statements of `clearing-day` with each other and with the supply."""

from qledger_model.version2.state import State

from .chain import Chain
from .derived_state import KeyChanges, derive_state, get_genesis_accounts
from .documents import CAUSE_NAMES, find_receipt
from .history import History, Json
from .report import Report

# Each member's statement must have these kinds, and a release by each cause.
EXPECTED_KINDS = {
    "transfer",
    "open_member_account",
    "freeze",
    "replace_key",
    "fund",
    "defund",
    "hold",
    "post",
    "void",
    "leg",
}


def sum_balances(books: Json) -> int:
    return sum(int(account["balance"]) for account in books["accounts"])


def sum_changes(entries: list[Json], *kinds: str) -> int:
    """Credits minus debits of `kinds`, or of all entries if no kind is given."""
    selected = (entry for entry in entries if not kinds or entry["kind"] in kinds)
    return sum(int(entry["amount"]) * (1 if entry["direction"] == "credit" else -1) for entry in selected)


def reconcile_member(chain: Chain, opening: Json, closing: Json, report: Report) -> list[Json]:
    """Return the member's statement: the entries after its opening balances."""
    opening_counts = {account["id"]: account["entry_count"] for account in opening["accounts"]}
    entries = [
        entry
        for page in closing["statements"]
        for entry in page["entries"]
        if entry["entry"] > opening_counts.get(page["account"], 0)
    ]
    if sum_balances(opening) + sum_changes(entries) != sum_balances(closing):
        detail = (
            f"opening {sum_balances(opening)} + statement {sum_changes(entries)} != closing {sum_balances(closing)}"
        )
        report.add_violation("reconciliation", f"member {closing['member']}: {detail}")
    releases = (find_receipt(chain, entry) for entry in entries if entry["kind"] == "release")
    missing_causes = set(CAUSE_NAMES) - {receipt.detail for receipt in releases if receipt}
    if (missing_kinds := EXPECTED_KINDS - {entry["kind"] for entry in entries}) or missing_causes:
        detail = f"the statement lacks the kinds {missing_kinds} or the release causes {missing_causes}"
        report.add_violation("reconciliation", f"member {closing['member']}: {detail}")
    report.summary["reconciled_members"] += 1
    return entries


def check_clearing_day(history: History, chain: Chain, key_changes: KeyChanges, report: Report) -> None:
    openings = {record.fields["member"]: record.fields for record in history.list_records("opening")}
    closings = [record.fields for record in history.list_records("closing")]
    if not closings:
        return
    entries = [entry for each in closings for entry in reconcile_member(chain, openings[each["member"]], each, report)]
    height = min(max(account["height"] for each in closings for account in each["accounts"]), chain.get_height())
    state = derive_state(history, chain, key_changes, height)
    # V21: the certified root commits to the supply and to every balance and hold.
    if not isinstance(state, State) or state.compute_root().hex() != chain.blocks[height].view["state_root"]:
        report.add_violation("supply", f"the state_root of height {height} does not commit to the derived supply")
        return
    held_amount = -sum_changes(entries, "hold", "release")
    other_balances = sum(account.balance for account in state.accounts if not account.member)
    genesis_supply = int(get_genesis_accounts(history)["balance"].sum())
    totals = {
        "closing balances, open holds and other accounts": sum(map(sum_balances, closings))
        + held_amount
        + other_balances,
        "genesis, funding and defunding": genesis_supply + sum_changes(entries, "fund", "defund"),
    }
    for name, total in totals.items():
        if total != state.supply:
            report.add_violation("supply", f"height {height}: {name} sum to {total}, but the supply is {state.supply}")
    report.summary.update(supply=state.supply, open_hold_amount=held_amount, reconciled_entries=len(entries))
