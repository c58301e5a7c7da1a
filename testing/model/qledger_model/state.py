"""The state (E1 to E3) and its root (E16)."""

from dataclasses import dataclass, field
from hashlib import sha256

from .commitments import commit_leaves, commit_records, compute_leaf
from .records import Account, encode_u64

ACCOUNTS_PER_LEAF = 8

# An insertion-ordered set of transaction hashes.
Bucket = dict[bytes, None]


@dataclass
class State:
    """Mutate `accounts` and `window` only through the methods, which invalidate the cached digests."""

    height: int
    accounts: list[Account]
    window: dict[int, Bucket] = field(default_factory=dict)
    _account_leaves: dict[int, bytes] = field(default_factory=dict, compare=False, repr=False)
    _bucket_roots: dict[int, bytes] = field(default_factory=dict, compare=False, repr=False)

    def copy(self) -> "State":
        window = {expiry: bucket.copy() for expiry, bucket in self.window.items()}
        return State(self.height, self.accounts.copy(), window, self._account_leaves.copy(), self._bucket_roots.copy())

    def write_account(self, account_id: int, account: Account) -> None:
        """Replace an account, or append it if `account_id` equals the account count."""
        if account_id == len(self.accounts):
            self.accounts.append(account)
        else:
            self.accounts[account_id] = account
        self._account_leaves.pop(account_id // ACCOUNTS_PER_LEAF, None)

    def contains_hash(self, expiry: int, transaction_hash: bytes) -> bool:
        return transaction_hash in self.window.get(expiry, ())

    def append_hash(self, expiry: int, transaction_hash: bytes) -> None:
        self.window.setdefault(expiry, {})[transaction_hash] = None
        self._bucket_roots.pop(expiry, None)

    def remove_bucket(self, expiry: int) -> None:
        """Remove the bucket for `expiry` if it exists."""
        self.window.pop(expiry, None)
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
                self._bucket_roots[expiry] = commit_records(0x03, list(self.window[expiry]), 256)
            records.append(encode_u64(expiry) + self._bucket_roots[expiry])
        return commit_records(0x04, records, 8)
