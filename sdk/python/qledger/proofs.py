"""Decodes the `QLRS` answer to a submission or lookup, and verifies its proofs against given roots.

See docs/reference/api.md.
"""

import struct
from bisect import bisect_left
from dataclasses import dataclass
from typing import NamedTuple

from .borsh import BorshReader
from .commitments import (
    OPENING_SIZE,
    SALTED_RECEIPTS_TAG,
    compute_hash,
    fold_multiproof,
    hash_receipt_leaf,
    seal_leaves,
)
from .errors import VerificationError
from .read_certificates import ReadCertificate, read_certificate
from .records import RECEIPT
from .schema import CertifiedHeader
from .transport import LIST_HEADER, decode_records

RESULT = struct.Struct("<BB2xIQ")
# OTHER_BODY: the order's receipt is that of another body than the submitted one.
PENDING, SETTLED, REJECTED, EXPIRED, UNKNOWN, REFUSED, OTHER_BODY = range(7)
PROOFS_PREFIX = b"QLPF\x03\x00"
OWN_RECEIPTS_PREFIX = b"QLRP\x01\x00"
OPENED_RECEIPT = struct.Struct(f"<I{RECEIPT.size}s{OPENING_SIZE}s")
OTHER_RECEIPT = struct.Struct("<IQI")
MAX_PROVED_BLOCKS = 8
KEY_SIZE = 24
SEALED_GROUP_SIZE = 16
SEALED_KEYS_TAG, WRITE_SET_TAG = 0x41, 0x42
# The reasons of two refusals.
USED_REFERENCE, FORBIDDEN = 10, 16


class Claim(NamedTuple):
    """A node's unproved result for one order."""

    state: int
    reason: int = 0
    receipt_index: int = 0
    height: int = 0


@dataclass(frozen=True, slots=True)
class ReceiptsProof:
    receipt_count: int
    # The index, the record and the opening of each, by ascending index.
    receipts: list[tuple[int, bytes, bytes]]
    siblings: bytes

    def compute_root(self) -> bytes:
        leaves = {index: hash_receipt_leaf(opening, index, record) for index, record, opening in self.receipts}
        root = fold_multiproof(leaves, self.receipt_count, self.siblings)
        return seal_leaves(SALTED_RECEIPTS_TAG, self.receipt_count, root)


@dataclass(frozen=True, slots=True)
class AbsenceProof:
    """O6 of spec/payments.md. It is proved once `compute_digest` gives a certified `write_set_digest`."""

    seal_start: bytes
    seal_end: bytes
    changes_digest: bytes
    sealed_count: int
    # Each leaf's index and keys, by ascending index.
    leaves: list[tuple[int, list[bytes]]]
    siblings: bytes

    def compute_digest(self) -> bytes:
        for index, keys in self.leaves:
            if len(keys) != min(SEALED_GROUP_SIZE, self.sealed_count - index * SEALED_GROUP_SIZE):
                raise VerificationError(f"leaf {index} of {self.sealed_count} sealed keys has {len(keys)} keys")
        leaves = {index: compute_hash(0x00, b"".join(keys)) for index, keys in self.leaves}
        root = fold_multiproof(leaves, self._count_leaves(), self.siblings)
        sealed_root = seal_leaves(SEALED_KEYS_TAG, self.sealed_count, root)
        return compute_hash(WRITE_SET_TAG, self.seal_start + self.seal_end + sealed_root + self.changes_digest)

    def _count_leaves(self) -> int:
        return -(-self.sealed_count // SEALED_GROUP_SIZE)

    def is_absent(self, key: bytes) -> bool:
        """False also for a key about which the proof shows nothing."""
        if not self.seal_start <= key < self.seal_end:
            return False
        position = bisect_left(self.leaves, key, key=lambda leaf: leaf[1][-1])
        adjacent_index = self.leaves[position - 1][0] + 1 if position else 0
        if position == len(self.leaves):
            return adjacent_index == self._count_leaves()
        index, keys = self.leaves[position]
        return key not in keys and (keys[0] < key or index == adjacent_index)


@dataclass(frozen=True, slots=True)
class Results:
    claims: list[Claim]
    blocks: list[tuple[CertifiedHeader, ReceiptsProof]]
    absences: list[tuple[CertifiedHeader, AbsenceProof | ReadCertificate]]
    # The index of a claim, and the height and index of a receipt with its reference but not its key (O8).
    other_receipts: list[tuple[int, int, int]]


def check_ascending(indexes: list[int]) -> None:
    if indexes != sorted(set(indexes)):
        raise VerificationError("the indexes of a proof do not ascend")


def read_receipts_proof(reader: BorshReader) -> ReceiptsProof:
    receipt_count = reader.read_integer(4)
    receipts = list(OPENED_RECEIPT.iter_unpack(reader.read_list(OPENED_RECEIPT.size)))
    check_ascending([index for index, _, _ in receipts])
    return ReceiptsProof(receipt_count, receipts, reader.read_list(32))


def read_absence_proof(reader: BorshReader) -> AbsenceProof:
    seal_start, seal_end, changes_digest = map(reader.read_bytes, (KEY_SIZE, KEY_SIZE, 32))
    sealed_count = reader.read_integer(4)
    leaves = [
        (reader.read_integer(4), [key for (key,) in struct.iter_unpack(f"{KEY_SIZE}s", reader.read_list(KEY_SIZE))])
        for _ in range(reader.read_count(sealed_count))
    ]
    check_ascending([index for index, _ in leaves])
    return AbsenceProof(seal_start, seal_end, changes_digest, sealed_count, leaves, reader.read_list(32))


def read_absence(reader: BorshReader) -> AbsenceProof | ReadCertificate:
    if (form := reader.read_integer(1)) > 1:
        raise VerificationError(f"a proof of absence has form {form}, expected 0 or 1")
    return read_certificate(reader) if form else read_absence_proof(reader)


def decode_own_receipts(data: bytes) -> ReceiptsProof:
    reader = BorshReader(data)
    if reader.read_bytes(len(OWN_RECEIPTS_PREFIX)) != OWN_RECEIPTS_PREFIX:
        raise VerificationError("the response is not a QLRP proof of version 1")
    proof = read_receipts_proof(reader)
    reader.check_end()
    return proof


def decode_results(chain_id: bytes, result_count: int, data: bytes) -> Results:
    end = LIST_HEADER.size + result_count * RESULT.size
    claims = list(map(Claim._make, RESULT.iter_unpack(decode_records(b"QLRS", chain_id, RESULT.size, data[:end])[1])))
    if len(claims) != result_count:
        raise VerificationError(f"the response has {len(claims)} results, expected {result_count}")
    if len(data) == end:
        return Results(claims, [], [], [])
    reader = BorshReader(data[end:])
    if reader.read_bytes(len(PROOFS_PREFIX)) != PROOFS_PREFIX:
        raise VerificationError("the results are not followed by QLPF proofs of version 3")
    blocks = [(reader.read_header(), read_receipts_proof(reader)) for _ in range(reader.read_count(MAX_PROVED_BLOCKS))]
    absences = [(reader.read_header(), read_absence(reader)) for _ in range(reader.read_count(MAX_PROVED_BLOCKS))]
    other_receipts = reader.read_bytes(reader.read_count(result_count) * OTHER_RECEIPT.size)
    reader.check_end()
    return Results(claims, blocks, absences, list(OTHER_RECEIPT.iter_unpack(other_receipts)))
