"""Selection and fixtures for every Python test."""

import os
from collections.abc import Iterator

import pytest


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    """Extended tests are deselected instead of skipped, because CI allows no skip."""
    if not os.environ.get("QLEDGER_TEST_EXTENDED"):
        config.hook.pytest_deselected(items=[item for item in items if item.get_closest_marker("extended")])
        items[:] = [item for item in items if not item.get_closest_marker("extended")]


@pytest.fixture(scope="session", autouse=True)
def isolate_session_state(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """Keep the client state of module and session fixtures out of the user's home directory."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield


@pytest.fixture(autouse=True)
def isolate_test_state(tmp_path_factory: pytest.TempPathFactory, monkeypatch: pytest.MonkeyPatch) -> None:
    """Give each test its own client state, because mock networks share a chain id."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
