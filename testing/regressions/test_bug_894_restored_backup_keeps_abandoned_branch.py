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


@mark_known_bug(894)
def test_bug_894_backup_above_the_kept_chain_serves_no_abandoned_block():
    with Cluster(interval_ms=200) as cluster:
        build_fork(cluster, first_length=120, second_length=1)
        fork_height = cluster.get_height(NODE)
        cluster.stop_processes(*cluster.indexes)
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height})
        cluster.start_nodes(*cluster.indexes)
        path = f"/v1/accounts/1?min_height={wait_for_value(cluster.get_height)}"
        with check_regression():
            assert not poll_until(lambda: cluster.get_json(NODE, path).get("height") == fork_height, 10)
