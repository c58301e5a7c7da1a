"""Derives the outcome of a payment from what became of one signing of it (K13 and K18 of spec/client.md)."""

from collections.abc import Sequence
from dataclasses import dataclass

from .coalescing import OWN_THREAD, Steps
from .comparison import ResultComparator
from .errors import QledgerError
from .lookup import Evidence, PaymentIndex, Results, rank_result
from .outcomes import (
    Cancelled,
    Expired,
    Outcome,
    OutcomeUnknown,
    Refused,
    Rejected,
    Settled,
    build_unknown,
    decide_outcome,
)
from .records import Receipt
from .submission import REFUSALS, Tracker
from .transactions import PaymentId

EXPIRY_MESSAGE = (
    "this signing has expired, but another may settle; send the payment again with the same reference, or cancel it"
)
INVALID_SIGNATURE = Refused(*REFUSALS[2][1:])


def convert_own_receipt(receipt: Receipt) -> Outcome | None:
    """Return the outcome of the transaction of `receipt`, or None if that receipt describes only one signing."""
    if receipt.defers_to_reference() or (receipt.defers_to_hold() and receipt.kind != "cancel"):
        return None
    return Settled(receipt) if receipt.reason is None else Rejected(receipt)


def get_direct_outcome(tracker: Tracker) -> Outcome | None:
    """Return None if other bytes may have given the payment a result."""
    if (receipt := tracker.receipt) is not None:
        return convert_own_receipt(receipt) if receipt.id == tracker.id else None
    if tracker.has_invalid_signature:
        return INVALID_SIGNATURE
    return None if tracker.is_expired or tracker.refusal else build_unknown(tracker.failure)


def get_unused_outcome(tracker: Tracker) -> Outcome:
    """Return the outcome that applies if the payment has no result."""
    if (receipt := tracker.receipt) is not None:
        action = tracker.transaction.decode_action()
        return decide_outcome(action, receipt if receipt.id == tracker.id else None, action)
    return Expired() if tracker.is_expired else build_unknown(tracker.failure)


@dataclass(frozen=True)
class OutcomeResolver:
    index: PaymentIndex
    comparator: ResultComparator

    def resolve_trackers(self, trackers: Sequence[Tracker]) -> Steps[list[Outcome]]:
        if len(outcomes := list(filter(None, map(get_direct_outcome, trackers)))) == len(trackers):
            return outcomes
        yield OWN_THREAD
        return self._resolve_by_lookup(trackers)

    def _resolve_by_lookup(self, trackers: Sequence[Tracker]) -> list[Outcome]:
        if expired := [tracker for tracker in trackers if tracker.is_expired and not tracker.transaction.is_unique()]:
            self._find_version_1_receipts(expired)
        outcomes = list(map(get_direct_outcome, trackers))
        undecided = [tracker for tracker, outcome in zip(trackers, outcomes, strict=True) if outcome is None]
        try:
            found = iter(self._find_outcomes(undecided) if undecided else [])
        except QledgerError as error:
            found = iter([build_unknown(error)] * len(undecided))
        decided = [outcome or next(found) for outcome in outcomes]
        return [
            build_unknown(EXPIRY_MESSAGE) if isinstance(outcome, Expired) and self._allows_retry(tracker) else outcome
            for tracker, outcome in zip(trackers, decided, strict=True)
        ]

    def _allows_retry(self, tracker: Tracker) -> bool:
        """Whether other bytes can pay the same order (K19)."""
        has_payment_id = tracker.transaction.is_unique() or any(tracker.transaction.payment_id[1])
        return has_payment_id and self.index.session.chain.get_max_lifetime() is not None

    def _find_version_1_receipts(self, trackers: Sequence[Tracker]) -> None:
        """Check reports of expiry for stored bytes that have no payment id (K19)."""
        trackers_by_sender: dict[int, list[Tracker]] = {}
        for tracker in trackers:
            trackers_by_sender.setdefault(tracker.transaction.payment_id[0], []).append(tracker)

        def read_statement(sender: int) -> None:
            selected = trackers_by_sender[sender]
            receipts = self.index.statements.find_transactions(sender, [item.transaction for item in selected])
            for tracker in selected:
                tracker.receipt = receipts.get(tracker.id, tracker.receipt)

        try:
            self.index.session.nodes.workers.map_concurrently(read_statement, list(trackers_by_sender))
        except QledgerError as error:
            for tracker in trackers:
                tracker.is_expired, tracker.failure = False, str(error)

    def _find_outcomes(self, trackers: Sequence[Tracker]) -> list[Outcome]:
        # Read once, because the thread of a hedged request may still write to the trackers.
        defaults = list(map(get_unused_outcome, trackers))
        orders = [tracker.transaction.decode_order() for tracker in trackers]
        receipts = [item.receipt for item in trackers if item.receipt and item.receipt.is_payment_result()]
        known = {(receipt.sender, receipt.reference): receipt for receipt in receipts}
        errors: dict[PaymentId, str] = {}
        # No number of nodes' reports proves that expired bytes never settled.
        for is_expired in {isinstance(default, Expired) for default in defaults}:
            pairs = zip(orders, defaults, strict=True)
            selected = [order for order, default in pairs if isinstance(default, Expired) == is_expired]
            selected = [item for item in selected if self.index.get_search_start(item, known.get(item.id)) is not None]
            evidence = Evidence.STATEMENT if is_expired else Evidence.EVERY_NODE_OR_STATEMENT
            report = self.index.session.run_steps(self.index.find_results(selected, evidence))
            receipts += report.results.values()
            errors |= report.errors
        receipts = [receipt for receipt in receipts if (receipt.sender, receipt.reference) not in errors]
        receipts.sort(key=rank_result, reverse=True)
        results: Results = {(receipt.sender, receipt.reference): receipt for receipt in receipts}
        outcomes = self.comparator.compare_results(orders, results, {})
        return [
            outcome
            or (
                default
                if order.id not in errors or isinstance(default, OutcomeUnknown)
                else build_unknown(errors[order.id])
            )
            for order, outcome, default in zip(orders, outcomes, defaults, strict=True)
        ]

    def resolve_receipt(self, receipt: Receipt) -> Outcome:
        """Return the outcome of the payment of which `receipt` records one signing."""
        if not receipt.defers_to_hold() and (outcome := convert_own_receipt(receipt)):
            return Cancelled(receipt) if receipt.kind == "cancel" else outcome
        transaction = self.comparator.read_transactions([receipt])[receipt.id]
        return self._find_outcomes([Tracker(receipt.id, transaction, True, True, receipt)])[0]
