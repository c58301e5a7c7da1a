"""An outage of the archive store must not make the node exit and ask for an empty `data_dir`."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import abandon_blocks_after_backups, take_backups
from polling import wait_for_value
from regression import check_regression


@pytest.mark.bug(1139)
@pytest.mark.extended("takes over a minute")
def test_validator_catches_up_without_its_archive_store() -> None:
    with Cluster(interval_ms=50) as cluster:
        store, link = cluster.directory / "store", cluster.directory / "store-of-node-3"
        cluster.configure_nodes({"storage.checkpoint_interval": 4, **build_archive_settings(store, local_seconds=1)})
        link.symlink_to(store)
        cluster.configure_nodes({"archive_store.directory": link}, 3)
        cluster.start_network()
        cluster.wait_for_blocks(3, 5)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *cluster.indexes)
        cluster.start_network()
        wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= 256)
        abandon_blocks_after_backups(cluster)
        cluster.wait_for_blocks(3, 20)
        stop_height = cluster.get_height(3)
        cluster.stop_processes(3)
        cluster.wait_for_pruning(stop_height + 400, 0, 1, 2)

        link.unlink()
        cluster.start_nodes(3)
        # Its blocks are of the current incarnation, so it needs no link from the store.
        wait_for_value(lambda: cluster.is_voting(3) or cluster.processes[3].poll() is not None)
        with check_regression():
            assert cluster.processes[3].poll() is None, cluster.read_log(3).splitlines()[-1]
