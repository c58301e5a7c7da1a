"""`signer assign` must succeed while the node's heartbeat thread reconnects to a reachable signer."""

import time

from cluster import Cluster
from cluster_failover import NodePair, build_assign_command
from proxies import TcpProxy

ATTEMPT_COUNT = 10
# It prolongs each handshake, so that those of the command and of the heartbeat thread overlap.
PROXY_DELAY_S = 0.04


def test_assignment_succeeds_while_the_node_reconnects() -> None:
    with Cluster() as cluster:
        pair = NodePair(cluster, 2)
        proxy = TcpProxy(cluster, pair.signer_address, delay_s=PROXY_DELAY_S)
        cluster.configure_nodes({"signer.address": proxy.address}, pair.spare)
        cluster.start_network()
        pair.start_spare()
        pair.assign_signer(pair.spare)
        for attempt in range(ATTEMPT_COUNT):
            proxy.set_refusing(True)
            time.sleep(0.2 + attempt * 0.03)
            proxy.set_refusing(False)
            result = cluster.try_command(build_assign_command(pair.spare))
            assert result.returncode == 0, result.stderr
