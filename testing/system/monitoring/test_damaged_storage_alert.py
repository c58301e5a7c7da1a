"""`QledgerDamagedStorage` must fire for damage that a node finds at its start."""

import pytest

from alert_monitor import AlertMonitor
from cluster import Cluster
from polling import poll_until, wait_for_value
from process_faults import flip_bit
from regression import check_regression


def has_alert_after_start(cluster, monitor):
    cluster.start_nodes(3)
    wait_for_value(lambda: "damaged" in cluster.read_log(3))
    return poll_until(lambda: 3 in monitor.list_alerted_nodes("QledgerDamagedStorage"), 15)


@pytest.mark.bug(811)
def test_alert_fires_without_an_earlier_sample():
    with Cluster(interval_ms=500) as cluster:
        cluster.start_network()
        cluster.stop_processes(3)
        flip_bit(cluster.get_data_directory(3) / "format", 5)
        has_alert = has_alert_after_start(cluster, AlertMonitor(cluster))
        with check_regression():
            assert has_alert


@pytest.mark.bug(811)
def test_alert_fires_for_a_damaged_signing_record():
    with Cluster(interval_ms=500) as cluster:
        cluster.start_network()
        monitor, path = AlertMonitor(cluster), cluster.get_data_directory(3) / "signing"
        cluster.stop_processes(3)
        for offset in range(20, path.stat().st_size, 64):
            flip_bit(path, offset)
        has_alert = has_alert_after_start(cluster, monitor)
        with check_regression():
            assert has_alert


@pytest.mark.bug(811)
def test_alert_fires_for_a_damaged_disputed_block():
    with Cluster(interval_ms=500) as cluster:
        cluster.start_network()
        cluster.stop_processes(3)
        (cluster.get_data_directory(3) / "disputed-block").write_bytes(bytes(8192))
        assert has_alert_after_start(cluster, AlertMonitor(cluster))
