"""Decodes and verifies the `QLSP` pages of the accounts and of the hold table (docs/api.md)."""

import io
import struct
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from hashlib import sha256
from typing import Literal

from .commitments import ACCOUNTS_TAG, GROUP_SIZE, compute_hash, compute_state_root, seal_leaves
from .errors import VerificationError

PAGE_PREFIX = b"QLSP\x01\x00"
SEGMENT_RECORDS = 32_768
PAGE_SEGMENTS = 4
RECORD_SIZE = 48
AUXILIARY_TAG = 0x0A
HOLDS_TAG = 0x0C
SEGMENT_HEADER = struct.Struct("<Q32s112sQ")

Table = Literal["accounts", "holds"]


@dataclass(frozen=True, slots=True)
class Segment:
    """Proved once `state_root` is found to be the certified one of `height`."""

    height: int
    state_root: bytes
    record_count: int
    leaf_indexes: Sequence[int]
    records: bytes

    def iterate_member_accounts(self, member: int) -> Iterator[tuple[int, int, int]]:
        """Yield the id, balance and entry count of each of the member's accounts."""
        low_bytes, index = self.records[46::RECORD_SIZE], -1
        while (index := low_bytes.find(member & 0xFF, index + 1)) >= 0:
            balance, packed = struct.unpack_from("<QQ", self.records, index * RECORD_SIZE + 32)
            if packed >> 48 & 0xFFF == member:
                yield self.leaf_indexes[index // GROUP_SIZE] * GROUP_SIZE + index % GROUP_SIZE, balance, packed % 2**48


def fold_multiproof(level: dict[int, bytes], width: int, siblings: bytes) -> list[bytes]:
    """Return the root of `width` leaves, or nothing for an empty `level`. Missing siblings give a wrong root."""
    read_sibling = io.BytesIO(siblings).read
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
    return list(level.values())


def read_exactly(stream: io.BytesIO, size: int) -> bytes:
    if len(data := stream.read(size)) != size:
        raise VerificationError("the state page is truncated")
    return data


def read_list(stream: io.BytesIO, item_size: int) -> bytes:
    return read_exactly(stream, int.from_bytes(read_exactly(stream, 4), "little") * item_size)


def read_segment(stream: io.BytesIO, table: Table) -> Segment:
    height, accounts_root, auxiliary, record_count = SEGMENT_HEADER.unpack(read_exactly(stream, SEGMENT_HEADER.size))
    index_bytes, records, siblings = (read_list(stream, item_size) for item_size in (4, 1, 32))
    indexes = list(struct.unpack(f"<{len(index_bytes) // 4}I", index_bytes))
    width, size = -(-record_count // GROUP_SIZE), GROUP_SIZE * RECORD_SIZE
    leaves = [sha256(b"\x00" + records[start : start + size]).digest() for start in range(0, len(records), size)]
    if len(leaves) != len(indexes) or indexes != sorted(set(indexes)) or max(indexes, default=-1) >= width:
        raise VerificationError(f"the leaf indexes of a segment of the {table} are invalid")
    tag, root = (ACCOUNTS_TAG, accounts_root) if table == "accounts" else (HOLDS_TAG, auxiliary[64:96])
    if (
        seal_leaves(tag, record_count, fold_multiproof(dict(zip(indexes, leaves, strict=True)), width, siblings))
        != root
    ):
        raise VerificationError(f"a segment of the {table} does not match its root")
    state_root = compute_state_root(height, accounts_root, compute_hash(AUXILIARY_TAG, auxiliary))
    return Segment(height, state_root, record_count, indexes, records)


def decode_page(data: bytes, table: Table, page: int, *, is_filtered: bool) -> list[Segment]:
    """Return every segment of `page`. Unless `is_filtered`, each must have all of its leaves."""
    stream, segments = io.BytesIO(data), []
    if not read_exactly(stream, len(PAGE_PREFIX) + 4).startswith(PAGE_PREFIX):
        raise VerificationError("the response is not a QLSP page of version 1")
    for index in range(page * PAGE_SEGMENTS, (page + 1) * PAGE_SEGMENTS):
        segments.append(segment := read_segment(stream, table))
        start, end = index * SEGMENT_RECORDS, min((index + 1) * SEGMENT_RECORDS, segment.record_count)
        if not is_filtered and segment.leaf_indexes != list(range(start // GROUP_SIZE, -(-end // GROUP_SIZE))):
            raise VerificationError(f"page {page} of the {table} is incomplete")
        if end == segment.record_count:
            break
    return segments
