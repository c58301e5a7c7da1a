"""In a shared store, a node that restores the widest catalog must keep serving every block that it served before."""

import time

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings, restore_widest_catalog
from polling import wait_for_value
from regression import check_regression


def list_unavailable_heights(cluster, last_height):
    heights = range(1, last_height + 1)
    return [height for height in heights if cluster.wait_for_answer(2, f"/v1/blocks/{height}/receipts").status != 200]


@pytest.mark.bug(307)
def test_restored_catalog_of_another_node_drops_no_history():
    with Cluster(interval_ms=50) as cluster:
        store = cluster.directory / "store"
        archiving = build_archive_settings(store, local_seconds=3) | {"storage.retain_heights": None}
        pruning = dict.fromkeys(archiving) | {"storage.retain_heights": 64}
        cluster.configure_nodes({"storage.checkpoint_interval": 4} | pruning)
        cluster.configure_nodes(archiving, 2, 3)
        cluster.start_network()
        wait_for_value(lambda: cluster.get_metric(3, "archive_released_height") >= 128)
        # A period of pruning leaves a gap in the archive of node 3.
        cluster.restart_node(3, pruning)
        cluster.wait_for_pruning(cluster.get_height() + 128, *cluster.indexes)
        cluster.restart_node(3, archiving)
        cluster.wait_until_voting(3)
        last_height = cluster.get_height(2)
        wait_for_value(lambda: not list_unavailable_heights(cluster, last_height))
        cluster.stop_processes(2)
        wait_for_value(lambda: cluster.get_metric(3, "archive_released_height") >= last_height)
        (cluster.get_data_directory(2) / "archive-catalog-copy").write_bytes(b"damaged" * 20)
        restore_widest_catalog(cluster, 2, store)
        cluster.start_nodes(2)
        cluster.wait_until_voting(2)
        time.sleep(10)
        with check_regression():
            assert list_unavailable_heights(cluster, last_height) == []
