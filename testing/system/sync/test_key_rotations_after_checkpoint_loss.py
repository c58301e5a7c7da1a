"""A pruning node that has lost its checkpoints must still know which keys were replaced."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import add_observer, rotate_validator_key
from polling import poll_until

OBSERVER = 4


@pytest.mark.bug(911)
def test_node_without_checkpoints_follows_only_its_stored_rotations():
    with Cluster(interval_ms=50) as cluster:
        add_observer(cluster, OBSERVER)
        settings = {"storage.checkpoint_interval": 1, "storage.retain_heights": 64}
        cluster.configure_nodes(settings, *cluster.indexes, OBSERVER)
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        for index in cluster.indexes:
            rotate_validator_key(cluster, index)
        # No peer then has the block of a transition.
        cluster.wait_for_pruning(cluster.get_height(0), *cluster.indexes, OBSERVER)
        true_height = cluster.get_height(OBSERVER)
        cluster.stop_processes(OBSERVER, *cluster.indexes)
        shutil.rmtree(cluster.get_data_directory(OBSERVER) / "checkpoints")

        cluster.configure_nodes({"key_path": "validator.key", "data_dir": "false-data"})
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        assert not poll_until(lambda: cluster.get_height(OBSERVER), 8)

        cluster.stop_processes(*cluster.indexes)
        cluster.configure_nodes({"key_path": "next.key", "data_dir": "data"})
        cluster.start_network()
        cluster.wait_for_height(true_height + 5, OBSERVER)
