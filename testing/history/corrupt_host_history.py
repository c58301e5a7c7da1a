"""Shows that the checks reject corrupted copies of the records of a run on separate machines."""

import argparse
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

from qledger_history.ancestry import check_ancestry
from qledger_history.chain import Chain
from qledger_history.history import History, Json, load_history, read_json_lines
from qledger_history.payment_files import check_payment_files
from qledger_history.report import Report
from sdk_gateways import RecordChecker


def list_sdk_corruptions(records: list[Json], height: int) -> Iterator[tuple[str, Json]]:
    def find_record(outcome: str, condition: Callable[[Json], object] = bool) -> Json:
        matches = (record for record in records if record["outcome"] == outcome and condition(record))
        return next(each for each in matches if (each.get("receipt") or each).get("height", 0) <= height)

    settled, account = find_record("Settled"), find_record("Account")
    block = find_record("Block", lambda record: record["receipts"])
    yield "false cancel", settled | {"outcome": "Cancelled"}
    yield "false settlement", find_record("Cancelled") | {"outcome": "Settled"}
    yield "false absence", settled | {"outcome": "Expired"}
    yield "wrong receipt index", settled | {"receipt": settled["receipt"] | {"index": settled["receipt"]["index"] + 1}}
    yield "wrong balance", account | {"balance": account["balance"] + 1}
    yield "read below the verified height", account | {"min_height": account["height"] + 1}
    yield "omitted stream receipt", block | {"receipts": block["receipts"][1:]}
    yield "repeated stream receipt", block | {"receipts": block["receipts"] + block["receipts"][-1:]}


def is_edit_detected(history: History, chain: Chain, check: str, fields: Json, **changes: object) -> bool:
    def count_violations() -> int:
        report = Report()
        check_payment_files(history, chain, report)
        check_ancestry(history, chain, report)
        return report.violation_counts[check]

    baseline_count, original = count_violations(), dict(fields)
    fields.update(changes)
    is_detected = count_violations() > baseline_count
    fields.update(original)
    return is_detected


def run_command() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path, help="written by host_clients.py")
    directory = parser.parse_args().output_directory
    history, checker = load_history(directory / "history"), RecordChecker(directory / "history")
    chain, sdk_records = checker.chain, read_json_lines(directory / "sdk", "gateway-0.jsonl")
    detections = {
        name: not checker.is_correct(record) for name, record in list_sdk_corruptions(sdk_records, chain.get_height())
    }
    run = next(record.fields for record in history.list_records("pay_run") if record.fields["is_final"])
    row = next(result for result in run["results"] if result["status"] == "settled")
    proof = next(record.fields["proof"] for record in history.list_records("ancestry") if record.fields["proof"])
    edits: dict[str, tuple[str, Json, Json]] = {
        "paid row reported as rejected": ("row_result", row, {"status": "rejected"}),
        "row at another height": ("row_result", row, {"height": 1}),
        "row without a final result": ("row_unresolved", run, {"exit_status": 3}),
        "wrong subtree": ("ancestry_proof", proof["subtrees"][0], {"root": "00" * 32}),
        "wrong ancestors": ("ancestry", chain.blocks[-1].view["header"]["ancestors"], {"root": "00" * 32}),
    }
    for name, (check, fields, changes) in edits.items():
        detections[name] = is_edit_detected(history, chain, check, fields, **changes)
    for name, is_detected in detections.items():
        print(f"{'detected' if is_detected else 'MISSED':<10}{name}")
    return 0 if all(detections.values()) else 1


if __name__ == "__main__":
    sys.exit(run_command())
