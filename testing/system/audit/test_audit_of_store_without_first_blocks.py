"""`audit` must find the kept branch of a store that lacks the first half of the chain."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import abandon_blocks_after_backups, take_backups
from polling import wait_for_value


@pytest.mark.bug(997)
@pytest.mark.extended("takes about two minutes")
def test_listed_nodes_select_the_branch_of_a_store_that_starts_late():
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        archive_settings = build_archive_settings(cluster.directory / "store", None)
        cluster.configure_nodes(archive_settings | {"archive_store.checkpoint_interval_seconds": 1}, 0)
        cluster.start_network()
        cluster.wait_for_height(1200, 0)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        cluster.wait_for_height(1600, 0)
        abandon_blocks_after_backups(cluster)
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= 1280)
        cluster.stop_processes(0)
        shutil.copytree(cluster.directory / "store", cluster.directory / "audited")
        for path in cluster.directory.glob("audited/*/v1/blocks/*/*"):
            if int(path.name) < 897:
                shutil.rmtree(path)
        cluster.start_nodes(0)
        cluster.wait_for_blocks(2, 3)
        cluster.run_command("audit audited --wait=0 --from-height=1160", nodes=(2, 3))
