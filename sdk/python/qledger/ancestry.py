"""Decides, without I/O, whether a header is in the history of the head (spec/ancestry.md)."""

import base64
import struct
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from enum import Enum, auto
from itertools import accumulate
from typing import Self

from .commitments import compute_hash
from .errors import UnprovedError
from .schema import AncestorRoot, AncestryProof, CertifiedHeader, SubtreeRoot, encode_integer

MAX_PROVED_HEIGHTS = 64
MAX_CACHED_LEAVES = 4096
INNER_TAG, LEAF_TAG = 0x01, 0x50
SUBTREE_ROOT = struct.Struct("<B32s")

# Unverified. Each may come from any node, and be for any heights.
Proofs = Sequence[AncestryProof]


@dataclass(frozen=True, slots=True)
class VerifiedHeader:
    height: int
    block_hash: bytes
    time_ms: int
    state_root: bytes
    receipts_root: bytes
    # The block hash and the encoded result, of this block and of its parent.
    value: bytes = field(default=b"", repr=False)
    parent_value: bytes = field(default=b"", repr=False)
    ancestors: AncestorRoot | None = field(default=None, repr=False, compare=False)

    @property
    def write_set_digest(self) -> bytes:
        return self.value[96:]

    @classmethod
    def from_certified(cls, certified: CertifiedHeader) -> Self:
        """Verify nothing: the caller checks the certificate or the child's parent hash."""
        header, result = certified.header, certified.certificate.value.result
        block_hash, roots = header.compute_hash(), map(bytes.fromhex, (result.state_root, result.receipts_root))
        value = block_hash + result.encode_borsh()
        parent_value = bytes.fromhex(header.parent_hash) + header.parent_result.encode_borsh()
        return cls(
            header.height, block_hash, header.time_ms, next(roots), next(roots), value, parent_value, header.ancestors
        )

    def commits_to(self, height: int) -> bool:
        """Whether its accumulator has the block at `height`."""
        return self.ancestors is not None and self.ancestors.first_height <= height < self.height

    def compute_leaf(self) -> bytes:
        return compute_hash(LEAF_TAG, encode_integer(self.height, 8) + self.value)


def decode_attached_proof(text: str) -> AncestryProof:
    """Decode the HTTP header of H4. A malformed one proves nothing."""
    try:
        records = SUBTREE_ROOT.iter_unpack(base64.b64decode(text)[4:])
    except (ValueError, struct.error):
        return AncestryProof([])
    return AncestryProof([SubtreeRoot(level, root.hex()) for level, root in records])


def verify_leaves(proof: AncestryProof, descendant: VerifiedHeader) -> dict[int, bytes]:
    """Return the leaves that `proof` proves to `descendant`, by height (H3)."""
    if (ancestors := descendant.ancestors) is None:
        return {}
    expected_count, leaf_count, peaks, leaves = descendant.height - ancestors.first_height, 0, list[bytes](), {}
    for subtree in proof.subtrees:
        if leaf_count >= expected_count or leaf_count % (1 << subtree.level):
            break
        root, carry_bits = bytes.fromhex(subtree.root), leaf_count >> subtree.level
        if subtree.level == 0:
            leaves[ancestors.first_height + leaf_count] = root
        while carry_bits & 1:
            root, carry_bits = compute_hash(INNER_TAG, peaks.pop() + root), carry_bits >> 1
        peaks.append(root)
        leaf_count += 1 << subtree.level
    while len(peaks) > 1:
        peaks[-2:] = [compute_hash(INNER_TAG, peaks[-2] + peaks[-1])]
    return leaves if leaf_count == expected_count and peaks == [bytes.fromhex(ancestors.root)] else {}


class Relation(Enum):
    # The lower block is an ancestor of the higher one.
    LINKED = auto()
    # The higher block has another ancestor at that height.
    DIVERGED = auto()
    # The lower block precedes the accumulator.
    BEFORE_ACCUMULATOR = auto()


class ProvedLeaves:
    """The leaves that are proved to be in the head's accumulator. Without a fitting proof, UnprovedError names one."""

    def __init__(self) -> None:
        self._leaves: dict[int, bytes] = {}

    def contains_header(self, header: VerifiedHeader) -> bool:
        return self._leaves.get(header.height) == header.compute_leaf()

    def _insert_leaves(self, leaves: Mapping[int, bytes]) -> None:
        self._leaves.update(leaves)
        while len(self._leaves) > MAX_CACHED_LEAVES:
            del self._leaves[next(iter(self._leaves))]

    def relate_higher(self, head: VerifiedHeader, header: VerifiedHeader, proofs: Proofs) -> Relation:
        """If they are linked, `header` must become the head."""
        # A chain keeps its accumulator, so a header cannot avoid the proof by naming another one.
        if head.ancestors and not (header.ancestors and header.ancestors.first_height == head.ancestors.first_height):
            return Relation.DIVERGED
        if not header.commits_to(head.height):
            return Relation.BEFORE_ACCUMULATOR
        leaves = _select_leaves(
            (verify_leaves(proof, header) for proof in reversed(proofs)), head.height, header.height
        )
        if leaves[head.height] != head.compute_leaf():
            return Relation.DIVERGED
        self._insert_leaves(leaves)
        return Relation.LINKED

    def relate_lower(
        self, head: VerifiedHeader, header: VerifiedHeader, linked: Mapping[int, VerifiedHeader], proofs: Proofs
    ) -> Relation:
        """`linked` has headers that are known to be in the head's history."""
        if head.ancestors is None or not head.commits_to(header.height):
            return Relation.BEFORE_ACCUMULATOR
        first_height = head.ancestors.first_height

        def verify_proof(proof: AncestryProof) -> dict[int, bytes]:
            end_heights = accumulate((1 << subtree.level for subtree in proof.subtrees), initial=first_height)
            height = max((height for height in end_heights if height in linked), default=0)
            return verify_leaves(proof, linked[height]) if height > header.height else {}

        if (leaf := self._leaves.get(header.height)) is None:
            leaves = _select_leaves(map(verify_proof, reversed(proofs)), header.height, head.height)
            self._insert_leaves(leaves)
            leaf = leaves[header.height]
        return Relation.LINKED if leaf == header.compute_leaf() else Relation.DIVERGED


def _select_leaves(candidates: Iterable[dict[int, bytes]], height: int, descendant_height: int) -> dict[int, bytes]:
    for leaves in candidates:
        if height in leaves:
            return leaves
    raise UnprovedError(height, descendant_height)
