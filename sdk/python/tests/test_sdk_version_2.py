"""Receipts of rule version 2, against the specification's vectors."""

import json

import pytest

from devnet_process import REPOSITORY
from qledger import VerificationError, VerifiedHeader
from qledger.commitments import (
    BLINDED,
    SALTED,
    ReceiptScheme,
    compute_hash,
    compute_receipts_root,
    hash_receipt_leaf,
    open_receipt_proof,
)
from qledger.reader import BlockReceipts
from qledger.records import KINDS, RECEIPT

EXECUTE_REQUEST_TYPE = 8
# The execution result, the summary and three counts precede the receipts of a reply (X9).
RECEIPTS_OFFSET = 96 + 32 + 12


def test_salted_lists_of_every_kind_verify_and_decode() -> None:
    steps = json.loads((REPOSITORY / "spec/vectors/version-2/every-kind.json").read_bytes())["steps"]
    kinds: set[str] = set()
    replies = [bytes.fromhex(step["reply"]) for step in steps if step["type"] == EXECUTE_REQUEST_TYPE]
    # A shorter reply belongs to a request without `with_outputs`.
    for reply in (reply for reply in replies if len(reply) >= RECEIPTS_OFFSET):
        header, salt = VerifiedHeader(1, b"", 0, reply[:32], reply[32:64]), reply[96:112]
        records = reply[RECEIPTS_OFFSET:][: RECEIPT.size * int.from_bytes(reply[128:132], "little")]
        kinds |= {
            receipt.kind
            for receipt in BlockReceipts(header, ReceiptScheme(SALTED, salt), records).select_receipts(frozenset())
        }
        if records:
            with pytest.raises(VerificationError):
                BlockReceipts(header, ReceiptScheme(SALTED, bytes(16)), records)
    assert kinds == set(KINDS.values()) - {"record_batch", "set_credit"}


@pytest.mark.parametrize("version", [SALTED, BLINDED])
def test_salted_proof_yields_the_root_only_at_its_index(version: int) -> None:
    scheme, records = ReceiptScheme(version, bytes(range(16))), [bytes([index]) * RECEIPT.size for index in range(4)]
    leaves = [hash_receipt_leaf(scheme.build_opening(index), index, record) for index, record in enumerate(records)]
    siblings, root = (
        [leaves[3], compute_hash(1, leaves[0] + leaves[1])],
        compute_receipts_root(scheme, b"".join(records)),
    )
    assert open_receipt_proof(scheme.build_opening(2), 2, 4, records[2], siblings) == (records[2], root)
    assert open_receipt_proof(scheme.build_opening(2), 3, 4, records[2], siblings)[1] != root


@pytest.mark.parametrize(("form", "offset"), [(1, 72), (2, 88), (3, 103), (4, 72), (6, 0)])
def test_concealed_side_that_is_not_zero_is_refused(form: int, offset: int) -> None:
    with pytest.raises(VerificationError, match="concealed side"):
        hash_receipt_leaf(bytes([form]) + bytes(40), 0, (bytes(offset) + b"\1").ljust(RECEIPT.size, b"\0"))
