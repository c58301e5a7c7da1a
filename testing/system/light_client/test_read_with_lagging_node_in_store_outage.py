"""A listed node that is behind must not fail an idle client's read during an archive outage of the other nodes."""

import pytest
from test_fork_detection_with_slow_node import read_balance
from test_stored_head_comparison import read_stored_height, start_refusing_proxy

from cluster import Cluster
from cluster_operations import override_address
from proxies import TcpProxy
from regression import check_regression

LAGGING_NODE = 2


@pytest.mark.bug(1127)
@pytest.mark.parametrize("client_kind", ["command", "sdk"])
def test_lagging_node_fails_no_read_in_an_archive_outage(client_kind):
    with Cluster() as cluster:
        proxies = []
        for peer in (0, 1, 3):
            for source, target in ((peer, LAGGING_NODE), (LAGGING_NODE, peer)):
                proxies.append(TcpProxy(cluster, cluster.mesh_addresses[target]))
                override_address(cluster, source, target, proxies[-1].address)
        cluster.start_network()
        for machine in ("control", "lagging"):
            assert read_balance(cluster, client_kind, [3], machine) == 0
        stored_height = read_stored_height(cluster, "lagging")
        cluster.wait_for_height(stored_height + 3, LAGGING_NODE)
        for proxy in proxies:
            proxy.set_refusing(True)
        cluster.wait_for_blocks(3, 10)
        urls = [start_refusing_proxy(cluster, stored_height) for _ in range(3)]
        assert read_balance(cluster, client_kind, urls, "control") == 0
        with check_regression():
            assert read_balance(cluster, client_kind, [*urls, LAGGING_NODE], "lagging", timeout_s=10) == 0
