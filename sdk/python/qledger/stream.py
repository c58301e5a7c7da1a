"""The stream of finalized receipts, proved block by block and resumed at another node after any failure."""

from collections.abc import Generator, Iterator
from functools import partial
from typing import NamedTuple

from .components import Components
from .errors import VerificationError
from .hedging import DOWNLOAD
from .records import Receipt, iterate_entries
from .transport import Node

# Each step of a member's stream reads every account once, so a reader that is behind takes several blocks.
MAX_STEP_BLOCKS = 32


class Cursor(NamedTuple):
    """The position of the next receipt to examine. After a receipt, it is `(receipt.height, receipt.index + 1)`."""

    height: int
    receipt_index: int = 0


class BlockEnd(NamedTuple):
    """Every matching receipt through `height` has been yielded. Resume at `Cursor(height + 1)`."""

    height: int


def iterate_events(
    blocks: Iterator[tuple[int, list[Receipt]]], cursor: Cursor
) -> Generator[Receipt | BlockEnd, None, None]:
    for height, receipts in blocks:
        yield from (receipt for receipt in receipts if (height, receipt.index) >= cursor)
        yield BlockEnd(height)


def iterate_whole_blocks(
    components: Components, accounts: frozenset[int], first_height: int
) -> Iterator[tuple[int, list[Receipt]]]:
    """Only a block's whole list proves that it has no further receipt of an account: a rejection changes no state."""
    for height, block in components.reader.iterate_blocks(first_height, None):
        yield height, block.select_receipts(accounts)


def iterate_own_blocks(
    components: Components, accounts: frozenset[int], height: int
) -> Iterator[tuple[int, list[Receipt]]]:
    """For a member's token. Entry numbers prove that no settlement is omitted (K32)."""

    def read_counts(at_height: int) -> dict[int, int]:
        return {account: components.cutoff.get_balance(account, at_height).entry_count for account in accounts}

    def fetch_blocks(heights: range, start: dict[int, int], end: dict[int, int], node: Node) -> list[list[Receipt]]:
        blocks = [components.reader.fetch_readable_receipts(node, item).select_receipts(accounts) for item in heights]
        counts, is_consecutive = dict(start), True
        for account, entry in iterate_entries(receipt for block in blocks for receipt in block):
            if account in counts:
                counts[account] += 1
                is_consecutive &= entry.entry == counts[account]
        if not is_consecutive or counts != end:
            raise VerificationError(f"the node omits or conceals an entry in blocks {heights[0]} to {heights[-1]}")
        return blocks

    start = read_counts(height - 1)
    while True:
        heights = range(height, components.reader.wait_for_block(height) + 1)[:MAX_STEP_BLOCKS]
        end = read_counts(heights[-1])
        blocks = components.session.run_call(DOWNLOAD, partial(fetch_blocks, heights, start, end))
        yield from zip(heights, blocks, strict=True)
        start, height = end, heights.stop
