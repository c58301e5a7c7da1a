"""`upgrade` must be refused if a failover would halt the chain after it, but not before (O23, O51)."""

import pytest

from cluster import Cluster
from cluster_operations import configure_remote_signer, get_earlier_program
from polling import wait_for_value
from regression import check_regression, mark_known_bug

PRIMARY, STANDBY = 0, 4


def try_upgrade_and_failover(cluster, standby_program):
    """Return whether finality continues after the failover."""
    cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
    settings = {"executors.flat.path": standby_program, "executors.flat.arguments": ["executor", "run", "flat"]}
    cluster.configure_nodes(settings, STANDBY)
    cluster.start_network()
    cluster.start_nodes(STANDBY)
    wait_for_value(lambda: cluster.get_metric(STANDBY, "standby") == 1)
    cluster.wait_for_blocks(0, 20)
    result = cluster.submit_change("upgrade")
    assert result.returncode == 0 or "standby" in result.stderr
    cluster.wait_for_blocks(0, 5)
    cluster.stop_processes(PRIMARY)
    return cluster.poll_for_blocks(1, 5, 40)


@mark_known_bug(1056)
@pytest.mark.extended("needs 04284e4")
def test_bug_1056_failover_after_an_upgrade_keeps_finality():
    with Cluster("--rule-version=2") as cluster:
        has_finality = try_upgrade_and_failover(cluster, get_earlier_program("QLEDGER_RELEASED_PROGRAM"))
        with check_regression():
            assert has_finality, cluster.get_status(STANDBY, "problem")
