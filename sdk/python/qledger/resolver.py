"""Reads what receipts omit, and completes the evidence from which outcomes follow (K18 and K19 of spec/client.md)."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import partial
from itertools import groupby

from .actions import CANCEL, CANCEL_KIND, POST_KIND, VOID_KIND, EncodedAction, encode_account
from .errors import NODE_ERRORS, ApiError, UnavailableError, VerificationError
from .hedging import DOWNLOAD
from .lookup import Lookup
from .outcomes import (
    Cancelled,
    Decided,
    Evidence,
    Outcome,
    OutcomeUnknown,
    Rejected,
    Settled,
    decide_group,
    decide_outcome,
    list_unproved_legs,
)
from .records import HOLD_ORDER_PREFIX, KINDS, Receipt
from .schema import ReceiptTransaction
from .transactions import TRANSACTION_SIZE, Order, Transaction
from .transport import Node, decode_records

KIND_CODES = {kind: code for code, kind in KINDS.items()}


def extract_action(receipt: Receipt, order: Order | None = None) -> EncodedAction | None:
    """Return the action of the receipt's transaction, if the receipt has every field that `order` is compared by."""
    code = KIND_CODES[receipt.kind]
    if receipt.kind == "transfer" and (receipt.detail or (order and order.action.has_message())):
        return None
    if receipt.kind in ("transfer", "fund", "defund", "freeze") and receipt.recipient is not None:
        value = receipt.detail if receipt.kind == "freeze" else receipt.amount
        return EncodedAction(code, value, encode_account("recipient", receipt.recipient))
    return EncodedAction(code, receipt.detail, b"") if receipt.kind in ("cancel", "join_member") else None


def needs_requests(order: Order, evidence: Evidence) -> bool:
    """False if `decide_outcome` can take `evidence` as it is."""
    lacks_action = evidence.receipt_action is None and evidence.get_result() is not None
    return lacks_action or order.id[1].startswith(HOLD_ORDER_PREFIX)


@dataclass(frozen=True)
class OutcomeResolver:
    lookup: Lookup

    def decide_outcomes(self, orders: Sequence[Order], evidence_list: Sequence[Evidence]) -> list[Outcome]:
        """A body that no node supplies makes only its own order unknown."""
        compared = [
            receipt
            for order, evidence in zip(orders, evidence_list, strict=True)
            if evidence.receipt_action is None and (receipt := evidence.get_result())
            if not extract_action(receipt, order)
            if KINDS.get(order.action.kind) == receipt.kind or receipt.defers_to_hold()
        ]
        actions: dict[bytes, EncodedAction] = {}
        # The newest block is the likeliest to be served. After one timeout, no further block is requested.
        with suppress(UnavailableError):
            for height, block in groupby(sorted(compared, key=lambda item: -item.height), lambda item: item.height):
                with suppress(*NODE_ERRORS):
                    actions |= self._read_actions(height, {receipt.id: receipt.index for receipt in block})

        def complete_evidence(order: Order, evidence: Evidence) -> Outcome:
            receipt, receipt_action, release = evidence.get_result(), evidence.receipt_action, []
            if receipt and receipt_action is None:
                receipt_action = extract_action(receipt, order) or actions.get(receipt.id)
            if order.id[1].startswith(HOLD_ORDER_PREFIX) and (receipt is None or receipt.defers_to_hold()):
                action = receipt_action if receipt_action and order.action.kind == CANCEL_KIND else order.action
                release = self.find_hold_release(order.id[0], action)
            return decide_outcome(order, replace(evidence, receipt_action=receipt_action, release=release))

        return list(map(complete_evidence, orders, evidence_list))

    def find_outcomes(self, orders: Sequence[Order]) -> list[Outcome | None]:
        """None if no node proves an outcome: the order may be open."""
        evidence_list = self.lookup.find_evidence(orders)
        outcomes = zip(self.decide_outcomes(orders, evidence_list), evidence_list, strict=True)
        return [item if evidence.is_final() or isinstance(item, Settled) else None for item, evidence in outcomes]

    def find_earlier_outcome(self, transaction: Transaction) -> Outcome | None:
        """For bytes of version 1 or 2: by id, and else by the settlement of another signing (K19)."""
        receipt = self.lookup.find_receipt(transaction.id)
        outcome = self.resolve_receipt(receipt) if receipt else None
        # Bodies of version 1 without a reference are separate payments.
        if not isinstance(outcome, Decided) and (transaction.data[0] == 2 or any(transaction.payment_id[1])):
            if isinstance(found := self.find_outcomes([transaction.decode_order()])[0], Decided):
                return found
        return outcome

    def resolve_receipt(self, receipt: Receipt) -> Outcome:
        """Return the outcome of the order of which `receipt` records one signing."""
        order, evidence = Order((receipt.sender, receipt.reference), CANCEL, receipt.created_ms or 0), Evidence(receipt)
        if receipt.defers_to_reference():
            evidence.other_receipt = self.lookup.find_reference(order.id)
            # Before version 4, another signing of the same order has its result.
            if receipt.created_ms is None:
                order, evidence = order._replace(action=self.read_action(receipt)), Evidence(evidence.other_receipt)
        return self.decide_outcomes([order], [evidence])[0]

    def find_hold_release(self, sender: int, action: EncodedAction) -> list[Receipt]:
        """Return the related receipts of the hold that `action` posts or voids. An empty list proves nothing."""
        if action.kind not in (POST_KIND, VOID_KIND):
            return []
        return self.lookup.find_release((sender, action.target[:16]), action)

    def _resolve_open_legs(
        self, legs: Sequence[Order], outcomes: Sequence[Outcome], unit: Sequence[Transaction]
    ) -> list[Outcome]:
        """After a cancel, a leg without an outcome counts as cancelled if every node reports it as pending (O7)."""
        cancel = next((outcome for outcome in outcomes if isinstance(outcome, Cancelled)), None)
        resolved, indexes = list(outcomes), list_unproved_legs(outcomes)
        if cancel and indexes and all(isinstance(outcomes[index], OutcomeUnknown) for index in indexes):
            orders = [legs[index] for index in indexes]
            with suppress(*NODE_ERRORS, UnavailableError):
                polled = self.lookup.poll_legs(orders, unit, cancel.receipt.height)
                decided = self.decide_outcomes(orders, [evidence or Evidence() for evidence in polled])
                for index, evidence, outcome in zip(indexes, polled, decided, strict=True):
                    resolved[index] = cancel if evidence is None else outcome
        return resolved

    def complete_group(
        self, legs: Sequence[Order], outcomes: Sequence[Outcome], unit: Sequence[Transaction]
    ) -> list[Outcome]:
        """Call `decide_group` with the receipts around the first executed leg. `unit` has the signed legs."""
        outcomes = self._resolve_open_legs(legs, outcomes, unit)
        executed = {index: item.receipt for index, item in enumerate(outcomes) if isinstance(item, Settled | Rejected)}
        starts, group = [(receipt.height, receipt.index - index) for index, receipt in executed.items()], []
        if starts == starts[:1] * len(legs):
            group = list(executed.values())
        else:
            with suppress(*NODE_ERRORS, UnavailableError):
                height, index = starts[0]
                group = self.lookup.reader.get_receipt_range(height, range(index, index + len(legs)))
        return decide_group(legs, outcomes, group)

    def read_action(self, receipt: Receipt) -> EncodedAction:
        return extract_action(receipt) or self._read_actions(receipt.height, {receipt.id: receipt.index})[receipt.id]

    def _read_actions(self, height: int, ids: dict[bytes, int]) -> dict[bytes, EncodedAction]:
        return self.lookup.session.run_call(DOWNLOAD, partial(self._fetch_actions, height, ids))

    def _fetch_actions(self, height: int, ids: dict[bytes, int], node: Node) -> dict[bytes, EncodedAction]:
        """An id is the hash of its body, so the block's transactions need no other proof. `ids` has their indexes."""
        chain_id, size = self.lookup.session.chain.chain_id, TRANSACTION_SIZE
        try:
            _, records = decode_records(b"QLTX", chain_id, size, node.fetch_bytes(f"blocks/{height}/transactions", {}))
        except ApiError as error:
            if error.code != "forbidden":
                raise
            paths = (f"blocks/{height}/receipts/{index}" for index in ids.values())
            answers = (node.fetch_json(path, {"transaction": "true"}, ReceiptTransaction) for path in paths)
            records = b"".join(bytes.fromhex(answer.encoded_transaction) for answer in answers)
        block = (Transaction(chain_id, records[start : start + size]) for start in range(0, len(records), size))
        actions = {transaction.id: transaction.decode_action() for transaction in block if transaction.id in ids}
        if len(actions) < len(ids):
            raise VerificationError(f"block {height} lacks a transaction that has a receipt in it")
        return actions
