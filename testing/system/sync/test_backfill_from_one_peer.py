"""Among 24 validators, an archive node with an empty disk must backfill from the only one that keeps the history."""

import shutil

import pytest

from cluster import Cluster
from polling import poll_until
from regression import check_regression

JOINER = 23


@pytest.mark.bug(320)
@pytest.mark.extended("runs 24 validators for over two minutes")
def test_backfill_from_one_peer_completes():
    with Cluster(validator_count=24, interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64})
        cluster.configure_nodes({"storage.retain_heights": None}, 0, JOINER)
        cluster.start_network()
        cluster.wait_for_height(601, 0)
        cluster.stop_processes(JOINER)
        shutil.rmtree(cluster.get_data_directory(JOINER))
        cluster.configure_nodes({"archive": True, "genesis_checkpoint_path": None}, JOINER)
        cluster.start_nodes(JOINER)
        cluster.wait_for_blocks(JOINER, 100)
        with check_regression():
            assert poll_until(lambda: cluster.get_metric(JOINER, "missing_blocks") == 0, 40), cluster.get_metric(
                JOINER, "missing_blocks"
            )
