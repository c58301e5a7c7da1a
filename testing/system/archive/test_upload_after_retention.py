"""A node that used `retain_heights` for a period must resume archiving once `[archive_store]` is set again."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import poll_until, wait_for_value
from regression import check_regression


@pytest.mark.bug(316)
def test_archiving_resumes_after_retention():
    with Cluster(interval_ms=50) as cluster:
        archiving = build_archive_settings(cluster.directory / "store", local_seconds=5) | {
            "storage.retain_heights": None
        }
        pruning = dict.fromkeys(archiving) | {"storage.retain_heights": 256}
        cluster.configure_nodes({"storage.checkpoint_interval": 4} | pruning)
        # With an unchanged volume_heights, the resumed uploader would first wait an hour for backfill.
        cluster.configure_nodes(archiving | {"archive_store.volume_heights": None}, 3)
        cluster.start_network()
        wait_for_value(lambda: cluster.get_metric(3, "archive_uploaded_height") >= 128)
        cluster.restart_node(3, pruning)
        cluster.wait_for_pruning(256, *cluster.indexes)
        cluster.restart_node(3, archiving)
        cluster.wait_until_voting(3)
        height = cluster.get_height(3)
        with check_regression():
            assert poll_until(lambda: cluster.get_metric(3, "archive_uploaded_height") >= height, 45)
