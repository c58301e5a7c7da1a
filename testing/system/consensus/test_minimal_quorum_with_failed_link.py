"""Finality must continue if the running validators form a quorum, and two of them reach each other only indirectly."""

import pytest

from cluster import Cluster
from cluster_operations import override_address
from polling import wait_for_value
from proxies import TcpProxy
from regression import check_regression

LINK, COMMON_PEER, STOPPED_NODE = (1, 2), 0, 3
# These take 4 s at the default interval.
BLOCK_COUNT = 20


@pytest.mark.bug(1132)
@pytest.mark.parametrize("is_stopped", [False, True])
def test_finality_continues_with_one_failed_link(is_stopped):
    with Cluster() as cluster:
        proxies = []
        for source, target in (LINK, LINK[::-1]):
            proxies.append(TcpProxy(cluster, cluster.mesh_addresses[target]))
            override_address(cluster, source, target, proxies[-1].address)
        cluster.start_network()
        if is_stopped:
            cluster.stop_processes(STOPPED_NODE)
        cluster.wait_for_blocks(COMMON_PEER, 5)
        for proxy in proxies:
            proxy.set_refusing(True)
        peer_count = 1 if is_stopped else 2
        wait_for_value(
            lambda: all(cluster.get_status(node, "connected_validator_count") == peer_count for node in LINK)
        )
        has_progress = cluster.poll_for_blocks(COMMON_PEER, BLOCK_COUNT, 20 if is_stopped else 120)
        for proxy in proxies:
            proxy.set_refusing(False)
        cluster.wait_for_blocks(COMMON_PEER, 5)
        with check_regression():
            assert has_progress
