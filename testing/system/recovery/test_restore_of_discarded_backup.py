"""`node restore` does not report success on a branch that a manifest of its archive store has discarded."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import abandon_blocks_after_backups, take_backups
from cluster_restore import erase_disks, pay_and_get_height, wait_for_upload

BACKUP_COMMAND = "node backup --config=nodes/0/node.toml --output=backups"


@pytest.mark.bug(3346)
def test_restore_refuses_a_backup_of_a_discarded_branch() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=None), 0)
        cluster.start_network()
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        wait_for_upload(cluster, 128)
        cluster.run_command(BACKUP_COMMAND)
        abandon_blocks_after_backups(cluster)
        wait_for_upload(cluster, pay_and_get_height(cluster))
        erase_disks(cluster, *cluster.indexes)
        result = cluster.try_command("node restore --config=nodes/0/node.toml --backup=backups")
        assert result.returncode == 1 and "has discarded" in result.stderr, result
