"""Checks the runs of `qledger pay` against the chain. A row's sender, recipient and amount identify its receipts."""

from collections import defaultdict

import numpy as np

from qledger_model.records import Status

from .chain import Chain
from .history import History
from .report import Report

EXIT_STATUS_BY_ROW_STATUS = {"settled": 0, "rejected": 1, "unknown": 3, "mismatch": 5}
UNKNOWN_EXIT_STATUS = EXIT_STATUS_BY_ROW_STATUS["unknown"]

# Each receipt's height, index and whether it settled, by sender, recipient and amount.
Receipts = dict[tuple[int, int, int], list[tuple[int, int, bool]]]


def index_receipts(chain: Chain, senders: list[int]) -> Receipts:
    receipts: Receipts = defaultdict(list)
    for height, block in enumerate(chain.blocks):
        for index in np.flatnonzero(np.isin(block.receipts["from"], senders)).tolist():
            receipt = block.receipts[index]
            key = int(receipt["from"]), int(receipt["to"]), int(receipt["amount"])
            receipts[key].append((height, index, bool(receipt["status"] == Status.SETTLED)))
    return receipts


def check_payment_files(history: History, chain: Chain, report: Report) -> None:
    files = [record.fields for record in history.list_records("payment_file")]
    if not files:
        return
    receipts = index_receipts(chain, [file["sender"] for file in files])
    rows = {
        file["batch_id"]: {row_id: receipts[file["sender"], to, amount] for row_id, to, amount in file["rows"]}
        for file in files
    }
    for batch_id, file_rows in rows.items():
        for row_id, row_receipts in file_rows.items():
            settled_count = sum(is_settled for *_, is_settled in row_receipts)
            report.summary["rows_paid"] += settled_count
            if settled_count > 1:
                report.add_violation("row_paid_once", f"{batch_id}, {row_id}: receipts are {row_receipts}")

    completed_batch_ids = set()
    for run in (record.fields for record in history.list_records("pay_run")):
        batch_id, results = run["batch_id"], run["results"]
        report.summary[f"pay_exit_{run['exit_status']}"] += 1
        statuses = (EXIT_STATUS_BY_ROW_STATUS[result["status"]] for result in results)
        expected_status = max(statuses, default=UNKNOWN_EXIT_STATUS)
        if run["exit_status"] not in (expected_status, UNKNOWN_EXIT_STATUS):
            report.add_violation("row_result", f"{batch_id}: exit status {run['exit_status']} with {results}")
        for result in (each for each in results if each["status"] != "unknown"):
            row_receipts = rows[batch_id][result["id"]]
            # No copy changes a row, and no sender is funded later, so a rejected row never settles.
            is_paid = any(is_settled for *_, is_settled in row_receipts)
            claimed_receipt = int(result["height"] or 0), int(result["index"] or 0), is_paid
            if result["status"] != ("settled" if is_paid else "rejected") or claimed_receipt not in row_receipts:
                report.add_violation("row_result", f"{batch_id}: {result}, but receipts are {row_receipts}")
            report.summary[f"rows_reported_{result['status']}"] += 1
        if run["is_final"] and run["exit_status"] != UNKNOWN_EXIT_STATUS and len(results) == len(rows[batch_id]):
            completed_batch_ids.add(batch_id)
    for batch_id in sorted(rows.keys() - completed_batch_ids):
        report.add_violation("row_unresolved", f"{batch_id}: the run after the faults lacks the result of a row")
