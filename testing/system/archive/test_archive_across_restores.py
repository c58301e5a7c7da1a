"""On a chain that is older than a day, an archiving node is restored, replaced and damaged in a seeded order.

Its peers prune. Each of its answers must be a refusal or that of node 0, and at the end it must refuse nothing.
"""

import random
import shutil
from functools import partial

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings, start_network_in_the_past
from history_answers import check_answers, list_paths
from polling import poll_until, wait_for_value
from regression import check_regression

SEED = 306


def is_released(cluster: Cluster, height: int) -> bool:
    return cluster.get_metric(3, "archive_released_height") >= height


@pytest.mark.bug(306)
def test_archive_stays_whole_through_restores_state_syncs_and_damage():
    generator = random.Random(SEED)
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store, backup, data = cluster.directory / "store", cluster.directory / "backup", cluster.get_data_directory(3)
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.configure_nodes(build_archive_settings(cluster.directory / "reference", local_seconds=3), 0)
        cluster.configure_nodes({"storage.retain_heights": 256}, 1, 2)
        cluster.configure_nodes(build_archive_settings(store, local_seconds=3), 3)
        start_network_in_the_past(cluster)
        cluster.wait_for_height(130, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        cluster.copy_data_directory(3, backup)
        cluster.start_network()
        cluster.start_load("--rate=100 --seconds=900 --threads=1")
        cluster.wait_for_pruning(256, 0, 1, 2, 3)
        for fault in generator.sample(["restore", "replace", "damage"], 3):
            height = cluster.get_height(3)
            paths = list_paths(cluster, generator.sample(range(1, height), 30), height)
            # The peers are about to prune the oldest backfilled blocks, and no fault may destroy their only copy.
            wait_for_value(partial(is_released, cluster, height - 64))
            cluster.kill_processes(3)
            if fault == "damage":
                max(data.glob("blocks/*")).unlink()
                max(data.glob("batches/*")).write_bytes(b"")
            else:
                shutil.rmtree(data)
            if fault == "restore":
                shutil.copytree(backup, data)
            cluster.start_nodes(3)
            with check_regression():
                assert poll_until(partial(check_answers, cluster, paths), 60), (fault, paths[:3])
        height = cluster.get_height()
        wait_for_value(partial(is_released, cluster, height))
        assert cluster.processes["bench"].poll() is None
        cluster.kill_processes("bench")
        with check_regression():
            assert check_answers(cluster, list_paths(cluster, range(1, height, 3), height))
            assert cluster.try_command(f"audit --to-height={height}", store).returncode == 0
