"""Checks, signs and submits the payments of concurrent calls in one pass (journal/python-sdk.md)."""

from dataclasses import dataclass

from .actions import CANCEL_KIND
from .coalescing import Coalescer, Steps, Waiter
from .errors import QledgerError
from .keys import SecretKey
from .outcomes import Outcome, Settled, build_unknown
from .payer import Payer
from .submission import Submission, Tracker, Unit
from .transactions import Order, sign_bulk

# Concurrent calls share one request per interval.
BATCH_INTERVAL_S = 0.02


@dataclass(slots=True)
class PaymentCall(Submission):
    """`units` stays empty unless the payment window covers the order."""

    key: SecretKey
    order: Order


class SinglePayer:
    """Takes a payment that needs no lookup and settles through one batch. `Payer` continues every other one."""

    def __init__(self, payer: Payer) -> None:
        self._payer, self._session = payer, payer.submitter.session
        self._coalescer = Coalescer(self._session.nodes.workers, BATCH_INTERVAL_S, self._send_batch)

    def send_payment(self, key: SecretKey, order: Order) -> Outcome:
        has_no_bound = order.created_at_ms is None and order.unused_through is None
        if order.action.kind == CANCEL_KIND or order.action.is_masked_freeze() or has_no_bound:
            return self._session.run_steps(self._payer.decide_chunk({order.id[0]: key}, False, [order]))[0]
        return self._session.run_from_caller(self._decide_payment(PaymentCall((), key, order)))

    def _decide_payment(self, call: PaymentCall) -> Steps[Outcome]:
        try:
            yield self._coalescer, call, 1
        except QledgerError as error:
            return build_unknown(error)
        trackers = call.units[0].trackers if call.units else None
        if trackers and (receipt := trackers[0].receipt) and receipt.reason is None and receipt.id == trackers[0].id:
            return Settled(receipt)
        return (yield from self._payer.decide_chunk({call.order.id[0]: call.key}, False, [call.order], trackers))[0]

    def _send_batch(self, batch: list[Waiter[PaymentCall]]) -> None:
        steps = self._payer.references.assign_lifetimes([waiter.item.order for waiter in batch], False, 0)
        signed = []
        for waiter, order in zip(batch, self._session.run_from_caller(steps), strict=True):
            if not order.lifetime or waiter.is_abandoned():
                waiter.resume_call()
                continue
            key = waiter.item.key
            try:
                [transaction] = sign_bulk(self._payer.chain_id, key, [order.encode_body(key.public_key)])
            except Exception as error:
                waiter.resume_call(error)
                continue
            waiter.item.units = (Unit([Tracker(transaction.id, transaction, is_single=True)]),)
            signed.append(waiter)
        if signed:
            self._payer.submitter.submit_batch(signed)
