"""Limits how many reads run at once (K27 of spec/client.md).

Each running read has threads and sockets that poll for the interpreter lock, so thousands of them would all time out.
"""

import queue
import time
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from .coalescing import Signal
from .errors import UnavailableError

MAX_RUNNING_READS = 64
# How soon a queued call notices its turn if an interrupted call has not woken it.
RECHECK_INTERVAL_S = 5.0

T = TypeVar("T")


class CallQueue:
    """Starts calls in the order of their arrival. It takes no lock, because a signal handler can raise anywhere."""

    def __init__(self, max_running_count: int = MAX_RUNNING_READS) -> None:
        self._max_running_count = max_running_count
        # One signal for each call, the running ones first. Each operation on the list is atomic.
        self._signals: list[Signal] = []

    def run_in_order(self, deadline: float, function: Callable[[], T]) -> T:
        """Raise UnavailableError if `function` cannot start before `deadline`, on the time.monotonic clock."""
        signal = Signal()
        try:
            self._signals.append(signal)
            while signal not in self._signals[: self._max_running_count]:
                if (remaining_s := deadline - time.monotonic()) <= 0:
                    raise UnavailableError(
                        f"the call was not sent before its timeout, because this client runs at most "
                        f"{self._max_running_count} such calls at once, and the earlier ones have not ended"
                    )
                with suppress(queue.Empty):
                    signal.get(timeout=min(remaining_s, RECHECK_INTERVAL_S))
            return function()
        finally:
            try:  # noqa: SIM105 (a signal handler could raise in `suppress`, before the removal)
                self._signals.remove(signal)
            except ValueError:
                pass
            # Several calls can end at once, so the last signal may not be the only one that waits.
            for next_signal in self._signals[: self._max_running_count]:
                if next_signal.empty():
                    next_signal.put(None)
