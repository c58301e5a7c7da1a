"""Merkle commitments (E14, E15)."""

from collections.abc import Iterable, Sequence
from hashlib import sha256

from .records import encode_u64


def compute_merkle_root(digests: Sequence[bytes]) -> bytes:
    """E14."""
    if not digests:
        return bytes(32)
    if len(digests) == 1:
        return digests[0]
    next_level = [sha256(b"\x01" + digests[i] + digests[i + 1]).digest() for i in range(0, len(digests) - 1, 2)]
    if len(digests) % 2 == 1:
        next_level.append(digests[-1])
    return compute_merkle_root(next_level)


def compute_leaf(records: Iterable[bytes]) -> bytes:
    """E15: the leaf of one group."""
    return sha256(b"\x00" + b"".join(records)).digest()


def commit_leaves(tag: int, record_count: int, leaves: Sequence[bytes]) -> bytes:
    """E15, given the leaves."""
    return sha256(bytes([tag]) + encode_u64(record_count) + compute_merkle_root(leaves)).digest()


def commit_records(tag: int, records: Sequence[bytes], group_size: int) -> bytes:
    """E15."""
    leaves = [compute_leaf(records[start : start + group_size]) for start in range(0, len(records), group_size)]
    return commit_leaves(tag, len(records), leaves)
