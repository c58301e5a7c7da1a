"""Records a conversation with the model in the format of spec/vectors/README.md.

Each case states its expected statuses and failures, so generating the vectors also tests the model.
"""

import tempfile
from collections.abc import Sequence
from hashlib import sha256
from typing import TypeVar

from .. import protocol
from ..containers import Bucket
from ..execution import BlockOutputs
from ..executor import Executor
from ..records import (
    OPEN_ACCOUNT,
    ROTATE_KEY,
    TRANSFER,
    Account,
    Body,
    Change,
    InvalidInputError,
    Status,
    encode_transaction_id,
    encode_transfer_target,
)
from ..state import State
from ..version4.checkpoint import encode_checkpoint
from ..version4.state import AnyState

TIME_MS = 1_800_000_000_000
SKIPPED = None

# A body and its expected status, or SKIPPED.
Case = tuple[Body, Status | None]
AnyBody = TypeVar("AnyBody")


def derive_bytes(label: str, size: int = 32) -> bytes:
    return sha256(label.encode()).digest()[:size]


def derive_key(account_id: int) -> bytes:
    return derive_bytes(f"key {account_id}")


def build_accounts(account_count: int, balance: int = 1000) -> list[Account]:
    return [Account(derive_key(account_id), balance, 0) for account_id in range(account_count)]


def build_bucket(label: str, hash_count: int) -> Bucket:
    return [derive_bytes(f"{label} {index}", 24) for index in range(hash_count)]


def build_ids(expiry: int, label: str, id_count: int = 1) -> list[bytes]:
    return [encode_transaction_id(expiry, transaction_hash) for transaction_hash in build_bucket(label, id_count)]


def build_changes(*account_ids: int) -> list[Change]:
    return [Change(account_id, Account(derive_key(account_id), 500 + account_id, 7)) for account_id in account_ids]


def expect_status(status: Status | None, *bodies: AnyBody) -> list[tuple[AnyBody, Status | None]]:
    return [(body, status) for body in bodies]


def expect_settled(*bodies: AnyBody) -> list[tuple[AnyBody, Status | None]]:
    return expect_status(Status.SETTLED, *bodies)


class Recorder:
    hello_version = 1

    def __init__(self, name: str, description: str, initial: AnyState | bytes) -> None:
        """`initial` is a valid state, or the bytes of an invalid checkpoint."""
        self.name = name
        self.executor = Executor()
        self._body_count = 0
        self._steps: list[dict[str, object]] = []
        chain_id = derive_bytes(f"chain {name}")
        checkpoint = initial if isinstance(initial, bytes) else encode_checkpoint(initial)
        self.executor.handle_request(protocol.HELLO, protocol.encode_hello(chain_id, version=self.hello_version))
        with tempfile.NamedTemporaryFile() as file:
            file.write(checkpoint)
            file.flush()
            state_root = self._send_request(protocol.IMPORT, file.name.encode(), isinstance(initial, bytes))
        self.document = {
            "version": self.hello_version,
            "description": description,
            "chain_id": chain_id.hex(),
            "checkpoint": checkpoint.hex(),
            "state_root": state_root,
            "steps": self._steps,
        }

    def _send_request(self, request_type: int, payload: bytes, expect_failure: bool) -> str | None:
        try:
            reply = self.executor.handle_request(request_type, payload)
        except InvalidInputError:
            if expect_failure:
                return None
            raise
        assert not expect_failure, f"{self.name}: request type {request_type} succeeded, expected a failure"
        return reply.hex()

    def record_step(self, note: str, request_type: int, payload: bytes = b"", expect_failure: bool = False) -> None:
        reply = self._send_request(request_type, payload, expect_failure)
        self._steps.append({"note": note, "type": request_type, "request": payload.hex(), "reply": reply})

    def record_block_end(self, discard: bool) -> None:
        if discard:
            self.record_step("X8: discard", protocol.DISCARD)
        else:
            self.record_step("X8: commit", protocol.COMMIT)

    def generate_reference(self) -> bytes:
        self._body_count += 1
        return derive_bytes(f"reference {self._body_count}", 16)


class Vector(Recorder):
    """A conversation under rule version 1."""

    @property
    def state(self) -> State:
        return self.executor.get_version1_state()

    def record_block(
        self, note: str, cases: Sequence[Case], *, time_ms: int = TIME_MS, with_outputs: int = 1, discard: bool = False
    ) -> BlockOutputs:
        """Record `execute`, then `commit` or `discard`."""
        bodies = [body.encode() for body, _ in cases]
        payload = protocol.encode_execute(self.state.height + 1, time_ms, with_outputs, bodies)
        self.record_step(note, protocol.EXECUTE, payload)
        actual = [(receipt.reference, receipt.status) for receipt in self.executor.outputs.receipts]
        expected = [(body.reference, status) for body, status in cases if status is not SKIPPED]
        assert actual == expected, f"{self.name}: {note}: receipts are {actual}, expected {expected}"
        self.record_block_end(discard)
        return self.executor.outputs

    def record_apply(
        self, note: str, new_height: int, changes: Sequence[Change] = (), transaction_ids: Sequence[bytes] = ()
    ) -> None:
        self.record_step(note, protocol.APPLY, protocol.encode_apply(new_height, changes, transaction_ids))

    def _build_body(self, kind: int, sender: int, amount: int, target: bytes, expiry: int | None) -> Body:
        """Build a body with a unique reference and the sender's initial key."""
        reference = self.generate_reference()
        expiry = self.state.height + 10 if expiry is None else expiry
        return Body(1, kind, 0, sender, amount, expiry, 0, reference, derive_key(sender), target)

    def build_transfer(self, sender: int, recipient: int, amount: int = 1, expiry: int | None = None) -> Body:
        return self._build_body(TRANSFER, sender, amount, encode_transfer_target(recipient), expiry)

    def build_open(self, sender: int, amount: int, key: bytes) -> Body:
        return self._build_body(OPEN_ACCOUNT, sender, amount, key, None)

    def build_rotation(self, sender: int, key: bytes) -> Body:
        return self._build_body(ROTATE_KEY, sender, 0, key, None)
