"""`upgrade` must be refused if the loss of one operator would halt the chain after it, but not before.

Each primary executor supports rule version 2. The cross-check programs do not, and they are not running.
"""

import pytest

from cluster import Cluster
from cluster_operations import get_earlier_program
from regression import check_regression

IMPLEMENTATIONS = ["flat", "sharded", "paged", "tree"]


@pytest.mark.extended("needs 63c837c")
def test_bug_607_upgrade_checks_stopped_cross_checks():
    program = get_earlier_program("QLEDGER_FIRST_PROGRAM")
    with Cluster("--rule-version=1") as cluster:
        cluster.configure_nodes({"replica.warm_cross_checks": False})
        for primary_index, name in enumerate(IMPLEMENTATIONS):
            settings = {f"executors.{name}.path": program, f"executors.{name}.arguments": ["executor", "run", name]}
            cluster.configure_nodes(settings, *set(cluster.indexes) - {primary_index})
        cluster.start_network()
        cluster.stop_processes(3)
        cluster.wait_for_blocks(0, 10)
        # The restart stops the cross-checks that the nodes have started.
        cluster.stop_processes(0, 1, 2)
        cluster.start_network()
        cluster.wait_for_blocks(3, 20)
        result = cluster.submit_change("upgrade")
        cluster.wait_for_blocks(0, 5)
        cluster.stop_processes(3)
        with check_regression():
            assert cluster.poll_for_blocks(0, 10, 30)
            assert "validator-0" in result.stderr
