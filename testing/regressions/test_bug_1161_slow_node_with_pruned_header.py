"""One slow listed node must not fail a client whose trusted header or stored head all nodes have pruned."""

import shutil
import uuid

import pytest

from client_reads import read_balance
from cluster import Cluster
from proxies import TcpProxy
from regression import check_regression


@pytest.fixture(scope="module")
def pruned_chain():
    """The machine `first` has verified the trusted header. All nodes have pruned it, and that machine's head."""
    with Cluster("--rule-version=2", "--max-lifetime-ms=5000", interval_ms=100) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128})
        cluster.start_network()
        trusted_header = cluster.run_command("header")
        assert read_balance(cluster, "command", [0], "first", trusted_header)
        cluster.wait_for_pruning(cluster.get_height(), *cluster.indexes)
        yield cluster, trusted_header


@pytest.mark.parametrize("is_faulty", [True, False], ids=["trigger", "control"])
@pytest.mark.parametrize("client_kind", ["command", "sdk"])
@pytest.mark.parametrize(("has_trusted_header", "delay_s"), [(True, 2), (True, 2.8), (False, 2.8)])
def test_bug_1161_slow_node_fails_no_read(pruned_chain, client_kind, has_trusted_header, delay_s, is_faulty):
    cluster, trusted_header = pruned_chain
    machine = uuid.uuid4().hex
    if is_faulty:
        shutil.copytree(cluster.directory / "state-first", cluster.directory / f"state-{machine}")
    else:
        # The control keeps the slow node, and uses a recent head and trusted header.
        trusted_header = cluster.run_command("header", machine=machine)
    nodes = [0, 1, 2, "http://" + TcpProxy(cluster, cluster.api_addresses[3], delay_s).address]
    balance = read_balance(cluster, client_kind, nodes, machine, trusted_header * has_trusted_header, timeout_s=3)
    with check_regression():
        assert balance is not None
