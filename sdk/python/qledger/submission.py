"""Sends transactions until a node proves a receipt or an absence (K8 to K13 and K16 of spec/client.md)."""

import math
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial

from .actions import CANCEL_KIND, LEG_KIND
from .call_queue import CallQueue
from .coalescing import Coalescer, Request, Waiter
from .deadlines import CALL_DEADLINE
from .errors import ApiError, QledgerError, UnavailableError, sanitize_text
from .evidence import Answer, EvidenceReader, ProofProgress
from .hedging import MAX_INTERACTIVE_TRANSACTIONS, MAX_RETRY_DELAY_S, READ, RETRY_DELAY_S, Call, RequestKind
from .outcomes import INVALID_SIGNATURE, build_unknown
from .proofs import FORBIDDEN, PENDING, REFUSED, USED_REFERENCE
from .records import Receipt
from .schema import NodeStatus, TransactionStatus
from .transactions import TRANSACTION_SIZE, Order, Transaction, list_group_slices, pack_lists
from .transport import LIST_HEADER, Node, encode_records
from .units import DIVISION_SCOPE, GROUP_CONFLICT_MESSAGE, Rows, Tracker, Unit, merge_calls
from .upload_window import UploadTimeoutError, UploadWindow

# How long one request waits at a node for the results.
REQUEST_WAIT_S = 10.0
# Concurrent calls share one request per interval (journal/python-sdk.md).
SUBMISSION_INTERVAL_S = 0.02
# The parts of the timeout after which a submission within a limited window is late, and a status request has failed.
LIMITED_HEDGE_FRACTION, STATUS_TIMEOUT_FRACTION = 2 / 3, 1 / 4
# Each keeps a request open until its transaction has a receipt.
MAX_RUNNING_RECEIPT_WAITS = 256
# The HTTP status, error code and message of each refusal.
REFUSALS = {
    1: (400, "malformed_transaction", "the transaction is malformed"),
    2: (422, "invalid_signature", "the signature is not valid for this transaction, key and chain"),
    4: (422, "unknown_sender", "the sender's account does not exist"),
    5: (422, "wrong_key", "the signing key does not own the sender's account"),
    6: (503, "backlog_full", "the backlog is full"),
    8: (429, "rate_limited", "the budget of new accounts is used up"),
    9: (422, "upgrade_required", "the chain's rule version is below 4; its operators must run `qledger upgrade`"),
    USED_REFERENCE: (409, "reference_used", f"{GROUP_CONFLICT_MESSAGE}, or has paid a reference of this unit"),
    12: (400, "old_version", "the body has version 1 or 2"),
    13: (425, "too_early", "the creation time is over 60 s ahead of the node's clock"),
    14: (503, "too_old", "the creation time is below the floor, and the proof of absence does not exist yet"),
    15: (422, "before_upgrade", "the creation time precedes rule version 4, so no proof of absence exists"),
    FORBIDDEN: (403, "forbidden", "the sender's account does not exist, or does not belong to the token's member"),
}
MISSING_HISTORY = 410, "history_unavailable", "the node lacks the block that decides the order; list an archive node"
# The refusals that signing one bulk for each sender, kind and second would not avoid.
UNIT_REFUSAL_CODES = "backlog_full", "too_old", "history_unavailable"


@dataclass(slots=True)
class Batch:
    """The calls that share requests, and their signed units."""

    waiters: list[Waiter[Sequence[Unit]]]
    units: list[Unit]
    progress: ProofProgress = field(default_factory=ProofProgress)


def is_closed(units: Sequence[Unit]) -> bool:
    for unit in units:
        for tracker in unit.trackers:
            if not tracker.is_closed:
                return False
    return True


def record_failure(units: Sequence[Unit], error: QledgerError) -> None:
    """Give each open tracker its outcome, after its submission has raised `error`."""
    for tracker in (tracker for unit in units for tracker in unit.trackers if not tracker.is_closed):
        # The nodes' last errors may be the refusals of another caller's transactions.
        refusal = tracker.refusal if isinstance(error, ApiError | UnavailableError) else None
        is_described = isinstance(error, UnavailableError) and str(refusal) in str(error)
        tracker.failure = build_unknown(error if is_described else refusal or error)


def sign_batch(chain_id: bytes, waiters: list[Waiter[Sequence[Unit]]]) -> Batch:
    """Resume each call whose key fails with that error. None of its transactions is sent."""
    batch = Batch([], [])
    for callers, units in merge_calls((waiter, waiter.item) for waiter in waiters if not waiter.is_abandoned()):
        try:
            for unit in units:
                unit.sign_transactions(chain_id)
        except Exception as error:
            for waiter in callers:
                waiter.resume_call(error)
        else:
            batch.waiters += callers
            batch.units += units
    return batch


@dataclass(slots=True)
class Response:
    """What one request left open. `errors` are the node's reasons for the transactions that it did not admit."""

    needs_resend: bool
    errors: list[ApiError]


def is_repeated_order(order: Order, answer: Answer) -> bool:
    """O17: the refusal has a proof, so the order goes to no further node, which may lack that settlement."""
    claim, evidence = answer
    if (claim.state, claim.reason) != (REFUSED, USED_REFERENCE) or order.action.kind == CANCEL_KIND:
        return False
    other = evidence.get_other_settlement()
    return other is not None and (other.created_ms is None or other.created_ms // 1000 != order.created_ms // 1000)


def record_answers(chain_id: bytes, rows: Rows, answers: Sequence[Answer]) -> Response:
    """Close each tracker whose evidence is final, or whose bytes the client's own check finds invalid."""
    response, has_used_leg = Response(needs_resend=False, errors=[]), False
    for (tracker, _), (claim, evidence) in zip(rows, answers, strict=True):
        if tracker.evidence is None and ((result := evidence.get_result()) or evidence.is_absent):
            if result and result.id == tracker.id:
                evidence.receipt_action = tracker.order.action
            elif result and tracker.order.action.kind == LEG_KIND:
                has_used_leg = True
            tracker.evidence, tracker.is_closed = evidence, True
        elif tracker.evidence is None and is_repeated_order(tracker.order, (claim, evidence)):
            tracker.evidence, tracker.is_closed = evidence, True
            # The other rows of its bulk are signed again without it.
            has_used_leg, response.needs_resend = has_used_leg or tracker.order.action.kind == LEG_KIND, True
    if has_used_leg:
        close_used_groups(chain_id, rows)
    for index, ((tracker, data), (claim, _)) in enumerate(zip(rows, answers, strict=True)):
        if tracker.is_closed:
            continue
        if claim.state == PENDING:
            response.needs_resend = True
            continue
        refusal = REFUSALS.get(claim.reason, (422, "refused", f"refusal {claim.reason}"))
        error = tracker.refusal = ApiError(*refusal if claim.state == REFUSED else MISSING_HISTORY, MAX_RETRY_DELAY_S)
        transaction = Transaction(chain_id, data)
        is_single = not transaction.is_linked() and not (
            index and Transaction(chain_id, rows[index - 1][1]).is_linked()
        )
        if is_single and error.http_status in (400, 422) and not transaction.has_valid_signature():
            tracker.failure, tracker.is_closed = INVALID_SIGNATURE, True
            continue
        response.errors.append(error)
        if not (is_single or tracker.scope == DIVISION_SCOPE or error.code in UNIT_REFUSAL_CODES):
            tracker.scope, response.needs_resend = min(tracker.scope + 1, DIVISION_SCOPE), True
    return response


def close_used_groups(chain_id: bytes, rows: Rows) -> None:
    """No block executes a group after another body has used the key of a leg (V44). One that repeats is not resent."""

    def is_used(leg: Tracker) -> bool:
        if (evidence := leg.evidence) is None or evidence.is_absent:
            return False
        return (result := evidence.get_result()) is None or result.id != leg.id

    for indexes in list_group_slices([Transaction(chain_id, data) for _, data in rows]):
        legs = [tracker for tracker, _ in rows[indexes]]
        if any(map(is_used, legs)):
            for leg in legs:
                leg.is_closed = True


class Submitter:
    def __init__(self, evidence: EvidenceReader) -> None:
        self._session, self._evidence = evidence.session, evidence
        self._coalescer = Coalescer(self._session.nodes.workers, SUBMISSION_INTERVAL_S, self._submit_batch)
        self._upload_window = UploadWindow(self._session.timeout_s)
        self._receipt_queue = CallQueue(MAX_RUNNING_RECEIPT_WAITS)

    def build_request(self, units: Sequence[Unit], row_count: int) -> Request:
        """A call that yields this is resumed once every tracker has `evidence` or its `failure`, or with an error."""
        return self._coalescer, units, row_count

    def _submit_batch(self, waiters: list[Waiter[Sequence[Unit]]]) -> None:
        """Block until every call's submission has ended. A call may be resumed earlier, once its own has."""
        # Signing in one thread is faster than in each caller's (journal/python-sdk.md).
        signed = sign_batch(self._session.chain.chain_id, waiters)
        row_count = sum(len(unit.trackers) for unit in signed.units)
        kind = RequestKind.from_block_interval(self._session.nodes.block_interval_s, row_count)
        # A call with a deadline has no time to wait for the window.
        if row_count > MAX_INTERACTIVE_TRANSACTIONS and CALL_DEADLINE.get() == math.inf:
            self._upload_window.run_submission(partial(self._submit_bulk, signed, kind))
        elif row_count:
            self._submit_hedged(signed, kind, threading.Event())

    def _submit_bulk(self, batch: Batch, kind: RequestKind, is_limited: bool) -> None:
        session, answered = self._session, threading.Event()
        if is_limited:
            hedge_delay_s = max(kind.hedge_delay_s, session.timeout_s * LIMITED_HEDGE_FRACTION)
            kind = RequestKind(hedge_delay_s, kind.transaction_count, is_limited_upload=True)
        session.prepare_call()
        try:
            self._submit_hedged(batch, kind, answered)
        except UnavailableError as error:
            if answered.is_set() or not self._is_any_node_reachable():
                raise
            raise UploadTimeoutError(str(error)) from error

    def _submit_hedged(self, batch: Batch, kind: RequestKind, answered: threading.Event) -> None:
        batch.progress.run_step(lambda: self._session.run_call(kind, partial(self._submit_to_node, batch, answered)))

    def _is_any_node_reachable(self) -> bool:
        timeout_s = self._session.timeout_s * STATUS_TIMEOUT_FRACTION
        call = Call(self._session.nodes, READ, 1, timeout_s, lambda node: node.fetch_json("status", {}, NodeStatus))
        try:
            return bool(call.collect_answers())
        except QledgerError:
            return False

    def wait_for_receipt(self, transaction_id: bytes) -> Receipt:
        kind = RequestKind.from_block_interval(self._session.nodes.block_interval_s)
        return self._session.run_call(kind, partial(self._wait_at_node, transaction_id), queue=self._receipt_queue)

    def _build_wait_query(self, node: Node) -> dict[str, int | str]:
        return {"wait_ms": int(1000 * min(REQUEST_WAIT_S, self._session.timeout_s / 2, node.request_timeout_s / 2))}

    def _wait_at_node(self, transaction_id: bytes, node: Node) -> Receipt:
        while True:
            next_request_time = time.monotonic() + RETRY_DELAY_S
            path = f"transactions/{transaction_id.hex()}"
            status = node.fetch_json(path, self._build_wait_query(node), TransactionStatus)
            node.check_min_height(status.height)
            if status.receipt is not None:
                return self._evidence.reader.fetch_own_receipt(node, transaction_id, status.receipt)
            if status.status != "pending" and status.unknown_reason not in ("not_received", "not_readable"):
                message = status.message or f"the node reports {status.status}; look the payment up by its reference"
                raise ApiError(404, "not_found", sanitize_text(message, 512))
            time.sleep(max(0, next_request_time - time.monotonic()))

    def _submit_to_node(self, batch: Batch, answered: threading.Event, node: Node) -> None:
        """Return when every tracker is closed. Keep a request open while `node` reports a transaction as pending."""
        nodes, chain_id, next_request_time, refusal = self._session.nodes, self._session.chain.chain_id, 0.0, None
        while True:
            limit = (nodes.health[node.url].max_body_size - LIST_HEADER.size) // TRANSACTION_SIZE
            requests = pack_lists(
                (rows for unit in batch.units for rows in unit.list_open_rows(chain_id, limit)), limit
            )
            if not requests:
                return
            for waiter in batch.waiters:
                if is_closed(waiter.item):
                    waiter.resume_call()
            if refusal:
                raise refusal
            if (delay_s := next_request_time - time.monotonic()) > 0:
                time.sleep(delay_s)
            next_request_time = time.monotonic() + RETRY_DELAY_S
            send_request = partial(self._send_request, node, limit, answered, batch.progress)
            responses = nodes.workers.map_concurrently(send_request, requests)
            if not any(response.needs_resend for response in responses):
                # A retryable reason takes precedence, because the call ends once no node gives one.
                errors = (error for response in responses for error in response.errors)
                refusal = max(errors, key=lambda error: error.is_retryable, default=None)

    def _send_request(
        self, node: Node, max_row_count: int, answered: threading.Event, progress: ProofProgress, rows: Rows
    ) -> Response:
        """Set `answered` if the node's response shows that the link has carried the request."""
        chain_id = self._session.chain.chain_id
        body = encode_records(b"QLTX", chain_id, 0, [data for _, data in rows])
        try:
            data = node.fetch_bytes("transactions/batch", self._build_wait_query(node) | {"proof": "true"}, body)
        except ApiError as error:
            if error.code != "request_timeout":
                answered.set()
            if not self._session.nodes.lower_body_limit(node.url, error, len(body)):
                raise
            # Only a unit that cannot be split exceeds `max_row_count`.
            return Response(needs_resend=len(rows) <= max_row_count, errors=[error])
        answered.set()
        orders = [tracker.order for tracker, _ in rows]
        answers = self._evidence.verify_answer(node, orders, data)
        return record_answers(chain_id, rows, self._evidence.complete_answers(node, orders, answers, progress))
