"""The requests on a partial state (X15 to X17)."""

import struct
from typing import cast

from .. import protocol
from ..execution import apply_changes
from ..protocol import check_payload_size, check_with_outputs, split_payload, unpack_header
from ..records import BODY_LAYOUT, MAX_ACCOUNTS, InvalidInputError
from ..version2.protocol import MEMBER_LAYOUT
from ..version2.records import HOLD_CHANGE_SIZE, HoldChange, decode_integer
from ..version2.write_set import apply_hold_changes
from ..version4 import execution, write_set
from ..version4 import protocol as protocol4
from ..version4.records import KEY_SIZE
from ..version4.state import State
from .checkpoint import OPENED_COUNTS_LAYOUT, PartialCheckpoint, decode_opened_counts, set_supplies
from .tree import BRANCH_SIZE, DIGEST_SIZE, PartialAccounts, count_groups

MAX_PENDING_BLOCKS = 8
APPLY_HEADER_LAYOUT = struct.Struct(f"<QQQQQ24sIII{OPENED_COUNTS_LAYOUT.size}s")
BRANCH_CHANGE_SIZE = 4 + DIGEST_SIZE


def get_accounts(state: State) -> PartialAccounts:
    return cast(PartialAccounts, state.accounts)


def find_witness_offset(payload: bytes) -> int:
    _, _, _, body_count, *_, issuer_count, member_count = unpack_header(protocol4.EXECUTE_HEADER_LAYOUT, payload)
    sizes = protocol4.ISSUER_SIZE * issuer_count, MEMBER_LAYOUT.size * member_count, BODY_LAYOUT.size * body_count
    return protocol4.EXECUTE_HEADER_LAYOUT.size + int(sum(sizes))


def apply_branch_changes(accounts: PartialAccounts, account_count: int, changes: list[bytes]) -> None:
    """X17."""
    if not accounts.account_count <= account_count <= MAX_ACCOUNTS:
        raise InvalidInputError(f"account_count {account_count} is outside {accounts.account_count}..={MAX_ACCOUNTS}")
    roots, branch_count, min_index = accounts.branch_roots, count_groups(account_count, BRANCH_SIZE), 0
    for change in changes:
        index, max_index = decode_integer(change[:4]), min(len(roots), branch_count - 1)
        if not min_index <= index <= max_index:
            raise InvalidInputError(f"branch index {index} is outside {min_index}..={max_index}")
        roots[index : index + 1], min_index = [change[4:]], index + 1
    if len(roots) != branch_count:
        raise InvalidInputError(f"the new branch {len(roots)} has no change")
    accounts.account_count = account_count


class PartialSession:
    def __init__(self, chain_id: bytes, encoded_checkpoint: bytes) -> None:
        self._chain_id = chain_id
        self.checkpoint = PartialCheckpoint(encoded_checkpoint)
        skeleton = self.checkpoint.skeleton
        # None until the upgrade is committed or applied.
        self._state = self.checkpoint.restore_state(skeleton) if isinstance(skeleton, State) else None
        self._pending_states: list[State] = []

    def check_request_type(self, request_type: int) -> None:
        if self._pending_states:
            allowed_types = [protocol.EXECUTE_PARTIAL, protocol.COMMIT, protocol.DISCARD]
        else:
            allowed_types = [protocol.EXECUTE_PARTIAL, protocol.APPLY_PARTIAL]
        if request_type not in allowed_types:
            raise InvalidInputError(f"request type is {request_type}, expected one of {allowed_types}")

    def handle_request(self, request_type: int, payload: bytes) -> bytes:
        if request_type == protocol.EXECUTE_PARTIAL:
            return self._handle_execute(payload)
        if request_type == protocol.APPLY_PARTIAL:
            return self._handle_apply(payload)
        check_payload_size(payload, 0)
        if request_type == protocol.COMMIT:
            self._state = self._pending_states.pop(0)
        else:
            self._pending_states.pop()
        return b""

    def _handle_execute(self, payload: bytes) -> bytes:
        """X16."""
        if len(self._pending_states) == (MAX_PENDING_BLOCKS if self._state else 1):
            raise InvalidInputError(f"no block can follow the {len(self._pending_states)} pending ones")
        offset = find_witness_offset(payload)
        height, time_ms, with_outputs, settings, bodies = protocol4.decode_execute(payload[:offset])
        check_with_outputs(with_outputs)
        if parent := self._pending_states[-1] if self._pending_states else self._state:
            state = parent.copy()
        else:
            state = self.checkpoint.restore_state(execution.prepare_state(self.checkpoint.skeleton, time_ms, settings))
        get_accounts(state).load_witness(payload[offset:])
        outputs = execution.execute_block(state, self._chain_id, height, time_ms, settings, bodies)
        self._pending_states.append(state)
        result = execution.compute_execution_result(state, outputs)
        return protocol4.encode_outputs(result, outputs) if with_outputs else result

    def _handle_apply(self, payload: bytes) -> bytes:
        """X17."""
        header = unpack_header(APPLY_HEADER_LAYOUT, payload)
        new_height, floor_ms, carry_second, account_count, supply, seal_cursor, *counts, opened_counts = header
        sizes = BRANCH_CHANGE_SIZE, KEY_SIZE, HOLD_CHANGE_SIZE
        changes, additions, hold_changes = split_payload(payload, APPLY_HEADER_LAYOUT.size, counts, sizes)
        checkpoint = self.checkpoint
        state = (
            self._state or checkpoint.restore_state(write_set.prepare_state(checkpoint.skeleton, carry_second))
        ).copy()
        window_changes = write_set.WriteSet(new_height, floor_ms, seal_cursor, additions=additions)
        write_set.check_cursors(state, window_changes)
        apply_changes(state, new_height, [])
        apply_branch_changes(get_accounts(state), account_count, changes)
        apply_hold_changes(state, list(map(HoldChange.decode, hold_changes)))
        set_supplies(state, supply)
        state.opened_counts = decode_opened_counts(opened_counts)
        write_set.apply_window_changes(state, window_changes)
        self._state = state
        return state.compute_root()
