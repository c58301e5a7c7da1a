"""A slow listed node must neither hide a fork nor fail a call."""

import math
import shutil
import subprocess
import sys
import time

import pytest
from test_paused_client import SDK_PROGRAM

from cluster import Cluster
from cluster_clients import create_client, create_genesis_sender
from proxies import TcpProxy, start_http_proxy
from qledger import Payment, QledgerError, Settled, Transfer, generate_reference


def read_balance(cluster, client_kind, nodes, machine, timeout_s=30):
    if client_kind == "command":
        process = cluster.start_command(f"balance 2 --timeout={timeout_s}", nodes=nodes, machine=machine)
    else:
        command = [sys.executable, "-c", SDK_PROGRAM % timeout_s]
        process = subprocess.Popen(command, env=cluster.build_environment(nodes, machine))
    process.communicate()
    return process.returncode


def copy_first_state(cluster):
    machine = generate_reference().hex
    shutil.copytree(cluster.directory / "state-first", cluster.directory / f"state-{machine}")
    return machine


def has_conflict(cluster, machine):
    return any(cluster.directory.glob(f"state-{machine}/**/conflict-*.json"))


def start_slow_proxy(cluster, delay_s):
    return "http://" + TcpProxy(cluster, cluster.api_addresses[3], delay_s).address


def start_stalling_proxy(cluster, max_height=math.inf):
    """Delay each request by 1 s, so that the node has the highest tip, and never serve a block up to `max_height`."""

    def handle_request(path, _body, forward):
        height = path.removeprefix("/v1/blocks/").partition("?")[0]
        time.sleep(60 if height.isdigit() and int(height) <= max_height else 1)
        return forward(3)

    return start_http_proxy(cluster, handle_request)


@pytest.fixture(scope="module")
def cluster():
    """The machine `first` has stored a head of another branch."""
    with Cluster() as cluster:
        shutil.copytree(cluster.directory / "nodes", cluster.directory / "initial")
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=2 --amount=777", machine="first")
        assert read_balance(cluster, "sdk", [0], "first") == 0
        height = cluster.get_height()
        cluster.kill_processes(*cluster.indexes)
        shutil.rmtree(cluster.directory / "nodes")
        shutil.copytree(cluster.directory / "initial", cluster.directory / "nodes")
        cluster.start_network()
        cluster.wait_for_height(height + 5, *cluster.indexes)
        yield cluster


@pytest.mark.bug(1085)
@pytest.mark.parametrize("client_kind", ["command", "sdk"])
@pytest.mark.parametrize(("fast_count", "is_stalling"), [(3, False), (0, False), (3, True)])
def test_slow_node_hides_no_fork(cluster, client_kind, fast_count, is_stalling):
    url = start_stalling_proxy(cluster) if is_stalling else start_slow_proxy(cluster, 0.8)
    machine = copy_first_state(cluster)
    assert read_balance(cluster, client_kind, [*range(fast_count), url], machine) != 0
    assert has_conflict(cluster, machine)


@pytest.mark.bug(1085)
@pytest.mark.parametrize("client_kind", ["command", "sdk"])
def test_incomplete_comparison_fails_the_read_and_is_repeated(cluster, client_kind):
    machine, url = copy_first_state(cluster), start_stalling_proxy(cluster, cluster.get_height())
    assert read_balance(cluster, client_kind, [url], machine, timeout_s=6) != 0
    assert read_balance(cluster, client_kind, [0], machine) != 0
    assert has_conflict(cluster, machine)


@pytest.mark.bug(1085, 1086)
@pytest.mark.parametrize("client_kind", ["command", "sdk"])
def test_node_that_stalls_the_comparison_fails_no_read(cluster, client_kind):
    assert read_balance(cluster, client_kind, [0, 1, 2, start_stalling_proxy(cluster)], generate_reference().hex) == 0


@pytest.mark.bug(1086)
@pytest.mark.timed
def test_slow_node_fails_no_repeated_post(cluster):
    reference = generate_reference()
    cluster.run_command(f"hold create --from=3 --to=2 --amount=5 --reference={reference}")
    cluster.run_command(line := f"hold post {reference} --from=3 --amount=5")
    cluster.run_command(f"{line} --timeout=3", nodes=[0, 1, 2, start_slow_proxy(cluster, 2.5)], machine="post")


@pytest.mark.bug(1086)
@pytest.mark.timed
def test_lookup_does_not_await_a_node_that_was_overdue_in_the_survey(cluster):
    """An order without a result is looked up at all nodes."""
    lookup_times = []

    def handle_request(path, body, forward):
        if body:
            lookup_times.append(time.monotonic())
            time.sleep(60 if len(lookup_times) == 1 else 0)
        elif path.startswith("/v1/blocks/latest"):
            time.sleep(2)
        return forward(3)

    line = f"payment --from=1 --reference={generate_reference()}"
    result = cluster.try_command(line, nodes=[0, 1, 2, start_http_proxy(cluster, handle_request)], machine="lookup")
    assert "no node has a result" in result.stderr
    assert time.monotonic() - lookup_times[0] < 2.8


@pytest.mark.bug(1086)
@pytest.mark.parametrize("client_kind", ["command", "sdk"])
@pytest.mark.timed
def test_slow_node_fails_no_payment_with_a_short_timeout(cluster, client_kind):
    def check_payment(last_node, timeout_s):
        nodes, machine = [0, 1, 2, last_node], generate_reference().hex
        reference = generate_reference()
        if client_kind == "command":
            line = f"transfer --from=1 --to=2 --amount=5 --reference={reference} --timeout={timeout_s}"
            result = cluster.try_command(line, nodes=nodes, machine=machine)
            assert result.returncode == 0, result.stderr
            return
        key = create_genesis_sender(cluster, 1).key
        client = create_client(cluster, nodes, machine, timeout_s=timeout_s)
        try:
            outcome = client.send_payment(key, Payment(1, reference, Transfer(2, 5)))
        except QledgerError as error:
            outcome = error
        assert isinstance(outcome, Settled), outcome

    check_payment(last_node=3, timeout_s=60)
    check_payment(last_node=start_slow_proxy(cluster, 2.7), timeout_s=4)
