"""Takes orders and stored bytes to their outcomes. No lookup precedes that: a key executes at most once (O1)."""

from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import groupby

from .actions import CANCEL
from .coalescing import OWN_THREAD, Steps
from .errors import QledgerError
from .keys import SecretKey
from .outcomes import INVALID_SIGNATURE, Decided, Expired, Outcome, Settled, build_unknown, decide_outcome
from .resolver import OutcomeResolver, needs_requests
from .submission import Submitter, record_failure
from .transactions import (
    Order,
    PaymentId,
    Transaction,
    has_valid_signatures,
    list_group_slices,
    split_units,
)
from .units import Tracker, Unit

# A node refuses a bulk whole, so a refusal must not concern many rows.
BULK_SIZE = 512

Keys = SecretKey | Mapping[int, SecretKey]


def select_keys(keys: Keys, orders: Sequence[Order]) -> dict[int, SecretKey]:
    senders = {order.id[0] for order in orders}
    if isinstance(keys, SecretKey):
        return dict.fromkeys(senders, keys)
    if missing := senders - keys.keys():
        raise ValueError(f"keys has no entry for sender {min(missing)}")
    return {sender: keys[sender] for sender in senders}


def check_stored_bytes(unit: Sequence[Transaction], outcomes: list[Outcome]) -> list[Outcome]:
    """The signature is the only checksum of stored bytes. Damaged ones name an order that nobody gave (K19)."""

    def is_inferred(transaction: Transaction, outcome: Outcome) -> bool:
        if isinstance(outcome, Decided):
            return not isinstance(outcome, Settled) and outcome.receipt.id != transaction.id
        return isinstance(outcome, Expired)

    is_trusted = not any(map(is_inferred, unit, outcomes)) or has_valid_signatures(unit)
    return outcomes if is_trusted else [INVALID_SIGNATURE] * len(unit)


@dataclass(frozen=True)
class Payer:
    chain_id: bytes
    submitter: Submitter
    resolver: OutcomeResolver

    def send_orders(self, keys: Keys, is_cancel: bool, orders: Sequence[Order]) -> Steps[list[Outcome]]:
        """Sign each order, or its cancel, in bulks, and compare the result with the order."""
        return self._submit_units(orders, *self._build_units(keys, is_cancel, orders), keys)

    def send_order(self, key: SecretKey, order: Order) -> Steps[Outcome]:
        return (yield from self.send_orders(key, False, [order]))[0]

    def _build_units(self, keys: Keys, is_cancel: bool, orders: Sequence[Order]) -> tuple[list[Tracker], list[Unit]]:
        # The bodies of a bulk must be distinct, so a repeated order shares the tracker of its first occurrence.
        trackers_by_order: dict[tuple[PaymentId, int], Tracker] = {}
        open_units: dict[bytes, Unit] = {}
        trackers, units = [], []
        for order in orders:
            if (tracker := trackers_by_order.get(order_key := (order.id, order.created_ms // 1000))) is None:
                key = keys if isinstance(keys, SecretKey) else keys[order.id[0]]
                request = order._replace(action=CANCEL, deadline_ms=0) if is_cancel else order
                tracker = Tracker(self.chain_id, request, request.encode_body(key.public_key))
                trackers_by_order[order_key] = tracker
                if (unit := open_units.get(key.public_key)) and len(unit.trackers) < BULK_SIZE:
                    unit.trackers.append(tracker)
                else:
                    unit = open_units[key.public_key] = Unit([tracker], key)
                    units.append(unit)
            trackers.append(tracker)
        return trackers, units

    def submit_transactions(self, transactions: Sequence[Transaction], keys: Keys | None) -> Steps[list[Outcome]]:
        """`keys` only cancel an order that repeats a settled reference."""
        outcomes: list[Outcome] = []
        for is_current, run in groupby(split_units(transactions), lambda unit: all(map(Transaction.is_current, unit))):
            units = list(run)
            steps = self._submit_stored_units(units, keys) if is_current else self._find_earlier_outcomes(units)
            found = iter((yield from steps))
            outcomes += (item for unit in units for item in check_stored_bytes(unit, [next(found) for _ in unit]))
        units_by_index = [unit for unit in split_units(transactions) for _ in unit]
        for indexes in list_group_slices(transactions):
            yield OWN_THREAD
            legs = [leg.decode_order() for leg in transactions[indexes]]
            try:
                outcomes[indexes] = self.resolver.complete_group(legs, outcomes[indexes], units_by_index[indexes.start])
            except QledgerError as error:
                outcomes[indexes] = [build_unknown(error)] * len(legs)
        return outcomes

    def _submit_stored_units(
        self, stored_units: Sequence[Sequence[Transaction]], keys: Keys | None
    ) -> Steps[list[Outcome]]:
        units = [
            Unit([Tracker(self.chain_id, item.decode_order(), item.data) for item in unit]) for unit in stored_units
        ]
        trackers = [tracker for unit in units for tracker in unit.trackers]
        return self._submit_units([tracker.order for tracker in trackers], trackers, units, keys)

    def _find_earlier_outcomes(self, units: Sequence[Sequence[Transaction]]) -> Steps[list[Outcome]]:
        """Bytes that an earlier release signed cannot execute any more, so they are only looked up (K19)."""
        yield OWN_THREAD
        transactions, outcomes = [item for unit in units for item in unit], list[Outcome]()
        reason: object = "the bytes are not of version 4, so they are not sent, and no listed node has their result"
        # One leg decides its group, so a long group needs only one lookup.
        is_group = list_group_slices(transactions) == [slice(0, len(transactions))]
        try:
            for transaction in transactions[:1] if is_group else transactions:
                outcomes.append(self.resolver.find_earlier_outcome(transaction) or build_unknown(reason))
        except QledgerError as error:
            reason = error
        return outcomes + [build_unknown(reason)] * (len(transactions) - len(outcomes))

    def _submit_units(
        self, orders: Sequence[Order], trackers: list[Tracker], units: list[Unit], keys: Keys | None
    ) -> Steps[list[Outcome]]:
        """Return the outcome of each order, from the tracker with its index."""
        try:
            yield self.submitter.build_request(units, len(trackers))
        except QledgerError as error:
            record_failure(units, error)
        if keys and (repeated := [item for item in trackers if item.evidence and not item.evidence.is_final()]):
            yield from self._cancel_repeated_orders(keys, repeated)
        outcomes = []
        for order, tracker in zip(orders, trackers, strict=True):
            if (evidence := tracker.evidence) and needs_requests(order, evidence):
                yield OWN_THREAD
                return self._resolve_trackers(orders, trackers)
            outcomes.append(decide_outcome(order, evidence) if evidence else tracker.failure)
        return outcomes

    def _cancel_repeated_orders(self, keys: Keys, trackers: list[Tracker]) -> Steps[None]:
        """O17: a node may have forwarded an order that it refused as a repeat, so only a cancel gives it a result."""
        cancels, units = self._build_units(keys, True, [tracker.order for tracker in trackers])
        # The orders were sent, so an error of the key must only leave them unknown.
        with suppress(Exception):
            yield self.submitter.build_request(units, len(cancels))
        for tracker, cancel in zip(trackers, cancels, strict=True):
            if tracker.evidence and cancel.evidence:
                tracker.evidence = replace(cancel.evidence, other_receipt=tracker.evidence.other_receipt)

    def _resolve_trackers(self, orders: Sequence[Order], trackers: Sequence[Tracker]) -> list[Outcome]:
        # A hedged request may still add evidence.
        found = [tracker.evidence for tracker in trackers]
        proved = [(order, evidence) for order, evidence in zip(orders, found, strict=True) if evidence]
        try:
            outcomes = iter(self.resolver.decide_outcomes(*zip(*proved, strict=True)))
        except QledgerError as error:
            return [build_unknown(error)] * len(orders)
        return [next(outcomes) if evidence else item.failure for item, evidence in zip(trackers, found, strict=True)]
