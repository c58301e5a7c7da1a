"""`node restore` fails if the archive store is not the one that the backup's catalog describes (AR20)."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restore import hide_objects, wait_for_upload


@pytest.mark.bug(3543)
def test_restore_refuses_an_empty_mount_point() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store, command_line = cluster.directory / "store", "node restore --config=nodes/0/node.toml --backup=backups"
        cluster.configure_nodes(build_archive_settings(store, local_seconds=None), 0)
        cluster.start_network()
        # The first segment is then in the catalog's file.
        wait_for_upload(cluster, 64)
        cluster.stop_processes(0)
        cluster.run_command("node backup --config=nodes/0/node.toml --output=backups")
        shutil.rmtree(cluster.get_data_directory(0))
        with hide_objects(store):
            result = cluster.try_command(command_line)
            assert result.returncode == 1 and "is not the store that this node wrote" in result.stderr, result
        cluster.run_command(command_line)
