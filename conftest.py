"""Selection and fixtures for every Python test."""

import os
import tempfile
from collections.abc import Generator, Iterator

import pytest

from cluster import open_clusters

# These tests keep a core busy, or take minutes.
HEAVY_PREFIXES = (
    "sdk/python/tests/test_order_",
    "testing/archive/",
    "testing/chaos/",
    "testing/history/",
    "testing/model/",
)
DISK_PREFIXES = ("testing/system/storage/",)


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--group", choices=("light", "heavy", "timed"), help="run only one group of scripts/test")


def get_group(item: pytest.Item) -> str:
    if item.get_closest_marker("timed"):
        return "timed"
    return "heavy" if item.nodeid.startswith(HEAVY_PREFIXES) else "light"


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
    selected: list[pytest.Item] = []
    deselected: list[pytest.Item] = []
    for item in items:
        is_enabled = os.environ.get("QLEDGER_TEST_EXTENDED") or not item.get_closest_marker("extended")
        (selected if is_enabled and config.getoption("group") in (None, get_group(item)) else deselected).append(item)
    config.hook.pytest_deselected(items=deselected)
    items[:] = selected


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport() -> Generator[None, pytest.TestReport, pytest.TestReport]:
    """A fixture's cluster does not see the exception of a test that fails."""
    report = yield
    for cluster in open_clusters if report.failed else ():
        report.sections.append(("Logs of a fixture's cluster", cluster.keep_files()))
    return report


@pytest.fixture(autouse=True)
def select_disk_directory(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    """scripts/test keeps temporary files in memory, except those of tests whose subject is the disk."""
    directory = os.environ.get("QLEDGER_TEST_DISK_DIRECTORY")
    if directory and (request.node.nodeid.startswith(DISK_PREFIXES) or request.node.get_closest_marker("disk")):
        monkeypatch.setenv("TMPDIR", directory)
        monkeypatch.setattr(tempfile, "tempdir", directory)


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
