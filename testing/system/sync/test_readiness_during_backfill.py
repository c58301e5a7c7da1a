"""A node whose disk was replaced must not be ready before it has fetched the history that its peers hold."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import override_address
from polling import wait_for_value
from proxies import TcpProxy
from regression import check_regression


@pytest.mark.bug(3085)
def test_replaced_node_is_ready_only_after_its_backfill():
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.start_network()
        cluster.wait_for_height(400, 0)
        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.configure_nodes({"genesis_checkpoint_path": None}, 3)
        for index in range(3):
            override_address(cluster, 3, index, TcpProxy(cluster, cluster.mesh_addresses[index], delay_s=0.05).address)
        cluster.start_nodes(3)
        wait_for_value(lambda: cluster.is_ready(3))
        with check_regression():
            assert cluster.wait_for_answer(3, "/v1/blocks/1?min_height=0").status == 200
