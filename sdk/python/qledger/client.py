"""The client: the public operations over a set of nodes."""

import copy
import os
import threading
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future
from dataclasses import replace
from functools import partial, wraps
from pathlib import Path
from typing import Concatenate, ParamSpec, Self, TypeVar

from .actions import CANCEL, Action, Cancel
from .arguments import Reference, Timestamp, check_bytes, check_integer, parse_reference
from .banking import Annotations, BankingReader
from .chain import VerifiedHeader
from .components import Components, Settings
from .cutoff import CutoffReader
from .deadlines import MAX_LIMITED_PAYMENTS, run_with_timeout
from .errors import QledgerError
from .groups import Group, build_group_bodies, sign_group_orders
from .keys import SecretKey
from .outcomes import INVALID_SIGNATURE, Outcome, build_unknown
from .payer import Keys, select_keys
from .payments import Payment, check_not_future, find_creation_time, generate_payment, get_clock_ms, sign_transaction
from .records import Account, Receipt, StatementEntry
from .schema import Asset, Genesis
from .state import get_default_directory
from .stream import BlockEnd, Cursor, iterate_events, iterate_own_blocks, iterate_whole_blocks
from .transactions import Order, Transaction, pack_lists, split_units
from .transport import normalize_urls
from .views import PaymentView

# A request of this many transactions is below the 1 MiB that reverse proxies accept by default.
CHUNK_SIZE = 4096
UPGRADE_PAUSE_MS = 5000
# Within this many blocks after the upgrade, a clock may still be below the floor (V35).
UPGRADE_BLOCK_COUNT = 1024
# Longer waits overflow the interpreter's timers.
MAX_TIMEOUT_S = int(threading.TIMEOUT_MAX)

P = ParamSpec("P")
T = TypeVar("T")
R = TypeVar("R")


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
    A read of the current state is linearizable, or raises UnavailableError. With `allow_stale` it also works in a halt
    or a partition, but may lack final blocks: pass the answer's height to `get_block_age_s`.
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
    def get_latest_header(self, *, allow_stale: bool = False) -> VerifiedHeader:
        return self._components.session.read_head(allow_stale=allow_stale)

    def get_block_age_s(self, height: int) -> float:
        """Return the time since the block at `height`, by this machine's clock."""
        time_ms = self._components.reader.get_header(check_integer("height", height, 63)).time_ms
        return max(0, get_clock_ms() - time_ms) / 1000

    def get_account(self, account: int, *, allow_stale: bool = False) -> Account:
        """Raise ApiError with code `not_found` if a proof shows that the account does not exist."""
        return self._components.accounts.get_account(account, allow_stale=allow_stale)

    def list_assets(self, *, allow_stale: bool = False) -> list[Asset]:
        """Return the verified assets, by id. The list is empty until the operators have named asset 0."""
        self.get_latest_header(allow_stale=allow_stale)
        return copy.deepcopy(self._components.chain.get_rules().assets)

    @property
    def _banking(self) -> BankingReader:
        return BankingReader(self._components.session, self._components.reader)

    @limit_call
    def get_receipt(self, height: int, index: int) -> Receipt:
        """Return the proved receipt at this position. An ApiError with code `not_found` has no proof."""
        return self._banking.get_receipt(height, index)

    @limit_call
    def get_annotations(self, receipt: Receipt) -> Annotations:
        """Return the proved message hash and link of a transfer or a hold."""
        return self._banking.get_annotations(receipt)

    @limit_call
    def get_returned_payment(self, receipt: Receipt) -> Receipt:
        """Return the proved payment that the return `receipt` names. Raise ValueError if its link is invalid (O16)."""
        return self._banking.get_returned_payment(receipt)

    def _require_order_rules(self) -> None:
        """Raise ValueError under a rule version below 4 (O4). The version never falls, so 4 needs no request."""
        if (chain := self._components.chain).has_order_rules():
            return
        self.get_latest_header(allow_stale=True)
        if not chain.has_order_rules():
            # The listed nodes may lack the block of the upgrade.
            self.get_latest_header()
        if not chain.has_order_rules():
            raise ValueError(
                f"the chain runs rule version {chain.get_rule_version()}, under which this client signs nothing; its "
                "operators must run `qledger upgrade`"
            )

    @limit_call
    def create_payment(self, sender: int, action: Action, *, deadline_ms: int = 0) -> Payment:
        """Return a new order with a random reference. Store its `reference` and `created_at` before sending it."""
        self._require_order_rules()
        chain, created_ms = self._components.chain, get_clock_ms()
        if (upgrade := chain.upgrade_header) and chain.head.height < upgrade.height + UPGRADE_BLOCK_COUNT:
            # The first block of version 4 sets the floor, and no later block has an earlier time (O2).
            head = self._components.reader.get_header(max(chain.head.height, upgrade.height + 1))
            created_ms = max(created_ms, head.time_ms + UPGRADE_PAUSE_MS)
        return generate_payment(sender, action, created_ms, deadline_ms)

    def send_payment(self, key: SecretKey, payment: Payment) -> Outcome:
        """Safe to repeat: a retry returns the first receipt. After OutcomeUnknown, call it again or cancel."""
        return self._send_orders(key, [payment.encode_order()], is_cancel=False)[0]

    def start_payment(self, key: SecretKey, payment: Payment) -> Future[Outcome]:
        """Like `send_payment`, without waiting, so one thread can have many payments open.

        The future cannot be cancelled. Its callbacks run in the client's threads, and must not block.
        """
        order = payment.encode_order()
        check_not_future(order.created_ms)
        return run_with_timeout(self._settings.timeout_s, self._start_order, key, order)

    def _start_order(self, key: SecretKey, order: Order) -> Future[Outcome]:
        components = self._components
        try:
            self._require_order_rules()
        except QledgerError as error:
            (future := Future[Outcome]()).set_result(build_unknown(error))
            return future
        return components.session.start_steps(components.payer.send_order(key, order))

    def send_payments(self, keys: Keys, payments: Iterable[Payment]) -> list[Outcome]:
        """Sign in bulks, with one key or a key by sender. The order of execution is not specified."""
        return self._send_orders(keys, [payment.encode_order() for payment in payments], is_cancel=False)

    def cancel_payment(
        self, key: SecretKey, sender: int, reference: Reference, *, created_at: Timestamp | None = None
    ) -> Outcome:
        """Decide the payment with this `created_at`. Return Cancelled, or the outcome that it already has."""
        return self.send_payment(key, Payment(sender, reference, Cancel(), created_at=created_at))

    def cancel_transaction(self, key: SecretKey, transaction: Transaction) -> Outcome:
        """Like `cancel_payment`, for the order of a signed transaction."""
        self._check_chain_ids([transaction])
        if not transaction.has_valid_signature():
            return INVALID_SIGNATURE
        if not transaction.is_current():
            return self.submit_transaction(transaction)
        return self._send_orders(key, [transaction.decode_order()], is_cancel=True)[0]

    def _check_chain_ids(self, transactions: Sequence[Transaction]) -> None:
        for index, transaction in enumerate(transactions):
            if transaction.chain_id != self.chain_id:
                actual, expected = transaction.chain_id.hex(), self.chain_id.hex()
                raise ValueError(f"transactions[{index}].chain_id is {actual}, expected {expected}")

    def _limit_batch(self, payment_count: int, run_batch: Callable[P, T], *arguments: P.args, **options: P.kwargs) -> T:
        if payment_count > MAX_LIMITED_PAYMENTS:
            return run_batch(*arguments, **options)
        return run_with_timeout(self._settings.timeout_s, run_batch, *arguments, **options)

    def _map_chunks(self, run_chunk: Callable[[list[T]], list[R]], units: Iterable[list[T]]) -> list[R]:
        results = self._components.nodes.workers.map_concurrently(run_chunk, pack_lists(units, CHUNK_SIZE))
        return [result for chunk in results for result in chunk]

    def _send_orders(self, keys: Keys, orders: list[Order], *, is_cancel: bool) -> list[Outcome]:
        if not isinstance(keys, SecretKey):
            keys = select_keys(keys, orders)
        for order in orders:
            check_not_future(order.created_ms)
        return self._limit_batch(len(orders), self._send_chunks, keys, is_cancel, orders)

    def _send_chunks(self, keys: Keys, is_cancel: bool, orders: list[Order]) -> list[Outcome]:
        components = self._components
        try:
            self._require_order_rules()
        except QledgerError as error:
            return [build_unknown(error)] * len(orders)
        if len(orders) > CHUNK_SIZE:
            return self._map_chunks(partial(self._send_chunks, keys, is_cancel), ([order] for order in orders))
        return components.session.run_steps(components.payer.send_orders(keys, is_cancel, orders)) if orders else []

    def find_outcome(self, payment: Payment) -> Outcome | None:
        """Return the outcome of an order, without its key. None if no node proves one: the order may be open."""
        return self.find_outcomes([payment])[0]

    def find_outcomes(self, payments: Iterable[Payment]) -> list[Outcome | None]:
        units = [[payment.encode_order()] for payment in payments]
        return self._limit_batch(len(units), partial(self._map_chunks, self._components.resolver.find_outcomes, units))

    @limit_call
    def find_payment(self, sender: int, reference: Reference, *, created_at: Timestamp | None = None) -> Receipt | None:
        """Return a proved receipt that used `reference`, under any rule version. It may be a cancel's.

        None proves nothing: only `find_outcome` shows that an order has expired.
        """
        payment_id = check_integer("sender", sender, 32), parse_reference(reference)
        created_ms, lookup = find_creation_time(payment_id[1], created_at), self._components.resolver.lookup
        self.get_latest_header(allow_stale=True)
        if created_ms is not None:
            receipt = lookup.find_evidence([Order(payment_id, CANCEL, created_ms)])[0].get_result()
            if receipt and receipt.is_result_of(payment_id):
                return receipt
        return lookup.find_reference(payment_id)

    @limit_call
    def get_payment_view(self, receipt: Receipt, *, allow_stale: bool = False) -> PaymentView:
        """Return what has become of the order of `receipt`: its state, and the amounts paid, held and returned."""
        height = self.get_latest_header(allow_stale=True).height
        view = self._components.views.get_view(receipt)
        # Every other state is final, so only an open hold needs the read barrier.
        if view.state == "held" and not allow_stale and self.get_latest_header().height > height:
            return self._components.views.get_view(receipt)
        return view

    @limit_call
    def get_transaction_view(self, transaction_id: bytes, *, allow_stale: bool = False) -> PaymentView:
        """Like `get_payment_view`, by id. Raise ApiError or UnavailableError if no node has a receipt."""
        transaction_id = check_bytes("transaction_id", transaction_id, 32)
        receipt = self._components.submitter.wait_for_receipt(transaction_id)
        return self.get_payment_view(receipt, allow_stale=allow_stale)

    @limit_call
    def send_group(self, keys: Keys, group: Group) -> list[Outcome]:
        """Like `send_payment`, with one outcome for each leg."""
        orders = group.list_orders()
        keys = select_keys(keys, orders)
        check_not_future(orders[0].created_ms)
        try:
            self._require_order_rules()
        except QledgerError as error:
            return [build_unknown(error)] * len(orders)
        return self._submit_chunks(sign_group_orders(self.chain_id, keys, orders), keys)

    def prepare_group(self, group: Group, *, public_keys: Mapping[int, bytes] | None = None) -> list[Transaction]:
        """Return the unsigned legs. Pass them through each sender's `sign_group` to `submit_transactions`.

        It reads the key of each sender that `public_keys` lacks. A member's token cannot read another member's sender.
        """
        orders = group.list_orders()
        keys = {sender: check_bytes(f"public_keys[{sender}]", key, 32) for sender, key in (public_keys or {}).items()}
        senders = sorted({order.id[0] for order in orders} - keys.keys())

        def read_keys() -> dict[int, bytes]:
            self._require_order_rules()
            return self._components.accounts.read_public_keys(senders)

        keys |= self._limit_batch(len(senders), read_keys)
        return [Transaction(self.chain_id, body + bytes(64)) for body in build_group_bodies(orders, keys)]

    def sign_group(self, key: SecretKey, group: Group, prepared: Sequence[Transaction]) -> list[Transaction]:
        """Add the signatures of `key`, if `prepared` is exactly `group`. It asks no node."""
        return group.sign_legs(self.chain_id, key, prepared)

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
        """Sign an order, without `reference` a new one. Store it before submitting it."""
        if reference is None and created_at is None:
            created_at = self.create_payment(sender, action).created_at
        self._require_order_rules()
        return sign_transaction(
            self.chain_id, key, sender, action, reference=reference, created_at=created_at, deadline_ms=deadline_ms
        )

    def sign_transactions(self, key: SecretKey, sender: int, actions: Iterable[Action]) -> list[Transaction]:
        """Sign each action separately, as a new order. `send_payments` signs in bulks."""
        return [self.sign_transaction(key, sender, action) for action in actions]

    def submit_transaction(self, transaction: Transaction) -> Outcome:
        """Send the same bytes, to further nodes if the result is late. Anything unproved gives OutcomeUnknown.

        Bytes that an earlier release signed are only looked up.
        """
        return self.submit_transactions([transaction])[0]

    def submit_transactions(self, transactions: Sequence[Transaction]) -> list[Outcome]:
        """Return one outcome per transaction, in order. The order of execution is not specified."""
        self._check_chain_ids(transactions)
        return self._submit_chunks(transactions, None)

    def _submit_chunks(self, transactions: Sequence[Transaction], keys: Keys | None) -> list[Outcome]:
        components = self._components

        def submit_chunk(chunk: list[Transaction]) -> list[Outcome]:
            return components.session.run_steps(components.payer.submit_transactions(chunk, keys))

        return self._limit_batch(len(transactions), partial(self._map_chunks, submit_chunk, split_units(transactions)))

    @limit_call
    def wait_for_outcome(self, transaction_id: bytes) -> Outcome:
        """Wait for a transaction's receipt without sending it, and return the outcome of its payment.

        An id without a receipt may be mistyped, so it gives OutcomeUnknown. Only an order can be Expired.
        """
        try:
            receipt = self._components.submitter.wait_for_receipt(check_bytes("transaction_id", transaction_id, 32))
        except QledgerError as error:
            return build_unknown(f"no receipt has this id, which may be mistyped: {error}")
        try:
            return self._components.resolver.resolve_receipt(receipt)
        except QledgerError as error:
            return build_unknown(error)

    def iterate_statement(
        self, account: int, after_entry: int = 0, *, allow_stale: bool = False
    ) -> Iterator[StatementEntry]:
        """Yield every entry after `after_entry`, proved and without a gap, up to the account's proved entry count.

        Raise ValueError if `after_entry` is above that count.
        """
        check_integer("after_entry", after_entry, 64)
        if after_entry > (current := self.get_account(account, allow_stale=allow_stale)).entry_count:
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
        with the last cursor. A member's token needs `stream_own_receipts`.
        """
        selected = frozenset(check_integer("account", account, 32) for account in accounts)
        start = self._resolve_cursor(cursor)
        return iterate_events(iterate_whole_blocks(self._components, selected, start.height), start)

    def stream_own_receipts(
        self, accounts: Iterable[int], cursor: Cursor | None = None
    ) -> Generator[Receipt | BlockEnd, None, None]:
        """Like `stream_receipts`, for a member's token. It reads each of `accounts` for every block.

        No statement entry is omitted, but a node can omit another receipt, such as a rejection.
        """
        if not (selected := frozenset(check_integer("account", account, 32) for account in accounts)):
            raise ValueError("accounts is empty, expected at least one account")
        start = self._resolve_cursor(cursor)
        return iterate_events(iterate_own_blocks(self._components, selected, start.height), start)

    def _resolve_cursor(self, cursor: Cursor | None) -> Cursor:
        height, index = cursor or Cursor(self.get_latest_header().height + 1)
        start = Cursor(check_integer("cursor.height", height, 63), check_integer("cursor.receipt_index", index, 32))
        return max(start, Cursor(1))
