"""Once a double proposal is recorded, `QledgerEquivocation` must fire for every node, not only for its witness."""

import time

import pytest

from alert_monitor import AlertMonitor
from cluster import Cluster
from cluster_operations import cause_double_proposal
from regression import check_regression


@pytest.mark.bug(810)
@pytest.mark.extended("can take over two minutes")
def test_equivocation_alert_fires_for_every_node():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        monitor = AlertMonitor(cluster)
        cause_double_proposal(cluster)
        time.sleep(10)
        alerted_nodes = monitor.list_alerted_nodes("QledgerEquivocation")
        with check_regression():
            assert alerted_nodes == set(cluster.indexes)
