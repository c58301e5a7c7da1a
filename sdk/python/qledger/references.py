"""The one decision whether a reference is unused. Every call that signs takes it (K17 of spec/client.md)."""

from collections.abc import Sequence
from dataclasses import dataclass

from .actions import CANCEL_KIND
from .coalescing import Steps
from .lookup import Evidence, LookupReport, PaymentIndex
from .transactions import Order
from .window import PaymentWindow


@dataclass(frozen=True)
class ReferenceChecker:
    window: PaymentWindow
    index: PaymentIndex

    def check_orders(
        self, orders: Sequence[Order], *, reads_head: bool = True, min_unused_through: int = 0
    ) -> Steps[tuple[list[Order], LookupReport]]:
        """Return the orders that are safe to sign, with `unused_through` and `lifetime`, and a report on the others.

        Consensus detects a result after a height that the payment window covers. Any other order is looked up, and so
        is one that is not known to be unused through `min_unused_through`.
        """
        yield from self.window.refresh_head(is_forced=reads_head)
        max_lifetime = self.window.get_max_lifetime()
        orders = yield from self.resolve_heights(orders)
        for index, order in enumerate(orders):
            if (order.unused_through or 0) >= min_unused_through:
                orders[index] = Order(*order[:4], self.window.select_lifetime(order.unused_through) or 0)
        report = yield from self.index.find_results([order for order in orders if not order.lifetime])
        # A cancel would succeed after a settled body of version 1, which the payment window does not record.
        if cancels := [order for order in orders if order.lifetime and order.action.kind == CANCEL_KIND]:
            cancel_report = yield from self.index.find_results(cancels, Evidence.ONE_ANSWER)
            report.results |= cancel_report.results
            report.errors |= cancel_report.errors
        lifetime = self.window.select_lifetime(report.height) or max_lifetime
        return [
            order if order.lifetime else Order(*order[:3], report.height, lifetime)
            for order in orders
            if order.id not in report.results and order.id not in report.errors
        ], report

    def resolve_heights(self, orders: Sequence[Order]) -> Steps[list[Order]]:
        """Set `unused_through` to the lowest of the stated one, that of `created_at`, and the verified height."""
        verified_height = self.index.session.get_verified_height()
        creation_times_ms = {order.created_at_ms for order in orders if order.created_at_ms is not None}
        creation_heights = yield from self.window.find_creation_heights(creation_times_ms)

        def resolve_height(order: Order) -> int | None:
            height = None if order.unused_through is None else min(order.unused_through, verified_height)
            if order.created_at_ms is None:
                return height
            return min(creation_heights[order.created_at_ms], verified_height if height is None else height)

        return [Order(*order[:3], resolve_height(order)) for order in orders]
