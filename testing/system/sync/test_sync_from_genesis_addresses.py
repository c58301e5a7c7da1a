"""A node with an empty disk needs no seeds if the validators have rotated their keys and kept their addresses."""

import pytest

from cluster import Cluster
from cluster_operations import add_observer, rotate_validator_key

OBSERVER = 4


@pytest.mark.bug(899)
def test_empty_observer_syncs_after_every_key_was_rotated():
    with Cluster(interval_ms=50) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.start_network()
        for index in cluster.indexes:
            rotate_validator_key(cluster, index)
        cluster.start_nodes(OBSERVER)
        cluster.wait_for_height(cluster.get_height(0) + 5, OBSERVER)
