"""A node without its index starts despite a bad sector near the end of a sealed block segment (D5)."""

import shutil

import pytest

from cluster import Cluster
from cluster_restore import pay_and_get_height
from polling import wait_for_value
from process_faults import build_bad_sector_environment
from regression import check_regression, mark_known_bug


@mark_known_bug(3654)
@pytest.mark.extended("shows an open bug")
def test_node_without_index_starts() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.start_network()
        cluster.wait_for_height(70, 3)
        pay_and_get_height(cluster)
        cluster.wait_for_height(300, 3)
        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3) / "index")
        path = cluster.get_data_directory(3) / "blocks/000000000065.log"
        offset = path.stat().st_size - 1500
        cluster.start_nodes(3, environment=build_bad_sector_environment(cluster.directory, path, offset))
        wait_for_value(lambda: cluster.processes[3].poll() is not None or cluster.is_voting(3))
        with check_regression():
            assert cluster.processes[3].poll() is None, cluster.read_log(3)[-400:]
