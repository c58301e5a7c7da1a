"""A backup during which the node installs a synced state can be restored (O1)."""

import fcntl
import signal

import pytest

from cluster import Cluster, finish_command
from cluster_restore import erase_disks
from polling import wait_for_value


@pytest.mark.bug(3542)
def test_backup_has_the_checkpoint_of_its_last_blocks() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.configure_nodes({"storage.retain_heights": 64}, 0, 1, 2)
        cluster.start_network()
        cluster.stop_processes(3)
        cluster.wait_for_pruning(cluster.get_height(0) + 64, 0, 1, 2)
        # The backup opens this file after the checkpoints and before the blocks, and the lease blocks that call.
        with (cluster.get_data_directory(3) / "leased").open("w") as file:
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
            backup = cluster.start_command("node backup --config=nodes/3/node.toml --output=backups")
            wait_for_value(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) != fcntl.F_WRLCK)
            cluster.start_nodes(3)
            cluster.wait_until_voting(3)
            cluster.wait_for_blocks(3, 3)
        result = finish_command(backup)
        assert result.returncode == 0, result
        erase_disks(cluster, 3)
        cluster.run_command("node restore --config=nodes/3/node.toml --backup=backups")
