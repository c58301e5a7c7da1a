"""After a restart, an emptied node must not serve the abandoned branch from its archive store."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings, build_fork
from cluster_restart import keep_branch
from polling import poll_until, wait_for_value
from regression import check_regression

ABANDONED_HEIGHT = 100


@pytest.mark.bug(835)
def test_emptied_node_serves_no_block_of_the_abandoned_branch():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=1), 3)
        build_fork(cluster, first_length=260, second_length=330)
        wait_for_value(lambda: cluster.get_metric(3, "archive_released_height") >= ABANDONED_HEIGHT)
        fork_height = cluster.get_height(3) + 10
        cluster.stop_processes(3)
        keep_branch(cluster, 0)
        cluster.stop_processes(0, 1, 2)
        cluster.configure_nodes({"storage.retain_heights": 128}, 0, 1, 2)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(0, 1, 2)
        cluster.wait_for_pruning(fork_height + 64, 0, 1, 2)
        cluster.start_nodes(3)
        cluster.wait_for_blocks(3, 1)
        # No peer has the kept branch's block, so any answer is from the store.
        path = f"/v1/blocks/{ABANDONED_HEIGHT}"
        with check_regression():
            assert not poll_until(lambda: cluster.get_json(3, path), 15)
        wait_for_value(lambda: "no block or certificate links" in cluster.read_log(3))
        assert cluster.wait_for_answer(3, path).status == 410
