"""Verifies the API's proofs of absence (O6)."""

from hashlib import sha256

from qledger_model.commitments import compute_leaf, compute_merkle_root
from qledger_model.records import encode_u64
from qledger_model.version4.execution import SEALED_KEYS_PER_LEAF, combine_write_set_digest

from .history import Json


def compute_tree_root(leaves: dict[int, list[bytes]], siblings: list[bytes], sealed_count: int) -> bytes | None:
    """Return None unless the leaves and siblings fit a tree of `sealed_count` keys."""
    nodes = {index: compute_leaf(keys) for index, keys in leaves.items()}
    width, remaining = -(-sealed_count // SEALED_KEYS_PER_LEAF), siblings[::-1]
    if not nodes or any(
        len(keys) != min(SEALED_KEYS_PER_LEAF, sealed_count - index * SEALED_KEYS_PER_LEAF)
        for index, keys in leaves.items()
    ):
        return None if sealed_count or nodes else compute_merkle_root([])
    while width > 1:
        parents = {}
        for parent in sorted({index // 2 for index in nodes}):
            children = [index for index in (2 * parent, 2 * parent + 1) if index < width]
            if not remaining and not all(index in nodes for index in children):
                return None
            digests = [nodes.get(index) or remaining.pop() for index in children]
            parents[parent] = sha256(b"\x01" + b"".join(digests)).digest() if len(digests) == 2 else digests[0]
        nodes, width = parents, (width + 1) // 2
    return None if remaining else nodes.get(0)


def is_absence_proved(proof: Json, write_set_digest: str, key: bytes) -> bool:
    start, end, changes_digest = (bytes.fromhex(proof[name]) for name in ("seal_start", "seal_end", "changes_digest"))
    leaves = {leaf["index"]: list(map(bytes.fromhex, leaf["keys"])) for leaf in proof["leaves"]}
    count = proof["sealed_count"]
    if not (root := compute_tree_root(leaves, list(map(bytes.fromhex, proof["siblings"])), count)):
        return False
    sealed_root = sha256(b"\x41" + encode_u64(count) + root).digest()
    shown = {
        index * SEALED_KEYS_PER_LEAF + offset: sealed_key
        for index, keys in leaves.items()
        for offset, sealed_key in enumerate(keys)
    }
    lower_index = max((index for index, sealed_key in shown.items() if sealed_key < key), default=-1)
    upper_index = min((index for index, sealed_key in shown.items() if sealed_key > key), default=count)
    is_authentic = combine_write_set_digest(start, end, sealed_root, changes_digest).hex() == write_set_digest
    return is_authentic and start <= key < end and upper_index == lower_index + 1
