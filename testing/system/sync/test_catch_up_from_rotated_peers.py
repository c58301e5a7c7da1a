"""A validator that missed its peers' key rotations must catch up, whatever the source address of their connections."""

import pytest

from cluster import Cluster
from cluster_operations import rotate_validator_key


@pytest.mark.bug(806)
def test_validator_catches_up_from_rotated_peers():
    cluster = Cluster(interval_ms=500)
    # Outgoing connections have the source address 127.0.0.1.
    for index in cluster.indexes:
        cluster.mesh_addresses[index] = cluster.reserve_address().replace("127.0.0.1", "127.0.1.1")
    with cluster:
        cluster.start_network()
        cluster.stop_processes(3)
        for index in (0, 1):
            rotate_validator_key(cluster, index)
        cluster.kill_processes(2)
        cluster.start_nodes(3)
        assert cluster.poll_for_blocks(0, 3, 30), cluster.get_status(3, "problem")
