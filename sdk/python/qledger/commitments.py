"""Merkle commitments and proofs (E14 to E16 of spec/execution.md, V22 of spec/execution-2.md)."""

from collections.abc import Sequence
from hashlib import sha256

from .errors import VerificationError
from .records import RECEIPT

GROUP_SIZE = 8
ACCOUNTS_TAG = 0x02
RECEIPTS_TAG = 0x06
SALTED_RECEIPTS_TAG = 0x0E
# The bytes of a receipt before its balances and entry counts.
PUBLIC_RECEIPT_SIZE = 72


def compute_hash(tag: int, data: bytes) -> bytes:
    return sha256(bytes([tag]) + data).digest()


def seal_leaves(tag: int, record_count: int, level: list[bytes]) -> bytes:
    while len(level) > 1:
        pairs = (level[index : index + 2] for index in range(0, len(level), 2))
        level = [compute_hash(0x01, pair[0] + pair[1]) if len(pair) == 2 else pair[0] for pair in pairs]
    return compute_hash(tag, record_count.to_bytes(8, "little") + (level[0] if level else bytes(32)))


def compute_commitment(tag: int, records: bytes, record_size: int) -> bytes:
    leaf_size = GROUP_SIZE * record_size
    leaves = [compute_hash(0x00, records[start : start + leaf_size]) for start in range(0, len(records), leaf_size)]
    return seal_leaves(tag, len(records) // record_size, leaves)


def hash_salted_leaf(salt: bytes, index: int, record: bytes) -> bytes:
    balances_digest = compute_hash(0x0D, salt + index.to_bytes(4, "little") + record[PUBLIC_RECEIPT_SIZE:])
    return compute_hash(0x00, record[:PUBLIC_RECEIPT_SIZE] + balances_digest)


def compute_receipts_root(salt: bytes, records: bytes) -> bytes:
    """`salt` is empty under rule version 1."""
    if not salt:
        return compute_commitment(RECEIPTS_TAG, records, RECEIPT.size)
    starts = enumerate(range(0, len(records), RECEIPT.size))
    leaves = [hash_salted_leaf(salt, index, records[start : start + RECEIPT.size]) for index, start in starts]
    return seal_leaves(SALTED_RECEIPTS_TAG, len(leaves), leaves)


def fold_siblings(digest: bytes, position: int, width: int, siblings: Sequence[bytes]) -> bytes:
    """Return the Merkle root of `width` leaves that has `digest` at `position`."""
    sibling_count = 0
    while width > 1:
        if position ^ 1 < width:
            if sibling_count < len(siblings):
                sibling = siblings[sibling_count]
                digest = compute_hash(0x01, sibling + digest if position & 1 else digest + sibling)
            sibling_count += 1
        position, width = position // 2, (width + 1) // 2
    if sibling_count != len(siblings):
        raise VerificationError(f"the proof has {len(siblings)} siblings, expected {sibling_count}")
    return digest


def open_proof(
    tag: int, record_size: int, index: int, record_count: int, group: bytes, siblings: Sequence[bytes]
) -> tuple[bytes, bytes]:
    """Return the record at `index` and the commitment that the proof yields, for comparison with a certified one."""
    position, offset = divmod(index, GROUP_SIZE)
    if index >= record_count or len(group) != record_size * min(GROUP_SIZE, record_count - position * GROUP_SIZE):
        raise VerificationError(f"a group of {len(group)} bytes does not hold record {index} of {record_count}")
    root = fold_siblings(compute_hash(0x00, group), position, -(-record_count // GROUP_SIZE), siblings)
    return group[offset * record_size : (offset + 1) * record_size], seal_leaves(tag, record_count, [root])


def open_receipt_proof(
    salt: bytes, index: int, record_count: int, group: bytes, siblings: Sequence[bytes]
) -> tuple[bytes, bytes]:
    """Like `open_proof`. With a salt, `group` holds only the receipt at `index`."""
    if not salt:
        return open_proof(RECEIPTS_TAG, RECEIPT.size, index, record_count, group, siblings)
    if index >= record_count or len(group) != RECEIPT.size:
        raise VerificationError(f"a group of {len(group)} bytes is not receipt {index} of {record_count}")
    root = fold_siblings(hash_salted_leaf(salt, index, group), index, record_count, siblings)
    return group, seal_leaves(SALTED_RECEIPTS_TAG, record_count, [root])


def compute_state_root(height: int, accounts_root: bytes, window_root: bytes) -> bytes:
    return compute_hash(0x05, height.to_bytes(8, "little") + accounts_root + window_root)
