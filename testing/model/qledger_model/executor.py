"""The model as an executor: phases and request handling (X2, X4 to X8)."""

import struct
from pathlib import Path

from . import protocol
from .checkpoint import decode_checkpoint
from .execution import BlockOutputs, apply_write_set, compute_execution_result, execute_block
from .records import BODY_LAYOUT, CHANGE_LAYOUT, TRANSACTION_ID_SIZE, Account, Change, InvalidInputError, split_records
from .state import State

IMPLEMENTATION_NAME = b"model"

# Request type: (required phase, next phase).
PHASE_TRANSITIONS = {
    protocol.HELLO: ("new", "empty"),
    protocol.IMPORT: ("empty", "ready"),
    protocol.APPLY: ("ready", "ready"),
    protocol.EXECUTE: ("ready", "pending"),
    protocol.COMMIT: ("pending", "ready"),
    protocol.DISCARD: ("pending", "ready"),
}


def check_payload_size(payload: bytes, expected_size: int) -> None:
    if len(payload) != expected_size:
        raise InvalidInputError(f"payload has {len(payload)} bytes, expected {expected_size}")


def unpack_header(layout: struct.Struct, payload: bytes) -> tuple[int, ...]:
    if len(payload) < layout.size:
        raise InvalidInputError(f"payload has {len(payload)} bytes, expected at least {layout.size}")
    return layout.unpack_from(payload)


class Executor:
    chain_id: bytes  # Set by hello.
    state: State  # Set by import. Excludes the pending block.
    pending_state: State  # Set by execute.
    outputs: BlockOutputs  # Set by execute.

    def __init__(self) -> None:
        self.phase = "new"

    def check_header(self, request_type: int, length: int) -> None:
        """X2: the checks that do not wait for the payload."""
        if request_type not in PHASE_TRANSITIONS:
            raise InvalidInputError(f"unknown request type {request_type}")
        required_phase, _ = PHASE_TRANSITIONS[request_type]
        if self.phase != required_phase:
            raise InvalidInputError(f"request type {request_type} is not allowed in phase {self.phase}")
        if length > protocol.MAX_PAYLOAD_SIZE:
            raise InvalidInputError(f"frame length {length} exceeds {protocol.MAX_PAYLOAD_SIZE}")

    def handle_request(self, request_type: int, payload: bytes) -> bytes:
        """Return the reply's payload, or raise InvalidInputError for a failure (X2)."""
        self.check_header(request_type, len(payload))
        handlers = {
            protocol.HELLO: self._handle_hello,
            protocol.IMPORT: self._handle_import,
            protocol.APPLY: self._handle_apply,
            protocol.EXECUTE: self._handle_execute,
            protocol.COMMIT: self._handle_commit,
            protocol.DISCARD: self._handle_discard,
        }
        reply = handlers[request_type](payload)
        _, self.phase = PHASE_TRANSITIONS[request_type]
        return reply

    def _handle_hello(self, payload: bytes) -> bytes:
        """X4."""
        check_payload_size(payload, protocol.HELLO_LAYOUT.size)
        version, thread_count, self.chain_id = protocol.HELLO_LAYOUT.unpack(payload)
        if version != protocol.PROTOCOL_VERSION:
            raise InvalidInputError(f"protocol version is {version}, expected {protocol.PROTOCOL_VERSION}")
        if not 1 <= thread_count <= protocol.MAX_THREAD_COUNT:
            raise InvalidInputError(f"thread_count {thread_count} is outside 1..={protocol.MAX_THREAD_COUNT}")
        return protocol.PROTOCOL_VERSION.to_bytes(4, "little") + IMPLEMENTATION_NAME

    def _handle_import(self, payload: bytes) -> bytes:
        """X5."""
        if not 1 <= len(payload) <= protocol.MAX_PATH_SIZE:
            raise InvalidInputError(f"path length {len(payload)} is outside 1..={protocol.MAX_PATH_SIZE}")
        try:
            encoded = Path(payload.decode()).read_bytes()
        except (OSError, ValueError) as error:
            raise InvalidInputError(f"cannot read checkpoint: {error}") from error
        self.state = decode_checkpoint(encoded)
        return self.state.compute_root()

    def _handle_apply(self, payload: bytes) -> bytes:
        """X6."""
        new_height, change_count, id_count = unpack_header(protocol.APPLY_HEADER_LAYOUT, payload)
        changes_offset = protocol.APPLY_HEADER_LAYOUT.size
        ids_offset = changes_offset + change_count * CHANGE_LAYOUT.size
        check_payload_size(payload, ids_offset + id_count * TRANSACTION_ID_SIZE)
        changes = [
            Change(account_id, Account(*fields))
            for account_id, *fields in CHANGE_LAYOUT.iter_unpack(payload[changes_offset:ids_offset])
        ]
        apply_write_set(self.state, new_height, changes, split_records(payload[ids_offset:], TRANSACTION_ID_SIZE))
        return self.state.compute_root()

    def _handle_execute(self, payload: bytes) -> bytes:
        """X7."""
        height, time_ms, with_outputs, body_count = unpack_header(protocol.EXECUTE_HEADER_LAYOUT, payload)
        bodies_offset = protocol.EXECUTE_HEADER_LAYOUT.size
        check_payload_size(payload, bodies_offset + body_count * BODY_LAYOUT.size)
        if with_outputs not in (0, 1):
            raise InvalidInputError(f"with_outputs is {with_outputs}, expected 0 or 1")
        bodies = split_records(payload[bodies_offset:], BODY_LAYOUT.size)
        self.pending_state = self.state.copy()
        self.outputs = execute_block(self.pending_state, self.chain_id, height, time_ms, bodies)
        result = compute_execution_result(self.pending_state, self.outputs)
        if with_outputs == 0:
            return result
        receipts, changes = self.outputs
        return (
            protocol.OUTPUTS_HEADER_LAYOUT.pack(result, len(receipts), len(changes))
            + b"".join(receipt.encode() for receipt in receipts)
            + b"".join(change.encode() for change in changes)
        )

    def _handle_commit(self, payload: bytes) -> bytes:
        """X8."""
        check_payload_size(payload, 0)
        self.state = self.pending_state
        return b""

    def _handle_discard(self, payload: bytes) -> bytes:
        """X8. `execute` mutated a copy, so there is nothing to restore."""
        check_payload_size(payload, 0)
        return b""
