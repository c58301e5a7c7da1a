"""`audit` must find the kept branch of a store although the listed nodes have pruned its older heights."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import abandon_blocks_after_backups, take_backups


@pytest.mark.bug(965)
@pytest.mark.extended("takes about two minutes")
def test_pruning_nodes_select_the_audited_branch():
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes(build_archive_settings(cluster.directory / "store", None), 0)
        cluster.configure_nodes({"storage.retain_heights": 192}, 2, 3)
        cluster.start_network()
        cluster.wait_for_height(900, 0)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        cluster.wait_for_height(1400, 0)
        abandon_blocks_after_backups(cluster)
        cluster.wait_for_height(1050, 0)
        cluster.run_command("audit store --wait=0", nodes=(2, 3))
