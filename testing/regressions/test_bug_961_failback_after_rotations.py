"""A former primary that waits as a standby must be able to take the signer back after key rotations."""

from cluster import Cluster
from cluster_operations import configure_remote_signer, rotate_validator_key
from polling import poll_until
from regression import check_regression, mark_known_bug

PRIMARY, STANDBY = 0, 4


@mark_known_bug(961)
def test_bug_961_former_primary_takes_over_after_rotations_and_pruning():
    with Cluster(interval_ms=50) as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64})
        cluster.start_network()
        cluster.start_nodes(STANDBY)
        cluster.wait_for_blocks(PRIMARY, 10)
        cluster.stop_processes(PRIMARY)
        cluster.wait_until_voting(STANDBY)
        cluster.start_nodes(PRIMARY)
        for index in (1, 2, 3):
            rotate_validator_key(cluster, index)
        cluster.wait_for_pruning(cluster.get_height(1), 1, 2, 3)
        cluster.kill_processes(STANDBY)
        process = cluster.processes[PRIMARY]
        poll_until(lambda: process.poll() is not None or cluster.get_status(PRIMARY, "is_voting"), 60)
        with check_regression():
            assert cluster.get_status(PRIMARY, "is_voting")
