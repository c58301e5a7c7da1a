"""After a disk replacement, a node must serve the heights that its archive store has below a gap (O59, O63)."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings, rotate_validator_key
from polling import poll_until, wait_for_value

NODE = 3


@pytest.mark.extended("takes about two minutes")
@pytest.mark.parametrize(
    ("rotated_indexes", "volume_heights", "uploaded_height"),
    [
        pytest.param([0], 64, 256, id="key-rotation"),
        pytest.param([], 256, 448, id="unfinished-volume"),
        pytest.param([0, 1, 2, NODE], 64, 256, id="rotation-of-all-keys"),
    ],
)
def test_node_with_a_replaced_disk_serves_its_archive_below_a_gap(
    rotated_indexes: list[int], volume_heights: int, uploaded_height: int
) -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:

        def list_unserved_heights() -> list[int]:
            paths = {height: f"/v1/blocks/{height}?min_height=1" for height in range(1, uploaded_height + 1, 32)}
            return [height for height, path in paths.items() if cluster.send_request(NODE, path).status != 200]

        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        for index in cluster.indexes:
            cluster.configure_nodes(build_archive_settings(cluster.directory / f"store-{index}", 5), index)
        cluster.configure_nodes({"archive_store.volume_heights": volume_heights}, NODE)
        cluster.start_network()
        wait_for_value(lambda: cluster.get_metric(NODE, "archive_uploaded_height") >= uploaded_height)
        wait_for_value(lambda: not list_unserved_heights())
        cluster.kill_processes(NODE)
        cluster.wait_for_pruning(cluster.get_height(0) + 100, 0, 1, 2)
        if rotated_indexes:
            cluster.start_nodes(NODE)
            cluster.wait_until_voting(NODE)
            for index in rotated_indexes:
                rotate_validator_key(cluster, index)
            cluster.wait_for_blocks(NODE, 150)
            wait_for_value(lambda: not list_unserved_heights())
            cluster.kill_processes(NODE)
        shutil.rmtree(cluster.get_data_directory(NODE))
        cluster.start_nodes(NODE)
        cluster.wait_until_voting(NODE)
        assert poll_until(lambda: not list_unserved_heights(), 60), list_unserved_heights()
