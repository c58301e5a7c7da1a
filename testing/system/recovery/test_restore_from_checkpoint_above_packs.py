"""Validators with older backups follow one that was restored from a checkpoint above the store's last pack."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restore import erase_disks
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug


@pytest.mark.extended("waits a minute for validators that exit")
@mark_known_bug(3345)
def test_older_backups_follow_an_archived_checkpoint() -> None:
    with Cluster(interval_ms=100, account_count=16) as cluster:
        settings = build_archive_settings(cluster.directory / "store", local_seconds=None)
        cluster.configure_nodes({**settings, "archive_store.checkpoint_interval_seconds": 0}, 0)
        # A checkpoint every 32 heights.
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.start_network()
        cluster.wait_for_height(70, 1)
        cluster.run_command("node backup --config=nodes/1/node.toml --output=backups")
        wait_for_value(lambda: cluster.get_metric(0, "archive_checkpoint_height") >= 96)
        erase_disks(cluster, *cluster.indexes)
        cluster.run_command("node restore --config=nodes/0/node.toml")
        for index in 1, 2, 3:
            cluster.run_command(f"node restore --config=nodes/{index}/node.toml --backup=backups")
        for _ in range(2):
            cluster.start_nodes(*cluster.indexes)
            is_synced = poll_until(lambda: all(cluster.get_height(index) >= 96 for index in cluster.indexes), 30)
            errors = [line for line in cluster.read_log(1).splitlines() if line.startswith("error:")]
            statuses = [cluster.processes[index].poll() for index in cluster.indexes]
            cluster.kill_processes(*cluster.indexes)
        with check_regression():
            assert is_synced, f"the exit statuses after two starts are {statuses}: {errors}"
