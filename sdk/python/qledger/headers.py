"""Fetches headers and membership transitions from one node, and verifies them against the known chain."""

import time
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial

from .chain import VerifiedChain, VerifiedHeader
from .errors import NODE_ERRORS, ApiError, UnlinkedError, VerificationError, WrongChainError
from .latency import HEDGE_MARGIN_S
from .linking import Linker
from .locks import KeyedLocks
from .nodes import STALL_TIMEOUT_S, NodeSet
from .restarts import check_restarts
from .schema import BlockView, CertifiedHeader, NodeStatus, TransitionPage
from .transport import Node

# The headers of a hash chain that are requested at once.
LINK_WINDOW_SIZE = 32


def fetch_certified(node: Node, height: int) -> CertifiedHeader:
    """Wait at the node for `height`. The result is unverified."""
    certified = node.fetch_json(f"blocks/{height}", {"min_height": height}, CertifiedHeader)
    if certified.header.height != height:
        raise VerificationError(f"the response is block {certified.header.height}, expected {height}")
    return certified


@dataclass(frozen=True)
class HeaderReader:
    chain: VerifiedChain
    nodes: NodeSet
    linker: Linker
    # By URL and height, so that a slow node delays no request to another.
    _fetch_locks: KeyedLocks = field(default_factory=KeyedLocks)

    def fetch_latest_header(self, node: Node) -> VerifiedHeader:
        return self.fetch_latest_block(node)[0]

    def fetch_latest_block(self, node: Node) -> tuple[VerifiedHeader, CertifiedHeader | None]:
        """The certified header is None at the genesis."""
        barrier_node, node = node, node.replace_min_height(node.min_height)
        try:
            block = barrier_node.fetch_json("blocks/latest", {}, BlockView)
        except ApiError as error:
            if error.code == "height_not_reached":
                self._check_chain_id(node)
                # After a restart, the chain may be below this client's head.
                check_restarts(self.chain, node)
            raise
        certified = CertifiedHeader(block.header, block.certificate) if block.header and block.certificate else None
        header = self.verify_header(node, certified) if certified else self.chain.genesis_header
        node.check_min_height(header.height)
        return header, certified

    def fetch_header(self, node: Node, height: int) -> VerifiedHeader:
        if header := self.chain.get_header(height):
            return header
        with self._fetch_locks.hold_lock(node, height):
            return self.chain.get_header(height) or self.verify_header(node, fetch_certified(node, height))

    def verify_header(self, node: Node, certified: CertifiedHeader) -> VerifiedHeader:
        if header := self.chain.insert_matching(certified):
            return header
        self._verify_and_explain(node, certified)
        return self._confirm_certified(node, certified)

    def verify_trusted(self, node: Node, certified: CertifiedHeader) -> None:
        """Verify the block that a trusted header names, or its child. One before the accumulator needs no hash chain.

        It is then not cached, because the trusted hash does not commit to its result.
        """
        if self.chain.insert_matching(certified):
            return
        self._verify_and_explain(node, certified)
        with suppress(UnlinkedError):
            self._link_header(node, certified)

    def _verify_and_explain(self, node: Node, certified: CertifiedHeader) -> None:
        try:
            self._verify_certificate(node, certified)
        except VerificationError:
            self._explain_rejection(node)
            raise

    def _confirm_certified(self, node: Node, certified: CertifiedHeader) -> VerifiedHeader:
        """Cache a verified header, once a proof or a hash chain links it to the head."""
        try:
            return self._link_header(node, certified)
        except UnlinkedError:
            height, linkable_height = certified.header.height, self.chain.get_first_linkable_height()
            if linkable_height - height > self.chain.get_max_link_length():
                raise
        self._fetch_hash_chain(node, height, linkable_height)
        return self._link_header(node, certified)

    def _link_header(self, node: Node, certified: CertifiedHeader) -> VerifiedHeader:
        return self.linker.run_with_proofs(node, partial(self.chain.insert_certified, certified))

    def _verify_certificate(self, node: Node, certified: CertifiedHeader) -> None:
        if certified.header.incarnation > self.chain.get_latest_membership().get_incarnation():
            check_restarts(self.chain, node)
        epoch, known_epoch = certified.header.membership_epoch, self.chain.get_latest_epoch()
        self._fetch_transitions(node, known_epoch, epoch)
        self.chain.verify_header(certified.header, certified.certificate)
        # The transition records the end of the epoch, so that its membership certifies no later height.
        if self.chain.is_epoch_end(certified.header):
            self._fetch_transitions(node, max(known_epoch, epoch), epoch + 1)
            self.chain.check_epoch_end(certified)

    def _fetch_transitions(self, node: Node, epoch: int, last_epoch: int) -> None:
        while epoch < last_epoch:
            transitions = node.fetch_json("membership/transitions", {"after_epoch": epoch}, TransitionPage).transitions
            epochs = [transition.certified.header.membership_epoch for transition in transitions]
            if not epochs or epochs != list(range(epoch, epoch + len(epochs))):
                raise VerificationError(f"no transition follows membership epoch {epoch}")
            heights = [transition.certified.header.height for transition in transitions]
            for index, transition in enumerate(transitions):
                self.linker.run_with_proofs(node, partial(self.chain.append_transition, transition), heights[index:])
            epoch += len(transitions)

    def _check_chain_id(self, node: Node) -> None:
        actual = expected = self.chain.chain_id.hex()
        with suppress(*NODE_ERRORS):
            actual = node.replace_min_height(0).fetch_json("status", {}, NodeStatus).chain_id.lower()
        if actual != expected:
            raise WrongChainError(f"{node.url} serves chain {actual}, expected {expected}")

    def _explain_rejection(self, node: Node) -> None:
        """A certificate also fails if the node serves another chain, or a history with other transitions."""
        self._check_chain_id(node)
        with suppress(*NODE_ERRORS):
            self._fetch_transitions(node, 0, self.chain.get_latest_epoch())

    def _fetch_hash_chain(self, node: Node, parent_height: int, trusted_height: int) -> None:
        """Cache the headers from `trusted_height` down to the child of `parent_height`."""
        heights, fetch_duration_s = range(trusted_height, parent_height, -1), 0.0
        for offset in range(0, len(heights), LINK_WINDOW_SIZE):
            window = heights[offset : offset + LINK_WINDOW_SIZE]
            while self._list_missing_heights(window):
                node.check_call_is_open()
                expected_duration_s = fetch_duration_s or self.nodes.health[node.url].timing.round_trip_s
                wait_timeout_s = min(STALL_TIMEOUT_S, 2 * expected_duration_s + HEDGE_MARGIN_S)
                # Concurrent calls at one node share a window. In each stall timeout one can bypass a stalled request.
                period = time.monotonic() // STALL_TIMEOUT_S
                with self._fetch_locks.try_lock(("node", node.url, period), STALL_TIMEOUT_S) as is_locked:
                    if not is_locked:
                        continue
                    # After `wait_timeout_s`, the holder's node is slower than this one, which fetches the window too.
                    with self._fetch_locks.try_lock(("window", window.start), wait_timeout_s):
                        if missing := self._list_missing_heights(window):
                            start_time = time.monotonic()
                            self._fetch_links(node, missing, trusted_height)
                            fetch_duration_s = time.monotonic() - start_time
                    break

    def _list_missing_heights(self, heights: range) -> list[int]:
        return [height for height in heights if not self.chain.get_header(height)]

    def _fetch_links(self, node: Node, missing: list[int], trusted_height: int) -> None:
        for future in [self.nodes.workers.submit_task(partial(fetch_certified, node, height)) for height in missing]:
            self._insert_link(node, future.result(), trusted_height)

    def _insert_link(self, node: Node, certified: CertifiedHeader, trusted_height: int) -> None:
        if certified.header.height == trusted_height:
            self._verify_certificate(node, certified)
            self._link_header(node, certified)
        elif not self.chain.insert_matching(certified):
            raise VerificationError(f"block {certified.header.height} is no ancestor of block {trusted_height}")
