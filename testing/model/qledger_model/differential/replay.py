"""Replays a recorded conversation against an executor process and compares its replies (X1 to X3)."""

import os
import re
import select
import shlex
import subprocess
import time
from collections.abc import Sequence
from dataclasses import dataclass
from tempfile import TemporaryFile

from .. import protocol
from ..records import CHANGE_LAYOUT, RECEIPT_LAYOUT, split_records
from ..version2 import protocol as protocol2
from ..version2.records import HOLD_CHANGE_SIZE
from ..version4 import protocol as protocol4
from ..version4.records import KEY_SIZE

NAME_PATTERN = re.compile(rb"[a-z0-9-]{1,32}")
OUTPUTS_HEADER_LAYOUTS = {
    protocol.EXECUTE: protocol.OUTPUTS_HEADER_LAYOUT,
    protocol.EXECUTE_2: protocol2.OUTPUTS_HEADER_LAYOUT,
    protocol.EXECUTE_3: protocol2.OUTPUTS_HEADER_LAYOUT,
    protocol.EXECUTE_4: protocol4.OUTPUTS_HEADER_LAYOUT,
    protocol.EXECUTE_PARTIAL: protocol4.OUTPUTS_HEADER_LAYOUT,
}
OUTPUT_RECORD_SIZES = {
    "receipt": RECEIPT_LAYOUT.size,
    "change": CHANGE_LAYOUT.size,
    "hold change": HOLD_CHANGE_SIZE,
    "sealed key": KEY_SIZE,
}
READ_SIZE = 1 << 16
MAX_PRINTED_BYTES = 200


class MismatchError(Exception):
    """An executor's behavior differs from the model's."""


@dataclass
class Step:
    note: str
    request: bytes  # A frame, or a prefix of one.
    expected_reply: bytes | None  # None: the request must fail, and this step is the last.
    pipelined: bool = False  # Send the request before reading the previous reply.
    closes_input: bool = False  # X3: the input ends inside this frame, so the failure reply is optional.


class Connection:
    """Writes requests while it reads replies, so that neither pipe can deadlock."""

    def __init__(self, process: "subprocess.Popen[bytes]", timeout_seconds: float) -> None:
        assert process.stdin is not None and process.stdout is not None
        self._input, self._output = process.stdin, process.stdout
        self._timeout_seconds = timeout_seconds
        self._unsent = bytearray()
        self._close_requested = False
        os.set_blocking(self._input.fileno(), False)

    def queue_request(self, request: bytes) -> None:
        self._unsent += request

    def close_input(self) -> None:
        """Close the executor's input once the queued requests are written."""
        self._close_requested = True

    def read_bytes(self, size: int) -> bytes:
        """Return `size` bytes, or fewer if the output ends."""
        deadline = time.monotonic() + self._timeout_seconds
        received = bytearray()
        while len(received) < size:
            if self._close_requested and not self._unsent:
                self._input.close()
            writers = [self._input] if self._unsent else []
            readable, writable, _ = select.select([self._output], writers, [], max(0.0, deadline - time.monotonic()))
            if not readable and not writable:
                raise MismatchError(f"timeout after {self._timeout_seconds} s waiting for output or exit")
            if writable:
                try:
                    del self._unsent[: os.write(self._input.fileno(), self._unsent)]
                except BrokenPipeError:  # X2 lets an executor fail before it reads the payload.
                    self._unsent.clear()
            if readable:
                chunk = os.read(self._output.fileno(), min(size - len(received), READ_SIZE))
                if not chunk:
                    break
                received += chunk
        return bytes(received)

    def read_frame(self) -> tuple[int, bytes] | None:
        """Return (type, payload), or None if the output ends between frames."""
        header = self.read_bytes(protocol.FRAME_HEADER_LAYOUT.size)
        if not header:
            return None
        if len(header) < protocol.FRAME_HEADER_LAYOUT.size:
            raise MismatchError(f"output ended inside the frame header {header.hex()}")
        reply_type, length = protocol.FRAME_HEADER_LAYOUT.unpack(header)
        if length > protocol.MAX_PAYLOAD_SIZE:
            raise MismatchError(f"reply length {length} exceeds {protocol.MAX_PAYLOAD_SIZE}")
        payload = self.read_bytes(length)
        if len(payload) < length:
            raise MismatchError(f"output ended after {len(payload)} of {length} payload bytes")
        return reply_type, payload


def split_reply_fields(request_type: int, reply: bytes) -> dict[str, bytes]:
    """Name the parts of a reply, with records before the digests that depend on them."""
    if request_type not in OUTPUTS_HEADER_LAYOUTS:
        return {"payload": reply}
    fields = {}
    layout = OUTPUTS_HEADER_LAYOUTS[request_type]
    if len(reply) >= layout.size:
        counts = [field for field in layout.unpack_from(reply) if isinstance(field, int)]
        offset = layout.size
        for (name, size), count in zip(OUTPUT_RECORD_SIZES.items(), counts, strict=False):
            for index, record in enumerate(split_records(reply[offset : offset + count * size], size)):
                fields[f"{name} {index}"] = record
            offset += count * size
    return fields | {
        "the part between the execution result and the receipts": reply[96 : layout.size],
        "receipts_root": reply[32:64],
        "write_set_digest": reply[64:96],
        "state_root": reply[:32],
    }


def format_field(name: str, field: bytes) -> str:
    text = field[:MAX_PRINTED_BYTES].hex()
    if name.startswith("receipt ") and len(field) == RECEIPT_LAYOUT.size:
        _, _, kind, status, sender, recipient, amount, *_ = RECEIPT_LAYOUT.unpack(field)
        text += f" (kind {kind}, status {status}, from {sender}, to {recipient}, amount {amount})"
    return text


def describe_difference(request_type: int, expected: bytes, actual: bytes) -> str:
    actual_fields = split_reply_fields(request_type, actual)
    for name, expected_field in split_reply_fields(request_type, expected).items():
        actual_field = actual_fields.get(name, b"")
        if actual_field != expected_field:
            expected_text, actual_text = format_field(name, expected_field), format_field(name, actual_field)
            return f"{name} differs\n  expected {expected_text}\n  actual   {actual_text}"
    return f"reply has {len(actual)} bytes, expected {len(expected)}"


def check_reply(step: Step, frame: tuple[int, bytes] | None) -> None:
    if frame is None:
        if step.closes_input:
            return
        raise MismatchError("output ended without a reply")
    reply_type, payload = frame
    request_type = step.request[0]
    expected_type = protocol.FAILURE if step.expected_reply is None else request_type
    if reply_type != expected_type:
        raise MismatchError(f"reply type is {reply_type}, expected {expected_type}: {payload[:MAX_PRINTED_BYTES]!r}")
    if step.expected_reply is None:
        is_utf8 = payload.decode(errors="ignore").encode() == payload
        if not is_utf8 or not 1 <= len(payload) <= protocol.MAX_MESSAGE_SIZE:
            raise MismatchError(f"failure message of {len(payload)} bytes violates X2: {payload[:MAX_PRINTED_BYTES]!r}")
    elif request_type == protocol.HELLO:
        if payload[:4] != step.expected_reply[:4] or not NAME_PATTERN.fullmatch(payload[4:]):
            raise MismatchError(f"hello reply violates X4: {payload[:MAX_PRINTED_BYTES]!r}")
    elif payload != step.expected_reply:
        raise MismatchError(describe_difference(request_type, step.expected_reply, payload))


def replay_conversation(command: Sequence[str], steps: Sequence[Step], timeout_seconds: float) -> None:
    """Start `command`, replay `steps` and check its exit status. Raise MismatchError at the first difference."""
    pipe = subprocess.PIPE
    with (
        TemporaryFile() as diagnostics,
        subprocess.Popen(command, 0, stdin=pipe, stdout=pipe, stderr=diagnostics) as process,
    ):
        connection = Connection(process, timeout_seconds)
        location = "start"
        try:
            sent_count = 0
            for index, step in enumerate(steps):
                location = f"step {index} ({step.note})"
                while sent_count < len(steps) and (sent_count == index or steps[sent_count].pipelined):
                    connection.queue_request(steps[sent_count].request)
                    sent_count += 1
                if step.closes_input:
                    connection.close_input()
                check_reply(step, connection.read_frame())

            location = f"exit after {location}"
            expect_failure = steps[-1].expected_reply is None
            if not expect_failure:  # After a failure, the executor must exit with its input still open.
                connection.close_input()
            if connection.read_bytes(1):
                raise MismatchError("output continues after the last reply")
            exit_status = process.wait(timeout_seconds)
            if exit_status < 0 or (exit_status != 0) != expect_failure:
                raise MismatchError(f"exit status is {exit_status}, expected {'above 0' if expect_failure else 0}")
        except (MismatchError, subprocess.TimeoutExpired) as error:
            diagnostics.seek(0)
            standard_error = diagnostics.read(READ_SIZE).decode(errors="replace")
            suffix = f"\nstandard error:\n{standard_error}" if standard_error else ""
            raise MismatchError(f"executor {shlex.join(command)}, {location}: {error}{suffix}") from None
        finally:
            process.kill()
