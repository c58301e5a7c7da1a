"""The ledger must survive if each pruning node, while stopped, loses one file that its checkpoints share."""

import pytest

from cluster import Cluster
from polling import poll_until
from regression import check_regression


@pytest.mark.bug(309)
def test_ledger_survives_the_loss_of_one_checkpoint_file():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64})
        cluster.start_network()
        cluster.start_load("--rate=2000 --seconds=8 --unique --threads=1")
        cluster.wait_for_pruning(200, *cluster.indexes)
        height = cluster.get_height()
        cluster.stop_processes(*cluster.indexes)
        for index in cluster.indexes:
            paths = cluster.get_data_directory(index).glob("checkpoints/*.part")
            min(path for path in paths if path.stat().st_size > 20_000).unlink()
        cluster.start_nodes(*cluster.indexes)
        with check_regression():
            assert poll_until(lambda: cluster.get_height() > height + 20, 50), cluster.get_status(0, "problem")
