"""Finds the results of payments, and fails closed where it cannot exclude one (K17 of spec/client.md)."""

import queue
import threading
import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from enum import Enum, auto
from functools import partial

import msgspec

from .coalescing import Coalescer, Steps, Waiter
from .deadlines import compute_step_deadline
from .errors import NODE_ERRORS, ApiError, QledgerError, UnavailableError, VerificationError, convert_error
from .hedging import DOWNLOAD, READ, compute_retry_delay, is_permanent_error, require_recoverable
from .reader import Reader
from .records import Receipt
from .schema import U63, ReceiptPosition
from .session import Session
from .statement_index import StatementIndex
from .transactions import Order, PaymentId
from .transport import Node

MAX_LOOKUPS = 4096
# The longest JSON encoding of one payment id, with its separator.
LOOKUP_KEY_SIZE = 68
# A longer lookup is a download.
MAX_READ_LOOKUPS = 512
MAX_CONCURRENT_STATEMENTS = 16
# Concurrent calls share one lookup per interval. It costs a request at every node (journal/python-sdk.md).
LOOKUP_INTERVAL_PER_NODE_S = 0.005

Results = dict[PaymentId, Receipt]


class Evidence(Enum):
    """What suffices to report that a payment has no result."""

    # For signing. A rejected reference must not settle later, and a statement omits rejections.
    EVERY_NODE = auto()
    # For a caller that relies only on the absence of a settlement.
    EVERY_NODE_OR_STATEMENT = auto()
    STATEMENT = auto()


class PaymentStatus(msgspec.Struct, rename={"sender": "from"}):
    sender: int
    reference: str
    height: U63
    known_from: U63
    receipt: ReceiptPosition | None
    release: ReceiptPosition | None = None


class PaymentList(msgspec.Struct):
    payments: list[PaymentStatus]


@dataclass(slots=True)
class LookupReport:
    """A payment id that is in neither `results` nor `errors` is unused through `height`."""

    height: int
    results: Results = field(default_factory=dict)
    errors: dict[PaymentId, str] = field(default_factory=dict)
    # One leg's result decides a group, so the other legs then get an error instead of a longer wait.
    is_group: bool = False

    def require_complete(self) -> None:
        if self.errors:
            raise UnavailableError(next(iter(self.errors.values())))


def rank_result(receipt: Receipt) -> tuple[bool, bool, int, int]:
    """The receipt with the lowest rank is the payment's result (K18)."""
    return not receipt.is_settlement(), not receipt.is_unique, receipt.height, receipt.index


# Each caller's orders, and the report that it receives.
Batch = list[Waiter[tuple[Sequence[Order], LookupReport]]]


class PaymentIndex:
    def __init__(self, session: Session, reader: Reader, statements: StatementIndex) -> None:
        self.session, self.reader, self.statements = session, reader, statements
        interval_s = LOOKUP_INTERVAL_PER_NODE_S * len(session.nodes.urls)
        self._coalescers = {
            evidence: Coalescer(session.nodes.workers, interval_s, partial(self._look_up_batch, evidence))
            for evidence in Evidence
        }

    def find_results(
        self, orders: Sequence[Order], evidence: Evidence = Evidence.EVERY_NODE_OR_STATEMENT, *, is_group: bool = False
    ) -> Steps[LookupReport]:
        """Search the heights after each order's `unused_through`."""
        report = LookupReport(self.session.get_verified_height(), is_group=is_group)
        if orders:
            yield self._coalescers[evidence], (orders, report), len(orders)
        return report

    def get_search_start(self, order: Order, result: Receipt | None) -> int | None:
        """Return the height after which a result may take precedence over `result`, or None if none can (K18)."""
        bound, chain = order.unused_through or 0, self.session.chain
        if result is None:
            return bound
        # A result at or below the bound refutes that bound.
        start = bound if result.height > bound else 0
        is_only_result = start >= max(chain.get_payments_after(), chain.last_unprotected_height)
        return None if result.is_settlement() or is_only_result else start

    def _look_up_batch(self, evidence: Evidence, batch: Batch) -> None:
        self.session.prepare_call(is_local=True)
        Lookup(self, batch, evidence).complete_reports()

    def fetch_statuses(self, node: Node, orders: Sequence[Order]) -> list[PaymentStatus]:
        statuses: list[PaymentStatus] = []
        while len(statuses) < len(orders):
            limit = min(MAX_LOOKUPS, self.session.nodes.health[node.url].max_body_size // LOOKUP_KEY_SIZE)
            keys = [{"from": order.id[0], "reference": order.id[1].hex()} for order in orders[len(statuses) :][:limit]]
            body = msgspec.json.encode(keys)
            try:
                page = node.post_json("payments/lookup", body, PaymentList).payments
            except ApiError as error:
                if self.session.nodes.lower_body_limit(node.url, error, len(body)):
                    continue
                raise
            if [{"from": status.sender, "reference": status.reference} for status in page] != keys:
                raise VerificationError("the senders and references of the response differ from the request's")
            node.check_min_height(min(status.height for status in page))
            statuses += page
        return statuses

    def prove_positions(self, node: Node, positions: Sequence[ReceiptPosition]) -> list[Receipt]:
        try:
            return self.reader.fetch_receipts(node, positions)
        except NODE_ERRORS:
            node.check_call_is_open()
            # The node may be honest and have failed or reached a rate limit, so another copy of the block decides.
            return [self.reader.get_block_receipts(item.height).get_receipt(item.index) for item in positions]

    def verify_claims(self, node: Node, orders: Sequence[Order], statuses: Sequence[PaymentStatus]) -> list[Receipt]:
        claims = [(status.receipt, order.id) for order, status in zip(orders, statuses, strict=True) if status.receipt]
        claims.sort(key=lambda claim: claim[0].height)
        receipts = self.prove_positions(node, [position for position, _ in claims])
        for (position, payment_id), receipt in zip(claims, receipts, strict=True):
            if not receipt.is_result_of(payment_id):
                raise VerificationError(f"receipt {position.height}-{position.index} is not the payment's result")
        return receipts


class Lookup:
    """Asks every listed node. For the orders that they leave undecided, it also reads the senders' statements.

    Worker threads only fetch and verify. They queue callbacks, which the calling thread runs.
    """

    def __init__(self, index: PaymentIndex, batch: Batch, evidence: Evidence) -> None:
        orders = [order for waiter in batch for order in waiter.item[0]]
        self._index, self._session, self._nodes = index, index.session, index.session.nodes
        self._waiters, self._evidence = batch, evidence
        self._report = LookupReport(self._session.get_verified_height())
        # Of two orders with one id, the one with the lower `unused_through` remains.
        self._undecided = {order.id: order for order in sorted(orders, key=lambda item: -(item.unused_through or 0))}
        self._orders = list(self._undecided.values())
        self._deadline = compute_step_deadline(self._session.timeout_s)
        delay_s = (READ if len(orders) <= MAX_READ_LOOKUPS else DOWNLOAD).hedge_delay_s
        self._fallback_time = min(time.monotonic() + delay_s, (time.monotonic() + self._deadline) / 2)
        # For each node that has answered, the highest block that it did not search.
        self._pruned_heights: dict[str, int] = {}
        self._open_urls = set(self._nodes.urls)
        self._node_errors: dict[str, QledgerError] = {}
        # Each payment id with the height after which its sender's statement is read.
        self._started_reads: set[tuple[PaymentId, int | None]] = set()
        self._completed_reads: set[tuple[PaymentId, int | None]] = set()
        self._statement_errors: dict[int, QledgerError] = {}
        self._statement_worker_count = 0
        self._callbacks: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        self._ended = threading.Event()

    def complete_reports(self) -> None:
        try:
            for url in self._nodes.urls:
                self._nodes.workers.start_task(partial(self._ask_node, url))
            while self._waiters and self._undecided and (self._open_urls or self._statement_worker_count):
                if (now := time.monotonic()) >= self._deadline:
                    break
                wake_time = self._fallback_time if now < self._fallback_time else self._deadline
                undecided_count = len(self._undecided)
                with suppress(queue.Empty):
                    self._callbacks.get(timeout=wake_time - now)()
                self._decide_orders()
                if len(self._undecided) < undecided_count:
                    self._resume_calls()
        finally:
            self._ended.set()
        for order in self._undecided.values():
            if self._get_search_start(order) is not None:
                self._report.results.pop(order.id, None)
                self._report.errors[order.id] = self._describe_failure(order)
        self._undecided.clear()
        self._resume_calls()

    def _resume_calls(self) -> None:
        """Resume each caller whose orders are all decided."""
        results, errors, remaining = self._report.results, self._report.errors, []
        if results:
            self._session.state.save_head()
        for waiter in self._waiters:
            orders, report = waiter.item
            open_ids = [order.id for order in orders if order.id in self._undecided]
            found = {
                item.id: results[item.id] for item in orders if item.id in results and item.id not in self._undecided
            }
            if open_ids and not (report.is_group and found):
                remaining.append(waiter)
                continue
            report.height = self._report.height
            report.results = found
            report.errors = {order.id: errors[order.id] for order in orders if order.id in errors}
            report.errors |= dict.fromkeys(open_ids, "another leg of the group has a result")
            waiter.resume_call()
        self._waiters = remaining

    def _get_search_start(self, order: Order) -> int | None:
        return self._index.get_search_start(order, self._report.results.get(order.id))

    def _decide_orders(self) -> None:
        awaited_urls = (url for url in self._open_urls - self._node_errors.keys() if self._nodes.is_available(url))
        if not self._pruned_heights or (any(awaited_urls) and time.monotonic() < self._fallback_time):
            return
        has_every_answer = len(self._pruned_heights) == len(self._nodes.urls)
        trusts_denials = has_every_answer and self._evidence != Evidence.STATEMENT
        lowest, highest = min(self._pruned_heights.values()), max(self._pruned_heights.values())
        orders_by_sender: dict[int, list[Order]] = {}
        for order in list(self._undecided.values()):
            start = self._get_search_start(order)
            trusts_statement = self._evidence != Evidence.EVERY_NODE or order.id in self._report.results
            is_read = trusts_statement and (order.id, start) in self._completed_reads
            if start is None or is_read or (trusts_denials and highest <= start):
                del self._undecided[order.id]
            # Only a node with the blocks can serve the statement.
            elif (
                lowest <= max(start, self._session.chain.last_version_1_height)
                and (order.id, start) not in self._started_reads
            ):
                self._started_reads.add((order.id, start))
                orders_by_sender.setdefault(order.id[0], []).append(order._replace(unused_through=start))
        tasks = deque(orders_by_sender.items())
        for _ in range(min(len(tasks), MAX_CONCURRENT_STATEMENTS)):
            self._statement_worker_count += 1
            self._nodes.workers.start_task(partial(self._read_statements, tasks))

    def _ask_node(self, url: str) -> None:
        """Retry until the lookup ends, which also waits out a rate limit."""
        timeout_s, height = self._nodes.request_timeout_s, self._report.height
        node = Node(self._nodes.http, url, timeout_s, self._deadline, self._ended, height, is_local=True)
        while True:
            try:
                with self._session.state.guard_conflicts():
                    statuses = self._index.fetch_statuses(node, self._orders)
                    receipts = self._index.verify_claims(node, self._orders, statuses)
            except Exception as error:
                self._callbacks.put(partial(self._record_node_error, url, failure := convert_error(error)))
                if is_permanent_error(failure) or self._ended.wait(compute_retry_delay(failure)):
                    return
            else:
                pruned_height = max(status.known_from for status in statuses) - 1
                return self._callbacks.put(partial(self._record_answer, url, pruned_height, receipts))

    def _read_statements(self, tasks: deque[tuple[int, list[Order]]]) -> None:
        with suppress(IndexError):
            while not self._ended.is_set():
                sender, orders = tasks.popleft()
                try:
                    receipts = self._index.statements.find_receipts(sender, orders, self._ended)
                    self._callbacks.put(partial(self._record_statement, orders, receipts))
                except Exception as error:
                    self._callbacks.put(partial(self._record_statement_error, sender, error))
        self._callbacks.put(self._record_worker_exit)

    def _record_answer(self, url: str, pruned_height: int, receipts: Iterable[Receipt]) -> None:
        self._pruned_heights[url] = pruned_height
        self._open_urls.discard(url)
        self._node_errors.pop(url, None)
        self._record_results(receipts)

    def _record_node_error(self, url: str, error: Exception) -> None:
        self._node_errors[url] = error = require_recoverable(error)
        self._nodes.record_error(url, error)
        if is_permanent_error(error):
            self._open_urls.discard(url)

    def _record_statement(self, orders: Iterable[Order], receipts: Iterable[Receipt]) -> None:
        self._record_results(receipts)
        self._completed_reads.update((order.id, order.unused_through) for order in orders)

    def _record_statement_error(self, sender: int, error: Exception) -> None:
        self._statement_errors[sender] = require_recoverable(error)

    def _record_worker_exit(self) -> None:
        self._statement_worker_count -= 1

    def _record_results(self, receipts: Iterable[Receipt]) -> None:
        results = self._report.results
        for receipt in receipts:
            payment_id = receipt.sender, receipt.reference
            results[payment_id] = min(receipt, results.get(payment_id, receipt), key=rank_result)
            # After a cancel or a rejection, another node may still prove a settlement.
            if receipt.is_settlement():
                self._undecided.pop(payment_id, None)

    def _describe_failure(self, order: Order) -> str:
        (sender, reference), unused_through = order.id, self._get_search_start(order) or 0
        reasons: dict[str, object] = {**dict.fromkeys(self._open_urls, "no response"), **self._node_errors}
        for url, height in self._pruned_heights.items():
            if height > unused_through:
                reasons[url] = f"the node knows references only from height {height + 1}"
        if (read := (order.id, unused_through)) in self._started_reads and read not in self._completed_reads:
            reasons["the sender's statement"] = self._statement_errors.get(sender, "incomplete at the timeout")
        details = "; ".join(f"{source}: {reason}" for source, reason in reasons.items())
        return (
            f"cannot verify that sender {sender} has not used reference {reference.hex()} ({details}); "
            "retry, list only reachable archive nodes, or give the order's created_at"
        )
