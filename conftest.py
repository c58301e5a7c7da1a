"""Selection and fixtures for every Python test."""

import os
from collections.abc import Iterator

import pytest


def pytest_configure(config: pytest.Config) -> None:
    """Give each parallel worker its own session, so that one test's load cannot starve the nodes of the others.

    Linux's autogroup scheduling divides the CPUs equally between sessions, and every executor starts one. In a single
    session, all tests' nodes together would get the share of one busy executor (journal/python-test-determinism.md).
    """
    if hasattr(config, "workerinput"):
        os.setsid()


def pytest_itemcollected(item: pytest.Item) -> None:
    """Let `-k bug_611_` select the tests with the mark `bug(611)`, as that filter does for Rust tests."""
    for mark in item.iter_markers("bug"):
        item.extra_keyword_matches.update(f"test_bug_{number}_" for number in mark.args)


def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    """Extended tests are deselected instead of skipped, because CI allows no skip."""
    # By then the other workers are running out of tests, and the machine is least loaded.
    items.sort(key=lambda item: item.get_closest_marker("timed") is not None)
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
