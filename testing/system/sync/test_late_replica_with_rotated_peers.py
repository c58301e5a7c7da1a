"""A replica that starts after its sessions needs the `Status` that unknown keys sent earlier (N18, N20)."""

import os
from contextlib import suppress
from pathlib import Path

import pytest

from cluster import Cluster
from cluster_operations import rotate_validator_key
from polling import poll_until, wait_for_value

NODE = 3
PEERS = (0, 1, 2)


def has_open_file(process_id: int, path: Path) -> bool:
    with suppress(FileNotFoundError):
        return any(path.samefile(descriptor) for descriptor in Path(f"/proc/{process_id}/fd").iterdir())
    return False


@pytest.mark.bug(1035)
def test_late_replica_syncs_from_rotated_peers():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        cluster.wait_for_blocks(NODE, 5)
        cluster.stop_processes(NODE)
        backup_directory, data_directory = cluster.directory / "backup", cluster.get_data_directory(NODE)
        cluster.copy_data_directory(NODE, backup_directory)
        cluster.start_nodes(NODE)
        cluster.wait_until_voting(NODE)
        for index in PEERS:
            rotate_validator_key(cluster, index)
        cluster.stop_processes(NODE)
        data_directory.rename(cluster.directory / "replaced")
        backup_directory.rename(data_directory)

        # The node reads this file before it starts the replica, so a FIFO delays that start. No header is configured.
        marker_path = data_directory / "trusted-header"
        os.mkfifo(marker_path)
        with marker_path.open("r+b", buffering=0):
            cluster.start_nodes(NODE)
            wait_for_value(lambda: has_open_file(cluster.processes[NODE].pid, marker_path))
            # The peers connect meanwhile.
            cluster.wait_for_blocks(0, 50)
            marker_path.unlink()
        expected_height = cluster.get_height(0)
        assert poll_until(lambda: cluster.get_height(NODE) >= expected_height, 30)
