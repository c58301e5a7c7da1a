"""After the runbook's fork procedure, a restored backup must not add the abandoned branch to the kept chain."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_fork
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug

NODE = 3


def restore_backup(cluster, name):
    """Return whether the node follows the chain, instead of stopping."""
    cluster.stop_processes(NODE)
    shutil.rmtree(cluster.get_data_directory(NODE))
    shutil.copytree(cluster.directory / name, cluster.get_data_directory(NODE))
    cluster.start_nodes(NODE)
    wait_for_value(lambda: cluster.processes[NODE].poll() is not None or cluster.is_ready(NODE), 90)
    return cluster.processes[NODE].poll() is None


@pytest.mark.extended("takes a minute")
def test_bug_894_only_a_backup_of_the_kept_chain_starts():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        build_fork(cluster, first_length=10, second_length=40)
        fork_height = cluster.get_height(NODE)
        cluster.stop_processes(*cluster.indexes)
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height})
        shutil.move(cluster.get_data_directory(NODE), cluster.directory / "abandoned")
        cluster.start_network()
        cluster.wait_for_height(fork_height + 400, NODE)

        # Validator 0's backup from before the fork, without its signing record.
        (cluster.directory / "backup-0" / "signing").unlink()
        assert restore_backup(cluster, "backup-0")
        assert not restore_backup(cluster, "abandoned")
        assert "resolved_fork_height, and no third" in cluster.read_log(NODE)


def test_bug_894_backup_above_the_kept_chain_serves_no_abandoned_block():
    with Cluster(interval_ms=200) as cluster:
        build_fork(cluster, first_length=120, second_length=1)
        fork_height = cluster.get_height(NODE)
        cluster.stop_processes(*cluster.indexes)
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height})
        cluster.start_nodes(*cluster.indexes)
        path = f"/v1/accounts/1?min_height={wait_for_value(cluster.get_height)}"
        assert not poll_until(lambda: cluster.get_json(NODE, path).get("height") == fork_height, 10)


@pytest.mark.extended("takes a minute")
@pytest.mark.parametrize("is_network_running", [True, pytest.param(False, marks=mark_known_bug(943))])
def test_bug_894_and_943_longer_abandoned_branch_is_not_served_and_does_not_halt_the_kept_one(is_network_running):
    with Cluster(interval_ms=100) as cluster:
        build_fork(cluster, first_length=200, second_length=10)
        kept_height, fork_height = cluster.get_height(0), cluster.get_height(NODE)
        cluster.stop_processes(*cluster.indexes)
        # The margin covers blocks that validator 3 missed before it stopped.
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height + 3})
        cluster.copy_data_directory(NODE, cluster.directory / "abandoned")
        shutil.rmtree(cluster.get_data_directory(NODE))
        if is_network_running:
            cluster.start_network()
            cluster.wait_for_blocks(0, 3)
            cluster.stop_processes(NODE)
            shutil.rmtree(cluster.get_data_directory(NODE))
        shutil.copytree(cluster.directory / "abandoned", cluster.get_data_directory(NODE))
        cluster.start_nodes(*([NODE] if is_network_running else cluster.indexes))
        restore_height = max(kept_height, cluster.get_height(0))
        paths = [f"/v1/blocks/{kept_height}", f"/v1/blocks/{kept_height}?min_height=1"]

        def has_kept_height(height):
            for path in paths:
                assert not cluster.get_json(NODE, path), f"{path} was answered from the abandoned branch"
            return cluster.get_height(0) >= height

        is_served = poll_until(lambda: has_kept_height(restore_height + 30) and cluster.get_json(0, paths[1]), 60)
        with check_regression():
            assert is_served
        assert cluster.get_height(0) < fork_height, "the kept branch must be served below resolved_fork_height"
        assert poll_until(lambda: has_kept_height(fork_height + 10), 120)
        # The slots that both branches signed before the procedure can be evidence.
        for entry in cluster.wait_for_json(0, "/v1/evidence?min_height=0")["evidence"]:
            assert all(pair["first"]["content"]["height"] <= kept_height + 2 for pair in entry["evidence"].values())
