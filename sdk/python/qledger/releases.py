"""Finds and proves the release of a hold (W1 and W9 of spec/payment-view.md)."""

from dataclasses import dataclass
from functools import partial

from .actions import POST_KIND, VOID_KIND, Cancel, EncodedAction, encode_action
from .errors import NODE_ERRORS, ApiError, UnavailableError, VerificationError
from .lookup import PaymentIndex
from .records import EXPIRY_CAUSE, Receipt
from .transactions import Order
from .transport import Node


@dataclass(frozen=True)
class ReleaseFinder:
    index: PaymentIndex

    def find_for_action(self, sender: int, action: EncodedAction) -> list[Receipt]:
        """Like `find_for_hold`, for the hold that `action` posts or voids. An empty list proves nothing."""
        if action.kind not in (POST_KIND, VOID_KIND):
            return []
        order = Order((sender, action.target[:16]), encode_action(Cancel()))
        if release := self.find_claimed_release(sender, action):
            return release
        try:
            hold = self.index.session.run_steps(self.index.find_results([order])).results.get(order.id)
            return self.find_for_hold(hold) if hold and hold.kind == "hold" and hold.reason is None else []
        except (*NODE_ERRORS, UnavailableError):
            return []

    def find_claimed_release(self, sender: int, action: EncodedAction) -> list[Receipt]:
        """Like `find_for_action`, but only prove what the prompt nodes claim (K4).

        A release names its hold, so no node needs the block that created the hold.
        """
        order = Order((sender, action.target[:16]), encode_action(Cancel()))

        def fetch_release(node: Node) -> Receipt | None:
            [status] = self.index.fetch_statuses(node, [order])
            if status.release is None:
                return None
            [release] = self.index.reader.fetch_receipts(node, [status.release])
            return release if (release.kind, release.sender, release.reference) == ("release", *order.id) else None

        try:
            return self._add_cause(next(filter(None, self.index.session.ask_every_node(fetch_release).values()), None))
        except (*NODE_ERRORS, UnavailableError):
            return []

    def find_for_hold(self, hold: Receipt) -> list[Receipt]:
        """Return its release, and then the post or void that caused it.

        An empty list needs the denial of every listed node, or the payer's statement.
        """
        session = self.index.session
        answers = session.ask_every_node(partial(self._fetch_release, hold))
        release = next(filter(None, answers.values()), None)
        if release is None and len(answers) < len(session.nodes.urls):
            release = self.index.statements.find_release(hold)
        return self._add_cause(release)

    def _add_cause(self, release: Receipt | None) -> list[Receipt]:
        if release is None:
            return []
        if release.detail == EXPIRY_CAUSE:
            return [release]
        return [release, self.index.reader.get_block_receipts(release.height).get_receipt(release.index + 1)]

    def _fetch_release(self, hold: Receipt, node: Node) -> Receipt | None:
        hold_id = hold.sender, hold.reference
        [status] = self.index.fetch_statuses(node, [Order(hold_id, encode_action(Cancel()))])
        if status.release is None:
            if status.known_from > hold.height:
                raise ApiError(410, "history_unavailable", f"the node has blocks only from height {status.known_from}")
            return None
        [release] = self.index.prove_positions(node, [status.release])
        if not release.is_release_of(hold):
            raise VerificationError(f"receipt {release.height}-{release.index} is not the release of the hold")
        return release
