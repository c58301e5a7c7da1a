"""After all nodes were restored to an earlier height, `audit` of their store must pass any range of the kept chain."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import abandon_blocks_after_backups, take_backups
from polling import wait_for_value


@pytest.mark.bug(900)
def test_every_range_passes_in_a_store_with_two_branches():
    with Cluster(interval_ms=50) as cluster:
        settings = {"storage.checkpoint_interval": 2, "archive_store.checkpoint_interval_seconds": 1}
        cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=None) | settings)
        cluster.start_network()
        cluster.wait_for_height(70, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        cluster.wait_for_blocks(0, 260)
        abandoned_height = cluster.get_height()
        abandon_blocks_after_backups(cluster)
        wait_for_value(lambda: (cluster.get_metric(0, "archive_uploaded_height") or 0) > abandoned_height + 64)
        for height in range(100, abandoned_height, 32):
            for bound in ("from", "to"):
                cluster.run_command(f"audit store --wait=0 --{bound}-height={height}")
