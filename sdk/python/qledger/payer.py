"""Takes payments and groups to their one result: looks them up, signs them in bulks and submits them."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from itertools import groupby

from .actions import Cancel, encode_action
from .errors import QledgerError
from .groups import Group, build_group_bodies
from .keys import SecretKey
from .outcomes import Cancelled, Mismatch, Outcome, OutcomeUnknown, Rejected, Settled
from .payments import PaymentIndex
from .submission import Submitter
from .transactions import Order, PaymentId, Transaction, sign_bulk

# A node refuses a bulk whole, so it must fit an account's budget for rejections.
BULK_SIZE = 512

Keys = SecretKey | Mapping[int, SecretKey]


def select_keys(keys: Keys, orders: Sequence[Order]) -> dict[int, SecretKey]:
    senders = {order.id[0] for order in orders}
    if isinstance(keys, SecretKey):
        return dict.fromkeys(senders, keys)
    if missing := senders - keys.keys():
        raise ValueError(f"keys has no entry for sender {min(missing)}")
    return {sender: keys[sender] for sender in senders}


@dataclass(frozen=True)
class Payer:
    chain_id: bytes
    index: PaymentIndex
    submitter: Submitter

    def decide_chunk(self, keys: Mapping[int, SecretKey], is_cancel: bool, orders: Sequence[Order]) -> list[Outcome]:
        cancel = encode_action(Cancel())
        requests: dict[PaymentId, Order] = {}
        for order in orders:
            requests.setdefault(order.id, order._replace(action=cancel, deadline_ms=0) if is_cancel else order)
        try:
            refreshed, results = self.index.refresh_orders(list(requests.values()))
            unused = [request for request in refreshed if request.id not in results]
            unused.sort(key=lambda request: keys[request.id[0]].public_key)
            bodies = [request.encode_body(keys[request.id[0]].public_key) for request in unused]
            submitted = self.submitter.submit_chunk(self._sign_bodies(keys, bodies), scans_lifetimes=False)
            unknown, signed_actions = dict[PaymentId, Outcome](), {}
            for request, outcome in zip(unused, submitted, strict=True):
                if (
                    isinstance(outcome, Settled | Rejected | Cancelled | Mismatch)
                    and outcome.receipt.is_payment_result()
                ):
                    results[request.id] = outcome.receipt
                    if isinstance(outcome, Settled | Rejected) and request.action != cancel:
                        signed_actions[outcome.receipt.id] = request.action
                elif isinstance(outcome, OutcomeUnknown):
                    unknown[request.id] = outcome
                else:
                    unknown[request.id] = OutcomeUnknown(f"outcome unknown: the reference is unused after {outcome}")
            outcomes = self.index.compare_results(orders, results, signed_actions)
        except QledgerError as error:
            return [OutcomeUnknown(f"outcome unknown: {error}")] * len(orders)
        return [outcome or unknown[order.id] for order, outcome in zip(orders, outcomes, strict=True)]

    def send_group(self, keys: Keys, group: Group) -> list[Outcome]:
        orders = group.list_orders()
        keys = select_keys(keys, orders)
        try:
            orders, results = self.index.refresh_orders(orders)
            outcomes = self.index.compare_results(orders, results, {})
        except QledgerError as error:
            return [OutcomeUnknown(f"outcome unknown: {error}")] * len(orders)
        if results:
            # A leg without a receipt has the outcome of the leg that prevents it.
            cause = min(filter(None, outcomes), key=lambda outcome: isinstance(outcome, Settled))
            return [
                outcome or (Mismatch(cause.receipt) if isinstance(cause, Settled) else cause) for outcome in outcomes
            ]
        bodies = build_group_bodies(orders, {sender: key.public_key for sender, key in keys.items()})
        return self.submitter.submit_chunk(self._sign_bodies(keys, bodies), scans_lifetimes=False)

    def _sign_bodies(self, keys: Mapping[int, SecretKey], bodies: Sequence[bytes]) -> list[Transaction]:
        """Sign each run of bodies with one key in bulks."""
        transactions = []
        for _, iterator in groupby(bodies, lambda body: body[48:80]):
            run = list(iterator)
            key = keys[int.from_bytes(run[0][4:8], "little")]
            for start in range(0, len(run), BULK_SIZE):
                transactions += sign_bulk(self.chain_id, key, run[start : start + BULK_SIZE])
        return transactions
