"""The vectors in spec/vectors/version-4."""

from collections.abc import Iterator

from ..recorder import Recorder
from . import banking_cases, failure_cases, floor_cases, order_cases, record_cases, upgrade_cases, write_set_cases

MODULES = (order_cases, floor_cases, record_cases, banking_cases, upgrade_cases, write_set_cases, failure_cases)


def generate_vectors() -> Iterator[Recorder]:
    for module in MODULES:
        yield from module.generate_vectors()
