"""The comparison of a stored head tolerates an archive outage, and saves a conflict before it reports one."""

import json
import time
import uuid

import pytest
from test_fork_detection_with_slow_node import cluster as cluster
from test_fork_detection_with_slow_node import copy_first_state, has_conflict, read_balance

import qledger.state
from cluster_clients import create_client
from proxies import start_http_proxy
from qledger import ConflictError
from regression import check_regression

OUTAGE_MESSAGE = "the node's archive is unavailable or damaged; retry later, or ask another node"
parametrize_clients = pytest.mark.parametrize("client_kind", ["command", "sdk"])


def start_refusing_proxy(cluster, max_height, message=OUTAGE_MESSAGE, tip_delay_s=0):
    """Answer `overloaded` with `message` for each block up to `max_height`."""

    def handle_request(path, _body, forward):
        height = path.removeprefix("/v1/blocks/").partition("?")[0]
        if height.isdigit() and int(height) <= max_height:
            return 503, json.dumps({"error": {"code": "overloaded", "message": message}}).encode()
        time.sleep(tip_delay_s if height == "latest" else 0)
        return forward(3)

    return start_http_proxy(cluster, handle_request)


def read_stored_height(cluster, machine):
    """The command and the SDK program each store a head. Return the higher one's height."""
    paths = cluster.directory.glob(f"state-{machine}/**/head.jsonl")
    return max(json.loads(path.read_text().splitlines()[0])["height"] for path in paths)


@pytest.mark.bug(1107)
@parametrize_clients
@pytest.mark.parametrize("failed_count", [0, 1])
def test_archive_outage_fails_no_read(cluster, client_kind, failed_count):
    machine = uuid.uuid4().hex
    assert read_balance(cluster, client_kind, [3], machine) == 0
    height = read_stored_height(cluster, machine)
    cluster.wait_for_height(height + 3, 3)
    urls = [start_refusing_proxy(cluster, height) for _ in range(3)]
    urls += [start_http_proxy(cluster, lambda *_: None) for _ in range(failed_count)]
    assert read_balance(cluster, client_kind, urls, machine, timeout_s=15) == 0


@pytest.mark.bug(1107)
@parametrize_clients
def test_archive_outage_of_some_nodes_hides_no_fork(cluster, client_kind):
    machine = copy_first_state(cluster)
    height = read_stored_height(cluster, machine)

    def delay_blocks(path, _body, forward):
        time.sleep(1 if path.removeprefix("/v1/blocks/")[0].isdigit() else 0)
        return forward(0)

    urls = [start_refusing_proxy(cluster, height, tip_delay_s=0.5) for _ in range(3)]
    assert read_balance(cluster, client_kind, [*urls, start_http_proxy(cluster, delay_blocks)], machine) != 0
    assert has_conflict(cluster, machine)


@pytest.mark.bug(1107)
@parametrize_clients
@pytest.mark.parametrize(
    "message",
    ["the node is at its limit", OUTAGE_MESSAGE],
    ids=["limit", "outage"],
)
def test_refusal_by_all_nodes_hides_no_fork(cluster, client_kind, message):
    machine = copy_first_state(cluster)
    url = start_refusing_proxy(cluster, read_stored_height(cluster, machine), message)
    read_balance(cluster, client_kind, [url], machine, timeout_s=30 if message == OUTAGE_MESSAGE else 2)
    read_balance(cluster, client_kind, [0], machine)
    with check_regression():
        assert has_conflict(cluster, machine)


@pytest.mark.bug(1114)
def test_sdk_saves_a_conflict_before_raising_it(cluster, monkeypatch):
    replace_file = qledger.state.replace_file

    def replace_file_after_delay(path, data):
        # Longer than the hedging delay, so that a second thread sees the conflict during the write.
        time.sleep(3)
        replace_file(path, data)

    monkeypatch.setattr(qledger.state, "replace_file", replace_file_after_delay)
    machine = copy_first_state(cluster)
    with pytest.raises(ConflictError):
        create_client(cluster, [0, 1, 2], machine).get_account(2)
    assert has_conflict(cluster, machine)
