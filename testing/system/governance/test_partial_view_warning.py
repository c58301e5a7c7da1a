"""A validator that reaches no quorum on a live chain must name the validators that it does not reach."""

import pytest
from test_swap_with_partial_view import list_unavailable_validators

from alert_monitor import AlertMonitor
from cluster import Cluster
from cluster_operations import override_address
from polling import wait_for_value
from proxies import TcpProxy
from regression import check_regression

ENTRY_NODE = 3


@pytest.mark.bug(1126)
@pytest.mark.parametrize("peer", [2, 0], ids=["quorum", "no-quorum"])
def test_status_names_the_unreachable_validator(peer):
    with Cluster(interval_ms=1000) as cluster:
        proxies = []
        for source, target in ((peer, ENTRY_NODE), (ENTRY_NODE, peer)):
            proxies.append(TcpProxy(cluster, cluster.mesh_addresses[target]))
            override_address(cluster, source, target, proxies[-1].address)
        cluster.start_network()
        for proxy in proxies:
            proxy.set_refusing(True)
        wait_for_value(lambda: list_unavailable_validators(cluster, ENTRY_NODE) == [peer])
        cluster.wait_for_blocks(ENTRY_NODE, 3)

        def read_live_status():
            output = cluster.try_command("status", nodes=[ENTRY_NODE]).stdout
            return output if " was finalized " in output else None

        output = wait_for_value(read_live_status)
        with check_regression():
            assert f"validator-{peer}" in output
        if peer == 0:
            monitor = AlertMonitor(cluster)
            wait_for_value(lambda: ENTRY_NODE in monitor.list_alerted_nodes("QledgerThinQuorumMargin"))
