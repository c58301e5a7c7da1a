"""Recomputes the accumulator of spec/ancestry.md, and checks each header's `ancestors` and each served proof."""

from functools import cache
from hashlib import sha256

from qledger_model.commitments import compute_merkle_root

from .chain import RESULT_FIELDS, Chain
from .history import History, Json
from .report import Report

LEAF_TAG = b"\x50"


def compute_leaf(view: Json) -> bytes:
    """H1."""
    hashes = bytes.fromhex("".join(view[name] for name in ("hash", *RESULT_FIELDS)))
    return sha256(LEAF_TAG + view["height"].to_bytes(8, "little") + hashes).digest()


def check_ancestry(history: History, chain: Chain, report: Report) -> None:
    headers = [block.view["header"] for block in chain.blocks[1:] if block.view["header"].get("ancestors")]
    if not headers:
        return
    # H2: the upgrade's block is the parent of the first header that has `ancestors`.
    first_height = headers[0]["height"] - 1
    leaves = [compute_leaf(block.view) for block in chain.blocks[first_height:]]

    @cache
    def compute_root(start: int, count: int) -> bytes:
        if count == 1:
            return leaves[start]
        left_count = 1 << (count - 1).bit_length() - 1
        children = compute_root(start, left_count), compute_root(start + left_count, count - left_count)
        return compute_merkle_root(children)

    for height in range(first_height + 1, len(chain.blocks)):
        actual = chain.blocks[height].view["header"].get("ancestors")
        expected = {"first_height": first_height, "root": compute_root(0, height - first_height).hex()}
        if actual != expected:
            report.add_violation("ancestry", f"height {height}: ancestors is {actual}, expected {expected}")

    def is_proof_correct(subtrees: list[Json], heights: list[int]) -> bool:
        """H3 and H4: every subtree is aligned and true, and each requested height is a subtree of its own."""
        start, proved_heights = 0, set()
        for subtree in subtrees:
            count = 1 << subtree["level"]
            if start % count or start + count > len(leaves) or compute_root(start, count).hex() != subtree["root"]:
                return False
            if count == 1:
                proved_heights.add(first_height + start)
            start += count
        # The highest height's header commits to the leaves before it.
        return proved_heights >= set(heights[:-1]) and first_height + start >= heights[-1]

    records = [record.fields for record in history.list_records("ancestry")]
    for fields in records:
        report.summary["ancestry_proofs" if fields["proof"] else "ancestry_refusals"] += 1
        if fields["proof"] and not is_proof_correct(fields["proof"]["subtrees"], fields["heights"]):
            report.add_violation("ancestry_proof", f"node {fields['node']}: wrong proof of heights {fields['heights']}")
    proving_nodes = {fields["node"] for fields in records if fields["is_final"] and fields["proof"]}
    for node in sorted(set(range(history.node_count)) - proving_nodes) if records else ():
        report.add_violation("recovery", f"node {node} served no proof of ancestry after the faults")
