"""Without `archive = true`, a joiner must backfill only the last day, also if it has the genesis checkpoint."""

import shutil
import time

import pytest

from cluster import Cluster
from cluster_operations import start_network_in_the_past
from regression import check_regression


@pytest.mark.bug(321)
def test_joiner_backfills_only_the_last_day():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 8})
        start_network_in_the_past(cluster)
        cluster.wait_for_height(640, 0)
        cluster.stop_processes(*cluster.indexes)
        cluster.start_network()
        cluster.wait_for_blocks(0, 160)
        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(3)
        cluster.wait_for_blocks(3, 1)
        time.sleep(15)
        # A block catch-up during the download may store the first heights, and one backfill pass may overshoot by 256.
        stored_count = sum(bool(cluster.get_json(3, f"/v1/blocks/{height}")) for height in range(200, 300))
        # A joiner that caught up only by blocks needs all of them.
        has_synced_state = "installed the synced state" in cluster.read_log(3)
        with check_regression():
            assert stored_count == 0 or not has_synced_state
