"""Finds the first block after a height that names an account, with one download of each block (K30)."""

import time
from dataclasses import dataclass, field
from itertools import islice

from .hedging import DOWNLOAD
from .locks import KeyedLocks
from .reader import BLOCK_WINDOW_SIZE, Reader

# A scan ends with the block that reaches this count. An account takes about 80 bytes.
MAX_SCANNED_ACCOUNTS = 1 << 20


@dataclass(slots=True)
class BlockScan:
    after_height: int
    last_height: int
    # By account. Every thread adds blocks in ascending order, so concurrent updates need no lock.
    first_heights: dict[int, int] = field(default_factory=dict)

    def needs_block(self, account: int, last_height: int) -> bool:
        is_full = len(self.first_heights) >= MAX_SCANNED_ACCOUNTS
        return not is_full and self.last_height < last_height and account not in self.first_heights


class BlockScanner:
    """Keeps only the latest scan."""

    def __init__(self, reader: Reader) -> None:
        self._reader, self._scan, self._locks = reader, BlockScan(0, 0), KeyedLocks()

    def skip_blocks(self, account: int, after_height: int, last_height: int) -> int:
        """Return a height through which no block after `after_height` names `account`."""
        if (scan := self._scan).after_height != after_height:
            scan = self._scan = BlockScan(after_height, after_height)
        while scan.needs_block(account, last_height):
            # In each period one more call can bypass a thread that is suspended.
            period = time.monotonic() // DOWNLOAD.hedge_delay_s
            with self._locks.try_lock((after_height, period), DOWNLOAD.hedge_delay_s) as is_locked:
                if is_locked and scan.needs_block(account, last_height):
                    self._extend_scan(scan, last_height)
        # Read first, because another thread may add a block that names `account`.
        scanned_height = scan.last_height
        return scan.first_heights.get(account, scanned_height + 1) - 1

    def _extend_scan(self, scan: BlockScan, last_height: int) -> None:
        for height, block in islice(self._reader.iterate_blocks(scan.last_height + 1, last_height), BLOCK_WINDOW_SIZE):
            for account in block.collect_accounts():
                scan.first_heights.setdefault(account, height)
            scan.last_height = max(scan.last_height, height)
