"""After a restore of all validators with their archive store, a validator that was down must catch up."""

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import abandon_blocks_after_backups, take_backups
from polling import poll_until, wait_for_value
from regression import check_regression


@pytest.mark.bug(999)
@pytest.mark.extended("can take over two minutes")
def test_validator_catches_up_after_an_outage_within_the_abandoned_heights():
    with Cluster(interval_ms=50) as cluster:
        store_settings = build_archive_settings(cluster.directory / "store", local_seconds=1)
        cluster.configure_nodes({"storage.checkpoint_interval": 4, **store_settings})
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
        cluster.start_nodes(3)
        has_ended = poll_until(lambda: cluster.is_voting(3) or cluster.processes[3].poll() is not None, 60)
        with check_regression():
            assert has_ended and cluster.processes[3].poll() is None, cluster.read_log(3).splitlines()[-1]
