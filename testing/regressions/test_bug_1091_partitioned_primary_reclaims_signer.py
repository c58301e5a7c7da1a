"""A primary that reaches no quorum must not take the signer from a standby that can reach every validator (O23)."""

import time

from cluster import Cluster
from cluster_operations import configure_remote_signer, override_address
from polling import wait_for_value
from proxies import TcpProxy
from regression import check_regression

PRIMARY, STANDBY = 0, 4
# Above the signer's isolation timeout of 10 s.
OUTAGE_DURATION_S = 13


def test_bug_1091_standby_keeps_the_signer_while_other_validators_are_down():
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        proxies = []
        for node, peer in [(PRIMARY, 1), (1, PRIMARY), (PRIMARY, 2), (2, PRIMARY)]:
            proxies.append(TcpProxy(cluster, cluster.mesh_addresses[peer]))
            override_address(cluster, node, peer, proxies[-1].address)
        cluster.start_network()
        cluster.start_nodes(STANDBY)
        wait_for_value(lambda: cluster.get_metric(STANDBY, "standby") == 1)
        cluster.wait_for_blocks(PRIMARY, 5)
        cluster.stop_processes(1, 2)
        for proxy in proxies:
            proxy.set_refusing(True)
        cluster.stop_processes(PRIMARY)
        wait_for_value(lambda: "connected to the signer" in cluster.read_log(STANDBY))
        cluster.start_nodes(PRIMARY)
        time.sleep(OUTAGE_DURATION_S)
        cluster.start_nodes(1, 2)
        with check_regression():
            assert cluster.poll_for_blocks(3, 10, 60)
            assert cluster.read_log("signer").count("a node connected") == 2
