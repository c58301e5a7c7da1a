"""A standing swap must not wait for the timeout of the primary's import."""

import os

import pytest

from executor_faults import ExecutorFaultCluster


@pytest.mark.bug(1027)
def test_standing_swap_precedes_the_import_timeout():
    with ExecutorFaultCluster() as cluster:
        cluster.install_proxies("flat")
        cluster.enable_standing_swaps(after_ms=500)
        # Without a standing swap, this thread count makes the imports sequential.
        cluster.configure_nodes({"threads.executor": len(os.sched_getaffinity(0)) // 2 + 1}, 0)
        cluster.start_network()
        cluster.stop_processes(0)
        cluster.set_fault("flat", "hung_import")
        cluster.start_nodes(0)
        cluster.wait_for_blocks(1, 3)
        assert "executor stopped" not in cluster.read_log(0)
