"""Bounds one request's I/O as a whole. A socket's own timeout applies to each system call, however many there are."""

import io
import math
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from typing import Any

# How long a silent request outlives its call.
POLL_INTERVAL_S = 0.25
# Transferring this many bytes extends a request's timeout by one second (K27).
MIN_BYTES_PER_SECOND = 64 << 10


@dataclass(slots=True)
class RequestTimer:
    """`deadline` and `call_ended` are those of the request's call. All times are monotonic."""

    timeout_s: float
    deadline: float = math.inf
    call_ended: threading.Event | None = None
    byte_count: int = 0
    _start_time: float = field(default_factory=time.monotonic)
    _transfer_time: float = field(default_factory=time.monotonic)

    def record_transfer(self, byte_count: int) -> None:
        self.byte_count += byte_count
        self._transfer_time = time.monotonic()

    def get_remaining_s(self) -> float:
        """Raise TimeoutError if no time remains."""
        start_time = min(self._transfer_time, self._start_time + self.byte_count / MIN_BYTES_PER_SECOND)
        if (remaining_s := min(self.deadline, start_time + self.timeout_s) - time.monotonic()) <= 0:
            raise TimeoutError(f"timed out after {self.byte_count} transferred bytes")
        # A request that is about to finish keeps its connection reusable.
        if self.call_ended and self.call_ended.is_set() and time.monotonic() - self._start_time >= POLL_INTERVAL_S:
            raise TimeoutError("the call has ended")
        return remaining_s


class RequestSocket(io.RawIOBase):
    """The socket methods that `http.client` uses. `close` leaves the underlying socket open."""

    def __init__(self, stream: socket.socket, timer: RequestTimer, record_received: Callable[[int], None]) -> None:
        self._stream, self._timer, self._record_received = stream, timer, record_received

    def close(self) -> None:
        """`http.client` calls this before it reads a body that ends with the connection."""

    def readable(self) -> bool:
        return True

    def makefile(self, mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def readinto(self, buffer: Any) -> int:
        self._record_received(byte_count := self._transfer_bytes(self._stream.recv_into, buffer))
        return byte_count

    def sendall(self, data: bytes) -> None:
        unsent = memoryview(data)
        while unsent:
            unsent = unsent[self._transfer_bytes(self._stream.send, unsent) :]

    def _transfer_bytes(self, operation: Callable[[memoryview], int], buffer: memoryview) -> int:
        while True:
            # Setting a timeout is a system call, and so releases the interpreter lock.
            if self._stream.gettimeout() != (timeout_s := min(POLL_INTERVAL_S, self._timer.get_remaining_s())):
                self._stream.settimeout(timeout_s)
            with suppress(TimeoutError):
                self._timer.record_transfer(byte_count := operation(buffer))
                return byte_count
