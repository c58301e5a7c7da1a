"""With `min_implementations` 2 and the 7% validator down, a clean restart of another must not halt the chain."""

import pytest

from cluster import Cluster
from regression import check_regression


@pytest.mark.bug(419)
def test_restart_does_not_wait_for_an_absent_validator():
    with Cluster() as cluster:
        cluster.start_network()
        cluster.record_change("membership propose parameters --min-implementations=2")
        cluster.stop_processes(3)
        cluster.wait_for_blocks(0, 10)
        cluster.restart_node(0)
        if not cluster.poll_for_blocks(1, 5, 20):
            cluster.permit_rejoin(0)
        with check_regression():
            assert cluster.poll_for_blocks(1, 5, 20), cluster.get_status(0, "problem")
