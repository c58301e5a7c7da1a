"""With `archive = true`, a node must fill a gap below its pruned history from a peer that has the blocks."""

import shutil
from functools import partial

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from history_answers import check_answers, list_paths
from polling import poll_until, wait_for_value
from regression import check_regression


@pytest.mark.bug(838)
def test_gap_below_the_pruned_history_is_backfilled_and_archived():
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store, hidden = cluster.directory / "store", cluster.directory / "hidden"
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.start_network()
        cluster.start_load("--rate=100 --seconds=900 --threads=1")
        cluster.wait_for_height(260, *cluster.indexes)
        cluster.kill_processes("bench")
        cluster.stop_processes(*cluster.indexes)
        # Node 3 archives and prunes while no node has the second segment.
        shutil.move(cluster.get_data_directory(0) / "blocks/000000000065.log", hidden)
        for index in (1, 2, 3):
            (cluster.get_data_directory(index) / "blocks/000000000065.log").unlink()
        cluster.configure_nodes(build_archive_settings(store, local_seconds=1), 3)
        cluster.configure_nodes({"archive_store.first_required_height": 129}, 3)
        cluster.start_network()
        cluster.wait_for_pruning(256, 3)
        cluster.stop_processes(*cluster.indexes)
        shutil.move(hidden, cluster.get_data_directory(0) / "blocks/000000000065.log")
        cluster.configure_nodes({"archive": True, "archive_store.first_required_height": None}, 3)
        cluster.start_network()
        paths = list_paths(cluster, range(1, 256, 3), 256)
        with check_regression():
            assert poll_until(partial(check_answers, cluster, paths), 90), paths[:3]
        wait_for_value(lambda: cluster.try_command("audit --to-height=256", store).returncode == 0)
        cluster.wait_for_pruning(cluster.get_height(3), 3)
