"""Separates the assertions that show a bug from those of a test's set-up."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest


class RegressionError(AssertionError):
    """An assertion inside `check_regression` failed."""


@contextmanager
def check_regression() -> Iterator[None]:
    try:
        yield
    except AssertionError as error:
        raise RegressionError(*error.args) from error


def mark_known_bug(number: int, *, is_strict: bool = False) -> pytest.MarkDecorator:
    """Expect a `RegressionError` and no other failure. Set `is_strict` unless the bug depends on timing."""
    return pytest.mark.xfail(reason=f"known issue {number}", raises=RegressionError, strict=is_strict)
