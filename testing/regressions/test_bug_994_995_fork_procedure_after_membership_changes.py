"""Below `resolved_fork_height`, each peer's own transitions decide whether it is a validator (F7)."""

import shutil

from cluster import Cluster
from cluster_operations import add_observer, rotate_validator_key
from polling import poll_until, wait_for_value

OBSERVER = 4


def test_bug_994_lagging_validators_sync_from_a_rotated_holder_of_the_kept_branch():
    """Emptied validators need `trusted_header` for that (F8), as in the tests of bug 1030."""
    with Cluster(interval_ms=50) as cluster:
        cluster.start_network()
        cluster.wait_for_height(2, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        for index in range(3):
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_network()
        rotate_validator_key(cluster, 3)
        kept_height = cluster.get_height(3)
        expected_block = cluster.wait_for_json(3, f"/v1/blocks/{kept_height}")
        cluster.stop_processes(3, 0, 1, 2)
        cluster.configure_nodes({"replica.resolved_fork_height": kept_height + 1000})
        for index in range(3):
            shutil.rmtree(cluster.get_data_directory(index))
            shutil.copytree(cluster.directory / f"backup-{index}", cluster.get_data_directory(index))
        cluster.start_nodes(*cluster.indexes)
        assert poll_until(lambda: cluster.get_height(0) >= kept_height, 60)
        cluster.wait_for_blocks(0, 3)
        assert cluster.wait_for_json(0, f"/v1/blocks/{kept_height}") == expected_block


def test_bug_995_observers_abandoned_transition_refutes_no_state_of_the_kept_branch():
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.configure_nodes({"storage.checkpoint_interval": 4}, *range(5))
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        cluster.record_change("membership propose stake 3 71000")
        cluster.wait_for_height(cluster.get_height(0) + 70, OBSERVER)
        cluster.stop_processes(OBSERVER)
        fork_height = cluster.get_height(0) + 10
        cluster.stop_processes(*cluster.indexes)

        # The kept branch starts at the genesis, and has no membership change.
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height}, OBSERVER)
        cluster.configure_nodes({"storage.retain_heights": 64})
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_network()
        # With resolved_fork_height, validators do not sign at the genesis (F8).
        cluster.wait_for_height(2, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height})
        cluster.start_network()
        cluster.wait_for_pruning(1, 1, 2, 3)
        cluster.wait_for_height(fork_height, 1)
        cluster.start_nodes(OBSERVER)
        wait_for_value(lambda: cluster.get_height(OBSERVER))
        cluster.stop_processes(0)
        shutil.rmtree(cluster.get_data_directory(0))
        expected_height = cluster.get_height(1) + 5
        cluster.start_nodes(0)
        assert poll_until(lambda: cluster.get_height(0) >= expected_height, 60)


def test_bug_994_emptied_validator_follows_a_growing_branch_of_rotated_keys():
    with Cluster(interval_ms=50) as cluster:
        cluster.start_network()
        # The remaining genesis keys are no supermajority, so only new blocks identify the kept branch.
        rotate_validator_key(cluster, 0)
        cluster.stop_processes(*cluster.indexes)
        cluster.configure_nodes({"replica.resolved_fork_height": 50_000})
        cluster.start_network()
        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(3)
        assert poll_until(lambda: cluster.is_voting(3), 60)
