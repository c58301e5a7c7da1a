"""Merkle commitments and proofs (E14 to E16 of spec/execution.md, V22 and V64 of spec/execution-*.md)."""

import io
from collections.abc import Sequence
from hashlib import sha256
from typing import NamedTuple

from .errors import VerificationError
from .records import RECEIPT

GROUP_SIZE = 8
ACCOUNTS_TAG = 0x02
RECEIPTS_TAG = 0x06
SALTED_RECEIPTS_TAG = 0x0E
# The bytes of a receipt before its balances and entry counts.
PUBLIC_RECEIPT_SIZE = 72
# The versions of a `QLRC` list: E16, V22 and V64.
GROUPED, SALTED, BLINDED = 1, 2, 3
OPENING_SIZE = 41
# The first byte of an opening of V22. A lower one is that of V64, with a bit for each concealed side.
CONCEALED_BALANCES, SALTED_BALANCES = 4, 5


class ReceiptScheme(NamedTuple):
    """How a block's rule version forms the leaves of its receipts."""

    version: int
    salt: bytes = b""

    def build_opening(self, index: int) -> bytes:
        """Return the opening of both sides of the receipt at `index`."""
        if self.version == SALTED:
            return (bytes([SALTED_BALANCES]) + self.salt).ljust(OPENING_SIZE, b"\0")
        blinders = sha256(b"\x43" + self.salt + index.to_bytes(4, "little")).digest()
        return b"\0" + blinders[:16] + b"\0\0\0\0" + blinders[16:] + b"\0\0\0\0"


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


def hash_receipt_leaf(opening: bytes, index: int, record: bytes) -> bytes:
    """Fail unless `opening` has zero padding, and each side of `record` that it conceals is zero.

    See docs/reference/api.md.
    """
    form = opening[0]
    if form == SALTED_BALANCES:
        digest = sha256(b"\x0d" + opening[1:17] + index.to_bytes(4, "little") + record[72:]).digest()
        unused = opening[17:]
    elif form == CONCEALED_BALANCES:
        digest, unused = opening[1:33], opening[33:] + record[72:]
    else:
        sender = opening[1:21] if form & 1 else sha256(b"\x44" + opening[1:17] + record[72:88]).digest()[:20]
        recipient = opening[21:] if form & 2 else sha256(b"\x44" + opening[21:37] + record[88:]).digest()[:20]
        digest = sender + recipient
        unused = (record[72:88] if form & 1 else opening[17:21]) + (record[88:] if form & 2 else opening[37:])
    if form > SALTED_BALANCES or unused.strip(b"\0"):
        raise VerificationError(f"the opening of receipt {index} is malformed, or a concealed side is not zero")
    return sha256(b"\x00" + record[:PUBLIC_RECEIPT_SIZE] + digest).digest()


def compute_receipts_root(scheme: ReceiptScheme, records: bytes) -> bytes:
    if scheme.version == GROUPED:
        return compute_commitment(RECEIPTS_TAG, records, RECEIPT.size)
    leaves = [
        hash_receipt_leaf(scheme.build_opening(index), index, records[start : start + RECEIPT.size])
        for index, start in enumerate(range(0, len(records), RECEIPT.size))
    ]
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


def fold_multiproof(level: dict[int, bytes], width: int, siblings: bytes) -> list[bytes]:
    """Return the root of `width` leaves, or nothing for an empty `level`. Missing siblings give a wrong root.

    `level` has the known leaves, by ascending index.
    """
    read_sibling = io.BytesIO(siblings).read
    if max(level, default=-1) >= width:
        raise VerificationError(f"a proof has leaf index {max(level)}, expected one below {width}")
    while width > 1:
        parents = {}
        for index, digest in level.items():
            if index ^ 1 >= width:
                parents[index >> 1] = digest
            elif not index & 1:
                parents[index >> 1] = sha256(b"\x01" + digest + (level.get(index + 1) or read_sibling(32))).digest()
            elif index - 1 not in level:
                parents[index >> 1] = sha256(b"\x01" + read_sibling(32) + digest).digest()
        level, width = parents, (width + 1) // 2
    if read_sibling(1):
        raise VerificationError("a proof has unused siblings")
    return list(level.values())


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
    opening: bytes, index: int, record_count: int, group: bytes, siblings: Sequence[bytes]
) -> tuple[bytes, bytes]:
    """Like `open_proof`. With an opening, `group` holds only the receipt at `index`."""
    if not opening:
        return open_proof(RECEIPTS_TAG, RECEIPT.size, index, record_count, group, siblings)
    if index >= record_count or len(group) != RECEIPT.size:
        raise VerificationError(f"a group of {len(group)} bytes is not receipt {index} of {record_count}")
    root = fold_siblings(hash_receipt_leaf(opening, index, group), index, record_count, siblings)
    return group, seal_leaves(SALTED_RECEIPTS_TAG, record_count, [root])


def compute_state_root(height: int, accounts_root: bytes, window_root: bytes) -> bytes:
    return compute_hash(0x05, height.to_bytes(8, "little") + accounts_root + window_root)
