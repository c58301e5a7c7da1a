"""Merging and applying write sets (V48)."""

from collections.abc import Sequence
from typing import NamedTuple

from ..execution import apply_changes
from ..records import InvalidInputError
from ..version2.records import Change, HoldChange
from ..version2.state import UnspecifiedInputError
from ..version2.write_set import apply_hold_changes
from .banking import get_asset
from .execution import BlockOutputs, list_additions
from .records import MAX_SECOND, decode_second
from .state import AnyState, State, upgrade_state


class WriteSet(NamedTuple):
    new_height: int
    floor_ms: int
    seal_cursor: bytes
    carry_second: int = 0
    changes: Sequence[Change] = ()
    additions: Sequence[bytes] = ()
    hold_changes: Sequence[HoldChange] = ()


def merge_write_sets(blocks: Sequence[BlockOutputs]) -> WriteSet:
    """Merge one or more consecutive `blocks`."""
    changes = {change.account_id: change for block in blocks for change in block.changes}
    hold_changes = {change.slot_index: change for block in blocks for change in block.hold_changes}
    return WriteSet(
        blocks[-1].height,
        blocks[-1].summary.floor_ms,
        blocks[-1].summary.seal_end,
        max(0, decode_second(blocks[0].summary.seal_start) - 1),
        sorted(changes.values()),
        [key for block in blocks for key in list_additions(block.receipts)],
        sorted(hold_changes.values()),
    )


def prepare_state(state: AnyState, carry_second: int) -> State:
    """Step 1. Return `state` itself if it has version 4."""
    if isinstance(state, State):
        return state
    if carry_second > MAX_SECOND:
        raise UnspecifiedInputError(f"carry_second {carry_second} exceeds {MAX_SECOND}")
    return upgrade_state(state, carry_second)


def apply_write_set(state: State, write_set: WriteSet) -> None:
    """Steps 2 and 3, mutating `state`. After InvalidInputError, it may be partially updated."""
    check_cursors(state, write_set)
    for account_id, account in write_set.changes:
        if account_id < len(state.accounts) and get_asset(account) != get_asset(state.accounts[account_id]):
            raise UnspecifiedInputError(f"the change of account {account_id} has another asset (V62)")
    apply_changes(state, write_set.new_height, write_set.changes)
    apply_hold_changes(state, write_set.hold_changes)
    state.check_supply()
    apply_window_changes(state, write_set)
    state.check_certifiable()


def check_cursors(state: State, write_set: WriteSet) -> None:
    if write_set.floor_ms < state.floor_ms:
        raise InvalidInputError(f"floor_ms {write_set.floor_ms} is below the state's {state.floor_ms}")
    if write_set.seal_cursor < state.seal_cursor:
        raise InvalidInputError(f"seal_cursor {write_set.seal_cursor.hex()} is below {state.seal_cursor.hex()}")


def apply_window_changes(state: State, write_set: WriteSet) -> None:
    """The additions of step 2, and step 3."""
    for key in write_set.additions:
        if not state.floor_second <= decode_second(key) <= MAX_SECOND or state.contains_key(key):
            raise UnspecifiedInputError(f"addition {key.hex()} violates V50")
        state.append_key(key)
    state.height, state.floor_ms, state.seal_cursor = write_set.new_height, write_set.floor_ms, write_set.seal_cursor
    state.remove_sealed_buckets()
