"""Proofs of absence (O6), without the header and its certificate."""

from collections.abc import Iterable, Sequence
from hashlib import sha256
from typing import NamedTuple

from ..commitments import commit_leaves, compute_leaf, compute_merkle_root
from .execution import SEALED_KEYS_PER_LEAF, BlockOutputs, combine_write_set_digest, compute_changes_digest


class SealedLeaf(NamedTuple):
    leaf_index: int
    keys: Sequence[bytes]
    siblings: Sequence[bytes]  # From the leaf upwards. A level at which the node has no partner (E14) has none.


class AbsenceProof(NamedTuple):
    seal_start: bytes
    seal_end: bytes
    changes_digest: bytes
    sealed_count: int
    leaves: Sequence[SealedLeaf]


def build_proof(outputs: BlockOutputs, leaf_indexes: Iterable[int]) -> AbsenceProof:
    keys = outputs.sealed_keys
    groups = [keys[start : start + SEALED_KEYS_PER_LEAF] for start in range(0, len(keys), SEALED_KEYS_PER_LEAF)]
    digests = list(map(compute_leaf, groups))

    def list_siblings(leaf_index: int) -> list[bytes]:
        widths = (1 << level for level in range((len(digests) - 1).bit_length()))
        subtrees = (digests[(leaf_index // width ^ 1) * width :][:width] for width in widths)
        return [compute_merkle_root(subtree) for subtree in subtrees if subtree]

    leaves = [SealedLeaf(index, groups[index], list_siblings(index)) for index in leaf_indexes]
    summary = outputs.summary
    return AbsenceProof(summary.seal_start, summary.seal_end, compute_changes_digest(outputs), len(keys), leaves)


def compute_root_from_leaf(leaf: SealedLeaf, sealed_count: int) -> bytes | None:
    """Return the Merkle root, or None if the leaf's index, key count or sibling count contradicts `sealed_count`."""
    if len(leaf.keys) != min(SEALED_KEYS_PER_LEAF, sealed_count - leaf.leaf_index * SEALED_KEYS_PER_LEAF):
        return None
    index, node_count = leaf.leaf_index, -(-sealed_count // SEALED_KEYS_PER_LEAF)
    digest, siblings = compute_leaf(leaf.keys), list(leaf.siblings)
    while node_count > 1:
        if index ^ 1 < node_count:
            if not siblings:
                return None
            pair = siblings.pop(0) + digest if index % 2 else digest + siblings.pop(0)
            digest = sha256(b"\x01" + pair).digest()
        index, node_count = index // 2, (node_count + 1) // 2
    return digest if leaf.keys and not siblings else None


def is_proof_authentic(proof: AbsenceProof, write_set_digest: bytes) -> bool:
    """O6, condition 1."""
    roots = [compute_root_from_leaf(leaf, proof.sealed_count) for leaf in proof.leaves]
    if proof.sealed_count == 0:
        roots.append(compute_merkle_root([]))
    if len(set(roots)) != 1 or roots[0] is None:
        return False
    sealed_root = commit_leaves(0x41, proof.sealed_count, [roots[0]])
    digest = combine_write_set_digest(proof.seal_start, proof.seal_end, sealed_root, proof.changes_digest)
    return digest == write_set_digest


def is_absence_proved(proof: AbsenceProof, write_set_digest: bytes, key: bytes) -> bool:
    """O6."""
    if not is_proof_authentic(proof, write_set_digest) or not proof.seal_start <= key < proof.seal_end:
        return False
    shown_keys = {
        leaf.leaf_index * SEALED_KEYS_PER_LEAF + offset: sealed_key
        for leaf in proof.leaves
        for offset, sealed_key in enumerate(leaf.keys)
    }
    lower_index = max((index for index, shown in shown_keys.items() if shown < key), default=-1)
    upper_index = min((index for index, shown in shown_keys.items() if shown > key), default=proof.sealed_count)
    return upper_index == lower_index + 1
