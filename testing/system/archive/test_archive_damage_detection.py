"""A node must report a damaged object of its archive after pruning, although no request needs it."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import poll_until, wait_for_value
from regression import check_regression


@pytest.mark.bug(707)
def test_damage_after_pruning_is_detected_without_a_read():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=3), 3)
        cluster.start_network()
        cluster.wait_for_pruning(128, 3)
        path = next(cluster.directory.glob("store/*/v1/blocks/000000/000000000001/*"))
        path.write_bytes(bytes(path.stat().st_size))
        is_reported = poll_until(lambda: path.name in cluster.read_log(3), 45)
        # A read shows that the node logs the name of an object whose damage it finds.
        cluster.wait_for_answer(3, "/v1/blocks/5")
        wait_for_value(lambda: path.name in cluster.read_log(3))
        with check_regression():
            assert is_reported
