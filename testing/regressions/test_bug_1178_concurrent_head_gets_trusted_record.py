"""A head that a concurrent process stores must not be recorded as a descendant of the trusted header."""

import threading
import uuid

import pytest

from client_reads import (
    LONG_BRANCH_BALANCE,
    LONG_BRANCH_NODE,
    SHORT_BRANCH_NODE,
    read_balance,
    run_two_branches,
    start_read,
)
from polling import SETUP_TIMEOUT_S
from proxies import start_http_proxy
from regression import check_regression, mark_known_bug


@pytest.fixture(scope="module")
def branches():
    with run_two_branches() as value:
        yield value


@pytest.mark.parametrize("is_faulty", [True, False], ids=["trigger", "control"])
@pytest.mark.parametrize("client_kind", ["command", "sdk"])
def test_bug_1178_record_describes_the_stored_head(branches, client_kind, is_faulty):
    cluster, trusted_header = branches
    machine, has_request, has_stored_head = uuid.uuid4().hex, threading.Event(), threading.Event()

    def handle_request(_path, _body, forward):
        has_request.set()
        has_stored_head.wait(SETUP_TIMEOUT_S)
        return forward(SHORT_BRANCH_NODE)

    url = start_http_proxy(cluster, handle_request)
    if is_faulty:
        process = start_read(cluster, client_kind, [url], machine, trusted_header, 3)
        assert has_request.wait(SETUP_TIMEOUT_S)
    assert read_balance(cluster, "command", [LONG_BRANCH_NODE], machine) == LONG_BRANCH_BALANCE
    has_stored_head.set()
    if not is_faulty:
        process = start_read(cluster, client_kind, [url], machine, trusted_header, 3)
    process.communicate()
    balance = read_balance(cluster, client_kind, [SHORT_BRANCH_NODE, LONG_BRANCH_NODE], machine, trusted_header, 5)
    with check_regression():
        assert balance != LONG_BRANCH_BALANCE


@mark_known_bug(1178)
def test_bug_1178_head_stored_after_the_record_is_compared(branches):
    cluster, trusted_header = branches
    machine, has_request, has_record = uuid.uuid4().hex, threading.Event(), threading.Event()

    def handle_request(_path, _body, forward):
        has_request.set()
        has_record.wait(SETUP_TIMEOUT_S)
        return forward(LONG_BRANCH_NODE)

    process = start_read(cluster, "command", [start_http_proxy(cluster, handle_request)], machine, "", SETUP_TIMEOUT_S)
    assert has_request.wait(SETUP_TIMEOUT_S)
    assert read_balance(cluster, "command", [SHORT_BRANCH_NODE], machine, trusted_header)
    has_record.set()
    process.communicate()
    balance = read_balance(cluster, "command", [SHORT_BRANCH_NODE, LONG_BRANCH_NODE], machine, trusted_header, 5)
    with check_regression():
        assert balance != LONG_BRANCH_BALANCE
