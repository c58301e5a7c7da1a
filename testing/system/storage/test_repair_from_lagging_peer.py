"""Validators without checkpoints must recover from an intact peer that is more than 16 blocks lower (Y11)."""

import shutil

import pytest

from cluster import Cluster
from polling import poll_until
from regression import check_regression


@pytest.mark.bug(1021)
@pytest.mark.extended("its cases take about a minute")
@pytest.mark.parametrize("has_trusted_header", [False, True])
def test_finality_resumes(has_trusted_header):
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 8, "storage.retain_heights": 128})
        cluster.start_network()
        header = cluster.run_command("header").split()[0]
        cluster.stop_processes(*cluster.indexes)
        cluster.configure_nodes({"trusted_header": header if has_trusted_header else None})
        cluster.start_network()
        cluster.wait_for_pruning(1, *cluster.indexes)
        cluster.stop_processes(3)
        cluster.wait_for_blocks(0, 20)
        final_height = cluster.get_height(0)
        cluster.kill_processes(0, 1, 2)
        for index in range(3):
            shutil.rmtree(cluster.get_data_directory(index) / "checkpoints")
        cluster.start_nodes(*cluster.indexes)
        with check_regression():
            assert poll_until(lambda: min(map(cluster.get_height, cluster.indexes)) > final_height + 5, 20)
