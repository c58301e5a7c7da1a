"""Orders with one result per sender and reference, and their lookup (K16 to K18 of spec/client.md)."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import partial

import msgspec

from .actions import CANCEL_KIND, Action, EncodedAction, encode_account, encode_action
from .arguments import Reference, check_integer, parse_reference
from .errors import NODE_ERRORS, ApiError, VerificationError
from .hedging import DOWNLOAD, READ
from .outcomes import Cancelled, Mismatch, Outcome, convert_receipt
from .reader import Reader
from .records import KINDS, Receipt
from .schema import U63, ReceiptPosition
from .session import Session
from .transactions import TRANSACTION_SIZE, Order, PaymentId, Transaction
from .transport import Node, decode_records

MAX_LOOKUPS = 4096
# A longer lookup is a download.
MAX_READ_LOOKUPS = 16
# The kinds whose receipt has every field of the action.
RECEIPT_KINDS = {"transfer": 1, "fund": 9, "defund": 10}


@dataclass(frozen=True, slots=True)
class Payment:
    """`unused_through` is a height up to which the reference is unused, such as the one when the order was created.

    A value that is too high can pay twice. With None, the client asks every listed node's index.
    """

    sender: int
    reference: Reference
    action: Action
    deadline_ms: int = field(default=0, kw_only=True)
    unused_through: int | None = field(default=None, kw_only=True)

    def encode_order(self) -> Order:
        payment_id = check_integer("sender", self.sender, 32), parse_reference(self.reference)
        check_integer("unused_through", self.unused_through or 0, 63)
        deadline_ms = check_integer("deadline_ms", self.deadline_ms, 64)
        return Order(payment_id, encode_action(self.action), deadline_ms, self.unused_through)


class PaymentStatus(msgspec.Struct):
    height: U63
    known_from: U63
    receipt: ReceiptPosition | None


class PaymentList(msgspec.Struct):
    payments: list[PaymentStatus]


Claims = dict[PaymentId, ReceiptPosition]
Results = dict[PaymentId, Receipt]


@dataclass(frozen=True)
class PaymentIndex:
    session: Session
    reader: Reader

    def get_max_lifetime(self) -> int:
        if (max_lifetime := self.session.chain.get_max_lifetime()) is None:
            raise ValueError("the chain runs rule version 1, which has no unique payments; see `qledger upgrade`")
        return max_lifetime

    def select_lifetime(self, unused_through: int | None) -> int | None:
        """Return None if less than a quarter of the longest lifetime would remain."""
        if unused_through is None:
            return None
        longest, age = self.get_max_lifetime(), self.session.chain.head.height - unused_through
        return next((lifetime for lifetime in (longest - longest // 8 * 3, longest) if age <= lifetime * 3 // 4), None)

    def refresh_orders(self, orders: Sequence[Order]) -> tuple[list[Order], Results]:
        """Return the orders ready for signing, and the results of those whose `unused_through` was missing or old."""
        height, max_lifetime = self.session.get_signing_height(), self.get_max_lifetime()
        lifetimes = {
            known: self.select_lifetime(known) for known in {height, *(item.unused_through for item in orders)}
        }
        # A cancel would succeed after a settled body of version 1, which only the index records.
        results = self.search_indexes(
            [order for order in orders if lifetimes[order.unused_through] is None or order.action.kind == CANCEL_KIND]
        )

        def refresh_order(order: Order) -> Order:
            if order.id in results:
                return order._replace(unused_through=results[order.id].height - 1, lifetime=max_lifetime)
            known = order.unused_through if lifetimes[order.unused_through] else height
            return Order(order.id, order.action, order.deadline_ms, known, lifetimes[known] or max_lifetime)

        return list(map(refresh_order, orders)), results

    def search_indexes(self, orders: Sequence[Order]) -> Results:
        """Ask every listed node, up to the verified height at least."""
        height, results = self.session.get_verified_height(), Results()
        for start in range(0, len(orders), MAX_LOOKUPS):
            answers: list[tuple[Node, Claims]] = []
            attempt = partial(self._fetch_claims, orders[start : start + MAX_LOOKUPS], answers)
            self.session.ask_every_node(DOWNLOAD if len(orders) > MAX_READ_LOOKUPS else READ, attempt)
            for node, claims in list(answers):
                positions = [position for payment_id, position in claims.items() if payment_id not in results]
                receipts = self._verify_claims(replace(node, call_ended=None), positions, height)
                results |= {(item.sender, item.reference): item for item in receipts if item.is_payment_result()}
        self.session.state.save_head()
        return results

    def _fetch_claims(self, orders: Sequence[Order], answers: list[tuple[Node, Claims]], node: Node) -> None:
        keys = [{"from": order.id[0], "reference": order.id[1].hex()} for order in orders]
        statuses = node.post_json("payments/lookup", msgspec.json.encode(keys), PaymentList).payments
        if len(statuses) != len(orders):
            raise VerificationError(f"the response has {len(statuses)} payments, expected {len(orders)}")
        pairs = list(zip(orders, statuses, strict=True))
        # The receipts of a node without the whole history count too.
        answers.append((node, {order.id: status.receipt for order, status in pairs if status.receipt}))
        node.check_min_height(min(status.height for status in statuses))
        version_1_height = self.session.chain.find_last_version_1_height()
        for order, status in pairs:
            skipped_height = 0 if order.action.kind == CANCEL_KIND else version_1_height
            if status.receipt is None and status.known_from - 1 > max(order.unused_through or 0, skipped_height):
                message = f"the node knows references only from height {status.known_from}"
                raise ApiError(410, "history_unavailable", f"{message}; list an archive node, or give unused_through")

    def _verify_claims(self, node: Node, positions: list[ReceiptPosition], searched_height: int) -> list[Receipt]:
        """Prove or refute each position up to `searched_height`. The payment window covers the later heights."""
        positions.sort(key=lambda position: position.height)
        try:
            return self.reader.fetch_receipts(node, positions)
        except NODE_ERRORS:
            # The node may be honest and have failed since, so another node's copy of the block decides.
            searched = (position for position in positions if position.height <= searched_height)
            blocks = ((self.reader.get_block_receipts(position.height), position.index) for position in searched)
            return [block.get_receipt(index) for block, index in blocks if index < block.receipt_count]

    def compare_results(
        self, orders: Sequence[Order], results: Results, known_actions: dict[bytes, EncodedAction]
    ) -> list[Outcome | None]:
        """Return the outcome of each order that has a result. `known_actions` are by transaction id."""
        pairs = [(order.action, results.get(order.id)) for order in orders]
        compared = (receipt for action, receipt in pairs if receipt and KINDS[action.kind] == receipt.kind != "cancel")
        actions = known_actions | self.read_actions([item for item in compared if item.id not in known_actions])

        def compare_result(action: EncodedAction, receipt: Receipt) -> Outcome:
            if receipt.kind == "cancel":
                return Cancelled(receipt)
            is_retry = receipt.id in actions and action.is_retry_of(actions[receipt.id])
            return convert_receipt(receipt) if is_retry or action.kind == CANCEL_KIND else Mismatch(receipt)

        return [compare_result(action, receipt) if receipt else None for action, receipt in pairs]

    def find_outcomes(self, orders: Sequence[Order]) -> list[Outcome | None]:
        return self.compare_results(orders, self.search_indexes(orders), {})

    def read_actions(self, receipts: Sequence[Receipt]) -> dict[bytes, EncodedAction]:
        """Return the action of each receipt's transaction, by id."""
        actions: dict[bytes, EncodedAction] = {}
        missing_ids: dict[int, set[bytes]] = {}
        for receipt in receipts:
            if (kind := RECEIPT_KINDS.get(receipt.kind)) and receipt.recipient is not None:
                actions[receipt.id] = EncodedAction(kind, receipt.amount, encode_account("to", receipt.recipient))
            else:
                missing_ids.setdefault(receipt.height, set()).add(receipt.id)
        for height, ids in missing_ids.items():
            actions |= self.session.run_call(DOWNLOAD, partial(self._fetch_actions, height, ids))
        return actions

    def _fetch_actions(self, height: int, ids: set[bytes], node: Node) -> dict[bytes, EncodedAction]:
        """An id is the hash of its body, so the block's transactions need no other proof."""
        chain_id, size = self.session.chain.chain_id, TRANSACTION_SIZE
        _, records = decode_records(b"QLTX", chain_id, size, node.fetch_bytes(f"blocks/{height}/transactions", {}))
        transactions = (Transaction(chain_id, records[start : start + size]) for start in range(0, len(records), size))
        actions = {transaction.id: transaction.decode_action() for transaction in transactions if transaction.id in ids}
        if len(actions) < len(ids):
            raise VerificationError(f"block {height} lacks a transaction that has a receipt in it")
        return actions
