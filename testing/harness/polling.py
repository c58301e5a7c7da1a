"""Waits for the state of other processes."""

import time
from collections.abc import Callable, Iterator
from typing import TypeVar

Value = TypeVar("Value")

# A set-up must also complete on a loaded machine.
SETUP_TIMEOUT_S = 300


def poll_until(get_value: Callable[[], Value], timeout_s: float) -> Value:
    """Return the first true result of `get_value`, or its last result after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := get_value()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return value


def wait_for_value(get_value: Callable[[], Value], timeout_s: float = SETUP_TIMEOUT_S) -> Value:
    """Return the first true result of `get_value`."""
    if not (value := poll_until(get_value, timeout_s)):
        raise TimeoutError(f"get_value still returns {value!r} after {timeout_s} s")
    return value


def iterate_timeouts(first_timeout_s: int) -> Iterator[int]:
    """Yield increasing timeouts for a call that must reach an injected fault and then time out.

    No fixed timeout guarantees that the earlier steps complete. The caller checks every result, and continues only if
    its own record of the requests shows that the timeout preceded the fault.
    """
    timeout_s = first_timeout_s
    while timeout_s <= SETUP_TIMEOUT_S:
        yield timeout_s
        timeout_s *= 4
    raise TimeoutError(f"the call did not reach the fault with timeout_s={timeout_s // 4}")
