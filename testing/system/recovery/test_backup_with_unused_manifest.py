"""A backup with a manifest that never became final does not outrank the later backups of the running chain."""

import re

import pytest

from cluster import Cluster
from cluster_restart import apply_manifest, approve_manifest, propose_manifest
from cluster_restore import erase_disks, pay_and_get_height
from polling import wait_for_value

BACKUP_COMMAND = "node backup --config=nodes/3/node.toml --output=backups"


@pytest.mark.bug(3342)
def test_restore_refuses_to_guess_whether_a_manifest_was_used() -> None:
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        cluster.wait_for_blocks(3, 5)
        cluster.stop_processes(2)
        cluster.wait_for_blocks(3, 2)
        cluster.stop_processes(1)
        wait_for_value(lambda: all(cluster.get_status(index, "state") == "halted" for index in (0, 3)))
        manifest_path = propose_manifest(cluster)
        approve_manifest(cluster, manifest_path)
        cluster.stop_processes(3)
        # "The chain has resumed by itself before step 4".
        cluster.start_nodes(1, 2)
        cluster.wait_until_voting(0, 1, 2)
        cluster.wait_for_blocks(0, 5)
        assert apply_manifest(cluster, manifest_path, 3).returncode == 0
        cluster.run_command(BACKUP_COMMAND)
        cluster.start_nodes(3)
        # An empty data_dir makes the validator vote again.
        erase_disks(cluster, 3)
        cluster.start_nodes(3)
        cluster.wait_until_voting(3)

        payment_height = pay_and_get_height(cluster)
        cluster.wait_for_height(payment_height + 1, 3)
        cluster.run_command(BACKUP_COMMAND)
        erase_disks(cluster, *cluster.indexes)
        restore_command = "node restore --config=nodes/3/node.toml --backup"
        later_path, manifest_backup_path = sorted((cluster.directory / "backups").iterdir())
        result = cluster.try_command(restore_command, "backups")
        assert result.returncode == 1, result
        assert later_path.name in result.stderr and manifest_backup_path.name in result.stderr
        output = cluster.run_command(restore_command, later_path)
        assert int(re.findall(r"up to block (\d+):", output)[0]) >= payment_height
