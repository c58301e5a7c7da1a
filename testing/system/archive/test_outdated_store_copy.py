"""A node must refuse an outdated copy of its store, or upload the blocks that the copy lacks (AR20)."""

import shutil

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restore import pay_and_get_height, wait_for_upload
from polling import poll_until
from regression import check_regression, mark_known_bug

NODE = 3


@mark_known_bug(3381)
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
        check = cluster.try_command(f"node check --config=nodes/{NODE}/node.toml")
        cluster.start_nodes(NODE)
        height = cluster.get_height(0) + 256
        is_accepted = poll_until(lambda: cluster.get_metric(NODE, "archive_uploaded_height") >= height, 60)
        error_count = cluster.get_metric(NODE, "archive_errors_total")
        audit = cluster.try_command(f"audit --to-height={height}", copy)
        print(f"{is_accepted=}, {error_count=}, problem={cluster.get_status(NODE, 'problem')}")
        with check_regression():
            is_refused = not is_accepted and "is not the store" in check.stdout + check.stderr
            assert is_refused or audit.returncode == 0, f"uploaded height {height}, {error_count=}: {audit.stderr}"
