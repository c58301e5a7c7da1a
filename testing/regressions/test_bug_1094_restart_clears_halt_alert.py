"""A primary that restarts as the standby must keep `QledgerHalted` while no other node can report the halt (O84)."""

from alert_monitor import AlertMonitor
from cluster import Cluster
from cluster_operations import configure_remote_signer
from polling import poll_until, wait_for_value
from regression import check_regression

PRIMARY, STANDBY = 2, 4


def test_bug_1094_halt_alert_outlasts_a_failover_to_an_isolated_node():
    with Cluster() as cluster:
        command = configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY, validator=PRIMARY)
        cluster.start_process("signer", *command)
        cluster.start_network()
        cluster.start_nodes(STANDBY)
        cluster.indexes = range(5)
        monitor = AlertMonitor(cluster)

        def has_alert():
            return bool(monitor.list_alerted_nodes("QledgerHalted") & {PRIMARY, STANDBY})

        cluster.stop_processes(0)
        wait_for_value(has_alert)
        cluster.stop_processes(1)
        cluster.stop_processes(PRIMARY)
        wait_for_value(lambda: "connected to the signer" in cluster.read_log(STANDBY))
        cluster.start_nodes(PRIMARY)
        wait_for_value(lambda: cluster.get_metric(PRIMARY, "standby") == 1)
        with check_regression():
            assert not poll_until(lambda: not has_alert(), 10)
        cluster.start_nodes(0, 1)
        wait_for_value(lambda: not has_alert())
