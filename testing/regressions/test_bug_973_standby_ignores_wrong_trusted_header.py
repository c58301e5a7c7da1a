"""A standby must not vote if its peers store another block at the height of its `trusted_header`."""

import pytest

from cluster import Cluster
from cluster_operations import configure_remote_signer
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug

PRIMARY, STANDBY = 0, 4
TRUSTED_HEIGHT = 8
WRONG_HEADER = f"{TRUSTED_HEIGHT}:{'ab' * 32}"


def run_failover(cluster: Cluster, is_header_wrong: bool) -> bool:
    """Return whether the standby votes after the failover. No node prunes `TRUSTED_HEIGHT`."""
    cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
    cluster.configure_nodes({"storage.checkpoint_interval": 4})
    cluster.start_network()
    cluster.wait_for_height(TRUSTED_HEIGHT + 2, 1)
    header = WRONG_HEADER if is_header_wrong else cluster.run_command(f"header {TRUSTED_HEIGHT}")
    # Without `genesis_checkpoint_path`, the standby syncs a state above `TRUSTED_HEIGHT`.
    cluster.configure_nodes({"trusted_header": header, "genesis_checkpoint_path": None}, STANDBY)
    cluster.start_nodes(STANDBY)
    cluster.wait_for_blocks(1, 100)
    cluster.kill_processes(PRIMARY)
    wait_for_value(lambda: "connected to the signer" in cluster.read_log(STANDBY))
    poll_until(lambda: cluster.is_voting(STANDBY) or cluster.processes[STANDBY].poll() is not None, 20)
    return cluster.is_voting(STANDBY)


def test_bug_973_standby_with_a_wrong_trusted_header_does_not_vote():
    with Cluster(interval_ms=50) as cluster:
        is_voting = run_failover(cluster, is_header_wrong=True)
        assert not is_voting, f"the standby votes with trusted_header {WRONG_HEADER}"


@pytest.mark.extended("waits for pruning")
@mark_known_bug(973)
def test_bug_973_standby_with_a_wrong_trusted_header_of_a_pruned_height_does_not_vote():
    with Cluster(interval_ms=50) as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64})
        cluster.start_network()
        cluster.configure_nodes({"trusted_header": WRONG_HEADER, "genesis_checkpoint_path": None}, STANDBY)
        cluster.start_nodes(STANDBY)
        cluster.wait_for_pruning(TRUSTED_HEIGHT, *cluster.indexes)
        cluster.kill_processes(PRIMARY)
        wait_for_value(lambda: "connected to the signer" in cluster.read_log(STANDBY))
        with check_regression():
            assert not poll_until(lambda: cluster.is_voting(STANDBY), 30)
