"""Checks the model's own blocks against the promises of version 4, from their receipts."""

from ...version2.state import UnspecifiedInputError
from ...version4.execution import BlockOutputs, list_additions
from ...version4.records import MAX_BLOCK_SEALED_KEYS, MAX_OPEN_BUCKETS, decode_second, encode_key
from ...version4.state import State


class InvariantError(AssertionError):
    """The model, and so perhaps the specification, breaks a promise."""


class KeyHistory:
    """Remembers every key that executed, also after the window has dropped it."""

    def __init__(self) -> None:
        self._executed_keys: set[bytes] = set()
        self._floor_ms = 0
        self._seal_cursor: bytes | None = None  # None before the upgrade.

    def record_state(self, state: State) -> None:
        """Continue from an imported state, or one that a write set produced."""
        self._executed_keys.update(
            encode_key(second, id_hash) for second, bucket in state.window.items() for id_hash in bucket
        )
        self._floor_ms, self._seal_cursor = state.floor_ms, state.seal_cursor

    def record_block(self, outputs: BlockOutputs) -> None:
        self._executed_keys.update(list_additions(outputs.receipts))
        self._floor_ms, self._seal_cursor = outputs.summary.floor_ms, outputs.summary.seal_end

    def check_block(self, state: State, outputs: BlockOutputs, window_limit: int) -> None:
        """`state` is the state after the block, which follows the recorded ones."""
        additions, (_, _, floor_ms, seal_start, seal_end) = list_additions(outputs.receipts), outputs.summary
        keys = self._executed_keys.union(additions)
        open_sizes = [len(bucket) for second, bucket in state.window.items() if second >= floor_ms // 1000]
        try:
            state.check_slots()
            state.check_banking_data()
        except UnspecifiedInputError as error:
            raise InvariantError(f"the block of height {outputs.height} violates V62: {error}") from error
        promises = {
            "O1: no key executes twice": len(keys) == len(self._executed_keys) + len(additions),
            "V40: no key executes below the floor": all(
                decode_second(key) >= self._floor_ms // 1000 for key in additions
            ),
            "V41: the floor never falls": floor_ms >= self._floor_ms,
            "V41: the open buckets are bounded": sum(open_sizes) <= window_limit
            and len(open_sizes) <= MAX_OPEN_BUCKETS,
            "V42: the sealed ranges are consecutive": self._seal_cursor in (None, seal_start)
            and seal_start <= seal_end,
            "V42: only closed seconds are sealed": seal_end <= max(seal_start, encode_key(floor_ms // 1000)),
            "V42: the sealed keys are bounded": len(outputs.sealed_keys) <= MAX_BLOCK_SEALED_KEYS,
            "V42: the sealed keys are the executed keys of their range": (
                outputs.sealed_keys == sorted(key for key in keys if seal_start <= key < seal_end)
            ),
        }
        if broken := [name for name, is_kept in promises.items() if not is_kept]:
            raise InvariantError(f"the block of height {outputs.height} violates {broken}")
