"""A validator that follows the chain through peers with under a third of the stake must send its intake."""

import pytest

from cluster import Cluster
from cluster_operations import override_address
from polling import wait_for_value
from proxies import TcpProxy
from regression import check_regression

ENTRY_NODE, UNREACHABLE_NODES = 1, (0, 3)


@pytest.mark.bug(1073)
def test_transfer_settles_through_the_remaining_peer():
    with Cluster() as cluster:
        proxies = []
        for peer in UNREACHABLE_NODES:
            for source, target in ((ENTRY_NODE, peer), (peer, ENTRY_NODE)):
                proxies.append(TcpProxy(cluster, cluster.mesh_addresses[target]))
                override_address(cluster, source, target, proxies[-1].address)
        cluster.start_network()
        wait_for_value(lambda: cluster.get_status(ENTRY_NODE, "connected_validator_count") == 3)
        for proxy in proxies:
            proxy.set_refusing(True)
        wait_for_value(lambda: cluster.get_status(ENTRY_NODE, "connected_validator_count") == 1)
        result = cluster.try_command("transfer --from=1 --to=2 --amount=5 --timeout=40", nodes=[ENTRY_NODE])
        with check_regression():
            assert result.returncode == 0, result.stderr
