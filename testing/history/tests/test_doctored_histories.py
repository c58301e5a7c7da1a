"""The checker accepts a history recorded from real nodes, and rejects each doctored copy of it."""

import json
import tarfile
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

from qledger_history.ancestry import compute_leaf
from qledger_history.chain import build_chain
from qledger_history.checker import check_history
from qledger_history.heights import is_linearizable_read
from qledger_history.history import (
    LIST_HEADER,
    Array,
    Command,
    Event,
    Exchange,
    History,
    HistoryError,
    Json,
    Record,
    decode_receipt,
    expand_ranges,
    load_history,
)
from qledger_history.refusals import Refusal
from qledger_history.report import PROMISE_BY_CHECK, Report
from qledger_history.results import RESULT, Outcome
from qledger_history.window import WindowTimeline
from qledger_model.commitments import compute_merkle_root
from qledger_model.records import Status
from qledger_model.version2.records import Kind
from qledger_model.version4.records import Body, compute_order_key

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


def edit_result(original_outcome: Outcome, pattern: str = "transactions/batch", /, **fields: int) -> Doctor:
    """Edit the last binary result with `original_outcome` that node 0, which never loses its disk, gave."""

    def doctor_history(history: History) -> None:
        for exchange in list_exchanges(history, pattern):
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


def append_result(history: History, original_outcome: Outcome, outcome: Outcome, reason: int = 0) -> None:
    """Node 0 repeats an answer for one order, at the same time and height, with another outcome."""
    batch = next(
        exchange
        for exchange in list_exchanges(history, "transactions/batch")
        if exchange.node == 0 and exchange.body[LIST_HEADER.size] == original_outcome
    )
    *magic, _, height, chain_id = LIST_HEADER.unpack_from(batch.body)
    body = LIST_HEADER.pack(*magic, 1, height, chain_id) + bytes([outcome, reason]).ljust(RESULT.itemsize, b"\0")
    history.exchanges.append(replace(batch, body=body, sent=[[int(expand_ranges(batch.sent or [])[0]), 1]]))


def find_settled_rows(history: History, kind: Kind) -> Array:
    return np.flatnonzero((history.receipts["status"] == Status.SETTLED) & (history.receipts["kind"] == kind))


def settle_order_again(kind: Kind, offset_ms: int = 0) -> Doctor:
    """Another transfer's receipt takes the reference of one of `kind`, and its creation time plus `offset_ms`."""

    def doctor_history(history: History) -> None:
        original = find_settled_rows(history, kind)[10]
        row = next(row for row in find_settled_rows(history, Kind.TRANSFER) if row > original)
        for name in ("from", "reference"):
            history.receipts[name][row] = history.receipts[name][original]
        history.receipts["id_prefix"][row] = int(history.receipts["id_prefix"][original]) + offset_ms

    return doctor_history


def settle_absent_order(history: History) -> None:
    """The chain settles an order for which a node has served a valid proof of absence."""
    _, view = next(pair for pair in list_views(history, "accounts/*/payments/*") if has_absence_proof(pair[1]))
    row = find_settled_rows(history, Kind.TRANSFER)[-1]
    for name, value in (("from", view["from"]), ("reference", bytes.fromhex(view["reference"]))):
        history.receipts[name][row] = value
    history.receipts["id_prefix"][row] = view["created_ms"]


def prove_absence_of_sealed_key(history: History) -> None:
    """A valid proof of another key answers for a settled order that its own leaf shows."""
    receipts = map(decode_receipt, history.receipts[find_settled_rows(history, Kind.TRANSFER)])
    orders = ((each.sender, each.reference, int.from_bytes(each.transaction_id[:8], "big")) for each in receipts)
    order_by_key = {compute_order_key(*order).hex(): order for order in orders}
    exchange, (sender, reference, created_ms) = next(
        (exchange, order_by_key[key])
        for exchange, view in list_views(history, "accounts/*/payments/*")
        for leaf in view.get("absence_proof", {}).get("leaves", [])
        for key in leaf["keys"]
        if key in order_by_key
    )
    exchange.target = f"/v1/accounts/{sender}/payments/{reference.hex()}?created_ms={created_ms}&min_height=0"


def report_closed_id_as_not_received(history: History) -> None:
    """The last answer for an id is repeated for an unused id whose creation time is below every floor."""
    exchange, view = next(pair for pair in list_views(history, "transactions/*") if not pair[0].sent)
    unused_id = "0" * 15 + "1" + view["id"][16:][::-1]
    view |= {"id": unused_id, "status": "unknown", "unknown_reason": "not_received", "receipt": None, "proof": None}
    history.exchanges.append(replace(exchange, target=f"/v1/transactions/{unused_id}", body=json.dumps(view).encode()))


def has_absence_proof(view: Json) -> bool:
    return "absence_proof" in view


def edit_absence_proof(edit: Callable[[Json], object]) -> Doctor:
    def has_siblings(view: Json) -> bool:
        return has_absence_proof(view) and bool(view["absence_proof"]["siblings"])

    return edit_json("accounts/*/payments/*", lambda view: edit(view["absence_proof"]), has_siblings)


def report_transfer_as_expired(history: History) -> None:
    command = list_commands(history, "transfer", 0)[0]
    command.exit_status, command.stdout = 1, b'{"expired": true}'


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


def list_order_rows(history: History) -> Array:
    return np.flatnonzero(history.receipts["reference"].copy().view("<u8")[::2] == ORDER_REFERENCE_PREFIX)


def edit_order_receipt(**fields: int) -> Doctor:
    def doctor_history(history: History) -> None:
        for name, value in fields.items():
            history.receipts[name][list_order_rows(history)[0]] = value

    return doctor_history


def settle_second_attempt(history: History) -> None:
    """Consensus allows this, because each attempt has its own reference."""
    original, row = history.receipts[list_order_rows(history)[0]], find_settled_rows(history, Kind.TRANSFER)[-1]
    for name in ("from", "to", "amount"):
        history.receipts[name][row] = original[name]
    history.receipts["reference"][row] = bytes([ORDER_REFERENCE_PREFIX, 1]) + original["reference"].tobytes()[2:]


def report_order(outcome: Outcome) -> Doctor:
    """Gateway 0 got `outcome` for an attempt of the first order that is not before its settlement."""
    body = bytes([outcome, 0, 0xFF, 0xFF]).ljust(RESULT.itemsize, b"\0")
    return lambda history: history.records.append(Record("outcomes", {"gateway": 0, "first_order": 0}, body))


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


def has_reference_result(view: Json) -> bool:
    return has_receipt(view) and "created_ms" not in view


def has_order_result(view: Json) -> bool:
    return has_receipt(view) and "created_ms" in view


def has_proof(view: Json) -> bool:
    return bool(view.get("proof"))


def has_entries(view: Json) -> bool:
    return len(view["entries"]) > 2


def add_payment_file(edit: Callable[[Json, list[Json]], object] = lambda file, runs: None) -> Doctor:
    """Add and edit a file whose rows are a settled and a rejected transfer of the chain, and its true final run."""

    def doctor_history(history: History) -> None:
        positions = defaultdict(list)
        for height, block in enumerate(build_chain(history, Report()).blocks):
            for index, receipt in enumerate(map(decode_receipt, block.receipts)):
                positions[receipt.sender, receipt.recipient, receipt.amount].append((height, index, receipt.status))
        single = {key: receipts[0] for key, receipts in positions.items() if len(receipts) == 1}
        rejected = next(key for key, receipt in single.items() if receipt[2] == Status.INSUFFICIENT_FUNDS)
        settled = next(key for key, receipt in single.items() if key[0] == rejected[0] and receipt[2] == Status.SETTLED)
        keys = {"settled": settled, "rejected": rejected}
        file = {"batch_id": "file", "sender": settled[0], "rows": [(name, *key[1:]) for name, key in keys.items()]}
        results = [
            {"id": name, "status": name, "height": single[key][0], "index": single[key][1]}
            for name, key in keys.items()
        ]
        runs = [{"batch_id": "file", "is_final": True, "exit_status": 1, "results": results}]
        edit(file, runs)
        history.records += [Record("payment_file", file, b""), *(Record("pay_run", run, b"") for run in runs)]

    return doctor_history


def edit_row_result(row_index: int, /, **fields: object) -> Doctor:
    """The run's exit status becomes 3, which any results allow."""

    def edit_run(file: Json, runs: list[Json]) -> None:
        runs[0]["results"][row_index].update(fields)
        runs[0]["exit_status"] = 3

    return add_payment_file(edit_run)


def pay_row_twice(history: History) -> None:
    add_payment_file()(history)
    file = history.list_records("payment_file")[0].fields
    receipts = next(block.receipts for block in reversed(build_chain(history, Report()).blocks) if len(block.receipts))
    receipts["from"][0], receipts["status"][0] = file["sender"], Status.SETTLED
    receipts["to"][0], receipts["amount"][0] = file["rows"][0][1:]


def add_ancestry_proofs(edit: Callable[[Json], object] = lambda fields: None) -> Doctor:
    """Add each node's true proof of the heights 2 and 3, and edit the last one."""

    def doctor_history(history: History) -> None:
        leaves = [compute_leaf(block.view) for block in build_chain(history, Report()).blocks[:4]]
        for node in range(history.node_count):
            roots = [(1, compute_merkle_root(leaves[:2])), (0, leaves[2]), (0, leaves[3])]
            proof = {"subtrees": [{"level": level, "root": root.hex()} for level, root in roots]}
            fields = {"node": node, "heights": [2, 3], "is_final": True, "proof": proof}
            history.records.append(Record("ancestry", fields, b""))
        edit(history.records[-1].fields)

    return doctor_history


DOCTORS: list[tuple[str, Doctor]] = [
    ("row_paid_once", pay_row_twice),
    ("row_result", edit_row_result(0, height=1)),
    ("row_result", edit_row_result(0, status="rejected")),
    ("row_result", edit_row_result(1, status="settled")),
    ("row_result", add_payment_file(lambda file, runs: runs[0].update(exit_status=0))),
    ("row_unresolved", edit_row_result(0, status="unknown")),
    ("ancestry", edit_block(lambda view: view["header"]["ancestors"].update(root=OTHER_HASH))),
    ("ancestry_proof", add_ancestry_proofs(lambda fields: fields["proof"]["subtrees"][0].update(root=OTHER_HASH))),
    ("ancestry_proof", add_ancestry_proofs(lambda fields: fields.update(heights=[1, 3]))),
    ("recovery", add_ancestry_proofs(lambda fields: fields.update(proof=None))),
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
    ("exit_status", edit_exit_status("transfer", 5, 0)),
    ("exit_status", edit_exit_status("transfer", 5, 1)),
    ("exit_status", edit_exit_status("transfer", 0, 5)),
    ("order_once", settle_order_again(Kind.TRANSFER)),
    ("cancelled", settle_order_again(Kind.CANCEL)),
    ("payment_once", settle_order_again(Kind.TRANSFER, 1000)),
    ("stale_result", report_closed_id_as_not_received),
    ("expired", settle_absent_order),
    ("expired", report_transfer_as_expired),
    ("expired", edit_result(Outcome.SETTLED, "orders/lookup", outcome=Outcome.EXPIRED)),
    ("expired", edit_json("transactions/*", lambda view: view.update(status="expired", receipt=None))),
    ("single_outcome", lambda history: append_result(history, Outcome.SETTLED, Outcome.EXPIRED)),
    ("receipt", edit_result(Outcome.SETTLED, outcome=Outcome.OTHER_BODY)),
    ("receipt", edit_result(Outcome.OTHER_BODY, outcome=Outcome.SETTLED)),
    ("receipt", edit_result(Outcome.SETTLED, "orders/lookup", height=1)),
    ("receipt", edit_json("accounts/*/payments/*", lambda view: view["receipt"].update(index=9999), has_order_result)),
    ("proof", prove_absence_of_sealed_key),
    ("proof", edit_absence_proof(lambda proof: proof.update(changes_digest=OTHER_HASH))),
    ("proof", edit_absence_proof(lambda proof: proof.update(sealed_count=0, leaves=[], siblings=[]))),
    ("proof", edit_absence_proof(lambda proof: proof["siblings"].pop())),
    ("proof", edit_json("accounts/*/payments/*", lambda view: view.pop("absence_proof"), has_absence_proof)),
    ("order_paid_once", settle_second_attempt),
    ("order_paid_once", edit_order_receipt(status=Status.INSUFFICIENT_FUNDS)),
    ("order_paid_once", edit_order_receipt(amount=5000)),
    ("order_outcome", report_order(Outcome.REJECTED)),
    ("order_outcome", report_order(Outcome.EXPIRED)),
    ("unresolved", drop_second_gateway),
    ("payment_lookup", edit_json("accounts/*/payments/*", omit_payment, has_reference_result)),
    (
        "payment_lookup",
        edit_json("accounts/*/payments/*", lambda view: view["receipt"].update(height=0), has_reference_result),
    ),
    ("execution", serve_other_salt),
    ("proof", edit_json("transactions/*", lambda view: view["proof"].update(opening="00" * 41), has_proof)),
    ("finalized_read", edit_json("accounts/*", lambda view: view.update(member=1))),
    ("signature", forge_bulks),
    ("refusal", edit_result(Outcome.PENDING, outcome=Outcome.REFUSED, reason=Refusal.UPGRADE_REQUIRED)),
    ("refusal", edit_result(Outcome.EXPIRED, outcome=Outcome.REFUSED, reason=Refusal.OPENING_BUDGET)),
    *(
        ("refusal", edit_result(Outcome.PENDING, outcome=Outcome.REFUSED, reason=reason))
        for reason in (Refusal.OLD_VERSION, Refusal.TOO_OLD, Refusal.BEFORE_UPGRADE)
    ),
    ("refusal", edit_result(Outcome.EXPIRED, outcome=Outcome.REFUSED, reason=Refusal.BEFORE_UPGRADE)),
]


@pytest.mark.parametrize("job_count", [1, 3])
def test_recorded_history_passes(directory: Path, job_count: int) -> None:
    report = check_history(load_history(directory), job_count)
    assert report.list_violations() == []
    for name in [
        "results_settled",
        "results_rejected",
        "results_expired",
        "account_reads",
        "proofs",
        "skipped",
        "absence_proofs",
        "command_expiries",
    ]:
        assert report.summary[name] > 0, name


def test_true_payment_file_and_ancestry_records_pass(directory: Path) -> None:
    history = load_history(directory)
    add_payment_file()(history)
    add_ancestry_proofs()(history)
    report = check_history(history, 2)
    assert report.list_violations() == []
    assert (report.summary["rows_paid"], report.summary["ancestry_proofs"]) == (1, history.node_count)


def test_host_events_become_the_fault_log(directory: Path) -> None:
    original = load_history(directory)
    (hosts := directory / "hosts").mkdir()
    for node in range(original.node_count):
        events = [("lose_disk", -2), ("prune", -1), ("start", 1)] if node == 0 else [("start", -1)]
        lines = (json.dumps({"event": name, "node": node, "time_ms": original.start_ms + ms}) for name, ms in events)
        (hosts / f"events-{node}.jsonl").write_text("\n".join(lines))
    assert load_history(directory).events == [Event("prune", 0, -1000), Event("start", 0, 1000), *original.events]
    (hosts / "events-1.jsonl").unlink()
    with pytest.raises(HistoryError, match=r"no events of the nodes \[1\]"):
        load_history(directory)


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
            for member in transition["membership"].get("rules", {}).get("members", []):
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
    ({"supply"}, edit_json("assets", lambda view: view["assets"][1].update(supply="1"))),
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


@pytest.mark.parametrize(("node", "expected_checks"), [(0, set()), (1, {"unknown"})])
def test_unknown_needs_a_lost_disk(directory: Path, node: int, expected_checks: set[str]) -> None:
    history = load_history(directory)
    append_result(history, Outcome.SETTLED, Outcome.UNKNOWN)
    history.events.insert(0, Event("lose_disk", node, 0))
    assert set(check_history(history, 2).violation_counts) == expected_checks


@pytest.mark.bug(3621)
@pytest.mark.parametrize(("duration_us", "expected_checks"), [(2_000_000, set()), (1_999_999, {"unknown"})])
def test_unknown_may_follow_the_timeout_of_a_search(
    directory: Path, duration_us: int, expected_checks: set[str]
) -> None:
    history = load_history(directory)
    append_result(history, Outcome.SETTLED, Outcome.UNKNOWN)
    history.exchanges[-1].start_us = history.exchanges[-1].end_us - duration_us
    assert set(check_history(history, 2).violation_counts) == expected_checks


@pytest.mark.bug(1028)
@pytest.mark.parametrize(
    ("overrides", "expected_checks"),
    [
        ({}, set()),
        ({"lead_ms": 59_000}, {"refusal"}),
        ({"lead_ms": 59_000, "stepped_node": 0}, set()),
        ({"lead_ms": 59_000, "stepped_node": 1}, {"refusal"}),
        ({"status": 503, "code": "too_old"}, {"refusal"}),
        ({"code": "wrong_key"}, {"response_format"}),
        ({"target": "/v1/transactions/batch"}, {"response_format"}),
        ({"target": "/v1/accounts/0", "sent": None}, {"response_format"}),
        ({"status": 503}, {"response_format"}),
    ],
)
def test_json_refusal_of_a_time_needs_a_time_beyond_the_limit(
    directory: Path, overrides: Json, expected_checks: set[str]
) -> None:
    """Without `overrides`, node 0 refuses an order that is 61 s ahead of its clock as `too_early`."""
    history, fields = load_history(directory), dict(overrides)
    history.events = [event for event in history.events if event.name != "step_clock"]
    history.events.insert(0, Event("step_clock", fields.pop("stepped_node", 2), 0))
    baseline_counts = check_history(history, 2).violation_counts
    batch = next(
        exchange
        for exchange in list_exchanges(history, "transactions/batch")
        if exchange.body[LIST_HEADER.size] == Outcome.SETTLED
    )
    time_us = 1000 * (decode_first_body(history, batch).created_ms - history.start_ms - fields.pop("lead_ms", 61_000))
    body = json.dumps({"error": {"code": fields.pop("code", "too_early")}}).encode()
    sent = [[int(expand_ranges(batch.sent or [])[0]), 1]]
    history.exchanges.append(replace(Exchange(0, "/v1/transactions", time_us, 1, 425, body, sent), **fields))
    assert set(check_history(history, 2).violation_counts - baseline_counts) == expected_checks


@pytest.mark.parametrize(
    ("overrides", "expected_count"),
    [
        ({}, 0),
        ({"position": "start_of_second"}, 0),
        ({"position": "previous_second"}, 1),
        ({"position": "at_floor"}, 1),
        ({"has_clock_step": False}, 1),
        ({"lead_ms": 0}, 1),
    ],
)
def test_order_needs_no_outcome_only_behind_a_stalled_floor(
    directory: Path, overrides: Json, expected_count: int
) -> None:
    """Without `overrides`, an unanswered order is 1 ms below the final floor, and the chain's time is 1 s ahead."""
    history = load_history(directory)
    chain = build_chain(history, Report())
    floor_ms = int(WindowTimeline(chain).floors_ms[-1])
    second_start_ms = floor_ms - floor_ms % 1000
    assert second_start_ms < floor_ms
    created_ms = {
        "below_floor": floor_ms - 1,
        "start_of_second": second_start_ms,
        "previous_second": second_start_ms - 1,
        "at_floor": floor_ms,
    }[overrides.get("position", "below_floor")]
    batch = next(list_exchanges(history, "transactions/batch"))
    body = decode_first_body(history, batch)._replace(reference=bytes([0xEE]) * 16).replace_creation_time(created_ms)
    transaction = np.frombuffer(body.encode() + bytes(64), history.transactions.dtype)
    history.exchanges.append(replace(batch, status=0, body=b"", sent=[[len(history.transactions), 1]]))
    history.transactions = np.concatenate([history.transactions, transaction])

    end_ms = chain.blocks[-1].view["time_ms"] - overrides.get("lead_ms", 1000)
    *events, end_event = (event for event in history.events if event.name != "step_clock")
    steps = [Event("step_clock", 0, 0)] if overrides.get("has_clock_step", True) else []
    history.events = [*steps, *events, end_event._replace(time_us=1000 * (end_ms - history.start_ms))]
    assert check_history(history, 2).violation_counts["unresolved"] == expected_count


@pytest.mark.parametrize("has_restart", [False, True])
def test_backlog_full_needs_a_cause(directory: Path, has_restart: bool) -> None:
    history = load_history(directory)
    edit_result(Outcome.PENDING, outcome=Outcome.REFUSED, reason=Refusal.BACKLOG_FULL)(history)
    history.events = [event for event in history.events if event.name not in ("kill", "start") or event.value != 0]
    if has_restart:
        history.events.append(Event("start", 0, history.events[-1].time_us - 10_000_000))
    assert ("refusal" in check_history(history, 2).violation_counts) != has_restart


@pytest.mark.bug(3610)
@pytest.mark.parametrize(
    ("overrides", "expected_count"),
    [
        ({}, 0),
        ({"height_offset": -1}, 1),
        ({"time_offset_ms": -1000}, 1),
        ({"reference": bytes([0xEE]) * 16}, 1),
        ({"kind": Kind.CANCEL}, 1),
        ({"status": Status.INSUFFICIENT_FUNDS}, 1),
    ],
)
def test_used_reference_needs_an_earlier_settlement(directory: Path, overrides: Json, expected_count: int) -> None:
    """Without `overrides`, a node refuses a settled transfer with a later time, at the height of the settlement."""
    history, fields = load_history(directory), dict(overrides)
    status, chain = fields.pop("status", Status.SETTLED), build_chain(history, Report())
    height, receipt = next(
        (height, decode_receipt(row))
        for height, block in enumerate(chain.blocks)
        for row in block.receipts[(block.receipts["status"] == status) & (block.receipts["kind"] == Kind.TRANSFER)]
    )
    height += fields.pop("height_offset", 0)
    batch, created_ms = next(list_exchanges(history, "transactions/batch")), int.from_bytes(receipt.transaction_id[:8])
    first = decode_first_body(history, batch)._replace(sender=receipt.sender, reference=receipt.reference)
    body = first.replace_creation_time(created_ms + fields.pop("time_offset_ms", 2000))._replace(**fields)
    magic, version, flags, _, _, chain_id = LIST_HEADER.unpack_from(batch.body)
    header = LIST_HEADER.pack(magic, version, flags, 1, height, chain_id)
    result = np.array([(Outcome.REFUSED, Refusal.USED_REFERENCE, 0, 0, 0)], RESULT).tobytes()
    sent = [[len(history.transactions), 1]]
    history.exchanges.append(replace(batch, target="/v1/transactions/batch", body=header + result, sent=sent))
    transaction = np.frombuffer(body.encode() + bytes(64), history.transactions.dtype)
    history.transactions = np.concatenate([history.transactions, transaction])
    assert check_history(history, 2).violation_counts["refusal"] == expected_count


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
    command = next(each for each in list_commands(history, "transfer", 1) if b'"cancel"' in each.stdout)
    order = command.arguments.split(" --to ")[0].removeprefix("transfer")
    receipt = list_commands(history, f"cancel{order}", 0)[0].parse_output()
    view = {name: receipt[name] for name in ("id", "height", "index", "from", "reference")}
    view |= {"state": "cancelled", "operation": "cancel", "is_complete": True}
    view |= dict.fromkeys(("amount", "paid", "held", "returned"), "0")
    command.stdout = json.dumps({"cancel": receipt | receipt_fields, "view": view | view_fields}).encode()
    expected_checks = {"receipt"} if receipt_fields or view_fields else set()
    assert set(check_history(history, 2).violation_counts) == expected_checks
