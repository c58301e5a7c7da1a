"""Fetches and proves the receipts from which a payment's view is built (W1, W6 and W9 of spec/payment-view.md)."""

from dataclasses import dataclass

from .errors import ApiError
from .outcomes import Decided, Mismatch
from .records import Receipt
from .resolver import OutcomeResolver
from .views import PaymentView, add_duplicate, build_view, has_related_receipts


@dataclass(frozen=True)
class ViewReader:
    resolver: OutcomeResolver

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
        outcome = self.resolver.resolve_receipt(signing)
        if not isinstance(outcome, Decided) or (result := outcome.receipt).defers_to_reference():
            return build_view(signing, None)
        if result.defers_to_hold():
            view = build_view(
                result, self.resolver.find_hold_release(result.sender, self.resolver.read_action(signing))
            )
        else:
            view = self.get_view(result)
        is_retry = not isinstance(outcome, Mismatch) and result.kind == signing.kind
        return view if result.id == signing.id else add_duplicate(view, signing, is_retry)

    def _fetch_related(self, result: Receipt) -> list[Receipt] | None:
        if result.kind == "hold":
            return self.resolver.lookup.find_hold_state(result)
        if result.kind == "leg":
            # A member that only receives a leg may not read the others.
            if result.sender_balance is None and result.recipient_balance is not None:
                return None
            leg_index, leg_count = self.resolver.read_action(result).decode_leg_position()
            offsets = range(-leg_index, leg_count - leg_index)
        else:
            offsets = range(1, 2) if result.kind == "release" else range(-1, 0)
        indexes = range(result.index + offsets.start, result.index + offsets.stop)
        return self.resolver.lookup.reader.get_receipt_range(result.height, indexes)
