"""A client never answers from two branches, whatever its nodes have pruned and its processes do (K3, K6, K7)."""

import threading
import uuid

import pytest

from cluster_branches import (
    LONG_BRANCH_BALANCE,
    LONG_BRANCH_NODE,
    OUTAGE_RESPONSE,
    PRUNED_RESPONSE,
    SHORT_BRANCH_BALANCE,
    SHORT_BRANCH_NODE,
    parse_balance,
    read_balance,
    run_two_branches,
    start_read,
    start_refusing_proxy,
)
from polling import SETUP_TIMEOUT_S
from proxies import start_http_proxy

parametrize_clients = pytest.mark.parametrize("client_kind", ["command", "sdk"])


@pytest.fixture(scope="module")
def branches():
    with run_two_branches() as value:
        yield value


def list_state_files(cluster, machine, pattern):
    return list(cluster.directory.glob(f"state-{machine}/**/{pattern}"))


@parametrize_clients
@pytest.mark.parametrize("response", [None, PRUNED_RESPONSE, OUTAGE_RESPONSE], ids=["served", "pruned", "outage"])
def test_stored_head_is_not_replaced_by_another_branch(branches, client_kind, response):
    (cluster, trusted_header), machine = branches, uuid.uuid4().hex
    assert read_balance(cluster, client_kind, [SHORT_BRANCH_NODE], machine, trusted_header) == SHORT_BRANCH_BALANCE
    max_height = cluster.get_height(SHORT_BRANCH_NODE)
    node = start_refusing_proxy(cluster, LONG_BRANCH_NODE, max_height, response) if response else LONG_BRANCH_NODE
    assert read_balance(cluster, client_kind, [node], machine, trusted_header) is None
    (conflict_path,) = list_state_files(cluster, machine, "conflict-*.json")
    assert read_balance(cluster, client_kind, [SHORT_BRANCH_NODE], machine) is None
    # The head is still of the first branch, so one step ends the conflict.
    conflict_path.unlink()
    assert read_balance(cluster, client_kind, [SHORT_BRANCH_NODE], machine, trusted_header) == SHORT_BRANCH_BALANCE


@parametrize_clients
def test_higher_trusted_header_does_not_replace_a_head_of_another_branch(branches, client_kind):
    (cluster, trusted_header), machine = branches, uuid.uuid4().hex
    assert read_balance(cluster, client_kind, [SHORT_BRANCH_NODE], machine, trusted_header) == SHORT_BRANCH_BALANCE
    higher_header = cluster.run_command("header", nodes=[LONG_BRANCH_NODE], machine="long")
    assert read_balance(cluster, client_kind, [LONG_BRANCH_NODE], machine, higher_header) is None
    assert len(list_state_files(cluster, machine, "conflict-*.json")) == 1


@parametrize_clients
@pytest.mark.parametrize("stored_state", ["none", "other head", "other head after a record"])
@pytest.mark.parametrize("is_short_branch_first", [False, True])
def test_answer_descends_from_the_trusted_header(branches, client_kind, stored_state, is_short_branch_first):
    (cluster, trusted_header), machine = branches, uuid.uuid4().hex
    if stored_state == "other head after a record":
        assert read_balance(cluster, client_kind, [SHORT_BRANCH_NODE], machine, trusted_header) == SHORT_BRANCH_BALANCE
        list_state_files(cluster, machine, "head.jsonl")[0].unlink()
    if stored_state != "none":
        assert read_balance(cluster, client_kind, [LONG_BRANCH_NODE], machine) == LONG_BRANCH_BALANCE
    url = start_refusing_proxy(cluster, LONG_BRANCH_NODE, cluster.get_height(SHORT_BRANCH_NODE) + 5, OUTAGE_RESPONSE)
    nodes = [SHORT_BRANCH_NODE, url] if is_short_branch_first else [url, SHORT_BRANCH_NODE]
    assert read_balance(cluster, client_kind, nodes, machine, trusted_header, 3) != LONG_BRANCH_BALANCE


@parametrize_clients
def test_trusted_header_excludes_a_majority_of_another_history_while_the_honest_node_is_silent(branches, client_kind):
    (cluster, trusted_header), machine = branches, uuid.uuid4().hex
    nodes = [LONG_BRANCH_NODE, LONG_BRANCH_NODE + 1, start_http_proxy(cluster, lambda *_: None)]
    assert read_balance(cluster, client_kind, nodes, machine, trusted_header, 3) is None
    assert read_balance(cluster, client_kind, [SHORT_BRANCH_NODE], machine, trusted_header) == SHORT_BRANCH_BALANCE
    assert read_balance(cluster, client_kind, nodes, machine, trusted_header, 3) is None


def test_running_client_does_not_follow_its_node_to_another_branch(branches):
    (cluster, trusted_header), machine, upstream_index = branches, uuid.uuid4().hex, SHORT_BRANCH_NODE
    url = start_http_proxy(cluster, lambda _path, _body, forward: forward(upstream_index))
    process = start_read(cluster, "sdk", [url], machine, trusted_header)
    assert parse_balance(process.stdout.readline()) == SHORT_BRANCH_BALANCE
    upstream_index = LONG_BRANCH_NODE
    assert parse_balance(process.communicate("\n")[0]) is None
    assert read_balance(cluster, "command", [url], machine) is None


def test_running_client_does_not_adopt_a_new_head_file_of_another_branch(branches):
    cluster, machine = branches[0], uuid.uuid4().hex
    upstream_index = SHORT_BRANCH_NODE
    url = start_http_proxy(cluster, lambda _path, _body, forward: forward(upstream_index))
    process = start_read(cluster, "sdk", [url], machine)
    assert parse_balance(process.stdout.readline()) == SHORT_BRANCH_BALANCE
    list_state_files(cluster, machine, "head.jsonl")[0].unlink()
    upstream_index = LONG_BRANCH_NODE
    assert read_balance(cluster, "command", [url], machine) == LONG_BRANCH_BALANCE
    assert parse_balance(process.communicate("\n")[0]) is None


@parametrize_clients
@pytest.mark.parametrize("delayed_node", [SHORT_BRANCH_NODE, LONG_BRANCH_NODE], ids=["short", "long"])
def test_concurrent_processes_do_not_merge_two_branches(branches, client_kind, delayed_node):
    (cluster, trusted_header), machine = branches, uuid.uuid4().hex
    has_request, has_stored_head = threading.Event(), threading.Event()
    trusted_headers = {SHORT_BRANCH_NODE: trusted_header, LONG_BRANCH_NODE: ""}
    (other_node,) = trusted_headers.keys() - {delayed_node}

    def handle_request(_path, _body, forward):
        has_request.set()
        has_stored_head.wait(SETUP_TIMEOUT_S)
        return forward(delayed_node)

    url = start_http_proxy(cluster, handle_request)
    process = start_read(cluster, client_kind, [url], machine, trusted_headers[delayed_node], 8)
    assert has_request.wait(SETUP_TIMEOUT_S)
    assert read_balance(cluster, "command", [other_node], machine, trusted_headers[other_node])
    has_stored_head.set()
    assert parse_balance(process.communicate()[0]) is None
    nodes = [SHORT_BRANCH_NODE, LONG_BRANCH_NODE]
    assert read_balance(cluster, client_kind, nodes, machine, trusted_header, 3) != LONG_BRANCH_BALANCE
