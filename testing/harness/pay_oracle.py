"""Checks the result files of a batch against the transfers on the ledger. It reads no batch record."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple


class Fields(NamedTuple):
    sender: int
    recipient: int
    amount: int


class Settlement(NamedTuple):
    fields: Fields
    height: int
    transaction_id: str


class Report(NamedTuple):
    """One row of a result file. Its run started after `start_height`, and ended before the block after `end_height`."""

    invoice: int
    fields: Fields
    status: str
    transaction_id: str
    start_height: int
    end_height: int


def is_consistent(settlement: Settlement | None, reports: Sequence[Report]) -> bool:
    """Whether all reports on one invoice are true if `settlement` is its only payment."""

    def is_true(report: Report) -> bool:
        if report.status == "settled":
            return (
                settlement is not None and settlement.fields == report.fields and settlement.height <= report.end_height
            )
        if report.status == "mismatch":
            return settlement is not None and settlement.fields != report.fields
        return report.status == "unknown" or settlement is None or settlement.height > report.start_height

    return all(map(is_true, reports))


def can_assign(candidates: Sequence[set[int]], required: set[int], used: frozenset[int] = frozenset()) -> bool:
    """Whether each set can take a different invoice, so that every invoice of `required` is taken."""
    if len(required - used) > len(candidates):
        return False
    return not candidates or any(can_assign(candidates[1:], required, used | {item}) for item in candidates[0] - used)


def check_history(
    settlements: Sequence[Settlement], reports: Sequence[Report], fields_by_invoice: Mapping[int, set[Fields]]
) -> None:
    """Each settlement must pay a different invoice, with fields that a file gave it, so that every report is true."""
    transactions = {(settlement.transaction_id, settlement.fields) for settlement in settlements}
    for report in reports:
        assert report.status != "settled" or (report.transaction_id, report.fields) in transactions, report

    def list_reports(invoice: int) -> list[Report]:
        return [report for report in reports if report.invoice == invoice]

    def list_invoices(settlement: Settlement) -> set[int]:
        return {invoice for invoice, fields in fields_by_invoice.items() if settlement.fields in fields}

    assert can_assign(list(map(list_invoices, settlements)), set()), f"an invoice was paid twice: {settlements}"
    candidates = [
        {invoice for invoice in list_invoices(settlement) if is_consistent(settlement, list_reports(invoice))}
        for settlement in settlements
    ]
    required = {report.invoice for report in reports if report.status in ("settled", "mismatch")}
    assert can_assign(sorted(candidates, key=len), required), f"a status is false: {settlements}"
