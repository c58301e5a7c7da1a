"""Checks the one-shot `qledger` commands, which share one state directory."""

import json

from qledger_model.records import Status
from qledger_model.version2.records import Kind, Receipt
from qledger_model.version4.records import compute_order_key

from .documents import build_receipt_view, has_fields
from .heights import Answer, HeightTimeline
from .history import Command, Exchange, History, Json
from .orders import OrderIndex
from .payments import Consumption
from .report import Report

SUCCESS, FAILURE, UNKNOWN, REFERENCE_USED = 0, 1, 3, 5


def list_command_answers(history: History) -> list[Answer]:
    """Each printed account or receipt, in the form of the API's answer. A receipt's height is that of its block."""
    answers = []
    for command in history.commands:
        if "height" in (view := command.parse_output()):
            name, account_id, *_ = command.arguments.split()
            target = f"/v1/{f'accounts/{account_id}' if name == 'balance' else name}?command={command.arguments}"
            exchange = Exchange(command.nodes[0], target, command.start_us, command.end_us, 200, command.stdout)
            answers.append(Answer(exchange, view["height"]))
    return answers


def build_payment_view(receipt: Receipt, height: int, index: int) -> Json:
    """W2 to W4, for a transfer or a cancel. `summary` is only for people."""
    fields = build_receipt_view(receipt)
    is_cancel = receipt.kind == Kind.CANCEL
    state = "cancelled" if is_cancel and receipt.status == Status.SETTLED else fields["status"]
    return {
        **{name: fields[name] for name in ("id", "from", "reference", "reason", "amount")},
        "state": state,
        "operation": fields["kind"],
        "height": height,
        "index": index,
        "payer": None if is_cancel else fields["from"],
        "payee": None if is_cancel else fields["to"],
        "paid": fields["amount"] if state == "settled" else "0",
        "held": "0",
        "returned": "0",
        "is_complete": True,
    }


def check_payment_view(consumption: Consumption | None, command: Command, report: Report) -> None:
    """A nested cancel must have a view."""
    document = json.loads(command.stdout or "{}")
    if "view" in document or "cancel" in document:
        expected = consumption and build_payment_view(
            consumption.receipt, consumption.height, consumption.receipt_index
        )
        if not (expected and has_fields(document.get("view") or {}, expected)):
            report.add_violation("receipt", f"{command}: expected the view {expected}")
        report.summary["command_views"] += 1


def check_payment_command(orders: OrderIndex, final_height: int, command: Command, report: Report) -> None:
    """O7. Each reference is a UUIDv7, and belongs to one order."""
    name, *words = command.arguments.split()
    options = dict(zip(words[::2], words[1::2], strict=True))
    reference = bytes.fromhex(options["--reference"])
    order = int(options["--from"]), reference, int.from_bytes(reference[:6], "big")
    consumption = orders.find_own_receipt(*order)
    check_payment_view(consumption, command, report)
    view, expected_view, true_status = command.parse_output(), None, UNKNOWN
    if consumption:
        height, index, receipt = consumption
        expected_view = {**build_receipt_view(receipt), "height": height, "index": index}
        is_paid = receipt.status == Status.SETTLED and receipt.kind != Kind.CANCEL
        true_status = SUCCESS if is_paid != (name == "cancel") else FAILURE
        if name == "transfer" and receipt.kind != Kind.CANCEL:
            is_equal = (receipt.recipient, receipt.amount) == (int(options["--to"]), int(options["--amount"]))
            true_status = true_status if is_equal else REFERENCE_USED
    elif orders.window.is_key_sealed(compute_order_key(*order), final_height):
        expected_view, true_status = {"expired": True}, SUCCESS if name == "cancel" else FAILURE
    if command.exit_status not in (true_status, UNKNOWN):
        report.add_violation("exit_status", f"{command}: the chain has {consumption}")
    if (view or command.exit_status == SUCCESS) and not (expected_view and has_fields(view, expected_view)):
        report.add_violation("expired" if view.get("expired") else "receipt", f"{command}: the chain has {consumption}")
    report.summary["command_expiries"] += bool(view.get("expired"))


def check_commands(history: History, orders: OrderIndex, answers: list[Answer], report: Report) -> None:
    timeline = HeightTimeline(answers)
    for command in history.commands:
        name, view = command.arguments.split()[0], command.parse_output()
        report.summary[f"command_{name}_exit_{command.exit_status}"] += 1
        if name != "balance":
            check_payment_command(orders, history.final_height, command, report)
        elif command.exit_status not in ((SUCCESS,) if view else (FAILURE, UNKNOWN)):
            report.add_violation("exit_status", str(command))
        elif view and view["height"] < (earlier_height := timeline.get_height_before(command.start_us)):
            report.add_violation("monotonic_command", f"{command}: an earlier command printed height {earlier_height}")
