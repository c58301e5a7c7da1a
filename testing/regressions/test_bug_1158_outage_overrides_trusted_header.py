"""An archive outage must not make a client accept a branch that lacks its trusted header."""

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
def test_bug_1158_new_client_with_nodes_of_both_branches(branches, client_kind, is_faulty):
    cluster, trusted_header = branches
    url = start_outage_proxy(cluster, LONG_BRANCH_NODE, lambda: (cluster.get_height(SHORT_BRANCH_NODE) + 5) * is_faulty)
    balance = read_balance(cluster, client_kind, [SHORT_BRANCH_NODE, url], uuid.uuid4().hex, trusted_header, 5)
    with check_regression():
        assert balance != LONG_BRANCH_BALANCE


@parametrize_cases
@parametrize_clients
@pytest.mark.parametrize("record_source", ["failed_survey", "removed_head"])
def test_bug_1158_record_with_a_head_of_another_branch(branches, client_kind, record_source, is_faulty):
    cluster, trusted_header = branches
    machine, trusted_height = uuid.uuid4().hex, int(trusted_header.split(":")[0])
    if record_source == "removed_head":
        assert read_balance(cluster, client_kind, [SHORT_BRANCH_NODE], machine, trusted_header) == SHORT_BRANCH_BALANCE
        next(cluster.directory.glob(f"state-{machine}/**/head.jsonl")).unlink()
    assert read_balance(cluster, client_kind, [LONG_BRANCH_NODE], machine) == LONG_BRANCH_BALANCE
    if record_source == "failed_survey":
        assert read_balance(cluster, client_kind, [SHORT_BRANCH_NODE], machine, trusted_header, 2) is None
    url = start_outage_proxy(cluster, LONG_BRANCH_NODE, lambda: trusted_height * is_faulty)
    balance = read_balance(cluster, client_kind, [url], machine, trusted_header, 3)
    with check_regression():
        assert balance is None
