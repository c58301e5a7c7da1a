"""A standby must raise no alert while its signer serves the primary."""

from alert_monitor import AlertMonitor
from cluster import Cluster
from cluster_operations import configure_remote_signer
from polling import poll_until, wait_for_value

PRIMARY, STANDBY = 0, 4
ALERT_NAMES = {"QledgerNotVoting", "QledgerSigningFailed", "QledgerIsolated"}


def test_bug_982_standby_raises_alerts_only_without_its_signer():
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        cluster.start_network()
        cluster.start_nodes(STANDBY)
        wait_for_value(lambda: "standby" in (cluster.get_status(STANDBY, "problem") or ""))
        wait_for_value(lambda: cluster.get_metric(STANDBY, "isolated") == 1)
        cluster.indexes = range(STANDBY + 1)
        monitor = AlertMonitor(cluster)

        def list_alerts() -> set[str]:
            names = ALERT_NAMES | {"QledgerHalted", "QledgerStalled", "QledgerThinQuorumMargin"}
            return {name for name in names if STANDBY in monitor.list_alerted_nodes(name)}

        assert poll_until(list_alerts, 5) == set()
        cluster.kill_processes("signer")
        assert poll_until(lambda: list_alerts() >= ALERT_NAMES, 60), list_alerts()
