"""A node must keep uploading to its own subdirectory of a store that it can search but not list."""

import os

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import poll_until, wait_for_value
from regression import check_regression

NODE_USER_ID = 61001


@pytest.mark.bug(1167)
@pytest.mark.extended("runs a node as another user")
@pytest.mark.skipif(os.geteuid() != 0, reason="setpriv and lchown require root")
def test_upload_needs_no_read_access_to_the_store() -> None:
    with Cluster(interval_ms=50) as cluster:
        store = cluster.directory / "store"
        cluster.configure_nodes(build_archive_settings(store, local_seconds=None), 3)
        cluster.start_network()
        uploaded_height = wait_for_value(lambda: max(cluster.get_metric(3, "archive_uploaded_height"), 0))
        cluster.stop_processes(3)
        for path in [cluster.directory, *cluster.get_node_directory(3).rglob("*"), cluster.get_node_directory(3)]:
            os.lchown(path, NODE_USER_ID, NODE_USER_ID)
        for path in [*store.rglob("*"), *cluster.directory.glob("genesis*"), cluster.directory / "nodes"]:
            os.lchown(path, NODE_USER_ID, NODE_USER_ID)
        store.chmod(0o711)
        prefix = ["setpriv", f"--reuid={NODE_USER_ID}", f"--regid={NODE_USER_ID}", "--clear-groups"]
        cluster.start_process(3, *prefix, cluster.program, "node", "run", "--config=nodes/3/node.toml")
        cluster.wait_until_voting(3)
        cluster.wait_for_height(uploaded_height + 200, 3)
        with check_regression():
            assert poll_until(lambda: cluster.get_metric(3, "archive_uploaded_height") > uploaded_height + 64, 20)
