"""Compares an order with the result that its reference already has (K18 of spec/client.md)."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial

from .actions import CANCEL_KIND, EncodedAction, encode_account
from .errors import VerificationError
from .hedging import DOWNLOAD
from .lookup import Results
from .outcomes import Cancelled, Mismatch, Outcome, convert_receipt
from .records import KINDS, Receipt
from .session import Session
from .transactions import TRANSACTION_SIZE, Order, Transaction
from .transport import Node, decode_records

# The kinds whose receipt has every field of the action.
RECEIPT_KINDS = {"transfer": 1, "fund": 9, "defund": 10}


@dataclass(frozen=True)
class ResultComparator:
    session: Session

    def compare_results(
        self, orders: Sequence[Order], results: Results, known_actions: dict[bytes, EncodedAction]
    ) -> list[Outcome | None]:
        """Return the outcome of each order that has a result. `known_actions` are by transaction id."""
        pairs = [(order.action, results.get(order.id)) for order in orders]
        compared = (
            receipt for action, receipt in pairs if receipt and KINDS.get(action.kind) == receipt.kind != "cancel"
        )
        actions = known_actions | self.read_actions([item for item in compared if item.id not in known_actions])

        def compare_result(action: EncodedAction, receipt: Receipt) -> Outcome:
            if receipt.kind == "cancel":
                return Cancelled(receipt)
            is_retry = receipt.id in actions and action.is_retry_of(actions[receipt.id])
            return convert_receipt(receipt) if is_retry or action.kind == CANCEL_KIND else Mismatch(receipt)

        return [compare_result(action, receipt) if receipt else None for action, receipt in pairs]

    def read_actions(self, receipts: Sequence[Receipt]) -> dict[bytes, EncodedAction]:
        """Return the action of each receipt's transaction, by id."""
        actions: dict[bytes, EncodedAction] = {}
        for receipt in receipts:
            if (kind := RECEIPT_KINDS.get(receipt.kind)) and receipt.recipient is not None:
                actions[receipt.id] = EncodedAction(kind, receipt.amount, encode_account("to", receipt.recipient))
        transactions = self.read_transactions([receipt for receipt in receipts if receipt.id not in actions])
        return actions | {transaction_id: item.decode_action() for transaction_id, item in transactions.items()}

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
