"""Derives the floor, the seal cursor and the window of every height from the recorded receipts (V35, V41, V42)."""

from collections import Counter, defaultdict
from functools import cache

import numpy as np

from qledger_model.version2.records import Settings as Version2Settings
from qledger_model.version2.records import compute_payment_hash
from qledger_model.version4.records import (
    ID_HASH_SIZE,
    MAX_BLOCK_SEALED_KEYS,
    MAX_CLOCK_SKEW_MS,
    MAX_OPEN_BUCKETS,
    RULE_VERSION,
    UPGRADE_PAUSE_MS,
    Settings,
    compute_id_hash,
    decode_second,
    encode_key,
)

from .chain import Chain
from .history import Array
from .payments import build_consumed_mask

Buckets = dict[int, list[bytes]]


def derive_payment_window(chain: Chain, height: int) -> tuple[int, Buckets]:
    """V3 and V11, for a height below rule version 4."""
    all_settings = ((key, chain.get_settings(key)) for key in range(1, height + 1))
    starts = [key - settings.max_lifetime for key, settings in all_settings if isinstance(settings, Version2Settings)]
    payments_after, buckets = max([0, *starts]), {}
    for key in range(payments_after + 1, height + 1):
        receipts = chain.blocks[key].receipts
        if payment_ids := receipts[build_consumed_mask(receipts)][["from", "reference"]].tolist():
            buckets[key] = [compute_payment_hash(*payment_id) for payment_id in payment_ids]
    return payments_after, buckets


def select_additions(receipts: Array) -> Array:
    """V45."""
    return np.asarray(receipts[receipts["is_unique"] == RULE_VERSION])


class WindowTimeline:
    """The replay confirms these values, because they are inputs of the certified roots."""

    def __init__(self, chain: Chain) -> None:
        self._chain = chain
        # By height. Zero below rule version 4.
        self.floors_ms = np.zeros(len(chain.blocks), "u8")
        self.seal_cursors = [encode_key(0)] * len(chain.blocks)
        # No key of this second or an earlier one is ever sealed. -1 if the chain began under rule version 4.
        self.carry_second = -1
        self._carried_hashes: list[bytes] = []
        self._sort_bucket = cache(lambda height, second: sorted(self._list_hashes(height, second, second + 1)[second]))
        counts: Counter[int] = Counter()
        for height in range(1, len(chain.blocks)):
            if isinstance(settings := chain.get_settings(height), Settings):
                self._advance_height(height, settings, counts)
        self._cursor_seconds = np.array([decode_second(cursor) for cursor in self.seal_cursors], "u8")

    def _upgrade_window(self, height: int, settings: Settings, counts: Counter[int]) -> tuple[int, bytes]:
        """V35. Return the floor and the cursor."""
        time_ms = self._chain.blocks[height].view["time_ms"]
        if height == 1:
            return max(0, time_ms - settings.lifetime_ms), encode_key(0)
        self.carry_second = (time_ms + MAX_CLOCK_SKEW_MS) // 1000
        buckets = derive_payment_window(self._chain, height - 1)[1].values()
        self._carried_hashes = [payment_hash[:ID_HASH_SIZE] for bucket in buckets for payment_hash in bucket]
        counts += Counter({self.carry_second: len(self._carried_hashes)})
        return time_ms + UPGRADE_PAUSE_MS, encode_key(self.carry_second + 1)

    def _advance_height(self, height: int, settings: Settings, counts: Counter[int]) -> None:
        """`counts` has the number of hashes of each second that is open or not sealed yet."""
        block, floor_ms, cursor = (
            self._chain.blocks[height],
            int(self.floors_ms[height - 1]),
            self.seal_cursors[height - 1],
        )
        if height == 1 or not isinstance(self._chain.get_settings(height - 1), Settings):
            floor_ms, cursor = self._upgrade_window(height, settings, counts)
        seconds, added_counts = np.unique(select_additions(block.receipts)["id_prefix"] // 1000, return_counts=True)
        counts.update(dict(zip(seconds.tolist(), added_counts.tolist(), strict=True)))

        floor_ms = max(
            floor_ms, min(block.view["time_ms"] - settings.lifetime_ms, floor_ms + settings.max_floor_step_ms)
        )
        open_seconds = sorted((second for second in counts if second >= floor_ms // 1000), reverse=True)
        open_count = sum(counts[second] for second in open_seconds)
        while open_count > settings.window_limit or len(open_seconds) > MAX_OPEN_BUCKETS:
            open_count -= counts[open_seconds[-1]]
            floor_ms = (open_seconds.pop() + 1) * 1000

        next_cursor, capacity = max(cursor, encode_key(floor_ms // 1000)), MAX_BLOCK_SEALED_KEYS
        for second in sorted(second for second in counts if second < floor_ms // 1000):
            sealed_count = min(counts[second], capacity) if second >= decode_second(cursor) else 0
            if second >= decode_second(cursor) and sealed_count < counts[second]:
                counts[second] -= sealed_count
                next_cursor = encode_key(second, self._sort_bucket(height, second)[-counts[second]])
                break
            capacity -= sealed_count
            del counts[second]
        self.floors_ms[height], self.seal_cursors[height] = floor_ms, next_cursor

    def _list_hashes(self, height: int, first_second: int, end_second: int) -> Buckets:
        buckets: Buckets = defaultdict(list)
        if self._carried_hashes and first_second <= self.carry_second < end_second:
            buckets[self.carry_second] += self._carried_hashes
        for block in self._chain.blocks[1 : height + 1]:
            receipts = select_additions(block.receipts)
            seconds = receipts["id_prefix"] // 1000
            rows = receipts[(first_second <= seconds) & (seconds < end_second)][["id_prefix", "from", "reference"]]
            for created_ms, sender, reference in rows.tolist():
                buckets[created_ms // 1000].append(compute_id_hash(sender, reference))
        return dict(buckets)

    def get_min_retained_second(self, height: int) -> int:
        """V42: the block at `height` has removed every earlier bucket."""
        return min(int(self.floors_ms[height]) // 1000, decode_second(self.seal_cursors[height]))

    def derive_buckets(self, height: int) -> Buckets:
        return self._list_hashes(height, self.get_min_retained_second(height), 2**54)

    def get_floors_ms(self, heights: Array) -> Array:
        return np.asarray(self.floors_ms[np.minimum(heights, len(self.floors_ms) - 1)])

    def build_sealed_masks(self, seconds: Array, heights: Array) -> tuple[Array, Array]:
        """Whether all keys of each second are sealed at its height, and whether some may be."""
        heights = np.minimum(heights, len(self.floors_ms) - 1)
        is_partial = np.array([any(cursor[8:]) for cursor in self.seal_cursors])[heights]
        is_covered, cursor_seconds = seconds.astype("i8") > self.carry_second, self._cursor_seconds[heights]
        is_sealed = is_covered & (seconds < cursor_seconds)
        return is_sealed, is_sealed | (is_covered & is_partial & (seconds == cursor_seconds))

    def is_key_sealed(self, key: bytes, height: int) -> bool:
        cursor = self.seal_cursors[min(height, len(self.seal_cursors) - 1)]
        return encode_key(self.carry_second + 1) <= key < cursor
