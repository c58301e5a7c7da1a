"""A state sync must not move a node to the other branch of a fork whose heights the peers have pruned."""

from contextlib import nullcontext

import pytest

from cluster import Cluster
from cluster_operations import build_archive_settings
from cluster_restart import apply_manifest, approve_manifest, propose_manifest, restore_backups, take_backups
from cluster_restore import hide_objects
from polling import poll_until

RESTORED_INDEXES = range(3)


@pytest.mark.parametrize("has_store", [True, False])
def test_node_installs_no_state_of_another_branch(has_store):
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        if has_store:
            cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=1))
        else:
            cluster.configure_nodes({"storage.retain_heights": 64})
        cluster.start_network()
        cluster.wait_for_blocks(3, 5)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *RESTORED_INDEXES)
        cluster.start_network()
        cluster.wait_for_pruning(450, 3)
        cluster.stop_processes(*cluster.indexes)
        restore_backups(cluster, *RESTORED_INDEXES, is_rollback=True)
        with hide_objects(cluster.directory / "store") if has_store else nullcontext():
            cluster.start_nodes(*RESTORED_INDEXES)
            cluster.wait_until_voting(*RESTORED_INDEXES)
        cluster.wait_for_blocks(0, 10)
        cluster.start_nodes(3)

        def has_installed_state() -> bool:
            return any("installed the synced state" in cluster.read_log(index) for index in RESTORED_INDEXES)

        def has_reported_fork(index: int) -> bool:
            return "the chain has forked" in cluster.read_log(index)

        assert poll_until(lambda: has_installed_state() or all(map(has_reported_fork, RESTORED_INDEXES)), 60)
        assert not has_installed_state()

        # The nodes of the second branch have exited, so the manifest keeps the first one.
        cluster.kill_processes(*RESTORED_INDEXES)
        cluster.stop_processes(3)
        cluster.start_nodes(3)
        sources = [f"--source=nodes/{index}/data" for index in RESTORED_INDEXES]
        path = propose_manifest(cluster, *sources, discards_heads=True)
        approve_manifest(cluster, path)
        assert [apply_manifest(cluster, path, index).returncode for index in cluster.indexes] == [0] * 4
        cluster.start_nodes(*RESTORED_INDEXES)
        cluster.wait_for_blocks(3, 10)


@pytest.mark.extended("takes a minute")
def test_node_on_the_older_and_shorter_branch_installs_no_state_of_the_other():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64})
        cluster.start_network()
        cluster.wait_for_blocks(3, 5)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *RESTORED_INDEXES)
        cluster.start_network()
        cluster.wait_for_blocks(3, 20)
        first_height = cluster.get_height(3)
        cluster.stop_processes(*cluster.indexes)
        restore_backups(cluster, *RESTORED_INDEXES, is_rollback=True)
        cluster.start_nodes(*RESTORED_INDEXES)
        cluster.wait_until_voting(*RESTORED_INDEXES)
        for index in RESTORED_INDEXES:
            cluster.wait_for_pruning(first_height + 400, index)
        cluster.start_nodes(3)
        outcomes = ("installed the synced state", "the chain has forked")
        assert poll_until(lambda: any(outcome in cluster.read_log(3) for outcome in outcomes), 60)
        assert outcomes[0] not in cluster.read_log(3)
