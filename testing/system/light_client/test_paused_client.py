"""A pause of the client must neither let the first answer decide, nor fail a read that has time left."""

import shutil
import signal
import subprocess
import sys
import threading
import time

import pytest

from cluster import Cluster, finish_command
from cluster_operations import rotate_validator_key
from proxies import start_http_proxy
from qledger import generate_reference

pytestmark = pytest.mark.extended("the cases together take about 70 s")

SDK_PROGRAM = """
import os
from pathlib import Path
from qledger import Client, read_genesis
genesis, urls = read_genesis(Path(os.environ["QLEDGER_GENESIS"])), os.environ["QLEDGER_NODES"].split(",")
with Client(genesis, urls, state_directory=Path(os.environ["XDG_STATE_HOME"]), timeout_s=%s) as client:
    print(client.get_account(2).balance)
"""


def record_former_history(cluster):
    """Record the responses of a history that the genesis keys sign, then start the real one and rotate a key.

    Return the responses by path, and the balance of account 2 in the recorded history.
    """
    responses, nodes_directory = {}, cluster.directory / "nodes"

    def record_response(path, _body, forward):
        responses[path.partition("?")[0]] = response = forward(0)
        return response

    shutil.copytree(nodes_directory, cluster.directory / "initial")
    cluster.start_network()
    cluster.run_command("transfer --from=1 --to=2 --amount=777", machine="former")
    url = start_http_proxy(cluster, record_response)
    for client_kind in ("command", "sdk"):
        result = finish_command(start_balance_read(cluster, client_kind, [url], 10))
        assert result.returncode == 0, result
    responses["/v1/status"], false_balance = cluster.send_request(0, "/v1/status"), cluster.get_balance(2)
    former_height = cluster.get_height()
    cluster.kill_processes(*cluster.indexes)
    shutil.rmtree(nodes_directory)
    shutil.copytree(cluster.directory / "initial", nodes_directory)
    cluster.start_network()
    cluster.wait_for_blocks(1, 10)
    # A recorded tip at the transition or its parent would be a conflict (K7), in which no node decides.
    cluster.wait_for_height(former_height + 2, 1)
    rotate_validator_key(cluster, 0)
    cluster.wait_for_blocks(1, 3)
    assert cluster.get_balance(2) != false_balance
    return responses, false_balance


def start_balance_read(cluster, client_kind, urls, timeout_s, machine=None):
    machine = machine or generate_reference().hex
    if client_kind == "command":
        return cluster.start_command(f"balance 2 --timeout={timeout_s}", nodes=urls, machine=machine)
    command, environment = [sys.executable, "-c", SDK_PROGRAM % timeout_s], cluster.build_environment(urls, machine)
    return subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def read_with_pause(cluster, responses, client_kind, node_kinds, timeout_s, pause_offset_s, pause_s, latency_s=0.3):
    """Send SIGSTOP to the client `pause_offset_s` after its first request, and SIGCONT `pause_s` later."""
    has_request = threading.Event()

    def start_proxy(node_kind):
        def handle_request(path, _body, forward):
            has_request.set()
            if node_kind == "former":
                return responses.get(path.partition("?")[0])
            if node_kind == "silent":
                return time.sleep(40)
            time.sleep(latency_s)
            return forward(1)

        return start_http_proxy(cluster, handle_request)

    process = start_balance_read(cluster, client_kind, list(map(start_proxy, node_kinds)), timeout_s)
    assert has_request.wait(30)
    time.sleep(pause_offset_s)
    if pause_s:
        process.send_signal(signal.SIGSTOP)
        time.sleep(pause_s)
        process.send_signal(signal.SIGCONT)
    return finish_command(process)


@pytest.fixture(scope="module")
def network():
    with Cluster() as cluster:
        yield cluster, *record_former_history(cluster)


@pytest.mark.bug(1051)
@pytest.mark.parametrize(
    ("client_kind", "timeout_s", "pause_s"),
    [("command", 10, 1), ("command", 10, 3.2), ("sdk", 30, 1), ("sdk", 30, 3.2)],
)
def test_failed_probe_gives_no_false_balance(network, client_kind, timeout_s, pause_s):
    cluster, responses, false_balance = network
    node_kinds = ["former", "honest"]
    result = read_with_pause(cluster, responses, client_kind, node_kinds, timeout_s, 0.2, pause_s)
    assert str(false_balance) not in result.stdout, result


@pytest.mark.bug(1052)
@pytest.mark.parametrize(
    ("client_kind", "timeout_s", "pause_s", "honest_count"),
    [("command", 30, 11, 2), ("sdk", 3, 4, 1)],
)
def test_expired_requests_give_no_false_balance(network, client_kind, timeout_s, pause_s, honest_count):
    cluster, responses, false_balance = network
    node_kinds = ["former"] + ["honest"] * honest_count
    result = read_with_pause(cluster, responses, client_kind, node_kinds, timeout_s, 0.2, pause_s)
    assert str(false_balance) not in result.stdout, result


@pytest.mark.bug(1053)
@pytest.mark.parametrize(
    ("client_kind", "timeout_s", "pause_s"),
    [("command", 2, 0.8), ("sdk", 2, 0.8)],
)
def test_read_with_silent_nodes_succeeds_after_a_short_pause(network, client_kind, timeout_s, pause_s):
    cluster, responses, _ = network
    node_kinds = ["honest", "silent", "silent"]
    result = read_with_pause(cluster, responses, client_kind, node_kinds, timeout_s, 0.5, pause_s)
    assert result.returncode == 0, result


@pytest.mark.bug(1051)
@pytest.mark.parametrize("client_kind", ["command", "sdk"])
@pytest.mark.parametrize("former_count", [1, 3])
def test_slow_honest_node_decides(network, client_kind, former_count):
    cluster, responses, _ = network
    node_kinds = ["former"] * former_count + ["honest"]
    result = read_with_pause(cluster, responses, client_kind, node_kinds, 30, 0, 0, latency_s=0.8)
    assert str(cluster.get_balance(2)) in result.stdout, result


@pytest.mark.bug(1087)
@pytest.mark.parametrize("client_kind", ["command", "sdk"])
def test_pause_within_a_short_timeout_gives_no_false_balance(network, client_kind):
    cluster, responses, false_balance = network
    result = read_with_pause(cluster, responses, client_kind, ["former", "honest", "honest"], 3, 1, 1.3, latency_s=1.1)
    assert str(false_balance) not in result.stdout, result


@pytest.mark.bug(1088)
@pytest.mark.parametrize("client_kind", ["command", "sdk"])
def test_honest_majority_is_awaited_after_an_outage(network, client_kind):
    cluster, responses, false_balance = network

    def forward_with_latency(_path, _body, forward):
        time.sleep(latency_s)
        return forward(1)

    urls = [start_http_proxy(cluster, lambda path, *_: responses.get(path.partition("?")[0]))]
    urls += [start_http_proxy(cluster, forward_with_latency) for _ in range(3)]
    machine, latency_s = generate_reference().hex, 10
    finish_command(start_balance_read(cluster, client_kind, urls, 30, machine))
    latency_s = 0.15
    result = finish_command(start_balance_read(cluster, client_kind, urls, 30, machine))
    assert str(false_balance) not in result.stdout, result
