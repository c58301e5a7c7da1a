"""A store has early blocks, a gap, and the checkpoints of a node that rejoined with `trusted_header`."""

import pytest

from cluster import Cluster
from cluster_operations import add_observer, build_archive_settings
from cluster_restore import erase_disks, pay_and_get_height, wait_for_upload
from regression import check_regression, mark_known_bug

OBSERVER = 4


@pytest.mark.bug(3660)
@mark_known_bug(3660)
@pytest.mark.extended("waits for pruning and for two uploads")
def test_restore_crosses_a_gap_below_the_trusted_header() -> None:
    with Cluster(account_count=100, interval_ms=50) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.configure_nodes({"storage.checkpoint_interval": 2}, *cluster.indexes, OBSERVER)
        cluster.configure_nodes({"storage.retain_heights": 192})
        store_settings = build_archive_settings(cluster.directory / "store", local_seconds=None)
        cluster.configure_nodes(store_settings | {"storage.retain_heights": None}, OBSERVER)
        cluster.start_network()
        cluster.start_nodes(OBSERVER)
        wait_for_upload(cluster, 64, OBSERVER)
        erase_disks(cluster, OBSERVER)
        cluster.wait_for_pruning(cluster.get_height() + 70, *cluster.indexes)
        header = cluster.run_command("header")
        cluster.wait_for_blocks(0, 40)
        settings = {
            "trusted_header": header,
            "archive_store.first_required_height": cluster.get_height(),
            "archive_store.checkpoint_interval_seconds": 0,
        }
        cluster.configure_nodes(settings, OBSERVER)
        cluster.start_nodes(OBSERVER)
        wait_for_upload(cluster, pay_and_get_height(cluster) + 130, OBSERVER)
        erase_disks(cluster, *cluster.indexes, OBSERVER)
        result = cluster.try_command(f"node restore --config=nodes/{OBSERVER}/node.toml")
    with check_regression():
        assert result.returncode == 0, result.stderr
