"""Proves from a sender's statement which of its references have settled."""

import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass, field, replace

from .accounts import AccountReader
from .cutoff import CutoffReader
from .errors import UnavailableError
from .records import Account, Receipt
from .transactions import Order, Transaction

# A reference takes about 130 bytes.
MAX_REFERENCES = 1 << 20
MAX_SENDERS = 1 << 16


@dataclass(slots=True)
class SenderIndex:
    """The entries after `after_height`, up to `entry_count`. `after_height` is None until the first read."""

    after_height: int | None = None
    entry_count: int = 0
    # The first entry with each reference.
    settlements: dict[bytes, int] = field(default_factory=dict)
    cancels: dict[bytes, int] = field(default_factory=dict)
    lock: threading.Lock = field(default_factory=threading.Lock)


class StatementIndex:
    """Keeps what it has read, so a later lookup reads only new entries, also after a timeout."""

    def __init__(self, accounts: AccountReader, cutoff: CutoffReader) -> None:
        self._accounts, self._cutoff = accounts, cutoff
        self._indexes: dict[int, SenderIndex] = {}
        self._reference_count = 0

    def find_receipts(self, sender: int, orders: Sequence[Order], lookup_ended: threading.Event) -> list[Receipt]:
        """Return the settled receipts of `orders`, after their `unused_through` and up to the verified height."""
        if not isinstance(account := self._accounts.find_account(sender), Account):
            return []
        if self._reference_count > MAX_REFERENCES or len(self._indexes) > MAX_SENDERS:
            self._indexes, self._reference_count = {}, 0
        index = self._indexes.setdefault(sender, SenderIndex())
        with index.lock:
            after_height = min(account.height, *(order.unused_through or 0 for order in orders))
            self._extend_index(index, account, after_height, lookup_ended)
            numbers = [index.settlements.get(order.id[1]) or index.cancels.get(order.id[1]) for order in orders]
        return [
            next(self._accounts.iterate_entries(replace(account, entry_count=number), number - 1)).receipt
            for number in filter(None, numbers)
        ]

    def find_transactions(self, sender: int, transactions: Sequence[Transaction]) -> dict[bytes, Receipt]:
        """Return the settled receipts of `transactions`, by id. In version 1 a reference may be zero or repeated."""
        if not isinstance(account := self._accounts.find_account(sender), Account):
            return {}
        after_height = min(transaction.list_heights().start for transaction in transactions) - 1
        ids = {transaction.id for transaction in transactions}
        entries = self._accounts.iterate_entries(account, self._count_entries(sender, after_height))
        return {entry.receipt.id: entry.receipt for entry in entries if entry.receipt.id in ids}

    def find_release(self, hold: Receipt) -> Receipt | None:
        deadline = time.monotonic() + self._accounts.session.timeout_s
        for entry in self._accounts.iterate_entries(self._accounts.get_account(hold.sender), hold.sender_entry_count):
            if entry.receipt.is_release_of(hold):
                return entry.receipt
            if time.monotonic() > deadline:
                raise UnavailableError(f"the statement of account {hold.sender} is incomplete at the timeout")
        return None

    def _count_entries(self, account: int, height: int) -> int:
        return self._cutoff.get_balance(account, height).entry_count if height else 0

    def _extend_index(
        self, index: SenderIndex, account: Account, after_height: int, lookup_ended: threading.Event
    ) -> None:
        def check_limits() -> None:
            if lookup_ended.is_set():
                raise UnavailableError("the lookup has ended")
            if len(index.settlements) + len(index.cancels) > MAX_REFERENCES:
                raise UnavailableError(f"the statement has over {MAX_REFERENCES} references")

        check_limits()
        if index.after_height is None or after_height < index.after_height:
            entry_count = self._count_entries(account.id, after_height)
            index.after_height, index.entry_count, index.settlements, index.cancels = after_height, entry_count, {}, {}
        for entry in self._accounts.iterate_entries(account, index.entry_count):
            if (receipt := entry.receipt).sender == account.id and receipt.is_payment_result():
                entry_numbers = index.cancels if receipt.kind == "cancel" else index.settlements
                entry_numbers.setdefault(receipt.reference, entry.entry)
                self._reference_count += 1
            index.entry_count = entry.entry
            check_limits()
