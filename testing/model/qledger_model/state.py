"""The state (E1 to E3) and its root (E16)."""

import copy
from dataclasses import dataclass, field
from hashlib import sha256
from typing import Generic, Self

from .containers import Bucket, Record, RecordList, Window
from .records import Account, encode_u64


@dataclass
class BaseState(Generic[Record]):
    """The parts that all rule versions have. Mutate `accounts` and `window` only through the methods."""

    height: int
    accounts: list[Record]
    window: dict[int, Bucket] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self._accounts = RecordList(self.accounts)
        self._window = Window(self.window)

    def copy(self) -> Self:
        duplicate = copy.copy(self)
        duplicate._accounts, duplicate._window = self._accounts.copy(), self._window.copy()
        duplicate.accounts, duplicate.window = duplicate._accounts.records, duplicate._window.buckets
        return duplicate

    def write_account(self, account_id: int, account: Record) -> None:
        """Replace an account, or append it if `account_id` equals the account count."""
        self._accounts.write_record(account_id, account)

    def contains_hash(self, expiry: int, transaction_hash: bytes) -> bool:
        return self._window.contains_hash(expiry, transaction_hash)

    def append_hash(self, expiry: int, transaction_hash: bytes) -> None:
        self._window.append_hash(expiry, transaction_hash)

    def remove_bucket(self, expiry: int) -> None:
        """Remove the bucket for `expiry` if it exists."""
        self._window.remove_bucket(expiry)

    def compute_accounts_root(self) -> bytes:
        """E16."""
        return self._accounts.compute_root(0x02)


class State(BaseState[Account]):
    """A state of rule version 1."""

    def compute_root(self) -> bytes:
        """E16: state_root."""
        roots = self.compute_accounts_root() + self._window.compute_root()
        return sha256(b"\x05" + encode_u64(self.height) + roots).digest()
