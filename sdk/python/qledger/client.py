"""The client: the public operations over a set of nodes."""

import os
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Self, TypeVar

from .actions import Action, Cancel
from .arguments import Reference, check_bytes, check_integer
from .chain import VerifiedChain, VerifiedHeader
from .cutoff import CutoffReader
from .errors import ApiError, VerificationError
from .groups import Group, build_group_bodies
from .headers import HeaderReader
from .hedging import DOWNLOAD
from .keys import SecretKey
from .nodes import NodeSet
from .outcomes import Outcome
from .payer import Keys, Payer, select_keys
from .payments import Payment, PaymentIndex
from .reader import Reader
from .records import Account, Receipt, StatementEntry
from .schema import Genesis, StatementPage
from .session import Session
from .state import ChainState
from .stream import BlockEnd, Cursor, iterate_receipts
from .submission import Submitter
from .transactions import MAX_LIFETIME, Order, Transaction, pack_units, sign_bulk, sign_transaction
from .transport import Node, create_http_client, normalize_urls

# In blocks. Well below MAX_LIFETIME, so that a lagging node still admits the transaction.
DEFAULT_LIFETIME = 600
# A request of this many transactions is below the 1 MiB that reverse proxies accept by default.
CHUNK_SIZE = 4096
MAX_CONCURRENT_CHUNKS = 16
STATEMENT_PAGE_SIZE = 10_000
# Bounds the proof requests that must complete within one timeout.
MAX_STATEMENT_PAGE_BLOCKS = 16

T = TypeVar("T")


def run_chunks(decide_chunk: Callable[[T], list[Outcome]], chunks: list[T]) -> list[Outcome]:
    if len(chunks) == 1:
        return decide_chunk(chunks[0])
    with ThreadPoolExecutor(MAX_CONCURRENT_CHUNKS) as pool:
        return [outcome for outcomes in pool.map(decide_chunk, chunks) for outcome in outcomes]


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
        self.cutoff = CutoffReader(self._session, self._reader, self.get_account, self._fetch_entries)
        self._index = PaymentIndex(self._session, self._reader)
        self._submitter = Submitter(self._session, self._reader, self._index, expiry_confirmation_count)
        self.chain_id = self._chain.chain_id
        self._payer = Payer(self.chain_id, self._index, self._submitter)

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

    def send_payment(self, key: SecretKey, payment: Payment) -> Outcome:
        """Safe to repeat: a retry returns the first receipt. After OutcomeUnknown, call it again or cancel."""
        return self.send_payments(key, [payment])[0]

    def send_payments(self, keys: Keys, payments: Iterable[Payment]) -> list[Outcome]:
        """Sign in bulks, with one key or a key by sender. The order of execution is not specified."""
        return self._decide_orders(keys, [payment.encode_order() for payment in payments], is_cancel=False)

    def cancel_payment(
        self, key: SecretKey, sender: int, reference: Reference, *, unused_through: int | None = None
    ) -> Outcome:
        """Decide a payment in doubt. Return Cancelled, or the result that it already has."""
        return self.send_payment(key, Payment(sender, reference, Cancel(), unused_through=unused_through))

    def cancel_transaction(self, key: SecretKey, transaction: Transaction) -> Outcome:
        """Like `cancel_payment`, for the payment of a signed transaction."""
        if (order := transaction.decode_order()) is None or transaction.chain_id != self.chain_id:
            raise ValueError("transaction is not a unique transaction of this chain, so it cannot be cancelled")
        return self._decide_orders(key, [order], is_cancel=True)[0]

    def _decide_orders(self, keys: Keys, orders: list[Order], *, is_cancel: bool) -> list[Outcome]:
        chunks = [orders[start : start + CHUNK_SIZE] for start in range(0, len(orders), CHUNK_SIZE)]
        return run_chunks(partial(self._payer.decide_chunk, select_keys(keys, orders), is_cancel), chunks)

    def find_payment(self, sender: int, reference: Reference, *, unused_through: int | None = None) -> Receipt | None:
        """Return the proved receipt that consumed `reference`, which may be a cancel's. None proves nothing."""
        order = Payment(sender, reference, Cancel(), unused_through=unused_through).encode_order()
        self.get_latest_header()
        return self._index.search_indexes([order]).get(order.id)

    def send_group(self, keys: Keys, group: Group) -> list[Outcome]:
        """Like `send_payment`, with one outcome for each leg."""
        return self._payer.send_group(keys, group)

    def prepare_group(self, group: Group) -> list[Transaction]:
        """Return the unsigned legs. Pass them through each sender's `Group.sign_legs` to `submit_transactions`."""
        orders, results = self._index.refresh_orders(group.list_orders())
        if results:
            raise ValueError(f"sender {min(results)[0]} has already used reference {min(results)[1].hex()}")
        public_keys = {sender: self.get_account(sender).public_key for sender in {order.id[0] for order in orders}}
        return [Transaction(self.chain_id, body + bytes(64)) for body in build_group_bodies(orders, public_keys)]

    def sign_transaction(
        self, key: SecretKey, sender: int, action: Action, *, reference: Reference | None = None, deadline_ms: int = 0
    ) -> Transaction:
        """Sign a unique transaction, or one of version 1 under rule version 1. Store it before submitting it."""
        return self._sign_actions(key, sender, [action], reference, deadline_ms)[0]

    def sign_transactions(self, key: SecretKey, sender: int, actions: Iterable[Action]) -> list[Transaction]:
        """Sign each action separately, with a random reference. `send_payments` signs in bulks."""
        return self._sign_actions(key, sender, actions, None, 0)

    def _sign_actions(
        self, key: SecretKey, sender: int, actions: Iterable[Action], reference: Reference | None, deadline_ms: int
    ) -> list[Transaction]:
        height = self._session.get_signing_height()
        if self._chain.get_max_lifetime() is None:
            sign = partial(sign_transaction, self.chain_id, key, sender, reference=reference, deadline_ms=deadline_ms)
            return [sign(action, height + DEFAULT_LIFETIME) for action in actions]
        orders = [
            Payment(
                sender, os.urandom(16) if reference is None else reference, action, deadline_ms=deadline_ms
            ).encode_order()
            for action in actions
        ]
        if reference is None and (lifetime := self._index.select_lifetime(height)):
            orders = [Order(order.id, order.action, deadline_ms, height, lifetime) for order in orders]
        else:
            orders, _ = self._index.refresh_orders(orders)
        return [sign_bulk(self.chain_id, key, [order.encode_body(key.public_key)])[0] for order in orders]

    def submit_transaction(self, transaction: Transaction) -> Outcome:
        """Send the same bytes, to further nodes if the result is late. Anything unproved gives OutcomeUnknown."""
        return self.submit_transactions([transaction])[0]

    def submit_transactions(self, transactions: Sequence[Transaction]) -> list[Outcome]:
        """Return one outcome per transaction, in order. The order of execution is not specified."""
        for index, transaction in enumerate(transactions):
            if transaction.chain_id != self.chain_id:
                actual, expected = transaction.chain_id.hex(), self.chain_id.hex()
                raise ValueError(f"transactions[{index}].chain_id is {actual}, expected {expected}")
        return run_chunks(self._submitter.submit_chunk, pack_units(transactions, CHUNK_SIZE))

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
