"""The stream of finalized receipts, proved block by block and resumed at another node after any failure."""

from collections.abc import Generator
from typing import NamedTuple

from .reader import Reader
from .records import Receipt


class Cursor(NamedTuple):
    """The position of the next receipt to examine. After a receipt, it is `(receipt.height, receipt.index + 1)`."""

    height: int
    receipt_index: int = 0


class BlockEnd(NamedTuple):
    """Every matching receipt through `height` has been yielded. Resume at `Cursor(height + 1)`."""

    height: int


def iterate_receipts(
    reader: Reader, accounts: frozenset[int], cursor: Cursor
) -> Generator[Receipt | BlockEnd, None, None]:
    """Only a block's whole list proves that it has no further receipt of an account: a rejection changes no state."""
    for height, block in reader.iterate_blocks(cursor.height, None):
        receipts = block.select_receipts(accounts)
        yield from (receipt for receipt in receipts if (height, receipt.index) >= cursor)
        yield BlockEnd(height)
