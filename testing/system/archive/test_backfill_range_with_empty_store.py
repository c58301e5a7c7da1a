"""Without `archive = true`, a joiner with an empty archive store must backfill only the last day."""

import shutil
import time

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings, start_network_in_the_past
from polling import wait_for_value
from regression import check_regression


@pytest.mark.bug(839)
def test_archived_first_blocks_start_no_backfill_of_the_whole_history():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 8})
        start_network_in_the_past(cluster)
        cluster.wait_for_height(640, 0)
        cluster.stop_processes(*cluster.indexes)
        cluster.start_network()
        cluster.wait_for_blocks(0, 160)
        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=None), 3)
        cluster.start_nodes(3)
        cluster.wait_for_blocks(3, 1)
        wait_for_value(lambda: cluster.get_metric(3, "archive_uploaded_height") >= 768)
        time.sleep(15)
        stored_count = sum(bool(cluster.get_json(3, f"/v1/blocks/{height}")) for height in range(200, 300))
        # A joiner that caught up only by blocks needs all of them.
        with check_regression():
            assert stored_count == 0 or "installed the synced state" not in cluster.read_log(3)
