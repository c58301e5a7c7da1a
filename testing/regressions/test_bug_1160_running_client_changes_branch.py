"""A running client must detect a fork if its head moves to another branch between two surveys."""

import time
import uuid

import pytest

from client_reads import (
    LONG_BRANCH_NODE,
    SHORT_BRANCH_BALANCE,
    SHORT_BRANCH_NODE,
    parse_balance,
    read_balance,
    run_two_branches,
    start_read,
)
from proxies import start_http_proxy
from regression import check_regression, mark_known_bug

parametrize_cases = pytest.mark.parametrize("is_faulty", [True, False], ids=["trigger", "control"])


@pytest.fixture(scope="module")
def branches():
    with run_two_branches() as value:
        yield value


@parametrize_cases
def test_bug_1160_head_from_between_surveys_is_compared(branches, is_faulty):
    cluster, trusted_header = branches
    machine, upstream_index = uuid.uuid4().hex, SHORT_BRANCH_NODE
    url = start_http_proxy(cluster, lambda _path, _body, forward: forward(upstream_index))
    process = start_read(cluster, "sdk", [url], machine, trusted_header)
    assert parse_balance(process.stdout.readline()) == SHORT_BRANCH_BALANCE
    upstream_index = LONG_BRANCH_NODE
    if is_faulty:
        print(file=process.stdin, flush=True)
        process.stdout.readline()
    # Longer than SURVEY_INTERVAL_S, so that the next read runs a survey.
    time.sleep(11)
    running_balance = parse_balance(process.communicate("\n")[0])
    later_balance = read_balance(cluster, "command", [url], machine)
    with check_regression():
        assert (running_balance, later_balance) == (None, None)


@mark_known_bug(1160)
def test_bug_1160_head_of_a_process_that_exits_between_surveys_is_compared(branches):
    cluster, trusted_header = branches
    machine, upstream_index = uuid.uuid4().hex, SHORT_BRANCH_NODE
    url = start_http_proxy(cluster, lambda _path, _body, forward: forward(upstream_index))
    process = start_read(cluster, "sdk", [url], machine, trusted_header)
    assert parse_balance(process.stdout.readline()) == SHORT_BRANCH_BALANCE
    upstream_index = LONG_BRANCH_NODE
    process.communicate("\n")
    later_balance = read_balance(cluster, "command", [url], machine)
    with check_regression():
        assert later_balance is None
