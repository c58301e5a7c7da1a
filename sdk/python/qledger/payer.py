"""Takes payments and groups to their one result: checks their references, signs them in bulks and submits them."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import groupby

from .actions import LEG_KIND, Cancel, EncodedAction, encode_action
from .coalescing import OWN_THREAD, Steps
from .errors import QledgerError
from .groups import Group, build_group_bodies, find_signed_extension
from .keys import SecretKey
from .lookup import Results
from .outcomes import Decided, Outcome, OutcomeUnknown, Rejected, Settled, build_unknown, decide_outcome
from .records import HOLD_ORDER_PREFIX
from .references import ReferenceChecker
from .resolver import INVALID_SIGNATURE, OutcomeResolver
from .submission import Submitter, Tracker, Unit
from .transactions import Order, PaymentId, Transaction, has_valid_signatures, sign_bulk, split_units

# A node refuses a bulk whole, so it must fit an account's budget for rejections.
BULK_SIZE = 512
CANCEL = encode_action(Cancel())

Keys = SecretKey | Mapping[int, SecretKey]


def select_keys(keys: Keys, orders: Sequence[Order]) -> dict[int, SecretKey]:
    senders = {order.id[0] for order in orders}
    if isinstance(keys, SecretKey):
        return dict.fromkeys(senders, keys)
    if missing := senders - keys.keys():
        raise ValueError(f"keys has no entry for sender {min(missing)}")
    return {sender: keys[sender] for sender in senders}


def has_stale_heights(tracker: Tracker) -> bool:
    """Whether the transaction failed only because the head or the longest lifetime has changed since its signing."""
    is_too_far = tracker.refusal is not None and tracker.refusal.code == "expiry_too_far"
    return tracker.receipt is None and (tracker.is_expired or is_too_far)


def convert_cancel(outcome: Outcome) -> Outcome:
    """An outcome describes the order, which the execution of a cancel has not paid (K18)."""
    if isinstance(outcome, Settled | Rejected) and outcome.receipt.kind == "cancel":
        return decide_outcome(CANCEL, outcome.receipt, CANCEL)
    return outcome


def check_stored_bytes(unit: Unit, outcomes: list[Outcome]) -> list[Outcome]:
    """The signature is the only checksum of stored bytes. Damaged ones name an order that nobody gave (K19)."""

    def is_inferred(tracker: Tracker, outcome: Outcome) -> bool:
        if isinstance(outcome, Decided):
            return not isinstance(outcome, Settled) and outcome.receipt.id != tracker.id
        return tracker.is_expired

    flags = list(map(is_inferred, unit.trackers, outcomes))
    if not any(flags) or has_valid_signatures([tracker.transaction for tracker in unit.trackers]):
        return outcomes
    return [INVALID_SIGNATURE if flag else outcome for flag, outcome in zip(flags, outcomes, strict=True)]


@dataclass(frozen=True)
class Payer:
    chain_id: bytes
    references: ReferenceChecker
    submitter: Submitter
    resolver: OutcomeResolver

    def decide_chunk(
        self,
        keys: Mapping[int, SecretKey],
        is_cancel: bool,
        orders: Sequence[Order],
        trackers: list[Tracker] | None = None,
    ) -> Steps[list[Outcome]]:
        """With `trackers`, the orders have been signed and submitted once."""
        requests: dict[PaymentId, Order] = {}
        for order in orders:
            requests.setdefault(order.id, order._replace(action=CANCEL, deadline_ms=0) if is_cancel else order)
        results: Results = {}
        unknown: dict[PaymentId, Outcome] = {}
        signed_actions: dict[bytes, EncodedAction] = {}
        try:
            if not trackers:
                trackers = yield from self._send_orders(keys, [*requests.values()], results, unknown, reads_head=False)
            if stale := [requests[item.transaction.payment_id] for item in trackers if has_stale_heights(item)]:
                stale_ids = {order.id for order in stale}
                trackers = [tracker for tracker in trackers if tracker.transaction.payment_id not in stale_ids]
                trackers += yield from self._send_orders(keys, stale, results, unknown, reads_head=True)
            submitted = yield from self.resolver.resolve_trackers(trackers)
            for tracker, outcome in zip(trackers, submitted, strict=True):
                request = requests[tracker.transaction.payment_id]
                if isinstance(outcome, Decided):
                    results[request.id] = outcome.receipt
                    if isinstance(outcome, Settled | Rejected) and request.action != CANCEL:
                        signed_actions[outcome.receipt.id] = request.action
                elif isinstance(outcome, OutcomeUnknown):
                    unknown[request.id] = outcome
                else:
                    unknown[request.id] = build_unknown(f"the reference is unused after {outcome}")
            names_hold = any(reference.startswith(HOLD_ORDER_PREFIX) for _, reference in requests)
            if names_hold or any(receipt.id not in signed_actions for receipt in results.values()):
                yield OWN_THREAD
            outcomes = self.resolver.comparator.compare_results(orders, results, signed_actions)
        except QledgerError as error:
            return [build_unknown(error)] * len(orders)
        return [outcome or unknown[order.id] for order, outcome in zip(orders, outcomes, strict=True)]

    def _send_orders(
        self,
        keys: Mapping[int, SecretKey],
        orders: Sequence[Order],
        results: Results,
        unknown: dict[PaymentId, Outcome],
        *,
        reads_head: bool,
    ) -> Steps[list[Tracker]]:
        """Sign and submit the unused orders. Add each other one to `results` or `unknown`."""
        unused, report = yield from self.references.check_orders(orders, reads_head=reads_head)
        results |= report.results
        unknown |= {payment_id: build_unknown(error) for payment_id, error in report.errors.items()}
        bodies_by_key: dict[bytes, tuple[SecretKey, list[bytes]]] = {}
        for order in unused:
            key = keys[order.id[0]]
            bodies_by_key.setdefault(key.public_key, (key, []))[1].append(order.encode_body(key.public_key))
        units = [
            Unit.from_transactions(sign_bulk(self.chain_id, key, bodies[start : start + BULK_SIZE]), key)
            for key, bodies in bodies_by_key.values()
            for start in range(0, len(bodies), BULK_SIZE)
        ]
        yield from self.submitter.submit_units(units)
        return [tracker for unit in units for tracker in unit.trackers]

    def send_group(self, keys: Keys, group: Group) -> Steps[list[Outcome]]:
        orders = group.list_orders()
        keys = select_keys(keys, orders)
        try:
            unused, report = yield from self.references.check_orders(orders, is_group=True)
            yield OWN_THREAD
            if report.results:
                comparator, unknown = self.resolver.comparator, build_unknown("the leg has no known result")
                outcomes = comparator.compare_results(orders, report.results, {})
                return comparator.complete_group(orders, [outcome or unknown for outcome in outcomes])
            report.require_complete()
        except QledgerError as error:
            return [build_unknown(error)] * len(orders)
        bodies = build_group_bodies(unused, {sender: key.public_key for sender, key in keys.items()})
        signing_keys = {key.public_key: key for key in keys.values()}
        legs = []
        for public_key, bulk in groupby(bodies, lambda body: body[48:80]):
            legs += sign_bulk(self.chain_id, signing_keys[public_key], list(bulk))
        return (yield from self._submit_transactions(legs))

    def submit_chunk(self, transactions: Sequence[Transaction]) -> Steps[list[Outcome]]:
        outcomes, start = (yield from self._submit_transactions(transactions)), 0
        for unit in split_units(transactions):
            if all(item.data[1] == LEG_KIND for item in unit):
                indexes = slice(start, start + len(unit))
                outcomes[indexes] = yield from self._submit_extensions(unit, outcomes[indexes])
            start += len(unit)
        return list(map(convert_cancel, outcomes))

    def _submit_extensions(self, legs: Sequence[Transaction], outcomes: list[Outcome]) -> Steps[list[Outcome]]:
        """The signers of an expired group have signed extensions, which can settle while the window covers it."""
        chain, unused_through = self.submitter.session.chain, min(leg.list_heights().start for leg in legs) - 1
        submitted = legs
        while (
            isinstance(outcomes[0], OutcomeUnknown)
            and any(leg.list_heights().stop <= chain.head.height + 1 for leg in submitted)
            and unused_through >= chain.get_payments_after()
            and (extension := find_signed_extension(legs, chain.head.height))
        ):
            submitted, outcomes = extension, (yield from self._submit_transactions(extension))
        return outcomes

    def _submit_transactions(self, transactions: Sequence[Transaction]) -> Steps[list[Outcome]]:
        units = [Unit.from_transactions(unit) for unit in split_units(transactions)]
        try:
            unsafe_ids = yield from self._check_unprotected_bodies(units)
        except QledgerError as error:
            return [build_unknown(error)] * len(transactions)
        yield from self.submitter.submit_units([unit for unit in units if unit.trackers[0].id not in unsafe_ids])
        resolved = iter((yield from self.resolver.resolve_trackers([item for unit in units for item in unit.trackers])))
        outcomes = [
            item for unit in units for item in check_stored_bytes(unit, [next(resolved) for _ in unit.trackers])
        ]
        for start, first in enumerate(transactions):
            if first.data[1] == LEG_KIND and (position := first.decode_leg_position())[0] == 0:
                yield OWN_THREAD
                indexes = slice(start, start + position[1])
                legs = [leg.decode_order() for leg in transactions[indexes]]
                try:
                    outcomes[indexes] = self.resolver.comparator.complete_group(legs, outcomes[indexes])
                except QledgerError as error:
                    outcomes[indexes] = [build_unknown(error)] * len(legs)
        return outcomes

    def _check_unprotected_bodies(self, units: Sequence[Unit]) -> Steps[set[bytes]]:
        """Look up the bodies that consensus would not match with an earlier result (K26).

        Give each its result, and return the ids in the units that must therefore not be sent.
        """
        session, chain = self.submitter.session, self.submitter.session.chain
        if not session.has_recent_survey():
            yield from self.references.window.refresh_head(is_forced=False)

        def is_unprotected(transaction: Transaction) -> bool:
            if (heights := transaction.list_heights()).stop <= chain.head.height + 1:
                return False
            if transaction.is_unique():
                return heights.start <= chain.last_unprotected_height
            return any(transaction.payment_id[1]) and chain.get_max_lifetime() is not None

        trackers = [tracker for unit in units for tracker in unit.trackers if is_unprotected(tracker.transaction)]
        report = yield from self.references.index.find_results([item.transaction.decode_order() for item in trackers])
        report.require_complete()
        for tracker in trackers:
            receipt = report.results.get(tracker.transaction.payment_id)
            # Bodies of version 1 that repeat a reference are separate payments.
            tracker.receipt = receipt if receipt and (receipt.is_unique or tracker.transaction.is_unique()) else None
        withheld = [item for unit in units if any(item.receipt for item in unit.trackers) for item in unit.trackers]
        for tracker in withheld:
            tracker.failure = "the reference of another transaction of the bulk or group has a result"
        return {tracker.id for tracker in withheld}
