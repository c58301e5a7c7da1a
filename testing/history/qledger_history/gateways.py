"""Checks that the orders of `two-gateways` were each paid exactly once, and that both gateways were told so."""

import numpy as np

from qledger_model.records import Status
from qledger_model.version2.records import Kind

from .chain import Chain
from .history import Array, History
from .report import Report
from .results import RESULT, Outcome

ORDER = np.dtype([("reference", "V16"), ("from", "<u4"), ("to", "<u4"), ("amount", "<u8")])
GATEWAY_COUNT = 2
# Bytes 1 and 2 of a reference: the number of earlier orders for the same debt, which have expired.
ATTEMPT_MASK = np.uint64(0xFFFF00)


def find_settlements(chain: Chain, orders: Array, report: Report) -> Array:
    """Return each order's result, with its attempt in `padding`. Every settled receipt of any attempt counts."""
    results, settled_counts = np.zeros(len(orders), RESULT), np.zeros(len(orders), int)
    order_prefixes = orders["reference"].copy().view("<u8")[::2]
    for height, block in enumerate(chain.blocks):
        # Bytes 8 to 15 of an order's reference are its index.
        prefixes, indexes = block.receipts["reference"].copy().view("<u8").reshape(-1, 2).T
        rows = indexes % len(orders)
        is_order = (prefixes & ~ATTEMPT_MASK == order_prefixes[rows]) & (rows == indexes)
        is_order &= block.receipts["status"] == Status.SETTLED
        rows, receipts = rows[is_order], block.receipts[is_order]
        np.add.at(settled_counts, rows, 1)
        results["outcome"][rows], results["height"][rows] = Outcome.SETTLED, height
        results["padding"][rows] = (prefixes[is_order] & ATTEMPT_MASK) >> np.uint64(8)
        results["index"][rows] = np.flatnonzero(is_order)
        differs = [receipts[name] != orders[name][rows] for name in ("from", "to", "amount")]
        for row in rows[np.any([*differs, receipts["kind"] != Kind.TRANSFER], axis=0)]:
            report.add_violation("order_paid_once", f"order {row} settled with other fields at height {height}")
    for row in np.flatnonzero(settled_counts != 1):
        report.add_violation("order_paid_once", f"order {row} settled {settled_counts[row]} times")
    report.summary["orders_paid_once"] = int((settled_counts == 1).sum())
    return results


def check_gateways(history: History, chain: Chain, report: Report) -> None:
    for orders_record in history.list_records("orders"):
        expected = find_settlements(chain, np.frombuffer(orders_record.body, ORDER), report)
        is_decided = np.zeros((GATEWAY_COUNT, len(expected)), bool)
        for _, fields, body in history.list_records("outcomes"):
            outcomes = np.frombuffer(body, RESULT)
            rows = fields["first_order"] + np.arange(len(outcomes))
            is_known = outcomes["outcome"] != Outcome.UNKNOWN
            is_expired = outcomes["outcome"] == Outcome.EXPIRED
            is_decided[fields["gateway"], rows] |= is_known & ~is_expired
            is_correct = np.where(
                is_expired, outcomes["padding"] < expected["padding"][rows], outcomes == expected[rows]
            )
            report.summary["gateway_expiries"] += int(is_expired.sum())
            for offset in np.flatnonzero(is_known & ~is_correct):
                detail = f"{fields}: order {rows[offset]} has {outcomes[offset]}, expected {expected[rows[offset]]}"
                report.add_violation("order_outcome", detail)
            report.summary["gateway_outcomes"] += int(is_known.sum())
            report.summary["gateway_unknown_outcomes"] += int((~is_known).sum())
        for gateway, row in np.argwhere(~is_decided):
            report.add_violation("unresolved", f"gateway {gateway} got no outcome for order {row}")
        report.summary["gateway_state_losses"] = len(history.list_events("lose_gateway_state"))
