"""Limits the bulk submissions in flight, once they have timed out on a slow link (K31 of spec/client.md)."""

import threading
import time
from collections.abc import Callable

from .errors import UnavailableError

# A window of this size is no limit.
MAX_WINDOW_SIZE = 16
# A submission that takes less than this fraction of the timeout shows that the link has capacity for another.
GROWTH_TIMEOUT_FRACTION = 1 / 4


class UploadTimeoutError(UnavailableError):
    """No node has answered a submission, although one answers small requests."""


class UploadWindow:
    """Thread-safe. Only a timeout closes it, because a submission's duration does not measure the link (bug 1168)."""

    def __init__(self, timeout_s: float) -> None:
        self._growth_duration_s = timeout_s * GROWTH_TIMEOUT_FRACTION
        self._condition = threading.Condition()
        self._size, self._active_count = MAX_WINDOW_SIZE, 0
        # The latest timeout that ended a submission within a limited window.
        self._last_error: UnavailableError | None = None

    def run_submission(self, submit: Callable[[bool], None]) -> None:
        """Pass `submit` whether the window is limited. Repeat it after an upload timeout, unless it ran alone."""
        while True:
            size, start_time = self._acquire_permit(), time.monotonic()
            try:
                submit(size < MAX_WINDOW_SIZE)
                if time.monotonic() - start_time < self._growth_duration_s:
                    with self._condition:
                        self._size = min(self._size + 1, MAX_WINDOW_SIZE)
                return
            except UnavailableError as error:
                with self._condition:
                    if isinstance(error, UploadTimeoutError) and size > 1:
                        self._size = 1
                        continue
                    if size < MAX_WINDOW_SIZE:
                        self._last_error = error
                raise
            finally:
                with self._condition:
                    self._active_count -= 1
                    self._condition.notify_all()

    def _acquire_permit(self) -> int:
        """Return the window's size. The waiting submissions share a timeout, or each would add one to the batch."""
        with self._condition:
            previous_error = self._last_error
            while self._size < MAX_WINDOW_SIZE and self._active_count >= self._size:
                self._condition.wait()
                if self._last_error is not previous_error:
                    raise UnavailableError(f"an earlier submission has failed: {self._last_error}")
            self._active_count += 1
            return self._size
