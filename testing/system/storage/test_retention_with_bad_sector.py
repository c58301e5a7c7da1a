"""A bad sector in a block segment that is due for deletion must not stop retention, indexing or payments."""

import os

import pytest

from cluster import Cluster
from process_faults import SECTOR_BYTES, build_bad_sector_environment
from regression import check_regression

RETAINED_HEIGHTS = 256


@pytest.mark.bug(318)
def test_bad_sector_stops_neither_retention_nor_indexing():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.start_network()
        cluster.wait_for_height(200, 3)
        cluster.stop_processes(3)
        cluster.configure_nodes({"storage.retain_heights": RETAINED_HEIGHTS}, 3)
        path = cluster.get_data_directory(3) / "blocks/000000000001.log"
        cluster.start_nodes(3, environment=build_bad_sector_environment(cluster.directory, path, 2 * SECTOR_BYTES))
        cluster.wait_for_height(800, 3)
        result = cluster.try_command("transfer --from=1 --to=2 --amount=5 --timeout=5", nodes=[3])
        with check_regression():
            assert cluster.wait_for_answer(3, f"/v1/accounts/1/payments/{'01' * 16}").status == 200
            assert result.returncode == 0
            assert len(os.listdir(path.parent)) <= RETAINED_HEIGHTS // 64 + 4
