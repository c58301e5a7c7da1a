"""A store with a resolved fork can be restored, also if each branch has changed the membership (AR19)."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import build_store_options, keep_branch, restore_backups, take_backups
from cluster_restore import erase_disks, pay_and_get_height, wait_for_upload
from polling import wait_for_value

CHANGE = "membership propose member bank --account=5"


@pytest.mark.bug(3544)
@pytest.mark.extended("builds a fork with two membership changes, and waits for two uploads")
def test_restore_follows_the_transitions_of_the_kept_branch() -> None:
    with Cluster(interval_ms=100, account_count=16) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes({"storage.checkpoint_interval": 1})
        settings = build_archive_settings(store, local_seconds=None) | {"archive_store.checkpoint_interval_seconds": 0}
        cluster.configure_nodes(settings, 3)
        cluster.start_network()
        cluster.wait_for_blocks(3, 5)
        cluster.stop_processes(0, 1, 2, 3)
        take_backups(cluster, 0, 1, 2)
        cluster.start_network()
        cluster.record_change(CHANGE)
        change_height = cluster.get_height()
        wait_for_value(lambda: cluster.get_metric(3, "archive_checkpoint_height") > change_height)
        cluster.stop_processes(3, 0, 1, 2)

        # The hosts of validators 0 to 2 are rolled back to their snapshots.
        restore_backups(cluster, 0, 1, 2, is_rollback=True)
        cluster.start_nodes(0, 1, 2)
        cluster.wait_until_voting(0, 1, 2)
        (cluster.directory / "state-a").rename(cluster.directory / "state-of-first-branch")
        cluster.record_change(CHANGE)
        cluster.wait_for_blocks(0, 50)
        cluster.start_nodes(3)
        wait_for_value(lambda: all(cluster.get_status(index, "state") == "forked" for index in range(4)))
        keep_branch(cluster, 0, *build_store_options(cluster, store))
        payment_height = pay_and_get_height(cluster)
        wait_for_upload(cluster, payment_height + 64, 3)
        erase_disks(cluster, *cluster.indexes)
        cluster.run_command("node restore --config=nodes/3/node.toml")
