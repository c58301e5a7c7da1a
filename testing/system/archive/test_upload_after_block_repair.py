"""A node with `archive = true` must continue archiving after it has fetched a damaged block again."""

import signal
import time

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import poll_until, wait_for_value
from process_faults import flip_bit
from regression import check_regression


@pytest.mark.bug(315)
def test_archiving_continues_after_a_repaired_block():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.start_network()
        cluster.wait_for_height(301, 3)
        cluster.stop_processes(3)
        flip_bit(cluster.get_data_directory(3) / "blocks/000000000001.log", 400)
        settings = build_archive_settings(cluster.directory / "store", local_seconds=5)
        cluster.configure_nodes(settings | {"archive": True, "archive_store.volume_heights": 256}, 3)
        # The uploader finds the damage before the peers can repair it.
        cluster.signal_processes(signal.SIGSTOP, 0, 1, 2)
        cluster.start_nodes(3)
        time.sleep(8)
        cluster.signal_processes(signal.SIGCONT, 0, 1, 2)
        wait_for_value(lambda: cluster.get_metric(3, "damaged_records_total") > 0)
        cluster.wait_for_height(700, 3)
        with check_regression():
            assert poll_until(lambda: cluster.get_first_local_height(3) > 512, 40), cluster.get_metric(
                3, "archive_uploaded_height"
            )
