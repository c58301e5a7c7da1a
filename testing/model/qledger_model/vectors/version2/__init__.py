"""The vectors in spec/vectors/version-2."""

from collections.abc import Iterator

from . import (
    failure_cases,
    group_cases,
    hold_cases,
    key_cases,
    member_cases,
    payment_cases,
    status_cases,
    structure_cases,
)
from .recorder import Vector

MODULES = (
    status_cases,
    payment_cases,
    member_cases,
    key_cases,
    hold_cases,
    group_cases,
    structure_cases,
    failure_cases,
)


def generate_vectors() -> Iterator[Vector]:
    for module in MODULES:
        yield from module.generate_vectors()
