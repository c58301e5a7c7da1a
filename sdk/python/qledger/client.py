"""The client: the public operations over a set of nodes."""

from collections.abc import Generator, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Self

from .chain import VerifiedChain, VerifiedHeader
from .errors import ApiError, VerificationError
from .headers import HeaderReader
from .hedging import DOWNLOAD
from .keys import SecretKey
from .nodes import NodeSet
from .outcomes import Outcome
from .reader import Reader
from .records import Account, Receipt, StatementEntry
from .schema import Genesis, StatementPage
from .session import Session
from .state import ChainState
from .stream import BlockEnd, Cursor, iterate_receipts
from .submission import Submitter
from .transactions import MAX_LIFETIME, Action, Transaction, check_bytes, check_integer, sign_transaction
from .transport import Node, create_http_client, normalize_urls

# In blocks. Well below MAX_LIFETIME, so that a lagging node still admits the transaction.
DEFAULT_LIFETIME = 600
# A request of this many transactions is below the 1 MiB that reverse proxies accept by default.
CHUNK_SIZE = 4096
MAX_CONCURRENT_CHUNKS = 16
STATEMENT_PAGE_SIZE = 10_000
# Bounds the proof requests that must complete within one timeout.
MAX_STATEMENT_PAGE_BLOCKS = 16


class Client:
    """A thread-safe client that verifies responses against `genesis` and fails over between `urls`.

    `timeout_s` applies to each call, chunk, statement page or streamed block, and `request_timeout_s` to each request.
    The newest verified header is kept in `state_directory`, by default `$XDG_STATE_HOME/qledger`, so no later process
    reads an older state. `min_height` carries a height over from another machine. `trusted_header` is a block that the
    nodes' history must contain, as `qledger header` prints it.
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
        state_directory: str | Path | None = None,
        min_height: int = 0,
        trusted_header: str | None = None,
        expiry_confirmation_count: int | None = None,
    ) -> None:
        if not (timeout_s > 0 and request_timeout_s > 0):
            raise ValueError(f"timeout_s is {timeout_s} and request_timeout_s is {request_timeout_s}, expected above 0")
        if expiry_confirmation_count is not None and expiry_confirmation_count < 2:
            raise ValueError(f"expiry_confirmation_count is {expiry_confirmation_count}, expected None or at least 2")
        check_integer("min_height", min_height, 63)
        urls = normalize_urls(urls, token is not None)
        self._chain = VerifiedChain(genesis)
        state = ChainState(self._chain, state_directory)
        http = create_http_client(urls, token, ca_certificate)
        self._nodes = NodeSet(genesis, urls, http, request_timeout_s, state.directory)
        self._session = Session(HeaderReader(self._chain, self._nodes), state, timeout_s, min_height, trusted_header)
        self._reader = Reader(self._session)
        self._submitter = Submitter(self._session, self._reader, expiry_confirmation_count)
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
        return self._session.get_verified_height()

    def get_latest_header(self) -> VerifiedHeader:
        if not self._session.prepare_call():
            self._session.read_highest(self._session.headers.fetch_latest_header, lambda header: header.height)
        head = self._chain.head
        self._session.state.save_head()
        return head

    def get_account(self, account: int) -> Account:
        """Raise ApiError with code `not_found` if a proof shows that the account does not exist."""
        fetch_account = partial(self._reader.fetch_account, account=check_integer("account", account, 32))
        answer = self._session.read_highest(fetch_account, lambda answer: answer.height)
        if isinstance(answer, Account):
            return answer
        evidence = f"the ledger has {answer.account_count} accounts, verified at height {answer.height}"
        raise ApiError(404, "not_found", f"account {account} does not exist: {evidence}")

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
        """Send the same bytes, to further nodes if the result is late. Anything unproved gives OutcomeUnknown."""
        return self.submit_transactions([transaction])[0]

    def submit_transactions(self, transactions: Sequence[Transaction]) -> list[Outcome]:
        """Return one outcome per transaction, in order. The order of execution is not specified."""
        for index, transaction in enumerate(transactions):
            if transaction.chain_id != self.chain_id:
                actual, expected = transaction.chain_id.hex(), self.chain_id.hex()
                raise ValueError(f"transactions[{index}].chain_id is {actual}, expected {expected}")
        chunks = [transactions[start : start + CHUNK_SIZE] for start in range(0, len(transactions), CHUNK_SIZE)]
        if len(chunks) == 1:
            return self._submitter.submit_chunk(transactions)
        with ThreadPoolExecutor(MAX_CONCURRENT_CHUNKS) as pool:
            return [outcome for outcomes in pool.map(self._submitter.submit_chunk, chunks) for outcome in outcomes]

    def wait_for_outcome(self, transaction_id: bytes) -> Outcome:
        """Wait for a transaction's receipt without sending it.

        An id without a receipt may be mistyped, so it gives OutcomeUnknown. Only a submission gives Expired.
        """
        return self._submitter.wait_for_outcome(check_bytes("transaction_id", transaction_id, 32))

    def iterate_statement(self, account: int, after_entry: int = 0) -> Iterator[StatementEntry]:
        """Yield every entry after `after_entry`, proved and without a gap, up to the account's proved entry count."""
        check_integer("after_entry", after_entry, 64)
        state = self.get_account(account)
        page_size = STATEMENT_PAGE_SIZE
        while after_entry < state.entry_count:
            limit = min(page_size, state.entry_count - after_entry)
            entries = self._session.run_call(DOWNLOAD, partial(self._fetch_entries, state, after_entry, limit))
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
        self, accounts: Iterable[int] = (), cursor: Cursor | None = None, *, verify_completeness: bool = True
    ) -> Generator[Receipt | BlockEnd, None, None]:
        """Yield the proved receipts of `accounts` (all, if empty) from `cursor` (by default the next block).

        None is omitted or repeated, whatever `verify_completeness` is: the client downloads every block's receipts,
        104 bytes each. UnavailableError is raised if no block arrives within the timeout, as in a halt; call again
        with the last cursor.
        """
        selected = frozenset(check_integer("account", account, 32) for account in accounts)
        height, index = cursor or Cursor(self.get_latest_header().height + 1)
        start = Cursor(check_integer("cursor.height", height, 63), check_integer("cursor.receipt_index", index, 32))
        return iterate_receipts(self._reader, selected, max(start, Cursor(1)))
