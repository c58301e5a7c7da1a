"""A node that has lost its checkpoints must not serve the false history that its archive catalog lists."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import add_observer, build_archive_settings, rotate_validator_key
from polling import poll_until, wait_for_value

OBSERVER = 4


@pytest.mark.bug(895)
@pytest.mark.extended("takes over a minute")
@pytest.mark.parametrize(
    ("true_height", "lost_directories", "expected_message"),
    [
        (330, ["checkpoints"], "no third of the current stake"),
        (330, ["checkpoints", "blocks"], "no third of the current stake"),
        # The observer fetches every block of so short a chain, instead of a state.
        (70, ["checkpoints", "blocks"], "is of another history"),
    ],
)
def test_node_stops_at_an_archived_false_history(true_height, lost_directories, expected_message):
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        add_observer(cluster, OBSERVER)
        settings = build_archive_settings(cluster.directory / "store", 1)
        cluster.configure_nodes(settings | {"storage.checkpoint_interval": 1}, OBSERVER)
        if true_height > 256:
            # Otherwise block sync, which runs beside the state sync, can reach the false history first.
            cluster.configure_nodes({"storage.checkpoint_interval": 1, "storage.retain_heights": 64})
        cluster.start_network()
        if true_height > 256:
            for index in cluster.indexes:
                rotate_validator_key(cluster, index)
        cluster.wait_for_height(true_height, 0)
        if true_height > 256:
            cluster.wait_for_pruning(1, *cluster.indexes)
        false_height = cluster.get_height(0) + 200
        cluster.stop_processes(*cluster.indexes)

        cluster.configure_nodes({"key_path": "validator.key", "data_dir": "false-data", "storage.retain_heights": None})
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        cluster.wait_for_pruning(false_height, OBSERVER)
        cluster.stop_processes(OBSERVER, *cluster.indexes)
        for name in lost_directories:
            shutil.rmtree(cluster.get_data_directory(OBSERVER) / name)

        cluster.configure_nodes({"key_path": "next.key" if true_height > 256 else "validator.key", "data_dir": "data"})
        cluster.configure_nodes({"network.seeds": [cluster.mesh_addresses[0]]}, OBSERVER)
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        assert poll_until(lambda: cluster.processes[OBSERVER].poll() is not None, 60)
        assert expected_message in cluster.read_log(OBSERVER)
        if true_height <= 256:
            cluster.kill_processes(OBSERVER)
            cluster.start_nodes(OBSERVER)
            wait_for_value(lambda: "`history-mismatch` records an earlier error" in cluster.read_log(OBSERVER))
