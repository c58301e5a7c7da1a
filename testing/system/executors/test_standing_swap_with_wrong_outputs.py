"""A standing swap must end a halt if the faulty executor is wrong only in requests with outputs."""

import pytest

from executor_faults import ExecutorFaultCluster


@pytest.mark.bug(1025)
def test_result_without_outputs_ends_no_standing_swap():
    with ExecutorFaultCluster() as cluster:
        cluster.install_proxies("flat", "sharded", "paged", "tree")
        # The old primary's result must precede the decision.
        for name in ("sharded", "paged", "tree"):
            cluster.set_fault(name, "slow_execution")
        cluster.enable_standing_swaps(after_ms=2000)
        cluster.start_network()
        cluster.set_fault("flat", "wrong_root_with_outputs")
        assert cluster.poll_for_blocks(1, 10, 60)
