"""A node with a replaced disk must list the recorded evidence, or refuse, once its peers have pruned that block."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import cause_double_proposal, list_evidence
from polling import poll_until, wait_for_value
from regression import check_regression


@pytest.mark.bug(308)
@pytest.mark.extended("can take over two minutes")
def test_replaced_disk_lists_pruned_evidence():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64})
        cluster.start_network()
        cluster.wait_for_blocks(0, 5)
        heights = cause_double_proposal(cluster)
        cluster.wait_for_blocks(0, 300)
        cluster.wait_for_pruning(max(heights), *cluster.indexes)
        expected = list_evidence(cluster, 3)
        assert (2, "double_proposal", heights[0]) in expected
        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(3)
        wait_for_value(lambda: cluster.is_ready(3))
        with check_regression():
            assert poll_until(
                lambda: not cluster.get_json(3, "/v1/evidence?min_height=0") or list_evidence(cluster, 3) == expected,
                30,
            )
