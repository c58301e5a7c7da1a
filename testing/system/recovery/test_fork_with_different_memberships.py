"""A node must report `forked` also if the other branch has changed its membership."""

import pytest

from cluster import Cluster
from cluster_operations import rotate_validator_key
from cluster_restart import restore_backups, take_backups
from polling import poll_until
from regression import check_regression

RESTORED_INDEXES = range(3)


@pytest.mark.bug(985)
@pytest.mark.extended("takes a minute")
@pytest.mark.parametrize("has_rotation", [False, True])
def test_node_stays_up_and_reports_the_fork(has_rotation):
    check_fork_report(rotation_count=int(has_rotation))


@pytest.mark.bug(1004)
@pytest.mark.extended("takes a minute")
def test_node_reports_the_fork_if_all_peers_have_rotated():
    check_fork_report(rotation_count=len(RESTORED_INDEXES))


def check_fork_report(rotation_count: int) -> None:
    with Cluster(interval_ms=100) as cluster:
        stake = cluster.genesis["validators"][0]["stake"]
        cluster.start_network()
        cluster.wait_for_blocks(3, 5)
        cluster.stop_processes(*cluster.indexes)
        take_backups(cluster, *RESTORED_INDEXES)
        cluster.start_network()
        cluster.wait_for_blocks(3, 10)
        cluster.stop_processes(*cluster.indexes)
        restore_backups(cluster, *RESTORED_INDEXES, is_rollback=True)
        cluster.start_nodes(*RESTORED_INDEXES)
        cluster.wait_until_voting(*RESTORED_INDEXES)
        for index in range(rotation_count):
            rotate_validator_key(cluster, index)
        if rotation_count == 0:
            cluster.record_change(f"membership propose stake 0 {stake + 1}")
        cluster.wait_for_blocks(0, 30)
        cluster.stop_processes(*RESTORED_INDEXES)
        cluster.start_nodes(*cluster.indexes)

        def has_exited() -> bool:
            return cluster.processes[3].poll() is not None

        poll_until(lambda: has_exited() or cluster.get_status(3, "state") == "forked", 60)
        # A conflict stops the node after 3 s.
        poll_until(has_exited, 8)
        with check_regression():
            assert cluster.get_status(3, "state") == "forked", cluster.read_log(3).splitlines()[-1]
