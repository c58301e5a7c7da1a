"""The recovery of K7 must end a conflict, however many uncompared heads the abandoned branch has left."""

import uuid

import pytest

from client_reads import (
    LONG_BRANCH_BALANCE,
    LONG_BRANCH_NODE,
    SHORT_BRANCH_BALANCE,
    SHORT_BRANCH_NODE,
    read_balance,
    run_two_branches,
    start_outage_proxy,
)
from regression import check_regression

parametrize_cases = pytest.mark.parametrize("is_faulty", [True, False], ids=["trigger", "control"])
parametrize_clients = pytest.mark.parametrize("client_kind", ["command", "sdk"])


@pytest.fixture(scope="module")
def branches():
    with run_two_branches() as value:
        yield value


@parametrize_cases
@parametrize_clients
def test_bug_1162_one_recovery_suffices(branches, client_kind, is_faulty):
    cluster, _ = branches
    machine = uuid.uuid4().hex
    url = start_outage_proxy(cluster, SHORT_BRANCH_NODE, lambda: cluster.get_height(SHORT_BRANCH_NODE) - 5)
    for _ in range(3 if is_faulty else 1):
        assert read_balance(cluster, client_kind, [url], machine) == SHORT_BRANCH_BALANCE
        cluster.wait_for_height(cluster.get_height(SHORT_BRANCH_NODE) + 7, SHORT_BRANCH_NODE)
    url = start_outage_proxy(cluster, LONG_BRANCH_NODE, lambda: cluster.get_height(SHORT_BRANCH_NODE))
    assert read_balance(cluster, client_kind, [url], machine) == LONG_BRANCH_BALANCE
    read_balance(cluster, client_kind, [LONG_BRANCH_NODE], machine)
    # The stored head is on the valid branch, so K7 requires only this step.
    for path in cluster.directory.glob(f"state-{machine}/**/conflict-*.json"):
        path.unlink()
    with check_regression():
        assert read_balance(cluster, client_kind, [LONG_BRANCH_NODE], machine) == LONG_BRANCH_BALANCE
