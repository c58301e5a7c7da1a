"""The one decision whether a reference is unused. Every call that signs takes it (K17 of spec/client.md)."""

from collections.abc import Sequence
from dataclasses import dataclass

from .coalescing import Steps
from .lookup import Evidence, LookupReport, PaymentIndex
from .transactions import MAX_LIFETIME, Order
from .window import PaymentWindow


@dataclass(frozen=True)
class ReferenceChecker:
    window: PaymentWindow
    index: PaymentIndex

    def check_orders(
        self, orders: Sequence[Order], *, reads_head: bool = True, min_unused_through: int = 0, is_group: bool = False
    ) -> Steps[tuple[list[Order], LookupReport]]:
        """Return the orders that are safe to sign, with `unused_through` and `lifetime`, and a report on the others.

        Consensus detects a result after a height that the payment window covers. Any other order is looked up, and so
        is one that is not known to be unused through `min_unused_through`.
        """
        yield from self.require_freeze_mask(orders)
        orders = yield from self.assign_lifetimes(orders, reads_head, min_unused_through)
        report = yield from self.find_results([order for order in orders if not order.lifetime], is_group=is_group)
        lifetime = self.window.select_lifetime(report.height) or self.window.get_max_lifetime()
        return [
            order if order.lifetime else Order(*order[:3], report.height, lifetime)
            for order in orders
            if order.id not in report.results and order.id not in report.errors
        ], report

    def assign_lifetimes(
        self, orders: Sequence[Order], reads_head: bool, min_unused_through: int
    ) -> Steps[list[Order]]:
        """Set `lifetime` in each order that the window covers, which is then safe to sign without a lookup."""
        yield from self.window.refresh_head(is_forced=reads_head)
        # Fails under rule version 1.
        self.window.get_max_lifetime()
        # Only a group has `min_unused_through`, and its legs share one creation time.
        if min_unused_through and (created_at_ms := orders[0].created_at_ms) is not None:
            yield from self.window.cache_bound_header(min_unused_through, created_at_ms)
        heights = yield from self._list_heights(orders)
        lifetimes = {
            height: self.window.select_lifetime(height) if (height or 0) >= min_unused_through else None
            for height in set(heights)
        }
        return [
            Order(*order[:3], height, 0 if self._lacks_freeze_mask(order) else lifetimes[height] or 0)
            for order, height in zip(orders, heights, strict=True)
        ]

    def require_freeze_mask(self, orders: Sequence[Order]) -> Steps[None]:
        """Fail for a freeze of one direction below rule version 3, unless it has a result (W10)."""
        freezes = [order for order in orders if self._lacks_freeze_mask(order)]
        if freezes:
            # The cached head may precede the upgrade.
            yield from self.window.refresh_head(is_forced=True)
        if not freezes or not self._lacks_freeze_mask(freezes[0]):
            return
        freezes = yield from self.resolve_heights(freezes)
        report = yield from self.find_results(freezes)
        if any(order.id not in report.results for order in freezes):
            raise ValueError(
                "Freeze with debits or credits None needs rule version 3: under rule version 2 a freeze sets both "
                "directions, and so could undo a concurrent one; expected True or False"
            )

    def _lacks_freeze_mask(self, order: Order) -> bool:
        return order.action.is_masked_freeze() and self.index.session.chain.get_rule_version() < 3

    def find_results(self, orders: Sequence[Order], *, is_group: bool = False) -> Steps[LookupReport]:
        """Require every node's denial, and fail each order that a body of version 1 may still pay (K26)."""
        report = yield from self.index.find_results(orders, Evidence.EVERY_NODE, is_group=is_group)
        chain = self.index.session.chain
        # No block after the lookup then executes such a body (V28).
        if chain.get_rule_version() >= 3 and chain.last_unprotected_height <= report.height:
            return report
        upgrade_height = chain.last_version_1_height
        for order in orders if report.height < upgrade_height + MAX_LIFETIME else ():
            precedes_upgrade = order.unused_through is not None and order.unused_through < upgrade_height
            if precedes_upgrade and order.id not in report.results:
                report.errors[order.id] = (
                    "the order may precede the upgrade, and a transaction that was signed under rule version 1 can "
                    f"settle until height {upgrade_height + MAX_LIFETIME}; try again after that height"
                )
        return report

    def resolve_heights(self, orders: Sequence[Order]) -> Steps[list[Order]]:
        """Replace each order's `created_at_ms` by the `unused_through` that it implies."""
        heights = yield from self._list_heights(orders)
        return [Order(*order[:3], height) for order, height in zip(orders, heights, strict=True)]

    def _list_heights(self, orders: Sequence[Order]) -> Steps[list[int | None]]:
        """Return each order's lowest of `unused_through`, the height of `created_at`, and the verified height."""
        verified_height = self.index.session.get_verified_height()
        creation_times_ms = {order.created_at_ms for order in orders if order.created_at_ms is not None}
        creation_heights = yield from self.window.find_creation_heights(creation_times_ms)

        def resolve_height(order: Order) -> int | None:
            height = None if order.unused_through is None else min(order.unused_through, verified_height)
            if order.created_at_ms is None:
                return height
            return min(creation_heights[order.created_at_ms], verified_height if height is None else height)

        return list(map(resolve_height, orders))
