"""`node restore` refuses a backup of a discarded branch, also if that branch has changed the membership."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import abandon_blocks_after_backups, take_backups
from cluster_restore import erase_disks, pay_and_get_height, wait_for_upload


@pytest.mark.bug(3361)
def test_restore_refuses_a_backup_of_a_discarded_epoch() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=None), 0)
        cluster.start_network()
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        cluster.record_change("membership propose member first-bank --account 10")
        wait_for_upload(cluster, cluster.get_height() + 128)
        cluster.run_command("node backup --config=nodes/0/node.toml --output=backups")
        abandon_blocks_after_backups(cluster)
        # The client has verified a discarded block.
        shutil.rmtree(cluster.directory / "state-a", ignore_errors=True)
        payment_height = pay_and_get_height(cluster)
        wait_for_upload(cluster, payment_height)
        erase_disks(cluster, *cluster.indexes)
        result = cluster.try_command("node restore --config=nodes/0/node.toml --backup=backups")
        assert result.returncode == 1, f"expected a refusal, because block {payment_height} is kept: {result}"
