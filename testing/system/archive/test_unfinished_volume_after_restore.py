"""A restored node must serve the segments that it uploaded after its backup, also if they are in no volume yet."""

import shutil
from functools import partial

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from history_answers import check_answers, list_paths
from polling import poll_until, wait_for_value
from regression import check_regression


@pytest.mark.bug(842)
def test_restored_node_serves_the_unfinished_volume_of_its_store():
    with Cluster(interval_ms=50, account_count=16) as cluster:
        backup, data = cluster.directory / "backup", cluster.get_data_directory(3)
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.configure_nodes(build_archive_settings(cluster.directory / "reference", local_seconds=3), 0)
        cluster.configure_nodes({"storage.retain_heights": 256}, 1, 2)
        (cluster.directory / "store").mkdir()
        cluster.configure_nodes({"archive_store.directory": cluster.directory / "store"}, 3)
        cluster.start_network()
        cluster.wait_for_height(70, 3)
        cluster.stop_processes(*cluster.indexes)
        cluster.copy_data_directory(3, backup)
        cluster.start_network()
        cluster.start_load("--rate=100 --seconds=900 --threads=1")
        cluster.wait_for_pruning(256, 0, 1, 2)
        height = cluster.get_height(3)
        paths = list_paths(cluster, range(1, height, 7), height)
        wait_for_value(lambda: cluster.get_metric(3, "archive_uploaded_height") >= height)
        cluster.kill_processes(3)
        shutil.rmtree(data)
        shutil.copytree(backup, data)
        cluster.start_nodes(3)
        with check_regression():
            assert poll_until(partial(check_answers, cluster, paths), 90), paths[:3]
