"""A trusted header above the stored head must not replace that head without a comparison."""

import uuid

import pytest

from client_reads import (
    LONG_BRANCH_BALANCE,
    LONG_BRANCH_NODE,
    SHORT_BRANCH_BALANCE,
    SHORT_BRANCH_NODE,
    read_balance,
    run_two_branches,
)
from cluster import Cluster
from regression import check_regression

parametrize_cases = pytest.mark.parametrize("is_faulty", [True, False], ids=["trigger", "control"])
parametrize_clients = pytest.mark.parametrize("client_kind", ["command", "sdk"])


@pytest.fixture(scope="module")
def branches():
    with run_two_branches() as value:
        yield value


def read_both_branches(
    branches: tuple[Cluster, str], client_kind: str, machine: str, has_higher_header: bool
) -> int | None:
    """Store a head and a trusted record of the short branch, and return the balance of a read at the long one."""
    cluster, trusted_header = branches
    assert read_balance(cluster, client_kind, [SHORT_BRANCH_NODE], machine, trusted_header) == SHORT_BRANCH_BALANCE
    higher_header = cluster.run_command("header", nodes=[LONG_BRANCH_NODE], machine="long") if has_higher_header else ""
    return read_balance(cluster, client_kind, [LONG_BRANCH_NODE], machine, higher_header)


@parametrize_cases
@parametrize_clients
def test_bug_1177_stored_head_is_compared(branches, client_kind, is_faulty):
    cluster, machine = branches[0], uuid.uuid4().hex
    balance = read_both_branches(branches, client_kind, machine, is_faulty)
    conflict_count = len(list(cluster.directory.glob(f"state-{machine}/**/conflict-*.json")))
    with check_regression():
        assert (balance, conflict_count) == (None, 1)


@parametrize_cases
@parametrize_clients
def test_bug_1177_answer_descends_from_the_first_trusted_header(branches, client_kind, is_faulty):
    (cluster, trusted_header), machine = branches, uuid.uuid4().hex
    read_both_branches(branches, client_kind, machine, is_faulty)
    balance = read_balance(cluster, client_kind, [SHORT_BRANCH_NODE, LONG_BRANCH_NODE], machine, trusted_header)
    with check_regression():
        assert balance != LONG_BRANCH_BALANCE
