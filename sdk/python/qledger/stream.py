"""The stream of finalized receipts, proved block by block and resumed at another node after any failure."""

import time
from collections.abc import Generator, Iterator
from typing import NamedTuple

from .errors import QledgerError, TransportError, VerificationError
from .reader import Reader
from .records import Receipt
from .schema import ReceiptPosition, StreamProgress, decode_json
from .transport import Node, NodeSet, parse_api_error

MAX_EVENT_BYTES = 64 << 10
MAX_BLOCK_TRANSACTIONS = 524_288
# A node sends a comment every 5 s while it has no event.
IDLE_TIMEOUT_S = 15.0


class Cursor(NamedTuple):
    """The position of the next receipt to examine. After a receipt, it is `(receipt.height, receipt.index + 1)`."""

    height: int
    receipt_index: int = 0


class BlockEnd(NamedTuple):
    """Every matching receipt through `height` has been yielded. Resume at `Cursor(height + 1)`."""

    height: int


def iterate_events(chunks: Iterator[bytes]) -> Iterator[tuple[bytes, bytes]]:
    """Yield the name and data of each server-sent event. A comment has an empty name."""
    remainder = b""
    for chunk in chunks:
        *events, remainder = (remainder + chunk).split(b"\n\n")
        if len(remainder) > MAX_EVENT_BYTES:
            raise VerificationError(f"a stream event exceeds {MAX_EVENT_BYTES} bytes")
        for event in events:
            fields = dict(line.partition(b": ")[::2] for line in event.split(b"\n"))
            yield fields.get(b"event", b""), fields.get(b"data", b"")


class Subscription:
    def __init__(
        self, nodes: NodeSet, reader: Reader, accounts: frozenset[int], cursor: Cursor, verify_completeness: bool
    ) -> None:
        self._nodes, self._reader, self._accounts, self._cursor = nodes, reader, accounts, cursor
        self._reads_whole_blocks = verify_completeness or not accounts
        self._url: str | None = None
        self._blocks: Generator[list[ReceiptPosition], None, None] | None = None
        self._deadline = 0.0

    def iterate_receipts(self, timeout_s: float) -> Generator[Receipt | BlockEnd, None, None]:
        try:
            while True:
                yield from self._nodes.run_with_failover(time.monotonic() + timeout_s, self._read_block)
                yield BlockEnd(self._cursor.height)
                self._cursor = Cursor(self._cursor.height + 1)
        finally:
            self._close_connection()

    def _close_connection(self) -> None:
        if self._blocks is not None:
            self._blocks.close()
        self._blocks = None

    def _read_block(self, node: Node) -> list[Receipt]:
        if self._blocks is None or self._url != node.url:
            self._close_connection()
            self._url, self._blocks = node.url, self._iterate_blocks(node)
        self._deadline = min(node.deadline, time.monotonic() + node.request_timeout_s)
        try:
            return self._prove_block(node, next(self._blocks))
        except QledgerError:
            self._close_connection()
            raise

    def _iterate_blocks(self, node: Node) -> Generator[list[ReceiptPosition], None, None]:
        query = {"cursor": f"{self._cursor.height}-{self._cursor.receipt_index}"}
        if self._accounts:
            query["accounts"] = ",".join(map(str, sorted(self._accounts)))
        positions: list[ReceiptPosition] = []
        with node.open_response("stream", query, min(IDLE_TIMEOUT_S, node.deadline - time.monotonic())) as response:
            for name, data in iterate_events(response.iter_raw()):
                if name == b"error":
                    raise parse_api_error(500, data)
                if name == b"block":
                    if (height := decode_json(data, StreamProgress).height) != self._cursor.height:
                        raise VerificationError(f"the stream ends block {height}, expected {self._cursor.height}")
                    yield positions
                    positions = []
                elif time.monotonic() > self._deadline:
                    # Comments alone must not keep the client at a node that has stopped following the chain.
                    raise TransportError(f"block {self._cursor.height} did not end within the timeout")
                elif name == b"receipt" and not self._reads_whole_blocks:
                    positions.append(position := decode_json(data, ReceiptPosition))
                    min_index = positions[-2].index + 1 if len(positions) > 1 else self._cursor.receipt_index
                    if (
                        position.height != self._cursor.height
                        or not min_index <= position.index < MAX_BLOCK_TRANSACTIONS
                    ):
                        raise VerificationError(f"stream event {position.height}-{position.index} is out of order")
        raise TransportError("the stream ended")

    def _prove_block(self, node: Node, positions: list[ReceiptPosition]) -> list[Receipt]:
        height, first_index = self._cursor
        if self._reads_whole_blocks:
            block = self._reader.fetch_block_receipts(node, height)
            receipts = [block.get_receipt(index) for index in range(first_index, block.receipt_count)]
        else:
            self._reader.fetch_header(node, height)
            receipts = self._reader.fetch_receipts(node, positions)
        return [receipt for receipt in receipts if not self._accounts or receipt.involves_accounts(self._accounts)]
