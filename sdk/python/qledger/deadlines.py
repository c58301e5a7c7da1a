"""Makes the steps of one call, such as its survey, lookup and submission, share one timeout (K28 of spec/client.md)."""

import math
import time
from collections.abc import Callable
from contextvars import ContextVar, copy_context
from typing import ParamSpec, TypeVar

# The steps after a call's deadline share this time, so that a lookup can decide a submission that timed out.
GRACE_PERIOD_S = 2.0
# With one timeout, the lookups of a larger batch might never finish.
MAX_LIMITED_PAYMENTS = 16
# On the time.monotonic clock.
CALL_DEADLINE = ContextVar("CALL_DEADLINE", default=math.inf)

P = ParamSpec("P")
T = TypeVar("T")


def run_with_deadline(deadline: float, function: Callable[P, T], *arguments: P.args, **options: P.kwargs) -> T:
    """The context is a copy, so that no interrupt can leave the deadline set for the thread's next call."""
    (context := copy_context()).run(CALL_DEADLINE.set, deadline)
    return context.run(function, *arguments, **options)


def run_with_timeout(timeout_s: float, function: Callable[P, T], *arguments: P.args, **options: P.kwargs) -> T:
    """Run `function` as one call, or as part of the current one."""
    return run_with_deadline(min(CALL_DEADLINE.get(), time.monotonic() + timeout_s), function, *arguments, **options)


def compute_step_end(call_deadline: float) -> float:
    """Return when a step that starts now must end."""
    return min(max(call_deadline, time.monotonic() + GRACE_PERIOD_S), call_deadline + GRACE_PERIOD_S)


def compute_step_deadline(timeout_s: float) -> float:
    """Like `compute_step_end`, for a step of the current call that has its own timeout."""
    return min(time.monotonic() + timeout_s, compute_step_end(CALL_DEADLINE.get()))
