"""Fetches and proves the receipts from which a payment's view is built (W1, W6 and W9 of spec/payment-view.md)."""

from dataclasses import dataclass
from functools import partial

from .actions import Cancel, Post, Void, encode_action
from .arguments import check_integer, parse_reference
from .comparison import ResultComparator
from .errors import ApiError, VerificationError
from .lookup import PaymentIndex
from .outcomes import Mismatch
from .records import POST_CAUSE, VOID_CAUSE, Receipt
from .transactions import Order, PaymentId
from .transport import Node
from .views import PaymentView, add_duplicate, build_view, has_related_receipts


@dataclass(frozen=True)
class ViewReader:
    index: PaymentIndex
    comparator: ResultComparator

    def get_view(self, receipt: Receipt) -> PaymentView:
        try:
            if receipt.reason == "duplicate":
                return self._get_duplicate_view(receipt)
            return build_view(receipt, self._fetch_related(receipt) if has_related_receipts(receipt) else [])
        except ApiError as error:
            if error.code != "history_unavailable":
                raise
            return build_view(receipt, None)

    def find_releasing_receipt(self, sender: int, action: Post | Void) -> Receipt | None:
        """Return the receipt of the transaction that has already done `action` (W9)."""
        hold_id = check_integer("sender", sender, 32), parse_reference(action.hold_reference)
        release = self._find_release(hold_id, None)
        if release is None or release.detail != (POST_CAUSE if isinstance(action, Post) else VOID_CAUSE):
            return None
        receipt = self._get_adjacent(release, 1)
        return receipt if receipt.amount == encode_action(action).value else None

    def _get_duplicate_view(self, duplicate: Receipt) -> PaymentView:
        # The signer's `unused_through` may be wrong, and so lie above the result.
        order = self.comparator.read_transactions([duplicate])[duplicate.id].decode_order()._replace(unused_through=0)
        if not (results := self.index.session.run_steps(self.index.find_results([order])).results):
            return build_view(duplicate, None)
        [outcome] = self.comparator.compare_results([order], results, {})
        return add_duplicate(self.get_view(results[order.id]), duplicate, not isinstance(outcome, Mismatch))

    def _get_adjacent(self, receipt: Receipt, offset: int) -> Receipt:
        return self.index.reader.get_block_receipts(receipt.height).get_receipt(receipt.index + offset)

    def _fetch_related(self, result: Receipt) -> list[Receipt]:
        if result.kind == "leg":
            leg_index, leg_count = self.comparator.read_transactions([result])[result.id].decode_leg_position()
            block, first_index = self.index.reader.get_block_receipts(result.height), result.index - leg_index
            return [block.get_receipt(index) for index in range(first_index, first_index + leg_count)]
        if result.kind != "hold":
            return [self._get_adjacent(result, 1 if result.kind == "release" else -1)]
        if (release := self._find_release((result.sender, result.reference), result)) is None:
            return []
        return [release, self._get_adjacent(release, 1)] if release.detail == POST_CAUSE else [release]

    def _find_release(self, hold_id: PaymentId, hold: Receipt | None) -> Receipt | None:
        answers = self.index.session.ask_every_node(partial(self._fetch_release, hold_id, hold))
        return next(filter(None, answers.values()), None)

    def _fetch_release(self, hold_id: PaymentId, hold: Receipt | None, node: Node) -> Receipt | None:
        [status] = self.index.fetch_statuses(node, [Order(hold_id, encode_action(Cancel()))])
        if status.release is None:
            if hold and status.known_from > hold.height:
                raise ApiError(410, "history_unavailable", f"the node has blocks only from height {status.known_from}")
            return None
        [release] = self.index.prove_positions(node, [status.release])
        is_earlier = hold is not None and (release.height, release.index) < (hold.height, hold.index)
        if (release.kind, release.sender, release.reference) != ("release", *hold_id) or is_earlier:
            raise VerificationError(f"receipt {release.height}-{release.index} is not the release of the hold")
        return release
