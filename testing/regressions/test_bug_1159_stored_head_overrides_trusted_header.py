"""A stored head of another branch must not make a client ignore its trusted header."""

import uuid

import pytest

from client_reads import (
    LONG_BRANCH_BALANCE,
    LONG_BRANCH_NODE,
    SHORT_BRANCH_NODE,
    read_balance,
    run_two_branches,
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
@pytest.mark.parametrize("nodes", [(SHORT_BRANCH_NODE, LONG_BRANCH_NODE), (LONG_BRANCH_NODE, SHORT_BRANCH_NODE)])
def test_bug_1159_answer_descends_from_the_trusted_header(branches, client_kind, nodes, is_faulty):
    cluster, trusted_header = branches
    machine = uuid.uuid4().hex
    if is_faulty:
        assert read_balance(cluster, client_kind, [LONG_BRANCH_NODE], machine) == LONG_BRANCH_BALANCE
    balance = read_balance(cluster, client_kind, nodes, machine, trusted_header)
    with check_regression():
        assert balance != LONG_BRANCH_BALANCE
