"""Finds the receipts that used a payment id, whatever their creation time."""

from typing import NamedTuple

import numpy as np

from qledger_model.records import Status
from qledger_model.version2.records import Kind, Receipt

from .chain import Chain
from .history import RECEIPT, Array, decode_receipt

HASH_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


class Consumption(NamedTuple):
    height: int
    receipt_index: int
    receipt: Receipt


def build_consumed_mask(receipts: Array) -> Array:
    """V20 and V45."""
    statuses = [Status.UNKNOWN_SENDER, Status.WRONG_KEY, Status.DUPLICATE]
    return np.asarray((receipts["is_unique"] != 0) & ~np.isin(receipts["status"], statuses))


def build_result_mask(receipts: Array) -> Array:
    """K18."""
    is_settled = (receipts["status"] == Status.SETTLED) & (receipts["kind"] <= Kind.LEG)
    has_reference = receipts["reference"] != np.void(bytes(16))
    return np.asarray(build_consumed_mask(receipts) | (is_settled & has_reference))


def rank_result(consumption: Consumption) -> tuple[bool, bool]:
    receipt = consumption.receipt
    return receipt.status != Status.SETTLED or receipt.kind == Kind.CANCEL, not receipt.is_unique


def hash_payment_ids(receipts: Array) -> Array:
    halves = receipts["reference"].copy().view("<u8").reshape(-1, 2)
    return np.asarray((halves[:, 0] * HASH_MULTIPLIER + halves[:, 1]) * HASH_MULTIPLIER + receipts["from"])


class PaymentIndex:
    def __init__(self, chain: Chain) -> None:
        indexes = [np.flatnonzero(build_result_mask(block.receipts)) for block in chain.blocks]
        pairs = zip(chain.blocks, indexes, strict=True)
        hashes = np.concatenate([hash_payment_ids(block.receipts[rows]) for block, rows in pairs])
        order = np.argsort(hashes, kind="stable")
        self._chain, self._hashes, self._indexes = chain, hashes[order], np.concatenate(indexes)[order]
        self._heights = np.repeat(np.arange(len(indexes)), list(map(len, indexes)))[order]

    def list_repeats(self) -> list[tuple[Consumption, Consumption]]:
        """Each pair of consecutive results of one payment id. Bodies of version 1 have no such id."""
        rows = np.flatnonzero(self._hashes[1:] == self._hashes[:-1]).tolist()
        pairs = ((self._get_consumption(row), self._get_consumption(row + 1)) for row in rows)
        return [(first, second) for first, second in pairs if first.receipt.is_unique and second.receipt.is_unique]

    def _get_consumption(self, row: int) -> Consumption:
        height, index = int(self._heights[row]), int(self._indexes[row])
        return Consumption(height, index, decode_receipt(self._chain.blocks[height].receipts[index]))

    def _list_consumptions(self, sender: int, reference: bytes) -> list[Consumption]:
        probe = np.zeros(1, RECEIPT)
        probe["from"], probe["reference"] = sender, reference
        digest = hash_payment_ids(probe)[0]
        rows = range(np.searchsorted(self._hashes, digest, "left"), np.searchsorted(self._hashes, digest, "right"))
        candidates = map(self._get_consumption, rows)
        return [each for each in candidates if (each.receipt.sender, each.receipt.reference) == (sender, reference)]

    def find_consumption(self, sender: int, reference: bytes, height: int) -> Consumption | None:
        """The result of a lookup by reference at `height`."""
        consumptions = (each for each in self._list_consumptions(sender, reference) if each.height <= height)
        return min(consumptions, key=rank_result, default=None)
