"""Collects the evidence from which an order's outcome follows (K18 of spec/client.md)."""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import groupby

from .actions import CANCEL_KIND, EncodedAction, encode_account
from .errors import NODE_ERRORS, UnavailableError, VerificationError
from .hedging import DOWNLOAD
from .lookup import Results
from .outcomes import Outcome, Settled, decide_group, decide_outcome
from .records import HOLD_ORDER_PREFIX, KINDS, Receipt
from .releases import ReleaseFinder
from .session import Session
from .transactions import TRANSACTION_SIZE, Order, Transaction
from .transport import Node, decode_records

# The kinds whose receipt has every field of the action.
RECEIPT_KINDS = {"transfer": 1, "fund": 9, "defund": 10}


@dataclass(frozen=True)
class ResultComparator:
    session: Session
    releases: ReleaseFinder

    def compare_results(
        self, orders: Sequence[Order], results: Results, known_actions: dict[bytes, EncodedAction]
    ) -> list[Outcome | None]:
        """Return the outcome of each order that has a result. `known_actions` are by transaction id."""
        compared = [
            receipt
            for order in orders
            if (receipt := results.get(order.id)) and receipt.kind != "cancel" and receipt.id not in known_actions
            if KINDS.get(order.action.kind) == receipt.kind or receipt.defers_to_hold()
        ]
        actions = known_actions | self.read_actions(compared)

        def compare_result(order: Order) -> Outcome | None:
            receipt, release = results.get(order.id), []
            receipt_action = actions.get(receipt.id) if receipt else None
            if order.id[1].startswith(HOLD_ORDER_PREFIX) and (receipt is None or receipt.defers_to_hold()):
                action = receipt_action if receipt_action and order.action.kind == CANCEL_KIND else order.action
                release = self.releases.find_for_action(order.id[0], action)
            outcome = decide_outcome(order.action, receipt, receipt_action, release)
            return outcome if receipt or isinstance(outcome, Settled) else None

        return list(map(compare_result, orders))

    def complete_group(self, legs: Sequence[Order], outcomes: Sequence[Outcome]) -> list[Outcome]:
        """Call `decide_group` with the receipts of a settled leg's block."""
        settled = {index: outcome.receipt for index, outcome in enumerate(outcomes) if isinstance(outcome, Settled)}
        starts, group = [(receipt.height, receipt.index - index) for index, receipt in settled.items()], []
        if starts == starts[:1] * len(legs):
            group = list(settled.values())
        else:
            with suppress(*NODE_ERRORS, UnavailableError):
                block = self.releases.index.reader.get_block_receipts(starts[0][0])
                group = [block.get_receipt(starts[0][1] + index) for index in range(len(legs))]
        return decide_group(legs, outcomes, group)

    def read_actions(self, receipts: Sequence[Receipt]) -> dict[bytes, EncodedAction]:
        """Return the action of each receipt's transaction, by id. Omit those whose block no node supplies."""
        actions: dict[bytes, EncodedAction] = {}
        for receipt in receipts:
            if (kind := RECEIPT_KINDS.get(receipt.kind)) and receipt.recipient is not None:
                actions[receipt.id] = EncodedAction(kind, receipt.amount, encode_account("to", receipt.recipient))
        # The newest block is the likeliest to be served. After one timeout, no further block is requested.
        missing = sorted((item for item in receipts if item.id not in actions), key=lambda item: -item.height)
        with suppress(UnavailableError):
            for _, block in groupby(missing, lambda item: item.height):
                with suppress(*NODE_ERRORS):
                    actions |= {item.id: item.decode_action() for item in self.read_transactions(list(block)).values()}
        return actions

    def read_transactions(self, receipts: Sequence[Receipt]) -> dict[bytes, Transaction]:
        """Return each receipt's transaction, by id. Its signature is not verified."""
        ids_by_height: dict[int, set[bytes]] = {}
        for receipt in receipts:
            ids_by_height.setdefault(receipt.height, set()).add(receipt.id)
        transactions: dict[bytes, Transaction] = {}
        for height, ids in ids_by_height.items():
            transactions |= self.session.run_call(DOWNLOAD, partial(self._fetch_transactions, height, ids))
        return transactions

    def _fetch_transactions(self, height: int, ids: set[bytes], node: Node) -> dict[bytes, Transaction]:
        """An id is the hash of its body, so the block's transactions need no other proof."""
        chain_id, size = self.session.chain.chain_id, TRANSACTION_SIZE
        _, records = decode_records(b"QLTX", chain_id, size, node.fetch_bytes(f"blocks/{height}/transactions", {}))
        block = (Transaction(chain_id, records[start : start + size]) for start in range(0, len(records), size))
        transactions = {transaction.id: transaction for transaction in block if transaction.id in ids}
        if len(transactions) < len(ids):
            raise VerificationError(f"block {height} lacks a transaction that has a receipt in it")
        return transactions
