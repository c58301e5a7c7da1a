"""The client: the public operations over a set of nodes."""

import os
import threading
from collections.abc import Callable, Generator, Iterable, Iterator, Sequence
from dataclasses import replace
from functools import partial, wraps
from pathlib import Path
from typing import Concatenate, ParamSpec, Self, TypeVar

from .actions import Action, Cancel, Post, Void, encode_action
from .arguments import Reference, Timestamp, check_bytes, check_integer
from .chain import VerifiedHeader
from .coalescing import OWN_THREAD, Steps
from .components import Components, Settings
from .cutoff import CutoffReader
from .deadlines import MAX_LIMITED_PAYMENTS, run_with_timeout
from .errors import QledgerError
from .groups import Group, build_group_bodies
from .keys import SecretKey
from .outcomes import Decided, Outcome, Settled, build_unknown, decide_outcome
from .payer import Keys, select_keys
from .payments import Payment
from .records import Account, Receipt, StatementEntry
from .resolver import INVALID_SIGNATURE
from .schema import Genesis
from .state import get_default_directory
from .stream import BlockEnd, Cursor, iterate_receipts
from .transactions import MAX_LIFETIME, Order, Transaction, draw_reference, pack_lists, sign_bulk, split_units
from .transport import normalize_urls
from .views import PaymentView

# In blocks. Well below MAX_LIFETIME, so that a lagging node still admits the transaction.
DEFAULT_LIFETIME = 600
# A request of this many transactions is below the 1 MiB that reverse proxies accept by default.
CHUNK_SIZE = 4096
# The `unused_through` of a random reference. It is lowered to the verified height.
MAX_HEIGHT = (1 << 63) - 1
# Longer waits overflow the interpreter's timers.
MAX_TIMEOUT_S = int(threading.TIMEOUT_MAX)

P = ParamSpec("P")
T = TypeVar("T")


def limit_call(method: Callable[Concatenate["Client", P], T]) -> Callable[Concatenate["Client", P], T]:
    @wraps(method)
    def run_method(client: "Client", /, *arguments: P.args, **options: P.kwargs) -> T:
        return run_with_timeout(client._settings.timeout_s, method, client, *arguments, **options)

    return run_method


class Client:
    """A thread-safe client that verifies responses against `genesis` and fails over between `urls`.

    `timeout_s` applies to each call, statement page or streamed block, and to each step of a batch of over 16
    payments. A call's last steps may take 2 s more. `request_timeout_s` applies to each request.
    The newest verified header is kept in `state_directory`, by default `$XDG_STATE_HOME/qledger`, so no later process
    reads an older state. `min_height` carries a height over from another machine. `trusted_header` is a block that the
    nodes' history must contain, as `qledger header` prints it.
    After `fork`, the child opens its own connections on its first call.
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
    ) -> None:
        if not (0 < timeout_s <= MAX_TIMEOUT_S and 0 < request_timeout_s):
            raise ValueError(
                f"timeout_s is {timeout_s} and request_timeout_s is {request_timeout_s}, expected above 0, and "
                f"timeout_s at most {MAX_TIMEOUT_S}"
            )
        self._settings = Settings(
            genesis,
            normalize_urls(urls, token is not None),
            token,
            None if ca_certificate is None else Path(ca_certificate).absolute(),
            timeout_s,
            request_timeout_s,
            Path(state_directory or get_default_directory()).absolute(),
            check_integer("min_height", min_height, 63),
            trusted_header,
        )
        self._process_components = Components(self._settings)
        self.chain_id = self._components.chain.chain_id

    @property
    def _components(self) -> Components:
        """A forked child lacks the parent's threads, shares its connections, and may inherit a lock that is held."""
        if (components := self._process_components).process_id != os.getpid():
            settings = replace(self._settings, min_height=components.session.get_verified_height())
            with components.session.state.guard_conflicts():
                components = self._process_components = Components(settings)
        return components

    @property
    def cutoff(self) -> CutoffReader:
        return self._components.cutoff

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        if self._process_components.process_id == os.getpid():
            self._components.nodes.http.close()

    @property
    def verified_height(self) -> int:
        """The highest height verified so far. No later call reads state from below it."""
        return self._components.session.get_verified_height()

    @limit_call
    def get_latest_header(self) -> VerifiedHeader:
        session = self._components.session
        if not session.prepare_call():
            session.read_highest(session.headers.fetch_latest_header, lambda header: header.height)
        head = session.chain.head
        session.state.save_head()
        return head

    def get_account(self, account: int) -> Account:
        """Raise ApiError with code `not_found` if a proof shows that the account does not exist."""
        return self._components.accounts.get_account(account)

    def compute_expiry_height(self, lifetime: int = DEFAULT_LIFETIME) -> int:
        """Return the height `lifetime` blocks after the latest one."""
        if not 1 <= lifetime <= MAX_LIFETIME:
            raise ValueError(f"lifetime is {lifetime}, expected 1 to {MAX_LIFETIME}")
        return self.get_latest_header().height + lifetime

    @limit_call
    def send_payment(self, key: SecretKey, payment: Payment) -> Outcome:
        """Safe to repeat: a retry returns the first receipt. After OutcomeUnknown, call it again or cancel."""
        order = payment.encode_order()
        key = key if isinstance(key, SecretKey) else select_keys(key, [order])[payment.sender]
        return self._components.single_payer.send_payment(key, order)

    def send_payments(self, keys: Keys, payments: Iterable[Payment]) -> list[Outcome]:
        """Sign in bulks, with one key or a key by sender. The order of execution is not specified."""
        orders = [payment.encode_order() for payment in payments]
        return self._limit_batch(len(orders), partial(self._decide_orders, keys, orders, is_cancel=False))

    def _limit_batch(self, payment_count: int, run_batch: Callable[[], T]) -> T:
        is_limited = payment_count <= MAX_LIMITED_PAYMENTS
        return run_with_timeout(self._settings.timeout_s, run_batch) if is_limited else run_batch()

    def cancel_payment(
        self,
        key: SecretKey,
        sender: int,
        reference: Reference,
        *,
        created_at: Timestamp | None = None,
        unused_through: int | None = None,
    ) -> Outcome:
        """Decide a payment in doubt. Return Cancelled, or the result that it already has.

        `created_at` and `unused_through` are those of that payment.
        """
        cancel = Payment(sender, reference, Cancel(), created_at=created_at, unused_through=unused_through)
        return self.send_payment(key, cancel)

    @limit_call
    def cancel_transaction(self, key: SecretKey, transaction: Transaction) -> Outcome:
        """Like `cancel_payment`, for the payment of a signed transaction."""
        self._check_chain_ids([transaction])
        if not transaction.is_unique():
            raise ValueError("transaction is not a unique transaction, so it cannot be cancelled")
        if not transaction.has_valid_signature():
            return INVALID_SIGNATURE
        order = transaction.decode_order()
        # `sign_transaction` returns such bytes for a reference with a result, which may be a body of version 1.
        if order.lifetime == 1 and transaction.list_heights()[-1] <= self.get_latest_header().height:
            if isinstance(outcome := self.submit_transaction(transaction), Decided):
                return outcome
        return self._decide_orders(key, [order], is_cancel=True)[0]

    def _check_chain_ids(self, transactions: Sequence[Transaction]) -> None:
        for index, transaction in enumerate(transactions):
            if transaction.chain_id != self.chain_id:
                actual, expected = transaction.chain_id.hex(), self.chain_id.hex()
                raise ValueError(f"transactions[{index}].chain_id is {actual}, expected {expected}")

    def _decide_orders(self, keys: Keys, orders: list[Order], *, is_cancel: bool) -> list[Outcome]:
        chunks = [orders[start : start + CHUNK_SIZE] for start in range(0, len(orders), CHUNK_SIZE)]
        decide_chunk = partial(self._components.payer.decide_chunk, select_keys(keys, orders), is_cancel)
        try:
            # A ValueError must precede the submission of every chunk.
            self._components.session.run_steps(self._components.references.require_freeze_mask(orders))
        except QledgerError as error:
            return [build_unknown(error)] * len(orders)
        return self._run_chunks(decide_chunk, chunks)

    def _run_chunks(self, decide_chunk: Callable[[T], Steps[list[Outcome]]], chunks: list[T]) -> list[Outcome]:
        session = self._components.session
        outcome_lists = session.nodes.workers.map_concurrently(
            lambda chunk: session.run_steps(decide_chunk(chunk)), chunks
        )
        return [outcome for outcomes in outcome_lists for outcome in outcomes]

    @limit_call
    def find_payment(
        self,
        sender: int,
        reference: Reference,
        *,
        created_at: Timestamp | None = None,
        unused_through: int | None = None,
    ) -> Receipt | None:
        """Return the proved receipt that consumed `reference`, which may be a cancel's.

        None has the evidence on which the client would sign. Without that evidence, raise UnavailableError.
        """
        order = Payment(
            sender, reference, Cancel(), created_at=created_at, unused_through=unused_through
        ).encode_order()
        self.get_latest_header()
        components = self._components
        orders = components.session.run_steps(components.references.resolve_heights([order]))
        report = components.session.run_steps(components.references.find_results(orders))
        report.require_complete()
        return report.results.get(order.id)

    @limit_call
    def get_payment_view(self, receipt: Receipt) -> PaymentView:
        """Return what has become of the order of `receipt`: its state, and the amounts paid, held and returned."""
        self.get_latest_header()
        return self._components.views.get_view(receipt)

    @limit_call
    def get_transaction_view(self, transaction_id: bytes) -> PaymentView:
        """Like `get_payment_view`, by id. Raise ApiError or UnavailableError if no node has a receipt."""
        transaction_id = check_bytes("transaction_id", transaction_id, 32)
        return self.get_payment_view(self._components.submitter.wait_for_receipt(transaction_id))

    @limit_call
    def send_group(self, keys: Keys, group: Group) -> list[Outcome]:
        """Like `send_payment`, with one outcome for each leg."""
        return self._components.session.run_steps(self._components.payer.send_group(keys, group))

    @limit_call
    def prepare_group(self, group: Group) -> list[Transaction]:
        """Return the unsigned legs. Pass them through each sender's `sign_group` to `submit_transactions`."""
        orders = self._require_unused(group.list_orders(), 0)
        public_keys = {sender: self.get_account(sender).public_key for sender in {order.id[0] for order in orders}}
        return [Transaction(self.chain_id, body + bytes(64)) for body in build_group_bodies(orders, public_keys)]

    @limit_call
    def sign_group(self, key: SecretKey, group: Group, prepared: Sequence[Transaction]) -> list[Transaction]:
        """Add the signatures of `key`, if `prepared` is exactly `group` and no sender's reference can settle twice."""
        prepared_height = max(order.unused_through or 0 for order in group.check_legs(self.chain_id, prepared))
        unused = self._require_unused(group.list_orders(), prepared_height)
        unused_through = min(order.unused_through or 0 for order in unused)
        return replace(group, unused_through=unused_through, created_at=None).sign_legs(self.chain_id, key, prepared)

    def _require_unused(self, orders: Sequence[Order], min_unused_through: int) -> list[Order]:
        steps = self._components.references.check_orders(orders, min_unused_through=min_unused_through, is_group=True)
        unused, report = self._components.session.run_steps(steps)
        if report.results:
            sender, reference = min(report.results)
            raise ValueError(f"sender {sender} has already used reference {reference.hex()}")
        report.require_complete()
        return unused

    @limit_call
    def sign_transaction(
        self,
        key: SecretKey,
        sender: int,
        action: Action,
        *,
        reference: Reference | None = None,
        deadline_ms: int = 0,
        created_at: Timestamp | None = None,
    ) -> Transaction:
        """Sign a unique transaction. Store it before submitting it.

        If `reference` has a result, no block can execute the transaction, and its submission returns that result.
        """
        if reference is None:
            payment = self._create_payment(sender, action, deadline_ms)
        else:
            payment = Payment(sender, reference, action, deadline_ms=deadline_ms, created_at=created_at)
        return self._components.session.run_steps(self._sign_payments(key, [payment]))[0]

    def sign_transactions(self, key: SecretKey, sender: int, actions: Iterable[Action]) -> list[Transaction]:
        """Sign each action separately, with a random reference. `send_payments` signs in bulks."""
        payments = [self._create_payment(sender, action, 0) for action in actions]
        return self._components.session.run_steps(self._sign_payments(key, payments))

    def _create_payment(self, sender: int, action: Action, deadline_ms: int) -> Payment:
        """Draw a random reference. A repeated post or void takes the reference of the first one instead (W9)."""
        if isinstance(action, Post | Void):
            self.get_latest_header()
            encoded = encode_action(action)
            release = self._components.resolver.comparator.releases.find_claimed_release(
                check_integer("sender", sender, 32), encoded
            )
            if isinstance(outcome := decide_outcome(encoded, None, None, release), Settled):
                first = outcome.receipt
                return Payment(
                    sender, first.reference, action, deadline_ms=deadline_ms, unused_through=first.height - 1
                )
        return Payment(sender, draw_reference(action), action, deadline_ms=deadline_ms, unused_through=MAX_HEIGHT)

    def _sign_payments(self, key: SecretKey, payments: Sequence[Payment]) -> Steps[list[Transaction]]:
        requested = [payment.encode_order() for payment in payments]
        orders = {order.id: order for order in requested}
        unused, report = yield from self._components.references.check_orders(list(orders.values()))
        report.require_complete()
        orders |= {order.id: order for order in unused}
        for payment_id, receipt in report.results.items():
            # The body expires at the height of the result, which is finalized.
            orders[payment_id] = orders[payment_id]._replace(unused_through=receipt.height - 1, lifetime=1)
        if len(orders) > 1:
            yield OWN_THREAD
        return [sign_bulk(self.chain_id, key, [orders[item.id].encode_body(key.public_key)])[0] for item in requested]

    @limit_call
    def submit_transaction(self, transaction: Transaction) -> Outcome:
        """Send the same bytes, to further nodes if the result is late. Anything unproved gives OutcomeUnknown."""
        self._check_chain_ids([transaction])
        return self._components.session.run_steps(self._components.payer.submit_chunk([transaction]))[0]

    def submit_transactions(self, transactions: Sequence[Transaction]) -> list[Outcome]:
        """Return one outcome per transaction, in order. The order of execution is not specified."""
        self._check_chain_ids(transactions)
        submit_chunk, chunks = self._components.payer.submit_chunk, pack_lists(split_units(transactions), CHUNK_SIZE)
        return self._limit_batch(len(transactions), partial(self._run_chunks, submit_chunk, chunks))

    @limit_call
    def wait_for_outcome(self, transaction_id: bytes) -> Outcome:
        """Wait for a transaction's receipt without sending it, and return the outcome of its payment.

        An id without a receipt may be mistyped, so it gives OutcomeUnknown. Only a submission gives Expired.
        """
        try:
            receipt = self._components.submitter.wait_for_receipt(check_bytes("transaction_id", transaction_id, 32))
        except QledgerError as error:
            return build_unknown(f"no receipt has this id, which may be mistyped: {error}")
        try:
            return self._components.resolver.resolve_receipt(receipt)
        except QledgerError as error:
            return build_unknown(error)

    def iterate_statement(self, account: int, after_entry: int = 0) -> Iterator[StatementEntry]:
        """Yield every entry after `after_entry`, proved and without a gap, up to the account's proved entry count.

        Raise ValueError if `after_entry` is above that count.
        """
        check_integer("after_entry", after_entry, 64)
        if after_entry > (current := self.get_account(account)).entry_count:
            raise ValueError(
                f"after_entry is {after_entry}, but account {account} has only {current.entry_count} entries at height "
                f"{current.height}"
            )
        yield from self._components.accounts.iterate_entries(current, after_entry)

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
        return iterate_receipts(self._components.reader, selected, max(start, Cursor(1)))
