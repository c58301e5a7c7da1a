"""Sends transactions until a node proves what became of them (K8 to K13 of spec/client.md)."""

import struct
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from .coalescing import Coalescer, Steps, Waiter
from .errors import NODE_ERRORS, ApiError, QledgerError, UnavailableError, VerificationError, sanitize_text
from .hedging import MAX_RETRY_DELAY_S, RETRY_DELAY_S, RequestKind
from .keys import SecretKey
from .lookup import PaymentIndex
from .records import Receipt
from .schema import ReceiptPosition, TransactionStatus
from .transactions import BODY, TRANSACTION_SIZE, Transaction, get_expiry_height, pack_lists, sign_bulk
from .transport import LIST_HEADER, Node, decode_records, encode_records

# How long one request waits at a node for the results.
REQUEST_WAIT_S = 10.0
# Concurrent calls share one request per interval (journal/python-sdk.md).
SUBMISSION_INTERVAL_S = 0.01
RESULT = struct.Struct("<BB2xIQ")
PENDING, SETTLED, REJECTED, EXPIRED, UNKNOWN, REFUSED, DUPLICATE = range(7)
# The HTTP status, error code and message of each refusal.
REFUSALS = {
    1: (400, "malformed_transaction", "the transaction is malformed"),
    2: (422, "invalid_signature", "the signature is not valid for this transaction, key and chain"),
    3: (422, "expiry_too_far", "expiry_height or the lifetime exceeds the chain's limit"),
    4: (422, "unknown_sender", "the sender's account does not exist"),
    5: (422, "wrong_key", "the signing key does not own the sender's account"),
    6: (503, "backlog_full", "the backlog is full"),
    7: (429, "rate_limited", "the budget of rejected transactions is used up"),
    8: (429, "rate_limited", "the budget of new accounts is used up"),
    9: (400, "malformed_transaction", "the chain's rule version excludes this body"),
    10: (409, "reference_used", "the reference of another transaction of the bulk or group has a result"),
    11: (503, "history_incomplete", "the node lacks recent blocks"),
}
# The refusals that signing one bulk for each sender and kind would not avoid.
UNIT_REFUSAL_CODES = "backlog_full", "history_incomplete", "history_unavailable", "reference_used"


@dataclass(slots=True)
class Tracker:
    """What is known so far about one transaction. The concurrent requests of one call share it."""

    id: bytes
    transaction: Transaction
    # False in a bulk or group, where a refusal may be due to another transaction.
    is_single: bool
    # No further request can change the transaction's result.
    is_closed: bool = False
    # Proved: the transaction's own receipt, or the result that other bytes gave its payment id.
    receipt: Receipt | None = None
    # The expiry height is certified, and a node has no receipt.
    is_expired: bool = False
    # Confirmed by the client's own check.
    has_invalid_signature: bool = False
    # The latest answer that has no proof.
    refusal: ApiError | None = None
    # Why the submission ended before every tracker was closed.
    failure: str | None = None
    # A node has refused its bulk, so it is signed again without the rows of other senders and kinds.
    is_separated: bool = False
    history_refusal_count: int = 0
    # It is signed alone, because `history_incomplete` does not say which row has a pruned result.
    is_isolated: bool = False


# Trackers, each with the signed bytes that one request sends for it.
Rows = list[tuple[Tracker, Transaction]]


@dataclass(slots=True)
class Unit:
    """What a node admits whole. With `key` it is a bulk, any rows of which can be signed again with the same ids."""

    trackers: list[Tracker]
    key: SecretKey | None = None

    @classmethod
    def from_transactions(cls, transactions: Sequence[Transaction], key: SecretKey | None = None) -> "Unit":
        return cls([Tracker(item.id, item, len(transactions) == 1) for item in transactions], key)

    def iterate_open_rows(self, max_row_count: int) -> Iterator[Rows]:
        """Yield the lists that must each be sent whole. Only with `key` are they at most `max_row_count` long."""
        trackers = [tracker for tracker in self.trackers if not tracker.is_closed]
        parts: dict[bytes | tuple[int, int] | None, list[Tracker]] = {}
        for tracker in trackers:
            sender_and_kind = tracker.transaction.payment_id[0], tracker.transaction.data[1]
            part_key = tracker.id if tracker.is_isolated else sender_and_kind if tracker.is_separated else None
            parts.setdefault(part_key, []).append(tracker)
        if self.key is None or (len(parts) == 1 and len(trackers) == len(self.trackers) <= max_row_count):
            if trackers:
                yield [(tracker, tracker.transaction) for tracker in self.trackers]
            return
        for part in parts.values():
            for start in range(0, len(part), max_row_count):
                bulk = part[start : start + max_row_count]
                bodies = [tracker.transaction.data[: BODY.size] for tracker in bulk]
                yield list(zip(bulk, sign_bulk(bulk[0].transaction.chain_id, self.key, bodies), strict=True))


@dataclass(slots=True)
class Response:
    """What one request left open. `errors` are the node's reasons for the transactions that it did not admit."""

    needs_resend: bool
    errors: list[ApiError]


@dataclass(slots=True)
class Submission:
    """What one call sends."""

    units: Sequence[Unit]


S = TypeVar("S", bound=Submission)


class Submitter:
    def __init__(self, index: PaymentIndex) -> None:
        self.session, self.reader, self._index = index.session, index.reader, index
        self._coalescer = Coalescer[Submission](self.session.nodes.workers, SUBMISSION_INTERVAL_S, self.submit_batch)

    def submit_units(self, units: Sequence[Unit]) -> Steps[None]:
        """Return once every tracker is closed, or has a `failure`. The head that proves a receipt is then durable."""
        try:
            if units:
                yield self._coalescer, Submission(units), sum(len(unit.trackers) for unit in units)
        except UnavailableError as error:
            for unit in units:
                for tracker in unit.trackers:
                    tracker.failure = str(tracker.refusal or error)

    def submit_batch(self, batch: list[Waiter[S]]) -> None:
        """Block until every call's submission has ended. A call may be resumed earlier, once its own has."""
        trackers = [tracker for waiter in batch for unit in waiter.item.units for tracker in unit.trackers]
        kind = RequestKind.from_block_interval(self.session.nodes.block_interval_s, len(trackers))
        try:
            self.session.run_call(kind, partial(self._submit_to_node, batch), is_local=True)
        except QledgerError as error:
            for tracker in trackers:
                # The error may be the refusal of another caller's transaction.
                tracker.failure = str(tracker.refusal if tracker.refusal and isinstance(error, ApiError) else error)

    def wait_for_receipt(self, transaction_id: bytes) -> Receipt:
        kind = RequestKind.from_block_interval(self.session.nodes.block_interval_s)
        return self.session.run_call(kind, partial(self._wait_at_node, transaction_id))

    def _build_wait_query(self, node: Node) -> dict[str, int | str]:
        return {"wait_ms": int(1000 * min(REQUEST_WAIT_S, self.session.timeout_s / 2, node.request_timeout_s / 2))}

    def _wait_at_node(self, transaction_id: bytes, node: Node) -> Receipt:
        while True:
            next_request_time = time.monotonic() + RETRY_DELAY_S
            path = f"transactions/{transaction_id.hex()}"
            status = node.fetch_json(path, self._build_wait_query(node), TransactionStatus)
            node.check_min_height(status.height)
            if status.receipt is not None:
                position = ReceiptPosition(transaction_id.hex(), status.receipt.height, status.receipt.index)
                return self.reader.fetch_receipts(node, [position])[0]
            if status.status != "pending" and status.unknown_reason != "not_received":
                message = status.message or f"the node reports {status.status}; look the payment up by its reference"
                raise ApiError(404, "not_found", sanitize_text(message, 512))
            time.sleep(max(0, next_request_time - time.monotonic()))

    def _submit_to_node(self, batch: list[Waiter[S]], node: Node) -> None:
        """Return when every tracker is closed. Keep a request open while `node` reports a transaction as pending."""
        nodes, next_request_time, refusal = self.session.nodes, 0.0, None
        units = [unit for waiter in batch for unit in waiter.item.units]
        while True:
            limit = (nodes.health[node.url].max_body_size - LIST_HEADER.size) // TRANSACTION_SIZE
            requests = pack_lists((rows for unit in units for rows in unit.iterate_open_rows(limit)), limit)
            if not requests:
                return
            for waiter in batch:
                if all(tracker.is_closed for unit in waiter.item.units for tracker in unit.trackers):
                    waiter.resume_call()
            if refusal:
                raise refusal
            if (delay_s := next_request_time - time.monotonic()) > 0:
                time.sleep(delay_s)
            next_request_time = time.monotonic() + RETRY_DELAY_S
            responses = nodes.workers.map_concurrently(partial(self._send_request, node, limit), requests)
            if not any(response.needs_resend for response in responses):
                # A retryable reason takes precedence, because the call ends once no node gives one.
                errors = (error for response in responses for error in response.errors)
                refusal = max(errors, key=lambda error: error.is_retryable, default=None)

    def _send_request(self, node: Node, max_row_count: int, rows: Rows) -> Response:
        chain_id = self.session.chain.chain_id
        body = encode_records(b"QLTX", chain_id, 0, [transaction.data for _, transaction in rows])
        try:
            data = node.fetch_bytes("transactions/batch", self._build_wait_query(node), body)
        except ApiError as error:
            if not self.session.nodes.lower_body_limit(node.url, error, len(body)):
                raise
            # Only a unit that cannot be split exceeds `max_row_count`.
            return Response(needs_resend=len(rows) <= max_row_count, errors=[error])
        results = list(RESULT.iter_unpack(decode_records(b"QLRS", chain_id, RESULT.size, data)[1]))
        if len(results) != len(rows):
            raise VerificationError(f"the response has {len(results)} results, expected {len(rows)}")
        return self._record_results(node, [tracker for tracker, _ in rows], results)

    def _record_results(self, node: Node, trackers: list[Tracker], results: list[tuple[int, ...]]) -> Response:
        """Close each tracker whose result can be proved."""
        claims: list[tuple[ReceiptPosition, Tracker]] = []
        refusals: list[tuple[Tracker, ApiError]] = []
        response = Response(needs_resend=False, errors=[])
        for tracker, (state, reason, index, height) in zip(trackers, results, strict=True):
            if tracker.is_closed:
                continue
            if state in (SETTLED, REJECTED):
                # Former keys must not place a new transaction in a block that is too old for a hash chain.
                if height not in tracker.transaction.list_heights():
                    raise VerificationError(f"height {height} is outside the lifetime of {tracker.id.hex()}")
                claims.append((ReceiptPosition(tracker.id.hex(), height, index), tracker))
            elif state == DUPLICATE:
                self._record_first_result(node, tracker, height, index)
                # The node refused the other rows of its bulk only because of this one.
                response.needs_resend = True
            elif state == PENDING:
                response.needs_resend = True
            elif (
                error := self._record_refusal(tracker, reason)
                if state == REFUSED
                else self._record_expiry(node, tracker, state)
            ):
                refusals.append((tracker, error))
        self._find_first_results(node, [tracker for tracker, error in refusals if error.code == "wrong_key"])
        for tracker, error in refusals:
            if not tracker.is_closed:
                tracker.refusal = error
                response.errors.append(error)
                if not (tracker.is_single or tracker.is_separated) and error.code not in UNIT_REFUSAL_CODES:
                    tracker.is_separated = response.needs_resend = True
                tracker.history_refusal_count += error.code == "history_incomplete"
                is_refused_everywhere = tracker.history_refusal_count >= len(self.session.nodes.urls)
                if is_refused_everywhere and not (tracker.is_single or tracker.is_isolated):
                    tracker.is_isolated = response.needs_resend = True
        claims.sort(key=lambda claim: claim[0].height)
        receipts = self.reader.fetch_receipts(node, [position for position, _ in claims])
        self.session.state.save_head(receipts[-1].height if receipts else 0)
        for (_, tracker), receipt in zip(claims, receipts, strict=True):
            tracker.receipt, tracker.is_closed = receipt, True
        return response

    def _find_first_results(self, node: Node, trackers: list[Tracker]) -> None:
        """A refusal ends no submission while a node is down (K12), but a proved result of its payment does."""
        nodes, trackers = self.session.nodes, [tracker for tracker in trackers if tracker.transaction.is_unique()]
        if not trackers or nodes.count_available() == len(nodes.urls):
            return
        orders = [tracker.transaction.decode_order() for tracker in trackers]
        with suppress(*NODE_ERRORS):
            receipts = self._index.verify_claims(node, orders, self._index.fetch_statuses(node, orders))
            self.session.state.save_head(max((receipt.height for receipt in receipts), default=0))
            results = {(receipt.sender, receipt.reference): receipt for receipt in receipts}
            for tracker in trackers:
                if receipt := results.get(tracker.transaction.payment_id):
                    tracker.receipt, tracker.is_closed = receipt, True

    def _record_first_result(self, node: Node, tracker: Tracker, height: int, index: int) -> None:
        receipt = self.reader.fetch_block_receipts(node, height).get_receipt(index)
        if not receipt.is_result_of(tracker.transaction.payment_id):
            raise VerificationError(f"receipt {height}-{index} is not the result of the payment of {tracker.id.hex()}")
        self.session.state.save_head(height)
        tracker.receipt, tracker.is_closed = receipt, True

    def _record_refusal(self, tracker: Tracker, reason: int) -> ApiError | None:
        """Return the refusal, unless the client's own check confirms it."""
        error = ApiError(*REFUSALS.get(reason, (422, "refused", f"refusal {reason}")), MAX_RETRY_DELAY_S)
        if error.code != "invalid_signature" or not tracker.is_single or tracker.transaction.has_valid_signature():
            return error
        tracker.has_invalid_signature = tracker.is_closed = True
        return None

    def _record_expiry(self, node: Node, tracker: Tracker, state: int) -> ApiError | None:
        """Handle `expired` and `unknown`. Once no further block can execute the transaction, a lookup decides it."""
        expiry_height = get_expiry_height(tracker.id)
        is_certified = self.session.chain.head.height >= expiry_height
        if not is_certified and self.session.headers.fetch_latest_header(node).height < expiry_height:
            if state == EXPIRED:
                raise VerificationError(f"the node reports `expired` before expiry height {expiry_height}")
            return ApiError(410, "history_unavailable", "the node lacks a block; list an archive node")
        tracker.is_expired = tracker.is_closed = True
        return None
