"""Finds each order's own receipt (O5), and checks that the chain decides each order and reference once."""

from typing import NamedTuple

import numpy as np

from qledger_model.records import Status
from qledger_model.version2.records import Kind
from qledger_model.version4.records import RULE_VERSION

from .chain import Chain
from .history import RECEIPT, Array, decode_receipt
from .payments import HASH_MULTIPLIER, Consumption, PaymentIndex, hash_payment_ids
from .report import Report
from .window import WindowTimeline


class Executions(NamedTuple):
    """Parallel arrays. `height` is 0 where there is no receipt."""

    height: Array
    receipt_index: Array
    status: Array
    kind: Array
    hash_prefix: Array

    def select_rows(self, rows: Array) -> "Executions":
        return Executions(*(column[rows] for column in self))


def hash_orders(rows: Array) -> Array:
    """A 64-bit digest of the key (O1), for rows with the fields `from`, `reference` and `id_prefix`."""
    return np.asarray(hash_payment_ids(rows) * HASH_MULTIPLIER + rows["id_prefix"].astype("u8") // 1000)


def hash_order(sender: int, reference: bytes, created_ms: int) -> Array:
    probe = np.zeros(1, RECEIPT)
    probe["from"], probe["reference"], probe["id_prefix"] = sender, reference, created_ms
    return hash_orders(probe)


class ReceiptIndex:
    """Finds receipts by a 64-bit digest. 30M receipts collide with probability 2e-5."""

    def __init__(self, chain: Chain, digests: list[Array], indexes: list[Array]) -> None:
        """For each block, the digests of its receipts at `indexes`."""
        flat_digests = np.concatenate(digests)
        order = np.argsort(flat_digests, kind="stable")
        heights = np.repeat(np.arange(len(indexes), dtype="u4"), list(map(len, indexes)))
        columns = [heights, np.concatenate(indexes).astype("u4")] + [
            np.concatenate([block.receipts[name][rows] for block, rows in zip(chain.blocks, indexes, strict=True)])
            for name in ("status", "kind", "hash_prefix")
        ]
        self._digests = flat_digests[order]
        # The extra last row stands for a missing receipt.
        self._rows = Executions(*(np.append(column[order], np.zeros(1, column.dtype)) for column in columns))

    def list_repeats(self) -> list[Executions]:
        """Each pair of receipts with one digest."""
        rows = np.flatnonzero(self._digests[1:] == self._digests[:-1])
        return [self._rows.select_rows(np.array([row, row + 1])) for row in rows]

    def find_executions(self, digests: Array) -> Executions:
        order = np.argsort(digests)
        first, end = (np.searchsorted(self._digests, digests[order], side) for side in ("left", "right"))
        rows = np.empty(len(digests), np.int64)
        rows[order] = np.where(first < end, first, len(self._digests))
        return self._rows.select_rows(rows)


class OrderIndex:
    def __init__(self, chain: Chain, window: WindowTimeline, report: Report) -> None:
        self._chain, self.window = chain, window
        blocks = [block.receipts for block in chain.blocks]
        indexes = [np.flatnonzero(receipts["is_unique"] == RULE_VERSION) for receipts in blocks]
        digests = [hash_orders(receipts[rows]) for receipts, rows in zip(blocks, indexes, strict=True)]
        self.by_order = ReceiptIndex(chain, digests, indexes)
        prefixes = [receipts["hash_prefix"] for receipts in blocks]
        self.by_hash_prefix = ReceiptIndex(chain, prefixes, [np.arange(len(receipts)) for receipts in blocks])
        self.by_reference = PaymentIndex(chain)
        self._check_repeats(report)
        statuses = np.concatenate([receipts["status"] for receipts in blocks])
        for status, count in enumerate(np.bincount(statuses, minlength=len(Status))[: len(Status)].tolist()):
            report.summary[f"receipts_{Status(status).name.lower()}"] += count
        report.summary["orders"] = sum(map(len, indexes))

    def _check_repeats(self, report: Report) -> None:
        for repeated in self.by_hash_prefix.list_repeats():
            report.add_violation("exactly_once", f"one transaction has two receipts: {repeated}")
        for repeated in self.by_order.list_repeats():
            is_cancel, is_settled = repeated.kind == Kind.CANCEL, repeated.status == Status.SETTLED
            is_paid_and_cancelled = is_settled.all() and is_cancel.sum() == 1
            report.add_violation("cancelled" if is_paid_and_cancelled else "order_once", f"one order has {repeated}")
        for first, second in self.by_reference.list_repeats():
            # The ledger remembers a reference of version 4 until it removes the first order's bucket.
            first_second = int.from_bytes(first.receipt.transaction_id[:8], "big") // 1000
            is_forgotten = first_second < self.window.get_min_retained_second(second.height - 1)
            if not (is_forgotten and second.receipt.is_unique == RULE_VERSION):
                report.add_violation("payment_once", f"one payment id has two results: {first} and {second}")

    def find_own_receipt(self, sender: int, reference: bytes, created_ms: int) -> Consumption | None:
        execution = self.by_order.find_executions(hash_order(sender, reference, created_ms))
        height, index = int(execution.height[0]), int(execution.receipt_index[0])
        return (
            Consumption(height, index, decode_receipt(self._chain.blocks[height].receipts[index])) if height else None
        )
