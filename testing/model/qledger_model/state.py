"""The state (E1 to E3) and its root (E16)."""

from dataclasses import dataclass, field
from hashlib import sha256

from .commitments import commit_leaves, commit_records, compute_leaf
from .records import Account, encode_u64

ACCOUNTS_PER_LEAF = 8

# Transaction hashes in list order. A write set (E17) or a checkpoint (E18) may repeat one.
Bucket = list[bytes]


@dataclass
class State:
    """Mutate `accounts` and `window` only through the methods, which maintain the hash sets and cached digests."""

    height: int
    accounts: list[Account]
    window: dict[int, Bucket] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self._hash_sets = {expiry: set(bucket) for expiry, bucket in self.window.items()}
        self._account_leaves: dict[int, bytes] = {}
        self._bucket_roots: dict[int, bytes] = {}

    def copy(self) -> "State":
        window = {expiry: bucket.copy() for expiry, bucket in self.window.items()}
        duplicate = State(self.height, self.accounts.copy(), window)
        duplicate._account_leaves = self._account_leaves.copy()
        duplicate._bucket_roots = self._bucket_roots.copy()
        return duplicate

    def write_account(self, account_id: int, account: Account) -> None:
        """Replace an account, or append it if `account_id` equals the account count."""
        if account_id == len(self.accounts):
            self.accounts.append(account)
        else:
            self.accounts[account_id] = account
        self._account_leaves.pop(account_id // ACCOUNTS_PER_LEAF, None)

    def contains_hash(self, expiry: int, transaction_hash: bytes) -> bool:
        return transaction_hash in self._hash_sets.get(expiry, ())

    def append_hash(self, expiry: int, transaction_hash: bytes) -> None:
        self.window.setdefault(expiry, []).append(transaction_hash)
        self._hash_sets.setdefault(expiry, set()).add(transaction_hash)
        self._bucket_roots.pop(expiry, None)

    def remove_bucket(self, expiry: int) -> None:
        """Remove the bucket for `expiry` if it exists."""
        self.window.pop(expiry, None)
        self._hash_sets.pop(expiry, None)
        self._bucket_roots.pop(expiry, None)

    def compute_root(self) -> bytes:
        """E16: state_root."""
        roots = self._compute_accounts_root() + self._compute_window_root()
        return sha256(b"\x05" + encode_u64(self.height) + roots).digest()

    def _compute_accounts_root(self) -> bytes:
        leaves = []
        for leaf_index, start in enumerate(range(0, len(self.accounts), ACCOUNTS_PER_LEAF)):
            if leaf_index not in self._account_leaves:
                group = self.accounts[start : start + ACCOUNTS_PER_LEAF]
                self._account_leaves[leaf_index] = compute_leaf(account.encode() for account in group)
            leaves.append(self._account_leaves[leaf_index])
        return commit_leaves(0x02, len(self.accounts), leaves)

    def _compute_window_root(self) -> bytes:
        records = []
        for expiry in sorted(self.window):
            if expiry not in self._bucket_roots:
                self._bucket_roots[expiry] = commit_records(0x03, self.window[expiry], 256)
            records.append(encode_u64(expiry) + self._bucket_roots[expiry])
        return commit_records(0x04, records, 8)
