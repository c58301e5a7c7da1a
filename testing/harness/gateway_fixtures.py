"""The gateway tests' fixtures: one devnet and one PostgreSQL server per module, and two new banks per test."""

from collections.abc import Iterator
from pathlib import Path

import pytest

from devnet_process import run_devnet
from gateway_process import Bank, PostgresServer, create_banks, run_postgres
from qledger.devnet import Devnet


@pytest.fixture(scope="module", name="devnet")
def provide_devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("devnet"), "--block-interval-ms=100", account_count=10) as devnet:
        yield devnet


@pytest.fixture(scope="module", name="postgres")
def provide_postgres() -> Iterator[PostgresServer]:
    with run_postgres() as server:
        yield server


@pytest.fixture(name="banks")
def provide_banks(request: pytest.FixtureRequest, devnet: Devnet, tmp_path: Path) -> Iterator[list[Bank]]:
    """The indirect parameter "postgres" replaces SQLite."""
    postgres = request.getfixturevalue("postgres") if getattr(request, "param", None) == "postgres" else None
    with create_banks(devnet, tmp_path, postgres) as banks:
        yield banks
