"""How long a request to several nodes waits after its first answer (K4). The fastest node may be the one that lies."""

import math
import time

from .deadlines import GRACE_PERIOD_S
from .nodes import STALL_TIMEOUT_S

FULL_WAIT_S = 4 * STALL_TIMEOUT_S
# A call wakes at least this often, so the part of an interval above this limit is a pause of the client.
MAX_WAKE_INTERVAL_S = 0.1


class AnswerWait:
    """A running time is the time since the request's start, without the client's pauses."""

    def __init__(self, timeout_s: float) -> None:
        self._timeout_s = timeout_s
        self._start_time = self._wake_time = time.monotonic()
        # A node that was recently silent for this long need not be awaited again.
        self.required_silence_s = min(FULL_WAIT_S, timeout_s / 2)
        self.running_time = 0.0
        # The running times of the first answer, and of the latest attempt that was repeated because of a pause.
        self._first_answer_time, self._restart_time = math.inf, 0.0

    def advance_clock(self) -> float:
        """Return the current monotonic time."""
        previous_time, self._wake_time = self._wake_time, time.monotonic()
        self.running_time += min(self._wake_time - previous_time, MAX_WAKE_INTERVAL_S)
        return self._wake_time

    def record_answer(self) -> None:
        self._first_answer_time = min(self._first_answer_time, self.running_time)

    def record_restart(self) -> None:
        self._restart_time = self.running_time

    def get_waited_s(self) -> float:
        """Return the running time since the first answer, or since a later restart."""
        return max(0, self.running_time - max(self._first_answer_time, self._restart_time))

    def has_run_for_timeout(self) -> bool:
        """Return whether the other nodes have had the whole timeout, in running time."""
        return self.running_time - self._restart_time >= self._timeout_s

    def allows_extension(self) -> bool:
        """Return whether an extension of at most GRACE_PERIOD_S compensates for the time that pauses have taken."""
        return self._wake_time - self._start_time <= self.running_time - self._restart_time + GRACE_PERIOD_S
