"""A validator must keep its history while the peers that can confirm it are unreachable."""

import signal

import pytest

from cluster import Cluster
from cluster_operations import rotate_validator_key
from polling import wait_for_value
from regression import check_regression


@pytest.mark.bug(1007, 1008)
def test_validator_keeps_its_history_during_a_partition():
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"storage.retain_heights": 64}, 0)
        cluster.start_network()
        cluster.wait_for_height(20, 3)
        expected_block = cluster.wait_for_json(3, "/v1/blocks/10")
        cluster.stop_processes(3)
        first_segment = min(cluster.get_data_directory(3).glob("blocks/*"))
        rotate_validator_key(cluster, 0)
        pruned_height = cluster.get_height(0)
        cluster.wait_for_pruning(pruned_height, 0)

        # Validators 0 and 3 form a supermajority, but only 1 and 2 hold the headers that link the history.
        cluster.signal_processes(signal.SIGSTOP, 1, 2)
        cluster.start_nodes(3)
        wait_for_value(lambda: cluster.processes[3].poll() is not None or cluster.get_height(3) > pruned_height, 120)
        with check_regression():
            assert first_segment.exists()

        cluster.signal_processes(signal.SIGCONT, 1, 2)
        cluster.restart_node(3)
        cluster.wait_until_voting(3)
        assert cluster.wait_for_json(3, "/v1/blocks/10") == expected_block
