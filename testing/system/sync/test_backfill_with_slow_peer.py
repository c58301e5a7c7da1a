"""One peer with a round trip of 2 s must not throttle a backfill for which two fast peers hold every block."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import override_address
from polling import poll_until
from proxies import TcpProxy
from regression import check_regression


@pytest.mark.bug(803)
def test_slow_peer_does_not_throttle_backfill():
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.start_network()
        cluster.wait_for_height(700, 0)
        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        override_address(cluster, 3, 2, TcpProxy(cluster, cluster.mesh_addresses[2], delay_s=2).address)
        cluster.start_nodes(3)
        cluster.wait_for_height(600, 3)
        cluster.wait_for_blocks(3, 20)
        with check_regression():
            assert poll_until(lambda: cluster.get_metric(3, "missing_blocks") == 0, 60), cluster.get_metric(
                3, "missing_blocks"
            )
