"""Finality must resume without a second start when each node has different damaged blocks above its checkpoint."""

import pytest

from cluster import Cluster
from cluster_operations import rotate_validator_key
from polling import poll_until
from process_faults import flip_bit
from regression import check_regression


@pytest.mark.bug(931)
@pytest.mark.parametrize("has_rotation", [False, True])
def test_nodes_repair_each_other(has_rotation):
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 1000})
        cluster.start_network()
        cluster.wait_for_height(130, *cluster.indexes)
        if has_rotation:
            rotate_validator_key(cluster, 0)
        cluster.wait_for_height(cluster.get_height() + 20, *cluster.indexes)
        final_height = cluster.get_height()
        cluster.kill_processes(*cluster.indexes)
        for index in cluster.indexes:
            path = cluster.get_data_directory(index) / "blocks/000000000065.log"
            # 2 KiB include a block's record, and not only its manifest.
            for offset in range(0, 2048, 128):
                flip_bit(path, path.stat().st_size * (index + 1) // 6 + offset)
        if has_rotation:
            # Node 1 then cannot supply the blocks that node 0 lacks.
            (cluster.get_data_directory(1) / "blocks/000000000065.log").unlink()
            cluster.start_nodes(0, 1)
            has_problem = poll_until(lambda: "lacks blocks below" in str(cluster.get_status(0, "problem")), 60)
            cluster.start_nodes(2, 3)
        else:
            cluster.start_nodes(*cluster.indexes)
        assert poll_until(lambda: min(map(cluster.get_height, cluster.indexes)) > final_height + 20, 60)
        assert not has_rotation or has_problem


@pytest.mark.bug(931)
@pytest.mark.extended("takes over a minute")
@pytest.mark.parametrize(
    ("trusted_height", "height_step"),
    [(140, 0), (140, 1), (100, 0)],
)
def test_nodes_with_trusted_headers_repair_each_other(trusted_height, height_step):
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 10_000})
        cluster.start_network()
        cluster.wait_for_height(150, *cluster.indexes)
        for index in cluster.indexes:
            header = cluster.run_command(f"header {trusted_height + index * height_step}")
            cluster.configure_nodes({"trusted_header": header}, index)
        final_height = cluster.get_height()
        cluster.kill_processes(*cluster.indexes)
        for index, first_height in enumerate([1, 1, 65, 65]):
            (cluster.get_data_directory(index) / f"blocks/{first_height:012}.log").unlink()
        cluster.start_nodes(*cluster.indexes)
        with check_regression():
            assert poll_until(lambda: min(map(cluster.get_height, cluster.indexes)) > final_height + 20, 60)
