"""An outage of a validator's archive store must not keep it from discarding a state of the abandoned branch."""

import shutil
import signal
import time

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import wait_for_value
from regression import check_regression

ARCHIVING_NODE = 1


def restore_directory(cluster: Cluster, index: int, name: str) -> None:
    shutil.rmtree(cluster.get_data_directory(index))
    shutil.copytree(cluster.directory / name, cluster.get_data_directory(index))


@pytest.mark.extended("takes over a minute")
def test_bug_1169_store_outage_does_not_block_state_sync() -> None:
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"storage.retain_heights": 128}, 0, 2, 3)
        cluster.start_network()
        cluster.wait_for_height(5, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        for index in cluster.indexes:
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=9 --amount=100")
        cluster.wait_for_height(cluster.get_height(0), *cluster.indexes)
        cluster.stop_processes(0)
        kept_height = cluster.get_height(1) + 10
        cluster.stop_processes(1, 2, 3)
        for index in cluster.indexes:
            cluster.copy_data_directory(index, cluster.directory / f"kept-{index}")
            restore_directory(cluster, index, f"backup-{index}")
        cluster.configure_nodes({"storage.retain_heights": 128}, ARCHIVING_NODE)
        cluster.start_network()
        cluster.wait_for_pruning(kept_height + 64, 0)
        fork_height = cluster.get_height(0) + 50
        cluster.stop_processes(*cluster.indexes)

        # Validator 0 stays on the abandoned branch.
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height})
        cluster.configure_nodes({"storage.retain_heights": None, **build_archive_settings(store, None)}, ARCHIVING_NODE)
        store.rmdir()
        for index in (1, 2, 3):
            restore_directory(cluster, index, f"kept-{index}")
        cluster.start_nodes(*cluster.indexes)
        wait_for_value(lambda: "reading the archive store to link" in cluster.read_log(ARCHIVING_NODE))
        # Exceeds the 20 s in which the node asks its peers to confirm the state.
        time.sleep(25)
        cluster.stop_processes(0)
        restore_directory(cluster, 0, "kept-0")
        cluster.start_nodes(0)

        has_progress = cluster.poll_for_blocks(ARCHIVING_NODE, 10, 30)
        assert has_progress, "the archiving validator finalizes no block"
        cluster.wait_for_height(fork_height, ARCHIVING_NODE)
        time.sleep(1)
        stop_height = cluster.get_height(ARCHIVING_NODE)
        cluster.signal_processes(signal.SIGSTOP, ARCHIVING_NODE)
        cluster.wait_for_pruning(stop_height + 200, 0, 2, 3)
        cluster.signal_processes(signal.SIGCONT, ARCHIVING_NODE)
        has_progress = cluster.poll_for_blocks(ARCHIVING_NODE, 10, 45)
        with check_regression():
            assert has_progress, "the archiving validator does not catch up after its pause"
            assert "start with an empty data_dir" not in cluster.read_log(ARCHIVING_NODE)
