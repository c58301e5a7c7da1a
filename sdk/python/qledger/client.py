"""The client: the public operations over a set of nodes."""

import time
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Self, TypeVar

from .chain import VerifiedChain, VerifiedHeader
from .errors import VerificationError
from .keys import SecretKey
from .outcomes import Outcome
from .reader import Reader
from .records import Account, Receipt, StatementEntry
from .schema import Genesis, StatementPage
from .stream import BlockEnd, Cursor, Subscription
from .submission import Submitter, Tracker
from .transactions import MAX_LIFETIME, Action, Transaction, check_bytes, check_integer, sign_transaction
from .transport import Node, NodeSet

# In blocks. Well below MAX_LIFETIME, so that a lagging node still admits the transaction.
DEFAULT_LIFETIME = 600
CHUNK_SIZE = 8192
MAX_CONCURRENT_CHUNKS = 8
STATEMENT_PAGE_SIZE = 10_000
# Bounds the proof requests that must complete within one timeout.
MAX_STATEMENT_PAGE_BLOCKS = 16
MAX_STREAM_ACCOUNTS = 1024

T = TypeVar("T")


class Client:
    """A thread-safe client that verifies responses against `genesis` and fails over between `urls`.

    `timeout_s` applies to each call, chunk, statement page or streamed block, and `request_timeout_s` to each request.
    Pass the last `verified_height` of an earlier process as `min_height` to stay monotonic across restarts.
    `expired` is proved from the receipts of up to 1,024 blocks, with `timeout_s` for each block. If
    `expiry_confirmation_count` is set, that many nodes' reports replace the proof, even if they all lie.
    """

    def __init__(
        self,
        genesis: Genesis,
        urls: Sequence[str],
        *,
        token: str | None = None,
        ca_certificate: str | Path | None = None,
        timeout_s: float = 30.0,
        request_timeout_s: float = 10.0,
        min_height: int = 0,
        expiry_confirmation_count: int | None = None,
    ) -> None:
        if not (timeout_s > 0 and request_timeout_s > 0):
            raise ValueError(f"timeout_s is {timeout_s} and request_timeout_s is {request_timeout_s}, expected above 0")
        if expiry_confirmation_count is not None and expiry_confirmation_count < 2:
            raise ValueError(f"expiry_confirmation_count is {expiry_confirmation_count}, expected None or at least 2")
        self._chain = VerifiedChain(genesis, check_integer("min_height", min_height, 63))
        self._reader = Reader(self._chain)
        self._nodes = NodeSet(urls, token, ca_certificate, request_timeout_s)
        self._submitter = Submitter(self._nodes, self._reader, expiry_confirmation_count)
        self._timeout_s = timeout_s
        self.chain_id = self._chain.chain_id

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._nodes.http.close()

    @property
    def verified_height(self) -> int:
        """The highest height verified so far. No later call reads state from below it."""
        return self._chain.height

    def _run_with_failover(self, attempt: Callable[[Node], T]) -> T:
        return self._nodes.run_with_failover(time.monotonic() + self._timeout_s, attempt)

    def get_latest_header(self) -> VerifiedHeader:
        return self._run_with_failover(self._reader.fetch_latest_header)

    def get_account(self, account: int) -> Account:
        """Raise ApiError with code `not_found` if every node denies the account. Absence is not proved."""
        check_integer("account", account, 32)
        return self._run_with_failover(partial(self._reader.fetch_account, account=account))

    def compute_expiry_height(self, lifetime: int = DEFAULT_LIFETIME) -> int:
        """Return the height `lifetime` blocks after the latest one."""
        if not 1 <= lifetime <= MAX_LIFETIME:
            raise ValueError(f"lifetime is {lifetime}, expected 1 to {MAX_LIFETIME}")
        return self.get_latest_header().height + lifetime

    def sign_transaction(
        self, key: SecretKey, sender: int, action: Action, *, reference: bytes | None = None, deadline_ms: int = 0
    ) -> Transaction:
        """Sign with the default lifetime. Store the result before submitting it."""
        expiry_height = self.compute_expiry_height()
        return sign_transaction(
            self.chain_id, key, sender, action, expiry_height, reference=reference, deadline_ms=deadline_ms
        )

    def sign_transactions(self, key: SecretKey, sender: int, actions: Iterable[Action]) -> list[Transaction]:
        """Sign each action with a random reference and one shared expiry height."""
        expiry_height = self.compute_expiry_height()
        return [sign_transaction(self.chain_id, key, sender, action, expiry_height) for action in actions]

    def submit_transaction(self, transaction: Transaction) -> Outcome:
        """Send the same bytes to one node after another until a terminal result. A timeout gives OutcomeUnknown."""
        return self.submit_transactions([transaction])[0]

    def submit_transactions(self, transactions: Sequence[Transaction]) -> list[Outcome]:
        """Return one outcome per transaction, in order. The order of execution is not specified."""
        for index, transaction in enumerate(transactions):
            if transaction.chain_id != self.chain_id:
                actual, expected = transaction.chain_id.hex(), self.chain_id.hex()
                raise ValueError(f"transactions[{index}].chain_id is {actual}, expected {expected}")

        def submit_chunk(start: int) -> list[Outcome]:
            trackers = [Tracker(item.id, item) for item in transactions[start : start + CHUNK_SIZE]]
            return self._submitter.resolve_outcomes(trackers, self._timeout_s)

        starts = range(0, len(transactions), CHUNK_SIZE)
        if len(starts) == 1:
            return submit_chunk(0)
        with ThreadPoolExecutor(MAX_CONCURRENT_CHUNKS) as pool:
            return [outcome for outcomes in pool.map(submit_chunk, starts) for outcome in outcomes]

    def wait_for_outcome(self, transaction_id: bytes) -> Outcome:
        """Look a transaction up, without sending it, until it has a terminal result or the timeout passes."""
        tracker = Tracker(check_bytes("transaction_id", transaction_id, 32), None)
        return self._submitter.resolve_outcomes([tracker], self._timeout_s)[0]

    def iterate_statement(self, account: int, after_entry: int = 0) -> Iterator[StatementEntry]:
        """Yield every entry after `after_entry`, proved and without a gap, up to the account's proved entry count."""
        check_integer("after_entry", after_entry, 64)
        state = self.get_account(account)
        page_size = STATEMENT_PAGE_SIZE
        while after_entry < state.entry_count:
            limit = min(page_size, state.entry_count - after_entry)
            entries = self._run_with_failover(partial(self._fetch_entries, state, after_entry, limit))
            yield from entries
            after_entry += len(entries)
            page_size = min(2 * len(entries), STATEMENT_PAGE_SIZE)

    def _fetch_entries(self, account: Account, after_entry: int, limit: int, node: Node) -> list[StatementEntry]:
        query = {"after_entry": after_entry, "limit": limit, "min_height": account.height}
        positions = node.fetch_json(f"accounts/{account.id}/statement", query, StatementPage).entries[:limit]
        if not positions:
            raise VerificationError(f"the statement ends at entry {after_entry}, expected {account.entry_count}")
        heights = sorted({position.height for position in positions})[:MAX_STATEMENT_PAGE_BLOCKS]
        receipts = self._reader.fetch_receipts(node, [item for item in positions if item.height <= heights[-1]])
        entries = [StatementEntry.from_receipt(account.id, receipt) for receipt in receipts]
        accounts = frozenset([account.id])
        for number, entry in enumerate(entries, after_entry + 1):
            # A rejected receipt has entry count 0, so it fails this check too.
            if entry.entry != number or not entry.receipt.involves_accounts(accounts):
                raise VerificationError(
                    f"receipt {entry.receipt.id.hex()} is not entry {number} of account {account.id}"
                )
        return entries

    def stream_receipts(
        self, accounts: Iterable[int] = (), cursor: Cursor | None = None, *, verify_completeness: bool = False
    ) -> Generator[Receipt | BlockEnd, None, None]:
        """Yield the proved receipts of `accounts` (all, if empty) from `cursor` (by default the next block).

        A node cannot invent, reorder or repeat a receipt. With an account filter it can omit one, unless
        `verify_completeness` is set, which downloads every block's receipts. UnavailableError is raised if no block
        arrives within the timeout, as in a halt; call again with the last cursor.
        """
        selected = frozenset(check_integer("account", account, 32) for account in accounts)
        if len(selected) > MAX_STREAM_ACCOUNTS:
            raise ValueError(f"accounts has {len(selected)} ids, expected at most {MAX_STREAM_ACCOUNTS}")
        height, index = cursor or Cursor(self.get_latest_header().height + 1)
        start = Cursor(check_integer("cursor.height", height, 63), check_integer("cursor.receipt_index", index, 32))
        subscription = Subscription(self._nodes, self._reader, selected, max(start, Cursor(1)), verify_completeness)
        return subscription.iterate_receipts(self._timeout_s)
