"""A removed validator that still runs must not keep an empty node from dialing the rotated keys."""

import signal

import pytest

from cluster import Cluster
from cluster_operations import add_observer, rotate_validator_key
from polling import wait_for_value

REMOVED_NODE, OBSERVER = 3, 4


@pytest.mark.bug(948)
def test_empty_observer_syncs_despite_a_stale_validator():
    with Cluster(interval_ms=50) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.start_network()
        cluster.stop_processes(REMOVED_NODE)
        cluster.record_change(f"membership propose remove {REMOVED_NODE}")
        for index in range(3):
            rotate_validator_key(cluster, index)
        cluster.start_nodes(REMOVED_NODE)
        wait_for_value(lambda: cluster.get_height(REMOVED_NODE))
        cluster.signal_processes(signal.SIGSTOP, 0, 1, 2)
        cluster.start_nodes(OBSERVER)
        wait_for_value(lambda: cluster.get_status(OBSERVER, "connected_validator_count"))
        cluster.signal_processes(signal.SIGCONT, 0, 1, 2)
        assert cluster.poll_for_blocks(OBSERVER, 5, 40)
