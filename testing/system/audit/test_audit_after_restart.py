"""After a restart, an audit of a store that holds both branches must pass the kept history."""

import pytest

from cluster import Cluster
from cluster_operations import build_fork
from cluster_restart import build_store_options, keep_branch
from polling import wait_for_value
from regression import check_regression


@pytest.mark.bug(809)
def test_store_audit_passes_the_kept_branch():
    with Cluster(interval_ms=50) as cluster:
        (cluster.directory / "store").mkdir()
        cluster.configure_nodes({"archive_store.directory": cluster.directory / "store"})
        build_fork(cluster, first_length=330, second_length=450, store=cluster.directory / "store")
        abandoned_height = cluster.get_height(3) + 10
        keep_branch(cluster, 0, *build_store_options(cluster, cluster.directory / "store"))
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= abandoned_height + 150)
        cluster.run_command("audit nodes/0/data")
        for options in ("", f"--trusted-header={cluster.run_command('header')}"):
            result = cluster.try_command(f"audit store --wait=1 {options}")
            with check_regression():
                assert result.returncode == 0, result.stderr


@pytest.mark.bug(809)
def test_store_audit_passes_a_kept_branch_that_is_the_shorter_one():
    with Cluster(interval_ms=50) as cluster:
        (cluster.directory / "store").mkdir()
        cluster.configure_nodes({"archive_store.directory": cluster.directory / "store"})
        build_fork(cluster, first_length=700, second_length=1, store=cluster.directory / "store")
        keep_branch(cluster, 0, *build_store_options(cluster, cluster.directory / "store"))
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= 192)
        result = cluster.try_command("audit store --wait=1 --to-height=180")
        with check_regression():
            assert result.returncode == 0, result.stderr
