"""A node that cannot connect to nodes of an earlier release must say why."""

import pytest

from cluster import Cluster
from cluster_operations import get_earlier_program
from devnet_process import find_program
from polling import wait_for_value


@pytest.mark.bug(860)
@pytest.mark.extended("needs d329190")
def test_status_names_the_protocol_mismatch():
    with Cluster(interval_ms=500, program=get_earlier_program()) as cluster:
        cluster.start_network()
        cluster.program = find_program("qledger")
        cluster.stop_processes(3)
        cluster.start_nodes(3)
        wait_for_value(lambda: "cannot connect to 3 validators" in (cluster.get_status(3, "problem") or ""))
        assert "mesh protocol version" in cluster.get_status(3, "problem")
        cluster.stop_processes(0, 1, 2)
        cluster.start_nodes(0, 1, 2)
        cluster.wait_for_blocks(3, 2)
        wait_for_value(lambda: not cluster.get_status(3, "problem"))
