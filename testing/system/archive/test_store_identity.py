"""A node archives only into the store that it wrote before (AR20)."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restore import hide_objects
from polling import wait_for_value
from regression import check_regression, mark_known_bug

NODE = 3


def start_pruning_node(cluster: Cluster) -> None:
    cluster.configure_nodes({"storage.checkpoint_interval": 4})
    cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=1), NODE)
    cluster.start_network()
    cluster.wait_for_pruning(64, NODE)
    cluster.stop_processes(NODE)


@pytest.mark.bug(3083)
def test_node_and_its_check_refuse_an_empty_mount_point() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store, expected_message = cluster.directory / "store", "is not the store that this node wrote"
        start_pruning_node(cluster)
        with hide_objects(store):
            assert expected_message in cluster.run_command(f"node check --config=nodes/{NODE}/node.toml")
            cluster.start_nodes(NODE)
            wait_for_value(lambda: expected_message in cluster.read_log(NODE))
            wait_for_value(lambda: cluster.get_metric(NODE, "archive_errors_total") > 0)
            cluster.stop_processes(NODE)
            assert not list(store.iterdir())
        cluster.start_nodes(NODE)
        cluster.wait_for_pruning(cluster.get_height(0), NODE)


@mark_known_bug(3220, is_strict=True)
def test_first_start_below_a_mount_that_fstab_does_not_list() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        start_pruning_node(cluster)
        # As the mount would, this hides all that the node has uploaded.
        with hide_objects(cluster.directory / "store"):
            cluster.start_nodes(NODE)
            cluster.wait_for_height(64, NODE)
            with check_regression():
                assert cluster.send_request(NODE, "/v1/blocks/1/receipts?min_height=1").status == 200
