"""A node uploads the unreleased blocks that an outdated copy of its store lacks (AR20)."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restore import pay_and_get_height, wait_for_upload

NODE = 3


@pytest.mark.bug(3381)
def test_store_has_every_block_up_to_the_uploaded_height() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store, copy = cluster.directory / "store", cluster.directory / "copy"
        cluster.configure_nodes(build_archive_settings(store, local_seconds=None), NODE)
        cluster.start_network()
        wait_for_upload(cluster, 128, NODE)
        cluster.stop_processes(NODE)
        shutil.copytree(store, copy)
        cluster.start_nodes(NODE)
        wait_for_upload(cluster, pay_and_get_height(cluster) + 128, NODE)
        cluster.stop_processes(NODE)

        cluster.configure_nodes({"archive_store.directory": copy}, NODE)
        height = cluster.get_height(0) + 128
        cluster.start_nodes(NODE)
        wait_for_upload(cluster, height, NODE)
        assert "archive_store is outdated" in cluster.read_log(NODE)
        cluster.run_command(f"audit --to-height={height}", copy)
