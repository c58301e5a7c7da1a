"""Finality must resume after a key rotation if each block is intact on some node."""

import pytest

from cluster import Cluster
from cluster_operations import rotate_validator_key
from polling import poll_until

SEGMENT_HEIGHTS = 64


@pytest.mark.bug(967)
@pytest.mark.parametrize("rotated_index", [0, 1])
def test_nodes_repair_each_other_after_a_rotation(rotated_index):
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 10_000})
        cluster.start_network()
        cluster.wait_for_height(135, *cluster.indexes)
        rotate_validator_key(cluster, rotated_index)
        # Validator 3 loses the block of the rotation, whichever segment holds it.
        later_segments = range(65, cluster.get_height(2) + 1, SEGMENT_HEIGHTS)
        cluster.wait_for_height(later_segments[-1] + SEGMENT_HEIGHTS + 10, *cluster.indexes)
        final_height = cluster.get_height()
        cluster.kill_processes(*cluster.indexes)
        # The first heights of the deleted segments, by node. Validator 0 has 62% of the stake, and validator 1 has 20%.
        losses = [[1], [1], [1], later_segments] if rotated_index == 0 else [[65], [1], [65], [65]]
        for index, heights in enumerate(losses):
            for height in heights:
                (cluster.get_data_directory(index) / f"blocks/{height:012}.log").unlink()
        cluster.start_nodes(*cluster.indexes)
        assert poll_until(lambda: min(map(cluster.get_height, cluster.indexes)) > final_height + 20, 60)
