"""The two containers of a state. Each caches the digests of the parts that did not change."""

from dataclasses import dataclass, field
from typing import Generic, Protocol, TypeVar

from .commitments import commit_leaves, commit_records, compute_leaf
from .records import encode_u64

RECORDS_PER_LEAF = 8

# Hashes in list order. A write set (E17) or a checkpoint (E18) may repeat a transaction hash.
Bucket = list[bytes]


class Encodable(Protocol):
    def encode(self) -> bytes: ...


Record = TypeVar("Record", bound=Encodable)


@dataclass
class RecordList(Generic[Record]):
    """Accounts (E2) or slots (V4). Mutate `records` only through `write_record`."""

    records: list[Record]
    _leaves: dict[int, bytes] = field(default_factory=dict, compare=False)

    def copy(self) -> "RecordList[Record]":
        return RecordList(self.records.copy(), self._leaves.copy())

    def write_record(self, index: int, record: Record) -> None:
        """Replace a record, or append it if `index` equals the record count."""
        if index == len(self.records):
            self.records.append(record)
        else:
            self.records[index] = record
        self._leaves.pop(index // RECORDS_PER_LEAF, None)

    def compute_root(self, tag: int) -> bytes:
        """E15: commit(tag, records, 8)."""
        leaves = []
        for leaf_index, start in enumerate(range(0, len(self.records), RECORDS_PER_LEAF)):
            if leaf_index not in self._leaves:
                group = self.records[start : start + RECORDS_PER_LEAF]
                self._leaves[leaf_index] = compute_leaf(record.encode() for record in group)
            leaves.append(self._leaves[leaf_index])
        return commit_leaves(tag, len(self.records), leaves)


@dataclass
class Window:
    """The buckets of a window (E3, V3, V32). Mutate `buckets` only through the methods."""

    buckets: dict[int, Bucket]
    _bucket_roots: dict[int, bytes] = field(default_factory=dict, compare=False)

    def __post_init__(self) -> None:
        self._hash_sets = {key: set(bucket) for key, bucket in self.buckets.items()}

    def copy(self) -> "Window":
        return Window({key: bucket.copy() for key, bucket in self.buckets.items()}, self._bucket_roots.copy())

    def contains_hash(self, key: int, digest: bytes) -> bool:
        return digest in self._hash_sets.get(key, ())

    def append_hash(self, key: int, digest: bytes) -> None:
        self.buckets.setdefault(key, []).append(digest)
        self._hash_sets.setdefault(key, set()).add(digest)
        self._bucket_roots.pop(key, None)

    def remove_bucket(self, key: int) -> None:
        """Remove the bucket for `key` if it exists."""
        self.buckets.pop(key, None)
        self._hash_sets.pop(key, None)
        self._bucket_roots.pop(key, None)

    def compute_root(self) -> bytes:
        """E16: window_root."""
        records = []
        for key in sorted(self.buckets):
            if key not in self._bucket_roots:
                self._bucket_roots[key] = commit_records(0x03, self.buckets[key], 256)
            records.append(encode_u64(key) + self._bucket_roots[key])
        return commit_records(0x04, records, 8)
