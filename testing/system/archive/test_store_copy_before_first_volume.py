"""A node that has pruned nothing fills a copy of its store from before the first volume was complete."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restore import wait_for_upload
from polling import poll_until
from regression import check_regression, mark_known_bug


@mark_known_bug(3653)
@pytest.mark.extended("takes about a minute")
def test_uploads_resume_to_a_copy_without_a_volume() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        store, copy = cluster.directory / "store", cluster.directory / "copy"
        cluster.configure_nodes(build_archive_settings(store, None) | {"archive_store.volume_heights": 128}, 3)
        cluster.start_network()
        wait_for_upload(cluster, 64, 3)
        shutil.copytree(store, copy, ignore=shutil.ignore_patterns("*#*"))
        wait_for_upload(cluster, 320, 3)
        cluster.restart_node(3, {"archive_store.directory": copy})
        height = cluster.get_height(0) + 64
        with check_regression():
            assert poll_until(lambda: cluster.get_metric(3, "archive_uploaded_height") >= height, 40)
