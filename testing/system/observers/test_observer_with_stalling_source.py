"""A validator that overstates its height and answers no block request must not keep an observer unready."""

import random
import time

import pytest

from cluster import Cluster
from cluster_operations import add_observer
from devnet_process import find_program
from polling import wait_for_value

OBSERVER, SAMPLE_COUNT = 4, 100


@pytest.mark.bug(822)
def test_stalling_source_does_not_make_an_observer_unready():
    with Cluster(interval_ms=100) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.start_network()
        cluster.stop_processes(3)
        cluster.start_nodes(OBSERVER)
        wait_for_value(lambda: cluster.is_ready(OBSERVER))
        cluster.start_process(
            3,
            find_program("lying-peer"),
            cluster.get_node_directory(3) / "node.toml",
            cluster.program,
            "claim-and-stall",
        )
        wait_for_value(lambda: cluster.get_status(3, "state") == "live")
        time.sleep(5)
        unready_count = 0
        for _ in range(SAMPLE_COUNT):
            time.sleep(random.uniform(0, 0.5))
            unready_count += not cluster.is_ready(OBSERVER)
        assert unready_count <= SAMPLE_COUNT / 4
