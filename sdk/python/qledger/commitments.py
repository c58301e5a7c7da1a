"""Merkle commitments and proofs (E14 to E16 of spec/execution.md)."""

from collections.abc import Sequence
from hashlib import sha256

from .errors import VerificationError

GROUP_SIZE = 8
ACCOUNTS_TAG = 0x02
RECEIPTS_TAG = 0x06


def compute_hash(tag: int, data: bytes) -> bytes:
    return sha256(bytes([tag]) + data).digest()


def compute_commitment(tag: int, records: bytes, record_size: int) -> bytes:
    leaf_size = GROUP_SIZE * record_size
    level = [compute_hash(0x00, records[start : start + leaf_size]) for start in range(0, len(records), leaf_size)]
    while len(level) > 1:
        pairs = (level[index : index + 2] for index in range(0, len(level), 2))
        level = [compute_hash(0x01, pair[0] + pair[1]) if len(pair) == 2 else pair[0] for pair in pairs]
    record_count = len(records) // record_size
    return compute_hash(tag, record_count.to_bytes(8, "little") + (level[0] if level else bytes(32)))


def open_proof(
    tag: int, record_size: int, index: int, record_count: int, group: bytes, siblings: Sequence[bytes]
) -> tuple[bytes, bytes]:
    """Return the record at `index` and the commitment that the proof yields, for comparison with a certified one."""
    position, offset = divmod(index, GROUP_SIZE)
    if index >= record_count or len(group) != record_size * min(GROUP_SIZE, record_count - position * GROUP_SIZE):
        raise VerificationError(f"a group of {len(group)} bytes does not hold record {index} of {record_count}")
    digest, width, sibling_count = compute_hash(0x00, group), -(-record_count // GROUP_SIZE), 0
    while width > 1:
        if position ^ 1 < width:
            if sibling_count < len(siblings):
                sibling = siblings[sibling_count]
                digest = compute_hash(0x01, sibling + digest if position & 1 else digest + sibling)
            sibling_count += 1
        position, width = position // 2, (width + 1) // 2
    if sibling_count != len(siblings):
        raise VerificationError(f"the proof has {len(siblings)} siblings, expected {sibling_count}")
    record = group[offset * record_size : (offset + 1) * record_size]
    return record, compute_hash(tag, record_count.to_bytes(8, "little") + digest)


def compute_state_root(height: int, accounts_root: bytes, window_root: bytes) -> bytes:
    return compute_hash(0x05, height.to_bytes(8, "little") + accounts_root + window_root)
