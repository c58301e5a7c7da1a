"""A state sync must not move a node to the other branch of a fork whose heights the peers have pruned."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings, rejoin_until_progress
from polling import poll_until
from regression import check_regression, mark_known_bug

RESTORED_INDEXES = range(3)


@pytest.mark.parametrize("has_store", [True, False])
def test_bug_942_node_installs_no_state_of_another_branch(has_store):
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        if has_store:
            cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=1))
        else:
            cluster.configure_nodes({"storage.retain_heights": 64})
        cluster.start_network()
        cluster.wait_for_blocks(3, 5)
        cluster.stop_processes(*cluster.indexes)
        for index in RESTORED_INDEXES:
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_network()
        cluster.wait_for_pruning(450, 3)
        first_height = cluster.get_height(3)
        cluster.stop_processes(*cluster.indexes)
        for index in RESTORED_INDEXES:
            shutil.rmtree(cluster.get_data_directory(index))
            shutil.copytree(cluster.directory / f"backup-{index}", cluster.get_data_directory(index))
        cluster.start_nodes(*RESTORED_INDEXES)
        rejoin_until_progress(cluster, RESTORED_INDEXES)
        cluster.wait_for_blocks(0, 10)
        cluster.start_nodes(3)

        def has_installed_state() -> bool:
            return any("installed the synced state" in cluster.read_log(index) for index in RESTORED_INDEXES)

        def has_reported_fork(index: int) -> bool:
            return "the chain has forked" in cluster.read_log(index)

        assert poll_until(lambda: has_installed_state() or all(map(has_reported_fork, RESTORED_INDEXES)), 60)
        assert not has_installed_state()

        # The runbook's procedure keeps the second branch.
        cluster.kill_processes(*cluster.indexes)
        cluster.configure_nodes({"replica.resolved_fork_height": first_height + 10})
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(*cluster.indexes)
        cluster.wait_for_blocks(3, 10)


@pytest.mark.extended("takes a minute")
@mark_known_bug(942)
def test_bug_942_node_on_the_older_and_shorter_branch_installs_no_state_of_the_other():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64})
        cluster.start_network()
        cluster.wait_for_blocks(3, 5)
        cluster.stop_processes(*cluster.indexes)
        for index in RESTORED_INDEXES:
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_network()
        cluster.wait_for_blocks(3, 20)
        first_height = cluster.get_height(3)
        cluster.stop_processes(*cluster.indexes)
        for index in RESTORED_INDEXES:
            shutil.rmtree(cluster.get_data_directory(index))
            shutil.copytree(cluster.directory / f"backup-{index}", cluster.get_data_directory(index))
        cluster.start_nodes(*RESTORED_INDEXES)
        rejoin_until_progress(cluster, RESTORED_INDEXES)
        for index in RESTORED_INDEXES:
            cluster.wait_for_pruning(first_height + 400, index)
        cluster.start_nodes(3)
        outcomes = ("installed the synced state", "the chain has forked")
        assert poll_until(lambda: any(outcome in cluster.read_log(3) for outcome in outcomes), 60)
        with check_regression():
            assert outcomes[0] not in cluster.read_log(3)
