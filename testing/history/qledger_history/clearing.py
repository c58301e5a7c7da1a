"""Reconciles the members' balances, holds and statements of `clearing-day` with each other and with the supply."""

import json
from collections import defaultdict

from qledger_model.version4.banking import get_entry_count
from qledger_model.version4.state import State

from .chain import Chain
from .derived_state import KeyChanges, derive_state, get_genesis_accounts
from .documents import CAUSE_NAMES, find_receipt, is_entry_correct
from .history import Exchange, History, Json
from .report import Report
from .window import WindowTimeline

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
    "leg",
    "set_credit",
}

# Rows by member and by `opening`, `closing`, `holds` or `statement`.
Exports = dict[int, dict[str, list[Json]]]


def sum_field(rows: list[Json], name: str) -> int:
    return sum(int(row[name]) for row in rows)


def sum_changes(entries: list[Json], *kinds: str) -> int:
    """Credits minus debits of `kinds`, or of all entries if no kind is given."""
    selected = (entry for entry in entries if not kinds or entry["kind"] in kinds)
    return sum(int(entry["amount"]) * (1 if entry["direction"] == "credit" else -1) for entry in selected)


def list_reads(history: History, resource: str) -> list[Exchange]:
    return [
        exchange for exchange in history.exchanges if exchange.status == 200 and exchange.split_path()[0] == resource
    ]


def check_height_lookup(chain: Chain, exchange: Exchange, report: Report) -> int:
    """Return the last height whose time is at most the requested one."""
    time_ms = int(exchange.get_parameter("time_ms") or 0)
    height = max(height for height, block in enumerate(chain.blocks) if block.view["time_ms"] <= time_ms)
    if exchange.parse_json()["height"] != height:
        report.add_violation("finalized_read", f"{exchange.describe()}: {exchange.body!r}, expected height {height}")
    return height


def load_exports(history: History, opening_height: int, report: Report) -> Exports:
    exports: Exports = defaultdict(lambda: defaultdict(list))
    for exchange in list_reads(history, "members"):
        (_, member, name), height = exchange.split_path(), int(exchange.get_parameter("height") or 0)
        rows = [json.loads(line) for line in exchange.body.splitlines() if line]
        if rows[-1:] != [{"end": height}]:
            report.add_violation("response_format", f"{exchange.describe()}: the last line is {rows[-1:]}")
        if name == "balances":
            name = "opening" if height == opening_height else "closing"
        exports[int(member)][name] = rows[:-1]
    return exports


def check_balances(state: State, member: int, rows: list[Json], report: Report) -> None:
    holds = [hold for _, hold in state.list_holds()]
    expected = [
        (
            account_id,
            account.balance,
            sum(hold.amount for hold in holds if hold.sender == account_id),
            get_entry_count(account),
        )
        for account_id, account in enumerate(state.accounts)
        if account.member == member
    ]
    if sorted((row["account"], int(row["balance"]), int(row["held"]), row["entry_count"]) for row in rows) != expected:
        report.add_violation("finalized_read", f"member {member} at height {state.height}: {rows}, expected {expected}")


def reconcile_member(chain: Chain, member: int, rows: dict[str, list[Json]], report: Report) -> None:
    entries, opening, closing = (
        rows["statement"],
        sum_field(rows["opening"], "balance"),
        sum_field(rows["closing"], "balance"),
    )
    for entry in entries:
        if not is_entry_correct(chain, entry["account"], entry):
            report.add_violation("statement", f"member {member}: {entry}, the chain has {find_receipt(chain, entry)}")
    opening_counts = {row["account"]: row["entry_count"] for row in rows["opening"]}
    entry_numbers = [
        (row["account"], number + 1)
        for row in rows["closing"]
        for number in range(opening_counts.get(row["account"], 0), row["entry_count"])
    ]
    releases = (find_receipt(chain, entry) for entry in entries if entry["kind"] == "release")
    expectations = {
        "opening balance plus statement": (opening + sum_changes(entries), closing),
        "entry numbers": (sorted((entry["account"], entry["entry"]) for entry in entries), sorted(entry_numbers)),
        "sum of open holds": (sum_field(rows["holds"], "amount"), sum_field(rows["closing"], "held")),
        "kinds": ({entry["kind"] for entry in entries} & EXPECTED_KINDS, EXPECTED_KINDS),
        "release causes": ({receipt.detail for receipt in releases if receipt}, set(CAUSE_NAMES)),
    }
    for name, (actual, expected) in expectations.items():
        if actual != expected:
            report.add_violation("reconciliation", f"member {member}, {name}: {actual}, expected {expected}")
    report.summary.update(reconciled_members=1, reconciled_entries=len(entries))


def check_supply(history: History, state: State, exports: Exports, report: Report) -> None:
    """Nothing is funded or defunded after the cut-off, so later reads of the supply must equal that of `state`."""
    closing, holds, entries = (
        [row for rows in exports.values() for row in rows[name]] for name in ("closing", "holds", "statement")
    )
    other_balances = sum(account.balance for account in state.accounts if not account.member)
    genesis_supply, held_amount = int(get_genesis_accounts(history)["balance"].sum()), sum_field(holds, "amount")
    # Amounts of different assets are added only to compare two sums over the same accounts.
    supply = sum(state.supplies.values())
    totals = {
        "closing balances, open holds and other accounts": (
            sum_field(closing, "balance") + held_amount + other_balances,
            supply,
        ),
        "genesis, funding and credit": (genesis_supply + sum_changes(entries, "fund", "defund", "set_credit"), supply),
    }
    for exchange in list_reads(history, "supply"):
        totals[exchange.describe()] = int(exchange.parse_json()["supply"]), state.supply
    for exchange in list_reads(history, "assets"):
        for view in exchange.parse_json()["assets"]:
            totals[f"{exchange.describe()}, asset {view['id']}"] = int(view["supply"]), state.supplies[view["id"]]
    for name, (total, expected) in totals.items():
        if total != expected:
            report.add_violation("supply", f"{name}: {total}, but the supply at height {state.height} is {expected}")
    report.summary.update(supply=state.supply, open_hold_amount=held_amount)


def check_clearing_day(
    history: History, chain: Chain, window: WindowTimeline, key_changes: KeyChanges, report: Report
) -> None:
    heights = [check_height_lookup(chain, exchange, report) for exchange in list_reads(history, "height")]
    if not heights:
        return
    exports = load_exports(history, min(heights), report)
    for member, rows in exports.items():
        reconcile_member(chain, member, rows, report)
    for name, height in (("opening", min(heights)), ("closing", max(heights))):
        state = derive_state(history, chain, window, key_changes, height)
        # V47: the certified root commits to the supply and to every balance and hold.
        if not isinstance(state, State) or state.compute_root().hex() != chain.blocks[height].view["state_root"]:
            report.add_violation("supply", f"the state_root of height {height} does not commit to the derived state")
            return
        for member, rows in exports.items():
            check_balances(state, member, rows[name], report)
        if name == "closing":
            check_supply(history, state, exports, report)
