"""A checkpoint of the kept branch between a fork and the base stays usable above a damaged pack."""

import re

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import keep_branch, restore_backups, take_backups
from cluster_restore import erase_disks, list_packs, pay_and_get_height, wait_for_upload
from polling import wait_for_value


@pytest.mark.bug(3363)
def test_restore_uses_a_kept_checkpoint_above_a_damaged_pack() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store = cluster.directory / "store"
        cluster.start_network()
        cluster.wait_for_blocks(3, 5)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, 0, 1, 2)
        cluster.start_network()
        cluster.wait_for_blocks(3, 3)
        cluster.stop_processes(3, 0, 1, 2)
        restore_backups(cluster, 0, 1, 2, is_rollback=True)
        # Only the kept branch is archived, with a checkpoint every 32 heights.
        intervals = {"archive_store.checkpoint_interval_seconds": 0, "storage.checkpoint_interval": 2}
        cluster.configure_nodes(build_archive_settings(store, local_seconds=None) | intervals, 0)
        cluster.start_nodes(0, 1, 2)
        wait_for_value(lambda: cluster.get_metric(0, "archive_checkpoint_height") >= 96)
        cluster.restart_node(0, dict.fromkeys(intervals))
        cluster.wait_for_blocks(1, 5)
        cluster.start_nodes(3)
        wait_for_value(lambda: all(cluster.get_status(index, "state") == "forked" for index in cluster.indexes))
        keep_branch(cluster, 0)
        payment_height = pay_and_get_height(cluster)
        wait_for_upload(cluster, payment_height)
        erase_disks(cluster, *cluster.indexes)
        path = list_packs(store)[0]
        content = path.read_bytes()
        path.write_bytes(bytes([content[0] ^ 1]) + content[1:])

        result = cluster.try_command("node restore --config=nodes/0/node.toml")
        assert result.returncode == 0, result.stderr
        assert int(re.findall(r"up to block (\d+):", result.stdout)[0]) >= payment_height
