"""Validators with older backups follow one that was restored from a checkpoint above the store's last pack."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restore import erase_disks, list_packs
from polling import wait_for_value


@pytest.mark.bug(3345)
def test_older_backups_follow_an_archived_checkpoint() -> None:
    with Cluster(interval_ms=100, account_count=16) as cluster:
        settings = build_archive_settings(cluster.directory / "store", local_seconds=None)
        cluster.configure_nodes({**settings, "archive_store.checkpoint_interval_seconds": 0}, 0)
        # A checkpoint every 32 heights.
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.start_network()
        cluster.wait_for_height(70, 1)
        cluster.run_command("node backup --config=nodes/1/node.toml --output=backups")
        height = cluster.get_height(1) + 8
        wait_for_value(lambda: cluster.get_metric(0, "archive_checkpoint_height") >= height)
        erase_disks(cluster, *cluster.indexes)
        # On a slow machine, the upload can continue beyond that checkpoint before the nodes are killed.
        for path in list_packs(cluster.directory / "store"):
            if int(path.name.split("-")[0]) > 64:
                path.unlink()
        cluster.run_command("node restore --config=nodes/0/node.toml")
        for index in 1, 2, 3:
            cluster.run_command(f"node restore --config=nodes/{index}/node.toml --backup=backups")
        cluster.start_nodes(*cluster.indexes)
        cluster.wait_for_height(height, *cluster.indexes)
