"""An archiving node must fetch a gap of its store from a connected holder, also after a disk replacement (AR3)."""

import pytest

from cluster import Cluster
from cluster_operations import add_observer, build_archive_settings
from cluster_restore import erase_disks, pay_and_get_height, wait_for_upload
from polling import wait_for_value

NODE, HOLDER, PRUNING_NODES = 3, 4, (0, 1, 2)


@pytest.mark.extended("waits three times for pruning")
@pytest.mark.bug(3382)
def test_gap_is_filled_when_its_holder_returns() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"storage.retain_heights": 128}, *PRUNING_NODES)
        cluster.configure_nodes(build_archive_settings(store, local_seconds=1), NODE)
        add_observer(cluster, HOLDER)
        cluster.configure_nodes({"archive": True}, HOLDER)
        cluster.start_network()
        cluster.start_nodes(HOLDER)
        cluster.start_load("--rate=100 --seconds=900 --threads=1")
        cluster.wait_for_pruning(64, NODE)
        cluster.stop_processes(NODE)
        cluster.wait_for_blocks(0, 10)
        height = pay_and_get_height(cluster)
        cluster.wait_for_pruning(height, *PRUNING_NODES)
        cluster.stop_processes(HOLDER)
        holder_height = cluster.get_height(0)
        cluster.start_nodes(NODE)
        wait_for_upload(cluster, holder_height + 64, NODE)
        cluster.wait_for_pruning(holder_height + 64, *PRUNING_NODES)
        erase_disks(cluster, NODE)
        cluster.start_nodes(NODE, HOLDER)

        def has_block(index: int, height: int) -> bool:
            return cluster.send_request(index, f"/v1/blocks/{height}/transactions?min_height=1").status == 200

        wait_for_value(lambda: has_block(HOLDER, height) and has_block(NODE, holder_height + 32))
        wait_for_value(lambda: has_block(NODE, height))
        cluster.wait_for_pruning(holder_height + 64, NODE)
