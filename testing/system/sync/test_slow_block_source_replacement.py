"""A node with `trusted_header` must replace a slow block source once a fast peer connects."""

import time

import pytest

from cluster import Cluster
from cluster_operations import override_address
from polling import poll_until
from proxies import TcpProxy
from regression import check_regression


@pytest.mark.bug(804)
@pytest.mark.extended("takes about two minutes")
def test_trusted_header_does_not_keep_a_slow_source():
    with Cluster(interval_ms=50) as cluster:
        cluster.start_network()
        cluster.stop_processes(3)
        cluster.wait_for_height(600, 0)
        cluster.configure_nodes({"trusted_header": cluster.run_command("header")}, 3)
        slow_index, fast_index = sorted((0, 1), key=lambda index: cluster.genesis["validators"][index]["key"])
        # The halt keeps the chain below its first checkpoint, at height 1,024.
        cluster.stop_processes(2, fast_index)
        override_address(
            cluster, 3, slow_index, TcpProxy(cluster, cluster.mesh_addresses[slow_index], delay_s=0.6).address
        )
        cluster.start_nodes(3)
        time.sleep(12)
        cluster.start_nodes(fast_index)
        with check_regression():
            assert poll_until(lambda: cluster.get_height(3) >= 600, 60), cluster.get_status(3, "state")
