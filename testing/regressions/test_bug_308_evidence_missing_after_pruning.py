"""A node with a replaced disk must list the recorded evidence, or refuse, once its peers have pruned that block."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import list_evidence, wait_for_round
from polling import poll_until, wait_for_value
from regression import check_regression


def cause_double_proposal(cluster):
    """Make validators sign the rounds of one height twice, and return the heights that record evidence."""
    cluster.stop_processes(2, 3)
    wait_for_round(cluster, 0, 8)
    cluster.stop_processes(0, 1)
    for index in cluster.indexes:
        # Only validator 1 keeps the first proposals.
        for name in ["signing", "disputed-block"] + ["proposals", "lost-proposals"] * (index != 1):
            (cluster.get_data_directory(index) / name).unlink(missing_ok=True)
    cluster.start_nodes(*cluster.indexes)
    wait_for_value(lambda: all(map(cluster.is_ready, cluster.indexes)))
    cluster.wait_for_blocks(0, 21)
    return [height for _, _, height in list_evidence(cluster, 0) if height]


@pytest.mark.extended("can take over two minutes")
def test_bug_308_replaced_disk_lists_pruned_evidence():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64})
        cluster.start_network()
        cluster.wait_for_blocks(0, 5)
        heights = wait_for_value(lambda: cause_double_proposal(cluster))
        cluster.wait_for_blocks(0, 300)
        cluster.wait_for_pruning(max(heights), *cluster.indexes)
        expected = list_evidence(cluster, 3)
        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(3)
        wait_for_value(lambda: cluster.is_ready(3))
        with check_regression():
            assert poll_until(
                lambda: not cluster.get_json(3, "/v1/evidence?min_height=0") or list_evidence(cluster, 3) == expected,
                30,
            )
