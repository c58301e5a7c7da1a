"""Takes transactions to a terminal result: resends the same bytes, fails over, and verifies what nodes report."""

import struct
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial

from .errors import ApiError, QledgerError, TransportError, VerificationError
from .outcomes import Expired, Outcome, OutcomeUnknown, Refused, convert_receipt
from .reader import Reader, check_min_height
from .schema import ReceiptPosition, TransactionStatus
from .transactions import MAX_LIFETIME, Transaction, get_expiry_height
from .transport import Node, NodeSet, decode_records, encode_records, format_timeout

# How long one node may keep a transaction pending before the next node gets it too.
ATTEMPT_WAIT_S = 4.0
REFUSAL_CONFIRMATION_COUNT = 2
RESULT = struct.Struct("<BB2xIQ")
PENDING, SETTLED, REJECTED, EXPIRED, UNKNOWN, REFUSED = range(6)
BACKLOG_FULL = 6
REFUSALS = {
    1: Refused("malformed_transaction", "the transaction is malformed"),
    2: Refused("invalid_signature", "the signature is not valid for this transaction, key and chain"),
    3: Refused("expiry_too_far", f"expiry_height is more than {MAX_LIFETIME} above the finalized height"),
    4: Refused("unknown_sender", "the sender's account does not exist"),
    5: Refused("wrong_key", "the signing key does not own the sender's account"),
}


@dataclass(slots=True)
class Tracker:
    """The reports so far about one transaction. `transaction` is None in a look-up."""

    id: bytes
    transaction: Transaction | None
    outcome: Outcome | None = None
    may_be_admitted: bool = False
    refusing_urls: set[str] = field(default_factory=set)
    expiry_urls: set[str] = field(default_factory=set)


@dataclass(frozen=True)
class Submitter:
    nodes: NodeSet
    reader: Reader
    expiry_confirmation_count: int | None

    def resolve_outcomes(self, trackers: Sequence[Tracker], timeout_s: float) -> list[Outcome]:
        deadline, unresolved = time.monotonic() + timeout_s, list(trackers)
        errors: dict[str, QledgerError] = {}
        for attempt_count, node in enumerate(self.nodes.iterate_nodes(deadline, errors), 1):
            try:
                self._query_node(node, unresolved, min(ATTEMPT_WAIT_S, timeout_s / 2, node.request_timeout_s / 2))
                errors.pop(node.url, None)
            except QledgerError as error:
                self.nodes.record_error(errors, node, error)
            # After each pass, because a node may still supply the receipt, and at the timeout.
            if attempt_count % len(self.nodes.urls) == 0 or time.monotonic() >= deadline:
                try:
                    self._prove_expiries(unresolved, timeout_s)
                except QledgerError as error:
                    errors["proof of expiry"] = error
            if not (unresolved := [tracker for tracker in unresolved if tracker.outcome is None]):
                break
        unknown = OutcomeUnknown(f"outcome unknown: {format_timeout(errors)}")
        return [tracker.outcome or unknown for tracker in trackers]

    def _fetch_results(self, node: Node, trackers: list[Tracker], wait_s: float) -> list[tuple[int, int, int, int]]:
        """Return (state, reason, index, height) for each tracker, as in a QLRS record."""
        chain_id, min_height = self.reader.chain.chain_id, self.reader.chain.height
        query = {"wait_ms": int(1000 * wait_s), "min_height": min_height}
        if trackers[0].transaction is None:
            status = node.fetch_json(f"transactions/{trackers[0].id.hex()}", query, TransactionStatus)
            check_min_height(status.height, min_height)
            if status.receipt is not None:
                return [(SETTLED, 0, status.receipt.index, status.receipt.height)]
            return [(EXPIRED if status.status == "expired" else PENDING, 0, 0, 0)]
        records = [tracker.transaction.data for tracker in trackers if tracker.transaction]
        data = node.fetch_bytes("transactions/batch", query, encode_records(b"QLTX", chain_id, 0, records))
        height, results = decode_records(b"QLRS", chain_id, RESULT.size, data)
        check_min_height(height, min_height)
        if len(results) != RESULT.size * len(trackers):
            raise VerificationError(f"the response has {len(results) // RESULT.size} results, expected {len(trackers)}")
        return list(RESULT.iter_unpack(results))

    def _query_node(self, node: Node, trackers: list[Tracker], wait_s: float) -> None:
        try:
            results = self._fetch_results(node, trackers, wait_s)
        except QledgerError as error:
            for tracker in trackers:
                if isinstance(error, ApiError) and not error.is_retryable and tracker.transaction:
                    self._record_refusal(tracker, node, Refused(error.code, error.message))
                elif not isinstance(error, TransportError) or error.may_be_delivered:
                    tracker.may_be_admitted = True
            raise
        claims: list[tuple[ReceiptPosition, Tracker]] = []
        refusal_error = None
        for tracker, (state, reason, index, height) in zip(trackers, results, strict=True):
            if state == EXPIRED:
                tracker.expiry_urls.add(node.url)
            elif state == REFUSED and reason == BACKLOG_FULL:
                refusal_error = refusal_error or ApiError(503, "backlog_full", "the backlog is full", retry_after_s=1)
            elif state == REFUSED and (refusal := REFUSALS.get(reason)):
                self._record_refusal(tracker, node, refusal)
                refusal_error = refusal_error or ApiError(422, refusal.code, refusal.message)
            else:
                tracker.may_be_admitted = True
                if state in (SETTLED, REJECTED):
                    claims.append((ReceiptPosition(tracker.id.hex(), height, index), tracker))
        claims.sort(key=lambda claim: claim[0].height)
        receipts = self.reader.fetch_receipts(node, [position for position, _ in claims])
        for (_, tracker), receipt in zip(claims, receipts, strict=True):
            tracker.outcome = convert_receipt(receipt)
        self._confirm_expiries(node, trackers)
        if refusal_error:
            raise refusal_error

    def _record_refusal(self, tracker: Tracker, node: Node, refusal: Refused) -> None:
        tracker.refusing_urls.add(node.url)
        is_confirmed = len(tracker.refusing_urls) >= min(REFUSAL_CONFIRMATION_COUNT, len(self.nodes.urls))
        transaction = tracker.transaction
        is_proved = refusal.code == "invalid_signature" and transaction and not transaction.has_valid_signature()
        if is_proved or (is_confirmed and not tracker.may_be_admitted):
            tracker.outcome = refusal

    def _confirm_expiries(self, node: Node, trackers: list[Tracker]) -> None:
        required_count = self.expiry_confirmation_count
        for tracker in trackers:
            if tracker.outcome is None and required_count is not None and len(tracker.expiry_urls) >= required_count:
                # At least the expiry height itself must be certified.
                if self.reader.chain.height < (expiry_height := get_expiry_height(tracker.id)):
                    self.reader.fetch_header(node, expiry_height)
                tracker.outcome = Expired()

    def _prove_expiries(self, trackers: list[Tracker], timeout_s: float) -> None:
        """Decide each unconfirmed report of `expired` from every block in the lifetime, with `timeout_s` for each."""
        reported = [tracker for tracker in trackers if tracker.outcome is None and tracker.expiry_urls]
        if not reported:
            return
        deadline = time.monotonic() + timeout_s
        latest_height = self.nodes.run_with_failover(deadline, self.reader.fetch_latest_header).height
        reported = [tracker for tracker in reported if get_expiry_height(tracker.id) <= latest_height]
        outcomes: dict[bytes, Outcome] = {tracker.id: Expired() for tracker in reported}
        expiries = {get_expiry_height(transaction_id) for transaction_id in outcomes}
        heights = {height for expiry in expiries for height in range(max(1, expiry - MAX_LIFETIME + 1), expiry + 1)}
        for height in sorted(heights):
            deadline = time.monotonic() + timeout_s
            block = self.nodes.run_with_failover(deadline, partial(self.reader.fetch_block_receipts, height=height))
            for index in range(block.receipt_count):
                if block.get_id(index) in outcomes:
                    outcomes[block.get_id(index)] = convert_receipt(block.get_receipt(index))
        for tracker in reported:
            tracker.outcome = outcomes[tracker.id]
