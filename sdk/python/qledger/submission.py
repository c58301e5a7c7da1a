"""Takes transactions to a terminal result: resends the same bytes, and verifies what nodes report."""

import struct
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial

from .errors import ApiError, QledgerError, VerificationError
from .hedging import MAX_RETRY_DELAY_S, RETRY_DELAY_S, RequestKind
from .outcomes import Expired, Outcome, OutcomeUnknown, Refused, Rejected, Settled, convert_receipt
from .payments import PaymentIndex, Results
from .reader import Reader
from .schema import ReceiptPosition, TransactionStatus
from .session import Session
from .transactions import Order, Transaction, get_expiry_height, split_units
from .transport import Node, decode_records, encode_records, sanitize_text

# How long one request waits at a node for the results.
REQUEST_WAIT_S = 10.0
RESULT = struct.Struct("<BB2xIQ")
PENDING, SETTLED, REJECTED, EXPIRED, UNKNOWN, REFUSED = range(6)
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
    9: (400, "malformed_transaction", "the chain runs rule version 1, which has no unique transactions"),
}
MISSING_RESULT_MESSAGE = "the payment has an earlier result, which no listed node supplies"


@dataclass(slots=True)
class Tracker:
    """The reports so far about one transaction. The concurrent requests of one call share it."""

    id: bytes
    transaction: Transaction
    # False in a bulk or group, where a refusal may be due to another transaction.
    is_single: bool
    outcome: Outcome | None = None
    # One entry for each report of `expired` after the expiry height was certified.
    expiry_urls: list[str] = field(default_factory=list)
    # No node supplies a receipt, so the blocks of the transaction's lifetime must decide.
    needs_scan: bool = False
    # A node has answered with something other than `pending`.
    has_answer: bool = False

    def copy_reports(self) -> "Tracker":
        reports = self.outcome, self.expiry_urls, self.needs_scan, self.has_answer
        return Tracker(self.id, self.transaction, self.is_single, *reports)

    def get_undecided_order(self) -> Order | None:
        """Return the order, if other bytes may have given it a result."""
        has_result = isinstance(self.outcome, Settled | Rejected) and self.outcome.receipt.is_payment_result()
        is_undecided = self.has_answer and not has_result and not isinstance(self.outcome, Refused)
        return self.transaction.decode_order() if is_undecided else None


def is_duplicate(outcome: Outcome | None) -> bool:
    return isinstance(outcome, Rejected) and outcome.receipt.reason == "duplicate"


def is_unit_open(unit: list[Tracker]) -> bool:
    return any(tracker.outcome is None and not tracker.needs_scan for tracker in unit)


@dataclass(frozen=True)
class Submitter:
    session: Session
    reader: Reader
    index: PaymentIndex
    expiry_confirmation_count: int | None

    def submit_chunk(self, transactions: Sequence[Transaction], *, scans_lifetimes: bool = True) -> list[Outcome]:
        """A caller that has the key needs no scan: sending or cancelling the reference decides it in one block."""
        units = [[Tracker(item.id, item, len(unit) == 1) for item in unit] for unit in split_units(transactions)]
        reason = MISSING_RESULT_MESSAGE
        try:
            self._submit_units(units)
        except QledgerError as error:
            reason = str(error)
        # Copies, because the thread of a hedged request may still write to the originals.
        trackers = [tracker.copy_reports() for unit in units for tracker in unit]
        # The scan is exempt from the call's timeout: it keeps no progress, so one that exceeded it would never finish.
        for run_step in [self._adopt_payment_results, *([self._decide_expiries] if scans_lifetimes else [])]:
            try:
                run_step(trackers)
            except QledgerError as error:
                reason = str(error)
        outcomes = [tracker.outcome or OutcomeUnknown(f"outcome unknown: {reason}") for tracker in trackers]
        try:
            self.session.state.save_head()
        except QledgerError as error:
            return [OutcomeUnknown(f"outcome unknown: {error}")] * len(trackers)
        return outcomes

    def _submit_units(self, units: list[list[Tracker]]) -> None:
        kind = RequestKind.from_block_interval(self.session.nodes.block_interval_s, sum(map(len, units)))
        self.session.prepare_call(is_local=True)
        self.session.run_call(kind, partial(self._submit_to_node, units))

    def _adopt_payment_results(self, trackers: list[Tracker]) -> None:
        """Give each unique transaction that did not consume its reference the result of the one that did."""
        undecided = [(item, item.copy_reports(), order) for item in trackers if (order := item.get_undecided_order())]
        # If the lookup fails, `wrong_key` or an expiry could hide the settlement of another body with the reference.
        for tracker, _, _ in undecided:
            tracker.outcome, tracker.expiry_urls = None, []
        outcomes = self.index.find_outcomes([order for _, _, order in undecided]) if undecided else []
        for (tracker, reports, _), outcome in zip(undecided, outcomes, strict=True):
            tracker.outcome = outcome or (None if is_duplicate(reports.outcome) else reports.outcome)
            tracker.expiry_urls = reports.expiry_urls

    def wait_for_outcome(self, transaction_id: bytes) -> Outcome:
        kind = RequestKind.from_block_interval(self.session.nodes.block_interval_s)
        try:
            outcome = self.session.run_call(kind, partial(self._wait_at_node, transaction_id))
            if not is_duplicate(outcome):
                return outcome
            receipt = outcome.receipt
            order = Order((receipt.sender, receipt.reference), self.index.read_actions([receipt])[receipt.id])
            return self.index.find_outcomes([order])[0] or OutcomeUnknown(f"outcome unknown: {MISSING_RESULT_MESSAGE}")
        except QledgerError as error:
            return OutcomeUnknown(f"outcome unknown: no receipt has this id, which may be mistyped: {error}")

    def _build_wait_query(self, node: Node) -> dict[str, int]:
        return {"wait_ms": int(1000 * min(REQUEST_WAIT_S, self.session.timeout_s / 2, node.request_timeout_s / 2))}

    def _wait_at_node(self, transaction_id: bytes, node: Node) -> Settled | Rejected:
        while True:
            next_request_time = time.monotonic() + RETRY_DELAY_S
            path = f"transactions/{transaction_id.hex()}"
            status = node.fetch_json(path, self._build_wait_query(node), TransactionStatus)
            node.check_min_height(status.height)
            if status.receipt is not None:
                position = ReceiptPosition(transaction_id.hex(), status.receipt.height, status.receipt.index)
                return convert_receipt(self.reader.fetch_receipts(node, [position])[0])
            if status.status != "pending" and status.unknown_reason != "not_received":
                message = status.message or f"the node reports {status.status}; send the signed bytes for a proof"
                raise ApiError(404, "not_found", sanitize_text(message, 512))
            time.sleep(max(0, next_request_time - time.monotonic()))

    def _submit_to_node(self, units: list[list[Tracker]], node: Node) -> None:
        """Return when no tracker is open. Keep a request open while `node` reports a transaction as pending."""
        chain_id, next_request_time, refusal = self.session.chain.chain_id, time.monotonic(), None
        while trackers := [tracker for unit in units if is_unit_open(unit) for tracker in unit]:
            if refusal:
                raise refusal
            time.sleep(max(0, next_request_time - time.monotonic()))
            next_request_time = time.monotonic() + RETRY_DELAY_S
            body = encode_records(b"QLTX", chain_id, 0, [tracker.transaction.data for tracker in trackers])
            data = node.fetch_bytes("transactions/batch", self._build_wait_query(node), body)
            results = list(RESULT.iter_unpack(decode_records(b"QLRS", chain_id, RESULT.size, data)[1]))
            if len(results) != len(trackers):
                raise VerificationError(f"the response has {len(results)} results, expected {len(trackers)}")
            refusal = self._record_results(node, trackers, results)
            if any(result[0] == PENDING for result in results):
                refusal = None

    def _record_results(self, node: Node, trackers: list[Tracker], results: list[tuple[int, ...]]) -> ApiError | None:
        """Record what can be proved. Return the node's reason for a transaction that stays open and is not pending."""
        claims: list[tuple[ReceiptPosition, Tracker]] = []
        errors: list[ApiError] = []
        for tracker, (state, reason, index, height) in zip(trackers, results, strict=True):
            tracker.has_answer |= state != PENDING
            if state in (SETTLED, REJECTED):
                # Former keys must not place a new transaction in a block that is too old for a hash chain.
                if height not in tracker.transaction.list_heights():
                    raise VerificationError(f"height {height} is outside the lifetime of {tracker.id.hex()}")
                claims.append((ReceiptPosition(tracker.id.hex(), height, index), tracker))
            elif state == EXPIRED:
                self._record_expiry_report(node, tracker)
                errors.append(ApiError(503, "expired", "the transaction has expired, which is not proved yet"))
            elif state == REFUSED:
                error = ApiError(*REFUSALS.get(reason, (422, "refused", f"refusal {reason}")), MAX_RETRY_DELAY_S)
                if (
                    error.code == "invalid_signature"
                    and tracker.is_single
                    and not tracker.transaction.has_valid_signature()
                ):
                    tracker.outcome = Refused(error.code, error.message)
                else:
                    errors.append(error)
            elif state != PENDING:
                errors.append(ApiError(410, "history_unavailable", "the node lacks a block; list an archive node"))
        claims.sort(key=lambda claim: claim[0].height)
        receipts = self.reader.fetch_receipts(node, [position for position, _ in claims])
        for (_, tracker), receipt in zip(claims, receipts, strict=True):
            tracker.outcome = convert_receipt(receipt)
        # A retryable reason takes precedence, because the call ends once no node gives one.
        return max(errors, key=lambda error: error.is_retryable, default=None)

    def _record_expiry_report(self, node: Node, tracker: Tracker) -> None:
        expiry_height, confirmation_count = get_expiry_height(tracker.id), self.expiry_confirmation_count
        is_certified = self.session.chain.head.height >= expiry_height
        if not is_certified and self.session.headers.fetch_latest_header(node).height < expiry_height:
            raise VerificationError(f"the node reports `expired` before expiry height {expiry_height}")
        tracker.expiry_urls.append(node.url)
        # Another node may have the receipt, which is far cheaper than a scan. A repeated report means that none does.
        tracker.needs_scan = len(tracker.expiry_urls) >= min(confirmation_count or 2, len(self.session.nodes.urls))
        if confirmation_count is not None and len(set(tracker.expiry_urls)) >= confirmation_count:
            tracker.outcome = tracker.outcome or Expired()

    def _decide_expiries(self, trackers: list[Tracker]) -> None:
        """Decide each unconfirmed report of `expired` from every block in the lifetime, with the timeout for each."""
        reported = [tracker for tracker in trackers if tracker.outcome is None and tracker.expiry_urls]
        outcomes: dict[bytes, Outcome] = {tracker.id: Expired() for tracker in reported}
        lifetimes = {tracker.transaction.list_heights() for tracker in reported}
        orders = {tracker.id: order for tracker in reported if (order := tracker.transaction.decode_order())}
        senders, results = frozenset(order.id[0] for order in orders.values()), Results()
        payment_ids = {order.id for order in orders.values()}
        # In descending order each header is verified by its child's hash, without signature checks.
        for height in sorted({height for lifetime in lifetimes for height in lifetime}, reverse=True):
            block = self.reader.get_block_receipts(height)
            for index in range(block.receipt_count):
                if block.get_id(index) in outcomes:
                    outcomes[block.get_id(index)] = convert_receipt(block.get_receipt(index))
            for receipt in block.select_receipts(senders) if senders else []:
                if receipt.is_payment_result() and (receipt.sender, receipt.reference) in payment_ids:
                    results[receipt.sender, receipt.reference] = receipt
        # Other bytes may have paid the same reference.
        compared = zip(orders, self.index.compare_results(list(orders.values()), results, {}), strict=True)
        outcomes |= {transaction_id: outcome for transaction_id, outcome in compared if outcome}
        for tracker in reported:
            tracker.outcome = outcomes[tracker.id]
