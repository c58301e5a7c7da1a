"""The model as an executor: phases and request handling (X2, X4 to X11)."""

from collections.abc import Callable
from functools import partial
from pathlib import Path

from . import protocol
from .attestation import Attester
from .checkpoint import decode_checkpoint
from .execution import BlockOutputs, apply_write_set, compute_execution_result, execute_block
from .partial.checkpoint import PARTIAL_MAGIC
from .partial.session import PartialSession
from .protocol import check_payload_size, check_with_outputs, split_payload, unpack_header
from .records import BODY_LAYOUT, CHANGE_LAYOUT, TRANSACTION_ID_SIZE, Account, Change, InvalidInputError
from .state import State
from .version2 import checkpoint as checkpoint2
from .version2 import execution as execution2
from .version2 import protocol as protocol2
from .version2 import write_set as write_set2
from .version2.records import encode_u32
from .version2.state import AnyState as EarlierState
from .version2.state import upgrade_state
from .version4 import checkpoint as checkpoint4
from .version4 import execution as execution4
from .version4 import protocol as protocol4
from .version4 import write_set as write_set4
from .version4.state import AnyState
from .version4.state import State as State4

IMPLEMENTATION_NAME = b"model"

# Request type: (required phase, next phase).
PHASE_TRANSITIONS = {
    protocol.HELLO: ("new", "empty"),
    protocol.IMPORT: ("empty", "ready"),
    protocol.APPLY: ("ready", "ready"),
    protocol.EXECUTE: ("ready", "pending"),
    protocol.COMMIT: ("pending", "ready"),
    protocol.DISCARD: ("pending", "ready"),
    protocol.APPLY_2: ("ready", "ready"),
    protocol.EXECUTE_2: ("ready", "pending"),
    protocol.EXECUTE_3: ("ready", "pending"),
    protocol.APPLY_4: ("ready", "ready"),
    protocol.EXECUTE_4: ("ready", "pending"),
}
CHECKPOINT_DECODERS: dict[int, Callable[[bytes], AnyState]] = {
    1: decode_checkpoint,
    2: checkpoint2.decode_checkpoint,
    3: checkpoint2.decode_checkpoint,
    4: checkpoint4.decode_checkpoint,
}


class Executor:
    chain_id: bytes  # Set by hello.
    state: AnyState  # Set by import. Excludes the pending block.
    pending_state: AnyState  # Set by execute.
    outputs: BlockOutputs  # Set by execute, version 1.
    outputs2: execution2.BlockOutputs  # Set by execute, versions 2 and 3.
    outputs4: execution4.BlockOutputs  # Set by execute, version 4.

    def __init__(self) -> None:
        self.phase = "new"
        self.hello_version = 1
        self._attester = Attester(IMPLEMENTATION_NAME)
        self.partial_session: PartialSession | None = None  # Serves every request after the import of X13.

    def check_header(self, request_type: int, length: int) -> None:
        """X2: the checks that do not wait for the payload."""
        protocol.check_frame_length(length)
        if request_type == protocol.ATTEST:
            self._attester.get_reply()
            return
        if self.partial_session:
            self.partial_session.check_request_type(request_type)
            return
        if request_type not in PHASE_TRANSITIONS:
            raise InvalidInputError(f"unknown request type {request_type}")
        if self.hello_version < (min_version := protocol.MIN_HELLO_VERSIONS.get(request_type, 1)):  # X4
            raise InvalidInputError(f"request type {request_type} needs a hello with version {min_version}")
        required_phase, _ = PHASE_TRANSITIONS[request_type]
        if self.phase != required_phase:
            raise InvalidInputError(f"request type {request_type} is not allowed in phase {self.phase}")

    def handle_request(self, request_type: int, payload: bytes) -> bytes:
        """Return the reply's payload, or raise InvalidInputError for a failure (X2)."""
        self.check_header(request_type, len(payload))
        reply = self._dispatch_request(request_type, payload)
        self._attester.record_exchange(request_type, payload, reply)
        return reply

    def _dispatch_request(self, request_type: int, payload: bytes) -> bytes:
        if request_type == protocol.ATTEST:
            check_payload_size(payload, 0)
            return self._attester.get_reply()
        if self.partial_session:
            return self.partial_session.handle_request(request_type, payload)
        handlers: dict[int, Callable[[bytes], bytes]] = {
            protocol.HELLO: self._handle_hello,
            protocol.IMPORT: self._handle_import,
            protocol.APPLY: self._handle_apply,
            protocol.EXECUTE: self._handle_execute,
            protocol.COMMIT: self._handle_commit,
            protocol.DISCARD: self._handle_discard,
            protocol.APPLY_2: self._handle_apply2,
            protocol.EXECUTE_2: partial(self._handle_execute2, 2),
            protocol.EXECUTE_3: partial(self._handle_execute2, 3),
            protocol.APPLY_4: self._handle_apply4,
            protocol.EXECUTE_4: self._handle_execute4,
        }
        reply = handlers[request_type](payload)
        _, self.phase = PHASE_TRANSITIONS[request_type]
        return reply

    def _handle_hello(self, payload: bytes) -> bytes:
        """X4."""
        check_payload_size(payload, protocol.HELLO_LAYOUT.size)
        version, thread_count, self.chain_id = protocol.HELLO_LAYOUT.unpack(payload)
        if version not in protocol.RULE_VERSIONS:
            raise InvalidInputError(f"hello version is {version}, expected one of {protocol.RULE_VERSIONS}")
        if not 1 <= thread_count <= protocol.MAX_THREAD_COUNT:
            raise InvalidInputError(f"thread_count {thread_count} is outside 1..={protocol.MAX_THREAD_COUNT}")
        self.hello_version = version
        return encode_u32(version) + IMPLEMENTATION_NAME

    def _handle_import(self, payload: bytes) -> bytes:
        """X5."""
        if not 1 <= len(payload) <= protocol.MAX_PATH_SIZE:
            raise InvalidInputError(f"path length {len(payload)} is outside 1..={protocol.MAX_PATH_SIZE}")
        try:
            encoded = Path(payload.decode()).read_bytes()
        except (OSError, ValueError) as error:
            raise InvalidInputError(f"cannot read checkpoint: {error}") from error
        if self.hello_version == 4 and encoded.startswith(PARTIAL_MAGIC):
            self.partial_session = PartialSession(self.chain_id, encoded)
            return self.partial_session.checkpoint.compute_root()
        self.state = CHECKPOINT_DECODERS[self.hello_version](encoded)
        return self.state.compute_root()

    def get_version1_state(self) -> State:
        """X9."""
        if not isinstance(self.state, State):
            raise InvalidInputError("a state of version 2 or 4 accepts no block or write set of version 1")
        return self.state

    def get_earlier_state(self) -> EarlierState:
        """X11."""
        if isinstance(self.state, State4):
            raise InvalidInputError("a state of version 4 accepts no block or write set of an earlier version")
        return self.state

    def _handle_apply(self, payload: bytes) -> bytes:
        """X6."""
        new_height, *counts = unpack_header(protocol.APPLY_HEADER_LAYOUT, payload)
        sizes = CHANGE_LAYOUT.size, TRANSACTION_ID_SIZE
        records, transaction_ids = split_payload(payload, protocol.APPLY_HEADER_LAYOUT.size, counts, sizes)
        changes = [Change(account_id, Account(*fields)) for account_id, *fields in map(CHANGE_LAYOUT.unpack, records)]
        apply_write_set(self.get_version1_state(), new_height, changes, transaction_ids)
        return self.state.compute_root()

    def _handle_execute(self, payload: bytes) -> bytes:
        """X7."""
        height, time_ms, with_outputs, body_count = unpack_header(protocol.EXECUTE_HEADER_LAYOUT, payload)
        (bodies,) = split_payload(payload, protocol.EXECUTE_HEADER_LAYOUT.size, [body_count], [BODY_LAYOUT.size])
        check_with_outputs(with_outputs)
        self.pending_state = self.get_version1_state().copy()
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

    def _handle_apply2(self, payload: bytes) -> bytes:
        """X9."""
        self.state = upgrade_state(self.get_earlier_state())
        write_set2.apply_write_set(self.state, protocol2.decode_apply(payload))
        return self.state.compute_root()

    def _handle_execute2(self, rule_version: int, payload: bytes) -> bytes:
        """X9 and X10."""
        height, time_ms, with_outputs, settings, bodies = protocol2.decode_execute(payload, rule_version)
        check_with_outputs(with_outputs)
        self.pending_state = upgrade_state(self.get_earlier_state())
        self.outputs2 = execution2.execute_block(self.pending_state, self.chain_id, height, time_ms, settings, bodies)
        result = execution2.compute_execution_result(self.pending_state, self.outputs2)
        return protocol2.encode_outputs(result, self.outputs2) if with_outputs else result

    def _handle_apply4(self, payload: bytes) -> bytes:
        """X11."""
        write_set = protocol4.decode_apply(payload)
        self.state = write_set4.prepare_state(self.state, write_set.carry_second)
        write_set4.apply_write_set(self.state, write_set)
        return self.state.compute_root()

    def _handle_execute4(self, payload: bytes) -> bytes:
        """X11."""
        height, time_ms, with_outputs, settings, bodies = protocol4.decode_execute(payload)
        check_with_outputs(with_outputs)
        self.pending_state = execution4.prepare_state(self.state, time_ms, settings)
        self.outputs4 = execution4.execute_block(self.pending_state, self.chain_id, height, time_ms, settings, bodies)
        result = execution4.compute_execution_result(self.pending_state, self.outputs4)
        return protocol4.encode_outputs(result, self.outputs4) if with_outputs else result

    def _handle_commit(self, payload: bytes) -> bytes:
        """X8."""
        check_payload_size(payload, 0)
        self.state = self.pending_state
        return b""

    def _handle_discard(self, payload: bytes) -> bytes:
        """X8. `execute` mutated a copy, so there is nothing to restore."""
        check_payload_size(payload, 0)
        return b""
