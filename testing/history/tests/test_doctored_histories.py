"""The checker accepts a history recorded from real nodes, and rejects each doctored copy of it."""

import json
import tarfile
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from qledger_history.checker import check_history
from qledger_history.heights import is_linearizable_read
from qledger_history.history import (
    LIST_HEADER,
    Command,
    Event,
    Exchange,
    History,
    HistoryError,
    Json,
    Record,
    expand_ranges,
    load_history,
)
from qledger_history.report import PROMISE_BY_CHECK
from qledger_history.results import RESULT, Outcome, Refusal
from qledger_model.records import Status
from qledger_model.version2.records import Body

OTHER_HASH = "ab" * 32
ORDER_REFERENCE_PREFIX = 2
PAYMENT_COMMANDS = ("transfer", "cancel", "payment")
Doctor = Callable[[History], None]


@pytest.fixture
def directory(request: pytest.FixtureRequest, tmp_path: Path) -> Path:
    with tarfile.open(Path(__file__).with_name(getattr(request, "param", "history.tar.xz"))) as archive:
        # Python 3.11.2, as in Debian 12, has no extraction filters.
        archive.extraction_filter = getattr(tarfile, "data_filter", None)
        archive.extractall(tmp_path)
    return tmp_path


def list_exchanges(history: History, pattern: str) -> Iterator[Exchange]:
    """The successful exchanges whose path matches `pattern`, last first."""
    for exchange in reversed(history.exchanges):
        path = Path(*exchange.split_path())
        if exchange.status == 200 and path.match(pattern) and len(path.parts) == len(Path(pattern).parts):
            yield exchange


def list_views(history: History, pattern: str) -> Iterator[tuple[Exchange, Json]]:
    return ((each, each.parse_json()) for each in list_exchanges(history, pattern) if each.body.startswith(b"{"))


def edit_json(pattern: str, edit: Callable[[Json], object], condition: Callable[[Json], object] = bool) -> Doctor:
    """Edit the last response that satisfies `condition`."""

    def doctor_history(history: History) -> None:
        exchange, view = next(pair for pair in list_views(history, pattern) if condition(pair[1]))
        edit(view)
        exchange.body = json.dumps(view).encode()

    return doctor_history


def edit_block(edit: Callable[[Json], object]) -> Doctor:
    """Edit the last block alike on every node."""

    def doctor_history(history: History) -> None:
        for exchange, view in list_views(history, "blocks/*"):
            if view["height"] == history.final_height:
                edit(view)
                exchange.body = json.dumps(view).encode()

    return doctor_history


def edit_result(original_outcome: Outcome, **fields: int) -> Doctor:
    """Edit the last binary result with `original_outcome` that node 0, which never loses its disk, gave."""

    def doctor_history(history: History) -> None:
        for exchange in list_exchanges(history, "transactions/batch"):
            results = np.frombuffer(exchange.body, RESULT, offset=LIST_HEADER.size).copy()
            rows = np.flatnonzero(results["outcome"] == original_outcome)
            if exchange.node == 0 and len(rows):
                for name, value in fields.items():
                    results[name][rows[0]] = value
                exchange.body = exchange.body[: LIST_HEADER.size] + results.tobytes()
                return
        raise AssertionError(f"the history has no result with outcome {original_outcome.name}")

    return doctor_history


def decode_first_body(history: History, exchange: Exchange) -> Body:
    return Body.decode(history.transactions["body"][expand_ranges(exchange.sent or [])[0]].tobytes())


def refuse_payment_for_incomplete_history(history: History) -> None:
    """Node 0, which never loses its disk, refuses a pending unique payment."""
    for exchange in list_exchanges(history, "transactions/batch"):
        results = np.frombuffer(exchange.body, RESULT, offset=LIST_HEADER.size).copy()
        body = decode_first_body(history, exchange)
        if exchange.node == 0 and body.is_unique and results["outcome"][0] == Outcome.PENDING:
            results[0] = (Outcome.REFUSED, Refusal.HISTORY_INCOMPLETE, 0, 0, 0)
            exchange.body = exchange.body[: LIST_HEADER.size] + results.tobytes()
            return
    raise AssertionError("node 0 gave no pending result for a unique payment")


def get_finalized_index(history: History) -> int:
    """The index of a block's first transaction, whose signature the checker always verifies."""
    ranges = next(each.transactions for each in list_exchanges(history, "blocks/*/transactions") if each.transactions)
    return int(expand_ranges(ranges)[0])


def flip_transaction_bit(offset: int) -> Doctor:
    def doctor_history(history: History) -> None:
        history.transactions.view("u1")[get_finalized_index(history) * history.transactions.itemsize + offset] ^= 1

    return doctor_history


def mint_in_receipt(history: History) -> None:
    history.receipts["to_balance"][np.flatnonzero(history.receipts["status"] == 0)[0]] += 1


def repeat_receipt(history: History) -> None:
    history.receipts[-1] = history.receipts[0]


def serve_other_receipts(history: History) -> None:
    next(each for each in list_exchanges(history, "blocks/*/receipts") if each.receipts_offset).receipts_offset = 0


def lose_block_everywhere(history: History) -> None:
    history.exchanges = [each for each in history.exchanges if each.split_path()[:2] != ["blocks", "5"]]


def lose_block_on_one_node(history: History) -> None:
    exchange = next(each for each in list_exchanges(history, "blocks/5") if each.node == 0)
    exchange.status, exchange.body = 410, b'{"error": {"code": "history_unavailable"}}'


def ignore_min_height(history: History) -> None:
    exchange, view = next(list_views(history, "accounts/*"))
    exchange.target = f"/v1/accounts/{view['id']}?min_height={view['height'] + 1}"


def replay_old_answer(history: History) -> None:
    """Node 0 ends with a correct answer from the start of the run."""
    *_, (oldest, view) = list_views(history, "accounts/*")
    time_us = history.events[-1].time_us
    history.exchanges.append(Exchange(0, f"/v1/accounts/{view['id']}", time_us, time_us + 1, 200, oldest.body))


def drop_results(history: History) -> None:
    index = get_finalized_index(history)
    for exchange in history.exchanges:
        if exchange.sent and index in expand_ranges(exchange.sent):
            exchange.status = 0


def return_internal_error(history: History) -> None:
    exchange = next(list_exchanges(history, "accounts/*"))
    exchange.status, exchange.body = 500, b'{"error": {"code": "internal"}}'


def mint_at_genesis(history: History) -> None:
    view = {"id": 0, "key": OTHER_HASH, "balance": "1", "entry_count": 0, "height": 0}
    history.exchanges.append(Exchange(0, "/v1/accounts/0", 0, 1, 200, json.dumps(view).encode()))


def lose_block_temporarily(history: History) -> None:
    history.exchanges.append(Exchange(0, "/v1/blocks/1", 0, 1, 410, b'{"error": {"code": "history_unavailable"}}'))


def refuse_account_reads(history: History) -> None:
    for exchange in history.exchanges:
        if exchange.node == 1 and exchange.split_path()[0] == "accounts":
            exchange.status, exchange.body = 503, b'{"error": {"code": "overloaded"}}'


def finalize_unsent_forgery(history: History) -> None:
    """A block holds a forged transaction that no client sent, is no edge case and is not in the periodic sample."""
    reads = list_exchanges(history, "blocks/*/transactions")
    ranges = next(each.transactions for each in reads if len(expand_ranges(each.transactions or [])) > 1)
    forged = np.frombuffer(bytes([2]) * history.transactions.itemsize, history.transactions.dtype)
    history.transactions = np.concatenate([history.transactions, forged])
    for exchange in history.exchanges:
        if exchange.transactions == ranges:
            exchange.transactions = [*(ranges or []), [len(history.transactions) - 1, 1]]


def answer_read_from_the_past(history: History) -> None:
    """The first read without `min_height` starts just after a node has served the next block."""
    *_, (exchange, view) = (pair for pair in list_views(history, "accounts/*") if is_linearizable_read(pair[0]))
    block_read = next(list_exchanges(history, f"blocks/{view['height'] + 1}"))
    history.exchanges.append(replace(block_read, start_us=0, end_us=exchange.start_us - 1))


def deny_final_block(history: History) -> None:
    time_us, body = history.list_events("read_back")[0].time_us - 1, b'{"error": {"code": "not_found"}}'
    history.exchanges.append(Exchange(0, "/v1/blocks/5", time_us, time_us, 404, body))


def list_commands(history: History, name: str, exit_status: int) -> list[Command]:
    return [each for each in history.commands if each.arguments.startswith(name) and each.exit_status == exit_status]


def edit_exit_status(name: str, original_status: int, exit_status: int) -> Doctor:
    def doctor_history(history: History) -> None:
        list_commands(history, name, original_status)[0].exit_status = exit_status

    return doctor_history


def edit_output(name: str, **fields: str) -> Doctor:
    def doctor_history(history: History) -> None:
        command = list_commands(history, name, 0)[0]
        command.stdout = json.dumps(command.parse_output() | fields).encode()

    return doctor_history


def print_old_balance(history: History) -> None:
    time_us = history.events[-1].time_us
    history.commands.append(replace(list_commands(history, "balance", 0)[0], start_us=time_us, end_us=time_us + 1))


def edit_order_receipt(original_status: Status, **fields: int) -> Doctor:
    def doctor_history(history: History) -> None:
        is_order = history.receipts["reference"].copy().view("<u8")[::2] == ORDER_REFERENCE_PREFIX
        row = np.flatnonzero(is_order & (history.receipts["status"] == original_status))[0]
        for name, value in fields.items():
            history.receipts[name][row] = value

    return doctor_history


def report_order_as_rejected(history: History) -> None:
    body = bytes([Outcome.REJECTED]).ljust(RESULT.itemsize, b"\0")
    history.records.append(Record("outcomes", {"gateway": 0, "first_order": 0}, body))


def drop_second_gateway(history: History) -> None:
    history.records = [record for record in history.records if record.fields.get("gateway") != 1]


def serve_other_salt(history: History) -> None:
    for exchange in list_exchanges(history, "blocks/5/receipts"):
        exchange.body = exchange.body[: LIST_HEADER.size] + bytes(16)


def forge_bulks(history: History) -> None:
    rows = history.transactions.view("u1").reshape(-1, history.transactions.itemsize)
    is_continued = (rows[:, 112:] == 0xFF).all(axis=1)
    rows[1:][is_continued[:-1] & ~is_continued[1:], 150] ^= 1


def omit_payment(view: Json) -> None:
    view.update(receipt=None, status="unknown", known_from=1)


def has_receipt(view: Json) -> bool:
    return bool(view["receipt"])


def has_proof(view: Json) -> bool:
    return bool(view.get("proof"))


def has_entries(view: Json) -> bool:
    return len(view["entries"]) > 2


DOCTORS: list[tuple[str, Doctor]] = [
    ("agreement", edit_json("blocks/5", lambda view: view.update(hash=OTHER_HASH))),
    ("agreement", edit_json("blocks/5", lambda view: view.update(state_root=OTHER_HASH))),
    ("agreement", edit_json("status", lambda view: view.update(state_root=OTHER_HASH))),
    ("agreement", serve_other_receipts),
    ("certificate", edit_block(lambda view: view["certificate"].update(round=99))),
    ("certificate", edit_block(lambda view: view["certificate"].update(phase="prevote"))),
    ("certificate", edit_block(lambda view: view["certificate"]["endorsements"].__delitem__(slice(2, None)))),
    ("certificate", edit_block(lambda view: view["certificate"]["endorsements"].reverse())),
    ("chain_link", edit_block(lambda view: view["header"].update(parent_hash=OTHER_HASH))),
    ("execution", edit_block(lambda view: view.update(state_root=OTHER_HASH))),
    ("execution", edit_block(lambda view: view.update(write_set_digest=OTHER_HASH))),
    ("execution", flip_transaction_bit(8)),
    ("execution", mint_in_receipt),
    ("durability", lose_block_everywhere),
    ("durability", lose_block_on_one_node),
    ("durability", lose_block_temporarily),
    ("receipt", edit_result(Outcome.SETTLED, height=1)),
    ("receipt", edit_result(Outcome.EXPIRED, outcome=Outcome.SETTLED)),
    ("receipt", edit_result(Outcome.REJECTED, outcome=Outcome.SETTLED, reason=0)),
    ("receipt", edit_json("transactions/*", lambda view: view["receipt"].update(amount="123456789012"), has_receipt)),
    ("finalized_read", edit_json("accounts/*", lambda view: view.update(balance=str(int(view["balance"]) + 1)))),
    ("finalized_read", edit_json("transactions/*", lambda view: view.update(height=0), has_receipt)),
    ("finalized_read", mint_at_genesis),
    ("min_height", ignore_min_height),
    ("monotonic_node", replay_old_answer),
    ("restart_freshness", replay_old_answer),
    ("false_dispute", edit_json("status", lambda view: view.update(state="diverged"))),
    ("recovery", lambda history: history.events.append(Event("unreachable", 1, 0))),
    ("recovery", refuse_account_reads),
    ("false_accusation", edit_json("evidence", lambda view: view["evidence"].append({"offender": 1}))),
    ("false_accusation", edit_block(lambda view: view["body"]["operations"].append({"evidence": {}}))),
    ("exactly_once", repeat_receipt),
    ("expired", edit_result(Outcome.SETTLED, outcome=Outcome.EXPIRED)),
    ("expired", edit_result(Outcome.PENDING, outcome=Outcome.EXPIRED)),
    ("stale_result", edit_result(Outcome.SETTLED, outcome=Outcome.PENDING)),
    ("stale_result", edit_result(Outcome.EXPIRED, outcome=Outcome.PENDING)),
    ("unknown", edit_result(Outcome.SETTLED, outcome=Outcome.UNKNOWN)),
    ("unresolved", drop_results),
    ("signature", flip_transaction_bit(150)),
    ("signature", finalize_unsent_forgery),
    ("refusal", edit_result(Outcome.SETTLED, outcome=Outcome.REFUSED, reason=Refusal.INVALID_SIGNATURE)),
    ("refusal", edit_result(Outcome.SETTLED, outcome=Outcome.REFUSED, reason=Refusal.UNKNOWN_SENDER)),
    ("proof", edit_json("accounts/*", lambda view: view["proof"].update(window_root=OTHER_HASH), has_proof)),
    ("proof", edit_json("transactions/*", lambda view: view["proof"]["siblings"].append(OTHER_HASH), has_proof)),
    ("statement", edit_json("accounts/*/statement", lambda view: view["entries"].pop(1), has_entries)),
    ("response_format", return_internal_error),
    ("linearizable_read", answer_read_from_the_past),
    ("linearizable_read", deny_final_block),
    ("monotonic_command", print_old_balance),
    *(("exit_status", edit_exit_status(name, status, 1 - status)) for name in PAYMENT_COMMANDS for status in (0, 1)),
    ("exit_status", edit_exit_status("balance", 0, 101)),
    ("finalized_read", edit_output("balance", balance="1")),
    ("receipt", edit_output("transfer", from_balance="1")),
    ("payment_once", edit_order_receipt(Status.DUPLICATE, status=Status.INSUFFICIENT_FUNDS)),
    ("order_paid_once", edit_order_receipt(Status.DUPLICATE, status=Status.SETTLED, is_unique=0)),
    ("order_paid_once", edit_order_receipt(Status.SETTLED, status=Status.INSUFFICIENT_FUNDS)),
    ("order_paid_once", edit_order_receipt(Status.SETTLED, amount=5000)),
    ("order_outcome", report_order_as_rejected),
    ("unresolved", drop_second_gateway),
    ("payment_lookup", edit_json("accounts/*/payments/*", omit_payment, has_receipt)),
    ("payment_lookup", edit_json("accounts/*/payments/*", lambda view: view["receipt"].update(height=0), has_receipt)),
    ("execution", serve_other_salt),
    ("proof", edit_json("transactions/*", lambda view: view["proof"].update(salt="00" * 16), has_proof)),
    ("finalized_read", edit_json("accounts/*", lambda view: view.update(member=1))),
    ("signature", forge_bulks),
    ("refusal", edit_result(Outcome.PENDING, outcome=Outcome.REFUSED, reason=Refusal.RULE_VERSION)),
    ("refusal", edit_result(Outcome.EXPIRED, outcome=Outcome.REFUSED, reason=Refusal.OPENING_BUDGET)),
    ("refusal", refuse_payment_for_incomplete_history),
]


@pytest.mark.parametrize("job_count", [1, 3])
def test_recorded_history_passes(directory: Path, job_count: int) -> None:
    report = check_history(load_history(directory), job_count)
    assert report.list_violations() == []
    for name in ["results_settled", "results_rejected", "results_expired", "account_reads", "proofs", "skipped"]:
        assert report.summary[name] > 0, name


@pytest.mark.parametrize(("check", "doctor_history"), DOCTORS, ids=[check for check, _ in DOCTORS])
def test_doctored_history_fails(directory: Path, check: str, doctor_history: Doctor) -> None:
    history = load_history(directory)
    doctor_history(history)
    assert check in check_history(history, 2).violation_counts


def edit_export(name: str, edit: Callable[[list[Json]], object]) -> Doctor:
    """Edit the last member's last export with that name."""

    def doctor_history(history: History) -> None:
        exchange = next(list_exchanges(history, f"members/*/{name}"))
        rows = [json.loads(line) for line in exchange.body.splitlines() if line]
        edit(rows)
        exchange.body = "\n".join(map(json.dumps, rows)).encode()

    return doctor_history


def find_entry(rows: list[Json], kind: str) -> Json:
    return next(row for row in rows if row["kind"] == kind)


def drop_member(history: History) -> None:
    history.exchanges = [each for each in history.exchanges if each.split_path()[:2] != ["members", "1"]]


def change_member_quota(history: History) -> None:
    for exchange, view in list_views(history, "membership/transitions"):
        for transition in view["transitions"]:
            for member in transition["membership"]["rules"]["members"]:
                member["account_quota"] += 1
        exchange.body = json.dumps(view).encode()


def report_dispute_before_trigger(history: History) -> None:
    *_, (exchange, view) = list_views(history, "status")
    exchange.body = json.dumps(view | {"dispute_count": 1}).encode()


CLEARING_DAY_DOCTORS: list[tuple[set[str], Doctor]] = [
    ({"reconciliation", "supply", "finalized_read"}, edit_export("balances", lambda rows: rows[0].update(balance="1"))),
    ({"reconciliation"}, edit_export("statement", lambda rows: rows.remove(find_entry(rows, "leg")))),
    ({"reconciliation"}, edit_export("statement", lambda rows: rows.remove(find_entry(rows, "freeze")))),
    (
        {"reconciliation", "supply", "statement"},
        edit_export("statement", lambda rows: find_entry(rows, "fund").update(amount="1")),
    ),
    ({"reconciliation", "supply"}, edit_export("holds", lambda rows: rows.pop(0))),
    ({"response_format"}, edit_export("holds", lambda rows: rows[-1].update(end=1))),
    ({"supply"}, drop_member),
    ({"supply"}, edit_json("supply", lambda view: view.update(supply="1"))),
    ({"finalized_read"}, edit_json("height", lambda view: view.update(height=view["height"] + 1))),
    ({"chain_link", "execution", "finalized_read"}, change_member_quota),
    ({"false_dispute"}, report_dispute_before_trigger),
]
use_clearing_day = pytest.mark.parametrize("directory", ["clearing-day.tar.xz"], indirect=True)


@use_clearing_day
@pytest.mark.parametrize("job_count", [1, 8])
def test_recorded_clearing_day_passes(directory: Path, job_count: int) -> None:
    report = check_history(load_history(directory), job_count)
    assert report.list_violations() == []
    assert (report.summary["reconciled_members"], report.summary["open_hold_amount"]) == (4, 1600)
    assert report.summary["blocks_of_rule_version_1"] > 0


@use_clearing_day
@pytest.mark.parametrize(("expected_checks", "doctor_history"), CLEARING_DAY_DOCTORS)
def test_doctored_clearing_day_fails(directory: Path, expected_checks: set[str], doctor_history: Doctor) -> None:
    history = load_history(directory)
    doctor_history(history)
    assert set(check_history(history, 2).violation_counts) == expected_checks


def test_incomplete_history_is_a_valid_refusal_after_a_lost_disk(directory: Path) -> None:
    history = load_history(directory)
    refuse_payment_for_incomplete_history(history)
    history.events.insert(0, Event("lose_disk", 0, 0))
    assert check_history(history, 2).list_violations() == []


@pytest.mark.parametrize(
    ("overrides", "expected_checks"),
    [
        ({}, set()),
        ({"lost_disk_node": 1}, {"refusal"}),
        ({"start_us": 0, "end_us": 0}, {"refusal"}),
        ({"is_unique": False}, {"refusal"}),
        ({"target": "/v1/transactions?min_height={executed_height}"}, {"refusal"}),
        ({"target": "/v1/transactions/batch"}, {"response_format"}),
        ({"target": "/v1/accounts/0", "sent": None}, {"response_format"}),
        ({"status": 410}, {"response_format"}),
    ],
)
def test_json_history_incomplete_needs_a_unique_body_and_a_lost_disk(
    directory: Path, overrides: Json, expected_checks: set[str]
) -> None:
    history, fields = load_history(directory), dict(overrides)
    is_unique = fields.pop("is_unique", True)
    batch, result = next(
        (exchange, result)
        for exchange in list_exchanges(history, "transactions/batch")
        for result in np.frombuffer(exchange.body, RESULT, count=1, offset=LIST_HEADER.size)
        if result["outcome"] == Outcome.SETTLED and decode_first_body(history, exchange).is_unique == is_unique
    )
    history.events.insert(0, Event("lose_disk", fields.pop("lost_disk_node", 0), batch.start_us))
    sent, body = [[int(expand_ranges(batch.sent or [])[0]), 1]], b'{"error": {"code": "history_incomplete"}}'
    refusal = replace(Exchange(0, "/v1/transactions", batch.start_us, batch.end_us, 503, body, sent), **fields)
    refusal.target = refusal.target.format(executed_height=result["height"])
    history.exchanges.append(refusal)
    assert set(check_history(history, 2).violation_counts) == expected_checks


@pytest.mark.parametrize(("is_disk_lost_since", "expected_checks"), [(False, {"refusal"}), (True, set())])
def test_history_incomplete_is_invalid_for_a_body_whose_block_the_node_has_applied(
    directory: Path, is_disk_lost_since: bool, expected_checks: set[str]
) -> None:
    history = load_history(directory)
    batch = next(
        exchange
        for exchange in list_exchanges(history, "transactions/batch")
        for result in np.frombuffer(exchange.body, RESULT, count=1, offset=LIST_HEADER.size)
        if result["outcome"] == Outcome.SETTLED and decode_first_body(history, exchange).is_unique
    )
    history.events.insert(0, Event("lose_disk", batch.node, batch.end_us if is_disk_lost_since else 0))
    sent, body = [[int(expand_ranges(batch.sent or [])[0]), 1]], b'{"error": {"code": "history_incomplete"}}'
    history.exchanges.append(
        Exchange(batch.node, "/v1/transactions", batch.end_us + 1, batch.end_us + 2, 503, body, sent)
    )
    assert set(check_history(history, 2).violation_counts) == expected_checks


@pytest.mark.parametrize(
    ("overrides", "expected_checks"),
    [
        ({}, set()),
        ({"expiry_offset": 16}, {"refusal"}),
        ({"is_unique": False}, {"refusal"}),
        ({"target": "/v1/transactions?min_height={next_height}"}, {"min_height"}),
        ({"is_stale": True}, {"monotonic_node", "restart_freshness"}),
        (
            {"is_above_chain": True},
            {"durability", "linearizable_read", "monotonic_node", "refusal", "restart_freshness"},
        ),
        ({"body": b'{"error": {"code": "expiry_too_far"}}'}, {"response_format"}),
        ({"code": "wrong_key"}, {"response_format"}),
        ({"target": "/v1/transactions/batch"}, {"response_format"}),
        ({"target": "/v1/accounts/0", "sent": None}, {"response_format"}),
        ({"status": 503}, {"response_format"}),
    ],
)
def test_bug_1028_json_expiry_too_far_needs_an_expiry_above_the_limit(
    directory: Path, overrides: Json, expected_checks: set[str]
) -> None:
    """Without `overrides`, node 0 refuses a body whose expiry is 17 above its height. `max_lifetime` is 16."""
    history, fields = load_history(directory), dict(overrides)
    is_unique, expiry_offset = fields.pop("is_unique", True), fields.pop("expiry_offset", 17)
    sent_indexes = np.flatnonzero(history.build_sent_mask()).tolist()
    bodies = ((index, Body.decode(history.transactions["body"][index].tobytes())) for index in sent_indexes)
    index_by_expiry = {body.expiry_height: index for index, body in bodies if body.is_unique == is_unique}
    *_, (read, height, index) = (
        (exchange, view["height"], index_by_expiry[expiry])
        for exchange, view in list_views(history, "accounts/*")
        if exchange.node == 0 and (expiry := view["height"] + expiry_offset) in index_by_expiry
    )
    named_height = history.final_height + 1000 if fields.pop("is_above_chain", False) else height
    message = f"(expiry_height {height + expiry_offset}, height {named_height})"
    body = json.dumps({"error": {"code": fields.pop("code", "expiry_too_far"), "message": message}}).encode()
    time_us = history.events[-1].time_us if fields.pop("is_stale", False) else read.start_us
    end_us = max(time_us, read.end_us)
    refusal = replace(Exchange(0, "/v1/transactions", time_us, end_us, 422, body, [[index, 1]]), **fields)
    refusal.target = refusal.target.format(next_height=height + 1)
    history.exchanges.append(refusal)
    assert set(check_history(history, 2).violation_counts) == expected_checks


@pytest.mark.parametrize("has_restart", [False, True])
def test_backlog_full_needs_a_cause(directory: Path, has_restart: bool) -> None:
    history = load_history(directory)
    edit_result(Outcome.PENDING, outcome=Outcome.REFUSED, reason=Refusal.BACKLOG_FULL)(history)
    history.events = [event for event in history.events if event.name not in ("kill", "start") or event.value != 0]
    if has_restart:
        history.events.append(Event("start", 0, history.events[-1].time_us - 10_000_000))
    assert ("refusal" in check_history(history, 2).violation_counts) != has_restart


def test_every_check_has_a_doctored_history() -> None:
    assert {check for check, _ in DOCTORS}.union(*(checks for checks, _ in CLEARING_DAY_DOCTORS)) == set(
        PROMISE_BY_CHECK
    )


@pytest.mark.parametrize(
    "damage", [lambda log: log[:-1000], lambda log: log[:10] + b"\xff" + log[11:]], ids=["truncated", "corrupt"]
)
def test_damaged_log_is_unreadable(directory: Path, damage: Callable[[bytes], bytes]) -> None:
    log_path = directory / "log.gz"
    log_path.write_bytes(damage(log_path.read_bytes()))
    with pytest.raises(HistoryError):
        load_history(directory)


@use_clearing_day
@pytest.mark.parametrize(
    ("receipt_fields", "view_fields"),
    [({}, {}), ({"from_balance": "1"}, {}), ({}, {"state": "settled"}), ({}, {"paid": "1"}), ({}, {"index": -1})],
)
def test_nested_cancel_is_checked(directory: Path, receipt_fields: Json, view_fields: Json) -> None:
    history = load_history(directory)
    command = next(each for each in list_commands(history, "transfer", 1) if "cancelled reference" in each.stderr)
    order = command.arguments.split(" --to ")[0].removeprefix("transfer")
    receipt = list_commands(history, f"cancel{order}", 0)[0].parse_output()
    view = {name: receipt[name] for name in ("id", "height", "index", "from", "reference")}
    view |= {"state": "cancelled", "operation": "cancel", "is_complete": True}
    view |= dict.fromkeys(("amount", "paid", "held", "returned"), "0")
    command.stdout = json.dumps({"cancel": receipt | receipt_fields, "view": view | view_fields}).encode()
    expected_checks = {"receipt"} if receipt_fields or view_fields else set()
    assert set(check_history(history, 2).violation_counts) == expected_checks
