"""A signer moves to a standby only if needed, and peers then find that standby at its unregistered address."""

import time

from cluster import Cluster
from cluster_operations import configure_remote_signer, override_address
from proxies import TcpProxy

STANDBY_BY_PRIMARY = {0: 4, 1: 5, 2: 6}
# Above the signer's isolation timeout of 10 s, and below twice that.
OUTAGE_DURATION_S = 15


def start_network_with_standbys(cluster):
    for primary, standby in STANDBY_BY_PRIMARY.items():
        command = configure_remote_signer(cluster, cluster.reserve_address(), primary, standby, validator=primary)
        cluster.start_process(f"signer-{primary}", *command)
    cluster.start_network()
    cluster.start_nodes(*STANDBY_BY_PRIMARY.values())
    cluster.wait_for_blocks(3, 3)


def test_bug_925_finality_resumes_after_a_mesh_outage():
    with Cluster() as cluster:
        proxies = [TcpProxy(cluster, cluster.mesh_addresses[index]) for index in cluster.indexes]
        for index in [*cluster.indexes, *STANDBY_BY_PRIMARY.values()]:
            for peer, proxy in enumerate(proxies):
                override_address(cluster, index, peer, proxy.address)
        start_network_with_standbys(cluster)
        for proxy in proxies:
            proxy.set_refusing(True)
        time.sleep(OUTAGE_DURATION_S)
        for proxy in proxies:
            proxy.set_refusing(False)
        assert cluster.poll_for_blocks(3, 5, 45)
        for standby in STANDBY_BY_PRIMARY.values():
            assert "connected to the signer" not in cluster.read_log(standby)


def test_bug_933_finality_resumes_after_three_primaries_crash():
    with Cluster() as cluster:
        start_network_with_standbys(cluster)
        cluster.kill_processes(*STANDBY_BY_PRIMARY)
        assert cluster.poll_for_blocks(3, 5, 30)
