"""`node restore` reaches the last block of a store that has a restart manifest and both branches of its fork."""

import re

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import keep_branch, restore_backups, take_backups
from cluster_restore import erase_disks, pay_and_get_height, wait_for_upload
from polling import wait_for_value


@pytest.mark.bug(3341)
def test_store_with_both_branches_restores_the_kept_one() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=None), 3)
        cluster.start_network()
        cluster.wait_for_height(70, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, 0, 1, 2)
        cluster.start_network()
        cluster.wait_for_blocks(3, 3)
        wait_for_upload(cluster, 128, 3)
        cluster.stop_processes(3, 0, 1, 2)
        restore_backups(cluster, 0, 1, 2, is_rollback=True)
        cluster.start_nodes(0, 1, 2)
        cluster.wait_for_height(150, 0)
        cluster.start_nodes(3)
        wait_for_value(lambda: all(cluster.get_status(index, "state") == "forked" for index in cluster.indexes))
        keep_branch(cluster, 0)
        payment_height = pay_and_get_height(cluster)
        wait_for_upload(cluster, payment_height + 64, 3)
        # The store has every block of the kept branch.
        cluster.run_command(f"audit store --to-height={payment_height}")

        erase_disks(cluster, *cluster.indexes)
        output = cluster.run_command("node restore --config=nodes/3/node.toml")
        assert int(re.findall(r"up to block (\d+):", output)[0]) >= payment_height
