"""After a restore of all validators, an observer that still runs on the abandoned branch must not halt the chain."""

import shutil
import time

import pytest

from cluster import Cluster
from cluster_operations import add_observer
from polling import poll_until, wait_for_value
from regression import check_regression

OBSERVER = 4


@pytest.mark.parametrize("is_started_later", [False, True])
def test_bug_1147_restored_validators_finalize_beside_an_observer(is_started_later: bool) -> None:
    with Cluster(interval_ms=100) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        cluster.wait_for_height(5, OBSERVER)
        cluster.stop_processes(*cluster.indexes)
        for index in cluster.indexes:
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_network()
        cluster.wait_for_blocks(OBSERVER, 150 if is_started_later else 20)
        fork_height = cluster.get_height() + 30
        cluster.stop_processes(*cluster.indexes)
        if is_started_later:
            cluster.stop_processes(OBSERVER)
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_data_directory(index))
            shutil.copytree(cluster.directory / f"backup-{index}", cluster.get_data_directory(index))
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height})
        cluster.start_nodes(*cluster.indexes)
        if is_started_later:
            cluster.wait_until_voting(*cluster.indexes)
            cluster.wait_for_blocks(0, 5)
            cluster.start_nodes(OBSERVER)
            wait_for_value(lambda: cluster.get_height(OBSERVER))
            time.sleep(3)
        start_height = wait_for_value(lambda: min(map(cluster.get_height, cluster.indexes)))
        has_progress = poll_until(lambda: cluster.get_height() > start_height + 10, 30)
        with check_regression():
            assert has_progress, cluster.get_status(0, "problem")
