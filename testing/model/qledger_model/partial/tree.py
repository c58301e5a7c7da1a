"""Branches (X12), and an account list that holds only the leaves of a witness (X15)."""

import struct
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from hashlib import sha256

from ..commitments import compute_leaf, compute_merkle_root
from ..containers import Encodable
from ..protocol import check_payload_size, unpack_header
from ..records import ACCOUNT_LAYOUT, InvalidInputError, encode_u64, split_records
from ..version2.records import Account, encode_u32

LEAF_SIZE = 8
BRANCH_LEAVES = 8
BRANCH_SIZE = LEAF_SIZE * BRANCH_LEAVES
DIGEST_SIZE = 32
COUNT_LAYOUT = struct.Struct("<I")
ENTRY_LAYOUT = struct.Struct("<IB")


def count_groups(record_count: int, group_size: int) -> int:
    return -(-record_count // group_size)


def compute_subtree_root(accounts: Sequence[Encodable], first_leaf: int, leaf_count: int) -> bytes:
    records = [account.encode() for account in accounts[LEAF_SIZE * first_leaf : LEAF_SIZE * (first_leaf + leaf_count)]]
    return compute_merkle_root([compute_leaf(records[i : i + LEAF_SIZE]) for i in range(0, len(records), LEAF_SIZE)])


def compute_branch_root(accounts: Sequence[Encodable], branch: int) -> bytes:
    return compute_subtree_root(accounts, BRANCH_LEAVES * branch, BRANCH_LEAVES)


def list_proof_parts(
    first_leaf: int, leaf_count: int, total_leaf_count: int, is_selected: Callable[[int], bool]
) -> list[tuple[int, int, bool]]:
    """X15's `encode`, as (first leaf, leaf count, whether the part holds accounts instead of a digest)."""
    if first_leaf >= total_leaf_count:
        return []
    has_selected_leaf = any(map(is_selected, range(first_leaf, first_leaf + leaf_count)))
    if not has_selected_leaf or leaf_count == 1:
        return [(first_leaf, leaf_count, has_selected_leaf)]
    half = leaf_count // 2
    return [
        part
        for start in (first_leaf, first_leaf + half)
        for part in list_proof_parts(start, half, total_leaf_count, is_selected)
    ]


def encode_witness(accounts: Sequence[Encodable], account_ids: Iterable[int]) -> bytes:
    leaves = {account_id // LEAF_SIZE for account_id in account_ids}
    entries, proofs = [], []
    for branch in sorted({leaf // BRANCH_LEAVES for leaf in leaves}):
        first_leaf = BRANCH_LEAVES * branch
        entries.append(ENTRY_LAYOUT.pack(branch, sum(1 << j for j in range(BRANCH_LEAVES) if first_leaf + j in leaves)))
        total_leaf_count = count_groups(len(accounts), LEAF_SIZE)
        for start, count, is_leaf in list_proof_parts(first_leaf, BRANCH_LEAVES, total_leaf_count, leaves.__contains__):
            if is_leaf:
                proofs += [account.encode() for account in accounts[LEAF_SIZE * start : LEAF_SIZE * (start + 1)]]
            else:
                proofs.append(compute_subtree_root(accounts, start, count))
    return encode_u32(len(entries)) + b"".join(entries + proofs)


@dataclass
class PartialAccounts:
    """Replaces a state's `RecordList` of accounts, and also its plain list."""

    account_count: int
    branch_roots: list[bytes]
    leaves: dict[int, list[Account]] = field(default_factory=dict)
    # The digests of the witness, by (first leaf, leaf count).
    digests: dict[tuple[int, int], bytes] = field(default_factory=dict)

    @property
    def records(self) -> "PartialAccounts":
        return self

    def __len__(self) -> int:
        return self.account_count

    def __getitem__(self, account_id: int) -> Account:
        return self._get_leaf(account_id)[account_id % LEAF_SIZE]

    def _get_leaf(self, account_id: int) -> list[Account]:
        if account_id // LEAF_SIZE not in self.leaves:
            raise InvalidInputError(f"the witness lacks the leaf of account {account_id}")
        return self.leaves[account_id // LEAF_SIZE]

    def copy(self) -> "PartialAccounts":
        """The copy has no leaf, because each block brings its own witness."""
        return PartialAccounts(self.account_count, self._list_current_roots())

    def write_record(self, account_id: int, account: Account) -> None:
        if account_id < self.account_count:
            self._get_leaf(account_id)[account_id % LEAF_SIZE] = account
            return
        self._get_leaf(account_id - 1)
        self.leaves.setdefault(account_id // LEAF_SIZE, []).append(account)
        self.account_count += 1

    def _compute_digest(self, first_leaf: int, leaf_count: int) -> bytes:
        if (first_leaf, leaf_count) in self.digests:
            return self.digests[first_leaf, leaf_count]
        if leaf_count == 1:
            return compute_leaf(account.encode() for account in self.leaves[first_leaf])
        half = leaf_count // 2
        starts = [start for start in (first_leaf, first_leaf + half) if LEAF_SIZE * start < self.account_count]
        return compute_merkle_root([self._compute_digest(start, half) for start in starts])

    def _list_current_roots(self) -> list[bytes]:
        roots = dict(enumerate(self.branch_roots))
        for branch in sorted({leaf // BRANCH_LEAVES for leaf in self.leaves}):
            roots[branch] = self._compute_digest(BRANCH_LEAVES * branch, BRANCH_LEAVES)
        return list(roots.values())

    def compute_root(self, tag: int) -> bytes:
        """X12."""
        merkle_root = compute_merkle_root(self._list_current_roots())
        return sha256(bytes([tag]) + encode_u64(self.account_count) + merkle_root).digest()

    def load_witness(self, witness: bytes) -> None:
        """X15."""
        (entry_count,) = unpack_header(COUNT_LAYOUT, witness)
        offset = COUNT_LAYOUT.size + ENTRY_LAYOUT.size * entry_count
        check_payload_size(witness[:offset], offset)
        total_leaf_count, min_branch = count_groups(self.account_count, LEAF_SIZE), 0
        for branch, mask in ENTRY_LAYOUT.iter_unpack(witness[COUNT_LAYOUT.size : offset]):
            first_leaf = BRANCH_LEAVES * branch
            selected = {first_leaf + j for j in range(BRANCH_LEAVES) if mask >> j & 1}
            if branch < min_branch or not selected or max(selected) >= total_leaf_count:
                raise InvalidInputError(f"the witness's entry for branch {branch} with mask {mask} is invalid")
            min_branch = branch + 1
            for start, count, is_leaf in list_proof_parts(
                first_leaf, BRANCH_LEAVES, total_leaf_count, selected.__contains__
            ):
                record_count = min(LEAF_SIZE, self.account_count - LEAF_SIZE * start)
                size = ACCOUNT_LAYOUT.size * record_count if is_leaf else DIGEST_SIZE
                part, offset = witness[offset : offset + size], offset + size
                check_payload_size(part, size)
                if is_leaf:
                    self.leaves[start] = list(map(Account.decode, split_records(part, ACCOUNT_LAYOUT.size)))
                else:
                    self.digests[start, count] = part
            if self._compute_digest(first_leaf, BRANCH_LEAVES) != self.branch_roots[branch]:
                raise InvalidInputError(f"the proof of branch {branch} does not give its root")
        check_payload_size(witness, offset)
