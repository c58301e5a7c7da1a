"""An outage of the archive store must not make the node exit and ask for an empty `data_dir`."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from polling import poll_until, wait_for_value
from regression import check_regression


@pytest.mark.extended("takes over a minute")
def test_bug_1139_validator_waits_for_its_archive_store() -> None:
    with Cluster(interval_ms=50) as cluster:
        store, link = cluster.directory / "store", cluster.directory / "store-of-node-3"
        cluster.configure_nodes({"storage.checkpoint_interval": 4, **build_archive_settings(store, local_seconds=1)})
        link.symlink_to(store)
        cluster.configure_nodes({"archive_store.directory": link}, 3)
        cluster.start_network()
        cluster.wait_for_blocks(3, 5)
        cluster.stop_processes(*cluster.indexes)
        for index in cluster.indexes:
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_network()
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= 256)
        abandoned_height = cluster.get_height() + 10
        cluster.stop_processes(*cluster.indexes)
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_data_directory(index))
            shutil.copytree(cluster.directory / f"backup-{index}", cluster.get_data_directory(index))
        cluster.configure_nodes({"replica.resolved_fork_height": abandoned_height})
        cluster.start_network()
        cluster.wait_for_blocks(3, 20)
        stop_height = cluster.get_height(3)
        cluster.stop_processes(3)
        cluster.wait_for_pruning(stop_height + 400, 0, 1, 2)

        link.unlink()
        cluster.start_nodes(3)
        wait_for_value(lambda: "cannot read the archive store" in cluster.read_log(3))
        has_exited = poll_until(lambda: cluster.processes[3].poll() is not None, 30)
        with check_regression():
            assert not has_exited, cluster.read_log(3).splitlines()[-1]
        link.symlink_to(store)
        cluster.wait_until_voting(3)
