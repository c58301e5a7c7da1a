"""A backup with a manifest that never became final does not hide the later blocks of the archive store."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import apply_manifest, approve_manifest, get_head, propose_manifest
from cluster_restore import erase_disks, pay_and_get_height, wait_for_upload
from polling import wait_for_value


@pytest.mark.bug(3360)
def test_restore_reports_store_blocks_above_an_unused_manifest() -> None:
    with Cluster(interval_ms=100) as cluster:
        cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=None))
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
        cluster.run_command("node backup --config=nodes/3/node.toml --output=backups")
        cluster.start_nodes(3)
        payment_height = pay_and_get_height(cluster)
        wait_for_upload(cluster, payment_height)
        erase_disks(cluster, *cluster.indexes)

        result = cluster.try_command("node restore --config=nodes/3/node.toml --backup=backups")
        assert result.returncode == 1 and "above every head of that manifest" in result.stderr, result

        # The operator starts the node anyway. Its replay skips the store's blocks above the manifest's base.
        log_length = len(cluster.read_log(3))
        cluster.start_nodes(3)
        wait_for_value(lambda: "the archive store has no later block" in cluster.read_log(3)[log_length:])
        assert int(get_head(cluster, 3).split(":")[0]) < payment_height
        result = cluster.try_command("restart propose --output=second.json", nodes=[3])
        assert result.returncode == 1 and "NOT COLLECTED: the archive store" in result.stdout, result
