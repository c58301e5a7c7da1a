"""A validator that restarts must vote again if it reaches a quorum only through another validator."""

import pytest

from cluster import Cluster
from cluster_operations import override_address
from proxies import TcpProxy
from regression import check_regression, mark_known_bug

# Without validator 0, which has most of the stake, no statements are a supermajority.
LINK, COMMON_PEER, STOPPED_NODE = (1, 0), 2, 3


@pytest.mark.bug(1450)
@mark_known_bug(1450)
def test_validator_recovers_through_a_common_peer():
    with Cluster() as cluster:
        proxies = []
        for source, target in (LINK, LINK[::-1]):
            proxies.append(TcpProxy(cluster, cluster.mesh_addresses[target]))
            override_address(cluster, source, target, proxies[-1].address)
        cluster.start_network()
        cluster.wait_for_blocks(COMMON_PEER, 5)
        cluster.stop_processes(STOPPED_NODE, LINK[0])
        for proxy in proxies:
            proxy.set_refusing(True)
        cluster.start_nodes(LINK[0])
        has_progress = cluster.poll_for_blocks(COMMON_PEER, 5, 10)
        for proxy in proxies:
            proxy.set_refusing(False)
        cluster.wait_for_blocks(COMMON_PEER, 5)
        with check_regression():
            assert has_progress
