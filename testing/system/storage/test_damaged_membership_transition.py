"""A node fetches a damaged membership transition before it compares a `trusted_header` whose block it has pruned."""

import pytest

from cluster import Cluster
from polling import wait_for_value
from process_faults import flip_bit

NODE = 3


@pytest.mark.bug(901)
def test_damaged_transition_is_no_conflict():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 1, "storage.retain_heights": 64}, NODE)
        cluster.start_network()
        stake = int(cluster.genesis["validators"][NODE]["stake"])
        cluster.record_change(f"membership propose stake {NODE} {stake + 1}")
        cluster.wait_for_blocks(0, 5)
        header = cluster.run_command("header")
        cluster.wait_for_pruning(int(header.partition(":")[0]), NODE)
        cluster.stop_processes(NODE)
        cluster.configure_nodes({"trusted_header": header}, NODE)
        flip_bit(cluster.get_data_directory(NODE) / "membership.log", -200)
        cluster.start_nodes(NODE)
        wait_for_value(lambda: cluster.processes[NODE].poll() is not None or cluster.is_voting(NODE))
        assert cluster.processes[NODE].poll() is None, cluster.read_log(NODE)
