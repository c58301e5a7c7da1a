"""After a restore of all validators from backups of different ages, finality must resume from the newest one."""

import shutil

import pytest

from cluster import Cluster
from polling import poll_until
from regression import check_regression, mark_known_bug

NEWEST_NODE, OLDER_NODES = 0, (1, 2, 3)


@pytest.mark.extended("waits for the timeout of a known halt")
@pytest.mark.parametrize("is_pruned", [False, pytest.param(True, marks=mark_known_bug(1133))])
def test_bug_1133_finality_resumes_from_the_newest_backup(is_pruned):
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64 if is_pruned else None})
        cluster.start_network()
        cluster.wait_for_height(10, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        for index in OLDER_NODES:
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_network()
        if is_pruned:
            cluster.wait_for_pruning(cluster.get_height() + 1, NEWEST_NODE)
        else:
            cluster.wait_for_blocks(NEWEST_NODE, 128)
        cluster.stop_processes(*OLDER_NODES)
        status = cluster.wait_for_json(NEWEST_NODE, "/v1/status")
        cluster.stop_processes(NEWEST_NODE)
        cluster.copy_data_directory(NEWEST_NODE, cluster.directory / f"backup-{NEWEST_NODE}")

        for index in cluster.indexes:
            shutil.rmtree(cluster.get_data_directory(index))
            shutil.copytree(cluster.directory / f"backup-{index}", cluster.get_data_directory(index))
        fork_height = status["height"] + 10
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height})
        cluster.start_nodes(*cluster.indexes)
        has_resumed = poll_until(lambda: cluster.get_height(NEWEST_NODE) > fork_height, 40)
        if not has_resumed:
            cluster.stop_processes(*OLDER_NODES)
            for index in OLDER_NODES:
                shutil.rmtree(cluster.get_data_directory(index))
            cluster.configure_nodes({"trusted_header": f"{status['height']}:{status['block_hash']}"}, *OLDER_NODES)
            cluster.start_nodes(*OLDER_NODES)
            cluster.wait_for_height(fork_height + 1, *cluster.indexes, timeout_s=120)
        with check_regression():
            assert has_resumed
