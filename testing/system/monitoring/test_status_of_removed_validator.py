"""A removed validator that is connected but gets no blocks must neither report a halt nor be ready."""

import time

import pytest

from cluster import Cluster
from regression import check_regression


@pytest.mark.bug(612)
def test_removed_validator_reports_no_halt():
    with Cluster() as cluster:
        cluster.configure_nodes({"network.seeds": [cluster.mesh_addresses[3]]}, 0)
        cluster.start_network()
        cluster.wait_for_blocks(3, 3)
        cluster.record_change("membership propose remove 3")
        time.sleep(20)
        cluster.wait_for_blocks(0, 3)
        is_stale = cluster.get_height(0) - cluster.get_height(3) > 50
        with check_regression():
            assert not cluster.get_json(3, "/v1/halt").get("is_halted")
            assert not (is_stale and cluster.is_ready(3))
            assert "registry" in cluster.get_status(3, "problem")
