"""The limit on bulk submissions in flight (K31)."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from qledger.errors import UnavailableError
from qledger.upload_window import MAX_WINDOW_SIZE, UploadTimeoutError, UploadWindow

TIMEOUT_S = 3600


def run_submission(window, *errors):
    """Return whether the window was limited in each attempt. The first attempts raise `errors`."""
    limit_flags, remaining_errors = [], list(errors)

    def submit(is_limited):
        limit_flags.append(is_limited)
        if remaining_errors:
            raise remaining_errors.pop(0)

    window.run_submission(submit)
    return limit_flags


def test_window_closes_after_an_upload_timeout_and_reopens_after_fast_submissions():
    window = UploadWindow(TIMEOUT_S)
    assert run_submission(window, UploadTimeoutError("no response")) == [False, True]
    limit_flags = [flag for _ in range(MAX_WINDOW_SIZE - 1) for flag in run_submission(window)]
    assert limit_flags == [True] * (MAX_WINDOW_SIZE - 2) + [False]


def test_timeout_after_a_response_neither_repeats_the_submission_nor_limits_the_window():
    window = UploadWindow(TIMEOUT_S)
    with pytest.raises(UnavailableError, match="pending"):
        run_submission(window, UnavailableError("pending"))
    barrier = threading.Barrier(MAX_WINDOW_SIZE, timeout=60)
    with ThreadPoolExecutor(MAX_WINDOW_SIZE) as pool:
        list(pool.map(window.run_submission, [lambda _: barrier.wait()] * MAX_WINDOW_SIZE))


def test_submission_that_times_out_alone_is_not_repeated():
    with pytest.raises(UploadTimeoutError, match="second"):
        run_submission(UploadWindow(TIMEOUT_S), UploadTimeoutError("first"), UploadTimeoutError("second"))
