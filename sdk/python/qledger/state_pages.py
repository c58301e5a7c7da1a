"""Decodes and verifies the `QLSP` pages of the accounts and of the hold table, and the supply.

See docs/reference/api.md.
"""

import struct
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from hashlib import sha256
from typing import Literal

from msgspec import Struct

from .borsh import BorshReader
from .commitments import ACCOUNTS_TAG, GROUP_SIZE, compute_hash, compute_state_root, fold_multiproof, seal_leaves
from .errors import VerificationError
from .records import ASSET_SHIFT
from .schema import U32, U63, U64, Decimal, Hex, Hex32, MerkleProof, encode_integer

PAGE_PREFIX = b"QLSP\x01\x00"
SEGMENT_RECORDS = 32_768
PAGE_SEGMENTS = 4
RECORD_SIZE = 48
AUXILIARY_TAG, SEALED_AUXILIARY_TAG = 0x0A, 0x40
# Ends the encoded auxiliary state of version 4.
FLOOR_MARKER = b"\xff" * 8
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
                account = self.leaf_indexes[index // GROUP_SIZE] * GROUP_SIZE + index % GROUP_SIZE
                yield account, balance, packed % (1 << ASSET_SHIFT)


def compute_auxiliary_root(encoded: bytes) -> bytes:
    """In version 4, `seal_cursor` and `floor_ms` replace `payments_root` in the 112 encoded bytes (V21, V47)."""
    if not encoded.endswith(FLOOR_MARKER):
        return compute_hash(AUXILIARY_TAG, encoded)
    return compute_hash(SEALED_AUXILIARY_TAG, encoded[:32] + encoded[64:104] + encoded[56:64] + encoded[32:56])


class SupplyView(Struct):
    """A state of version 2 has `payments_root` and `payments_after`, and one of version 4 the last two fields."""

    height: U63
    supply: Decimal
    accounts_root: Hex32
    window_root: Hex32
    holds_root: Hex32
    payments_root: Hex32 | None = None
    payments_after: U63 = 0
    floor_ms: U64 = 0
    seal_cursor: Hex = ""

    def compute_root(self) -> bytes:
        middle, last = bytes.fromhex(self.seal_cursor) + encode_integer(self.floor_ms, 8), FLOOR_MARKER
        if self.payments_root:
            middle, last = bytes.fromhex(self.payments_root), encode_integer(self.payments_after, 8)
        if len(middle) != 32:
            raise VerificationError("the state has neither a payments_root nor a seal_cursor of 24 bytes")
        encoded = bytes.fromhex(self.window_root) + middle + bytes.fromhex(self.holds_root)
        auxiliary_root = compute_auxiliary_root(encoded + encode_integer(int(self.supply), 8) + last)
        return compute_state_root(self.height, bytes.fromhex(self.accounts_root), auxiliary_root)


class SlotProof(Struct):
    slot_index: U32
    proof: MerkleProof


class CreditProof(Struct):
    state: SupplyView
    slot: SlotProof


class AccountProof(Struct):
    accounts: MerkleProof
    window_root: Hex32
    credit: CreditProof | None = None


class AccountView(Struct):
    height: U63
    proof: AccountProof | None = None
    held: Decimal | None = None
    certificate: str | None = None


class AssetView(Struct):
    record: SlotProof | None


class AssetList(Struct):
    state: SupplyView
    assets: list[AssetView]


class CertifiedSupply(Struct):
    """Only a member's token gets a `certificate`, and then no `SupplyView`."""

    height: U63
    certificate: str | None = None


class CertifiedAssetList(Struct):
    state: CertifiedSupply


def read_segment(reader: BorshReader, table: Table) -> Segment:
    height, accounts_root, auxiliary, record_count = SEGMENT_HEADER.unpack(reader.read_bytes(SEGMENT_HEADER.size))
    index_bytes, records, siblings = map(reader.read_list, (4, 1, 32))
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
    state_root = compute_state_root(height, accounts_root, compute_auxiliary_root(auxiliary))
    return Segment(height, state_root, record_count, indexes, records)


def decode_page(data: bytes, table: Table, page: int, *, is_filtered: bool) -> list[Segment]:
    """Return every segment of `page`. Unless `is_filtered`, each must have all of its leaves."""
    reader, segments = BorshReader(data), []
    if not reader.read_bytes(len(PAGE_PREFIX) + 4).startswith(PAGE_PREFIX):
        raise VerificationError("the response is not a QLSP page of version 1")
    for index in range(page * PAGE_SEGMENTS, (page + 1) * PAGE_SEGMENTS):
        segments.append(segment := read_segment(reader, table))
        start, end = index * SEGMENT_RECORDS, min((index + 1) * SEGMENT_RECORDS, segment.record_count)
        if not is_filtered and segment.leaf_indexes != list(range(start // GROUP_SIZE, -(-end // GROUP_SIZE))):
            raise VerificationError(f"page {page} of the {table} is incomplete")
        if end == segment.record_count:
            break
    return segments
