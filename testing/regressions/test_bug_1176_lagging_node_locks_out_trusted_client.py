"""A lagging node that still has the trusted block must not fail a client that has verified that header."""

import shutil
import uuid

import pytest

from client_reads import read_balance
from cluster import Cluster
from cluster_operations import override_address
from proxies import TcpProxy
from regression import check_regression

LAGGING_NODE = 3


@pytest.fixture(scope="module")
def pruned_chain():
    """The machine `first` has verified the trusted header. Only the lagging node has it and that machine's head."""
    with Cluster("--rule-version=2", "--max-lifetime-ms=5000", interval_ms=100) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128})
        proxies = []
        for peer in range(3):
            for source, target in (LAGGING_NODE, peer), (peer, LAGGING_NODE):
                proxies.append(TcpProxy(cluster, cluster.mesh_addresses[target]))
                override_address(cluster, source, target, proxies[-1].address)
        cluster.start_network()
        trusted_header = cluster.run_command("header")
        assert read_balance(cluster, "command", [0], "first", trusted_header)
        height = cluster.get_height()
        cluster.wait_for_height(height + 5, LAGGING_NODE)
        for proxy in proxies:
            proxy.set_refusing(True)
        cluster.wait_for_pruning(height, 0, 1, 2)
        assert cluster.get_height(LAGGING_NODE) < height + 100
        yield cluster, trusted_header


@pytest.mark.parametrize("is_faulty", [True, False], ids=["trigger", "control"])
@pytest.mark.parametrize("client_kind", ["command", "sdk"])
def test_bug_1176_lagging_node_fails_no_read(pruned_chain, client_kind, is_faulty):
    cluster, trusted_header = pruned_chain
    machine = uuid.uuid4().hex
    shutil.copytree(cluster.directory / "state-first", cluster.directory / f"state-{machine}")
    nodes = [0, 1, 2, LAGGING_NODE] if is_faulty else [0, 1, 2]
    balances = [read_balance(cluster, client_kind, nodes, machine, trusted_header) for _ in range(2)]
    with check_regression():
        assert None not in balances
