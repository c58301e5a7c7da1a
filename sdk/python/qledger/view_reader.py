"""Fetches and proves the receipts from which a payment's view is built (W1, W6 and W9 of spec/payment-view.md)."""

from dataclasses import dataclass

from .comparison import ResultComparator
from .errors import ApiError
from .lookup import PaymentIndex
from .outcomes import Decided, Mismatch
from .records import Receipt
from .views import PaymentView, add_duplicate, build_view, has_related_receipts


@dataclass(frozen=True)
class ViewReader:
    index: PaymentIndex
    comparator: ResultComparator

    def get_view(self, receipt: Receipt) -> PaymentView:
        try:
            if receipt.defers_to_reference() or receipt.defers_to_hold():
                return self._get_order_view(receipt)
            return build_view(receipt, self._fetch_related(receipt) if has_related_receipts(receipt) else [])
        except ApiError as error:
            if error.code != "history_unavailable":
                raise
            return build_view(receipt, None)

    def _get_order_view(self, signing: Receipt) -> PaymentView:
        # The signer's `unused_through` may be wrong, and so lie above the result.
        order = self.comparator.read_transactions([signing])[signing.id].decode_order()._replace(unused_through=0)
        results = self.index.session.run_steps(self.index.find_results([order])).results
        [outcome] = self.comparator.compare_results([order], results, {signing.id: order.action})
        if not isinstance(outcome, Decided):
            return build_view(signing, None)
        if (result := outcome.receipt).defers_to_hold():
            view = build_view(result, self.comparator.releases.find_for_action(signing.sender, order.action))
        else:
            view = self.get_view(result)
        is_retry = not isinstance(outcome, Mismatch) and result.kind == signing.kind
        return view if result.id == signing.id else add_duplicate(view, signing, is_retry)

    def _get_adjacent(self, receipt: Receipt, offset: int) -> Receipt:
        return self.index.reader.get_block_receipts(receipt.height).get_receipt(receipt.index + offset)

    def _fetch_related(self, result: Receipt) -> list[Receipt]:
        if result.kind == "leg":
            leg_index, leg_count = self.comparator.read_transactions([result])[result.id].decode_leg_position()
            block, first_index = self.index.reader.get_block_receipts(result.height), result.index - leg_index
            return [block.get_receipt(index) for index in range(first_index, first_index + leg_count)]
        if result.kind != "hold":
            return [self._get_adjacent(result, 1 if result.kind == "release" else -1)]
        return self.comparator.releases.find_for_hold(result)
