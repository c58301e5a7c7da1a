"""While the archive store is unmounted, a cut-off at a height whose block is on the node's disk must succeed."""

import pytest

from cluster import Cluster
from cluster_clients import format_current_time
from cluster_operations import build_archive_settings
from regression import check_regression

TRANSFER = "transfer --from=1 --to=2 --amount=5"


@pytest.mark.bug(324)
def test_recent_cutoff_needs_no_archive_store():
    with Cluster(interval_ms=50) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes(build_archive_settings(store, local_seconds=15) | {"storage.checkpoint_interval": 4})
        cluster.start_network()
        for _ in range(4):
            cluster.run_command(TRANSFER)
        cluster.wait_for_pruning(576, *cluster.indexes)
        store.rename(cluster.directory / "unmounted")
        cluster.run_command(TRANSFER)
        block, cutoff_time = cluster.wait_for_json(0, "/v1/blocks/latest"), format_current_time()
        cluster.run_command(TRANSFER)
        cluster.wait_for_height(cluster.get_height() + 20, *cluster.indexes)
        height = block["height"]
        paths = [
            f"/v1/blocks/{height}",
            f"/v1/height?time_ms={block['time_ms']}",
            f"/v1/accounts/1/balance?height={height}",
        ]
        with check_regression():
            for path in paths:
                assert [cluster.wait_for_answer(index, path).status for index in cluster.indexes] == [200] * 4, path
            assert cluster.try_command(f"cutoff supply --at={cutoff_time}").returncode == 0
            assert cluster.try_command(f"cutoff balance 1 --at={height}").returncode == 0
