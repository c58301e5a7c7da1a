"""Supplies the verified chain with the proofs of ancestry that it asks for (K3 of spec/client.md)."""

from collections.abc import Callable, Sequence
from concurrent.futures import as_completed
from dataclasses import replace
from functools import lru_cache, partial
from typing import TypeVar

from .ancestry import MAX_PROVED_HEIGHTS, Proofs, decode_attached_proof, verify_leaves
from .chain import VerifiedChain
from .errors import UnprovedError
from .nodes import NodeSet
from .schema import AncestryProof
from .transport import Node

# A step needs a further proof only if a concurrent call or process has moved the head.
MAX_PROOF_REQUESTS = 8

T = TypeVar("T")

_decode_cached = lru_cache(maxsize=32)(decode_attached_proof)


class Linker:
    def __init__(self, chain: VerifiedChain, nodes: NodeSet) -> None:
        self._chain, self._nodes = chain, nodes
        # The node whose answer last replaced the head.
        self._head_url: str | None = None
        # The latest requested proof, which may serve the next steps too.
        self._requested_proofs: Proofs = ()

    def run_with_proofs(self, node: Node, step: Callable[[Proofs], T], later_heights: Sequence[int] = ()) -> T:
        """Run `step` with the proofs that came inside the answers of `node`, and request one only if it needs another.

        That proof also links `later_heights`, for the caller's next steps.
        """
        proofs = [*self._requested_proofs, *map(_decode_cached, node.http.attached_proofs[node.url])]
        requested: list[tuple[int, int]] = []
        while True:
            previous_head = self._chain.head
            try:
                result = step(proofs)
            except UnprovedError as error:
                if error.heights in requested or len(requested) == MAX_PROOF_REQUESTS:
                    raise
                requested.append(error.heights)
                proofs.append(self._fetch_proof(node, error.heights, later_heights))
                self._requested_proofs = proofs[-1:]
                continue
            if self._chain.head is not previous_head:
                self._head_url = node.url
            return result

    def _fetch_proof(self, node: Node, pair: tuple[int, int], later_heights: Sequence[int]) -> AncestryProof:
        """`node` may lag behind a cached header of the higher height, so the head's supplier is asked too."""
        heights = ",".join(map(str, [*pair, *later_heights][:MAX_PROVED_HEIGHTS]))
        descendant, head_url = self._chain.get_header(pair[1]), self._head_url

        def request_proof(url: str) -> AncestryProof:
            source = replace(node, url=url, known_height=None)
            proof = source.fetch_json("ancestry", {"heights": heights}, AncestryProof)
            if descendant and pair[0] not in verify_leaves(proof, descendant):
                raise UnprovedError(*pair)
            return proof

        if descendant is None or head_url is None or head_url == node.url:
            return request_proof(node.url)
        futures = [self._nodes.workers.submit_task(partial(request_proof, url)) for url in (node.url, head_url)]
        return next((future for future in as_completed(futures) if not future.exception()), futures[0]).result()
