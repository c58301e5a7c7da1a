"""The shared vectors of K18 in spec/client.md."""

import json
from typing import Any

import pytest

from devnet_process import REPOSITORY
from qledger import Cancelled, Mismatch, Outcome, OutcomeUnknown, Receipt, Rejected, Settled, Transaction
from qledger.outcomes import Decided, decide_group, decide_outcome
from qledger.transactions import Order

VECTORS = json.loads((REPOSITORY / "spec/outcome-vectors.json").read_bytes())
OUTCOME_TYPES: dict[str, type[Decided]] = {
    "settled": Settled,
    "rejected": Rejected,
    "cancelled": Cancelled,
    "mismatch": Mismatch,
}


def decode_order(body: str) -> Order:
    return Transaction(bytes(32), bytes.fromhex(body) + bytes(64)).decode_order()


def decode_receipt(located: Any) -> Receipt:
    return Receipt.decode_record(located["height"], located["index"], 0, bytes.fromhex(located["record"]))


def describe_outcome(outcome: Outcome) -> list[object]:
    if isinstance(outcome, OutcomeUnknown):
        return ["unknown"]
    assert isinstance(outcome, Decided)
    return [type(outcome).__name__.lower(), outcome.receipt.height, outcome.receipt.index]


@pytest.mark.parametrize("case", VECTORS["orders"], ids=lambda case: case["name"])
def test_order_outcome_matches_the_vector(case: Any) -> None:
    receipt = case["receipt"] and decode_receipt(case["receipt"])
    receipt_action = case["receipt_body"] and decode_order(case["receipt_body"]).action
    release = list(map(decode_receipt, case["release"]))
    outcome = decide_outcome(decode_order(case["body"]).action, receipt, receipt_action, release)
    assert describe_outcome(outcome) == case["outcome"]


@pytest.mark.parametrize("case", VECTORS["groups"], ids=lambda case: case["name"])
def test_group_outcomes_match_the_vector(case: Any) -> None:
    leg_outcomes: list[Outcome] = [
        OUTCOME_TYPES[name](decode_receipt(located)) if located else OutcomeUnknown("no result")
        for name, located in case["leg_outcomes"]
    ]
    legs, settled_group = list(map(decode_order, case["legs"])), list(map(decode_receipt, case["settled_group"]))
    assert list(map(describe_outcome, decide_group(legs, leg_outcomes, settled_group))) == case["outcomes"]
