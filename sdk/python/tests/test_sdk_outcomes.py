"""The shared vectors of O6 and O7 in spec/payments.md."""

import json
from typing import Any

import pytest

from devnet_process import REPOSITORY
from qledger import (
    Cancelled,
    Expired,
    Mismatch,
    Outcome,
    OutcomeUnknown,
    Receipt,
    Rejected,
    Settled,
    Transaction,
    VerificationError,
)
from qledger.outcomes import Decided, Evidence, decide_group, decide_outcome
from qledger.proofs import SEALED_GROUP_SIZE, AbsenceProof
from qledger.transactions import Order, compute_order_key

VECTORS = json.loads((REPOSITORY / "spec/outcome-vectors.json").read_bytes())
ABSENCE_CASES = json.loads((REPOSITORY / "spec/absence-vectors.json").read_bytes())["cases"]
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


def decode_outcome(name: str, located: Any = None) -> Outcome:
    if located:
        return OUTCOME_TYPES[name](decode_receipt(located))
    return Expired() if name == "expired" else OutcomeUnknown("no result")


def describe_outcome(outcome: Outcome) -> list[object]:
    if isinstance(outcome, OutcomeUnknown | Expired):
        return ["expired" if isinstance(outcome, Expired) else "unknown"]
    assert isinstance(outcome, Decided)
    return [type(outcome).__name__.lower(), outcome.receipt.height, outcome.receipt.index]


@pytest.mark.parametrize("case", VECTORS["orders"], ids=lambda case: case["name"])
def test_order_outcome_matches_the_vector(case: Any) -> None:
    receipt, other_receipt = (case[name] and decode_receipt(case[name]) for name in ("receipt", "other_receipt"))
    receipt_action = case["receipt_body"] and decode_order(case["receipt_body"]).action
    release = list(map(decode_receipt, case["release"]))
    evidence = Evidence(receipt, case["is_absent"], other_receipt, case["precedes_upgrade"], receipt_action, release)
    outcome = decide_outcome(decode_order(case["body"]), evidence)
    assert describe_outcome(outcome) == case["outcome"]


@pytest.mark.parametrize("case", VECTORS["groups"], ids=lambda case: case["name"])
def test_group_outcomes_match_the_vector(case: Any) -> None:
    leg_outcomes = [decode_outcome(*outcome) for outcome in case["leg_outcomes"]]
    legs, executed_group = list(map(decode_order, case["legs"])), list(map(decode_receipt, case["executed_group"]))
    assert list(map(describe_outcome, decide_group(legs, leg_outcomes, executed_group))) == case["outcomes"]


def merge_siblings(leaves: list[Any], leaf_count: int) -> bytes:
    """Convert each leaf's own siblings into those of a multiproof."""
    paths, width, merged = [(leaf["leaf_index"], list(leaf["siblings"])) for leaf in leaves], leaf_count, []
    while width > 1:
        siblings = {index ^ 1: path.pop(0) for index, path in paths if index ^ 1 < width and path}
        merged += [sibling for index, sibling in sorted(siblings.items()) if index not in dict(paths)]
        paths, width = [(index // 2, path) for index, path in paths], (width + 1) // 2
    return bytes.fromhex("".join(merged))


@pytest.mark.parametrize("case", ABSENCE_CASES, ids=lambda case: case["name"])
def test_proof_of_absence_matches_the_vector(case: Any) -> None:
    fields = case["proof"]
    proof = AbsenceProof(
        bytes.fromhex(fields["seal_start"]),
        bytes.fromhex(fields["seal_end"]),
        bytes.fromhex(fields["changes_digest"]),
        fields["sealed_count"],
        [(leaf["leaf_index"], list(map(bytes.fromhex, leaf["keys"]))) for leaf in fields["leaves"]],
        merge_siblings(fields["leaves"], -(-fields["sealed_count"] // SEALED_GROUP_SIZE)),
    )
    try:
        is_authentic = proof.compute_digest().hex() == case["write_set_digest"]
    except VerificationError:
        is_authentic = False
    assert is_authentic == case["is_authentic"]
    for order in case["orders"]:
        key = compute_order_key((order["from"], bytes.fromhex(order["reference"])), order["created_ms"])
        assert (key.hex(), is_authentic and proof.is_absent(key)) == (order["key"], order["is_absent"])
