"""A restore whose backup has over a third of the stake must resume beside an observer of the abandoned branch."""

import shutil

import pytest

from cluster import Cluster, finish_command
from cluster_operations import add_observer
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug
from test_bug_1030_1031_sources_of_the_kept_branch import HOLDER, keep_branch
from test_bug_1152_1153_blocks_above_trusted_header import REFUSAL_WARNING

BACKUP_INDEX = 0
EMPTIED_INDEXES = (1, 2, 3)


@pytest.mark.extended("waits for the timeout of a known halt")
@mark_known_bug(1173)
def test_bug_1173_finality_resumes_after_the_restore_of_62_percent_of_the_stake() -> None:
    with Cluster(interval_ms=100) as cluster:
        add_observer(cluster, HOLDER)
        cluster.start_nodes(HOLDER)
        cluster.start_network()
        cluster.wait_for_height(5, BACKUP_INDEX, HOLDER)
        cluster.stop_processes(*cluster.indexes)
        cluster.start_nodes(BACKUP_INDEX)
        backup_height = wait_for_value(lambda: cluster.get_height(BACKUP_INDEX))
        backup_header = f"{backup_height}:{cluster.get_status(BACKUP_INDEX, 'block_hash')}"
        cluster.stop_processes(BACKUP_INDEX)
        cluster.copy_data_directory(BACKUP_INDEX, cluster.directory / "backup")
        cluster.start_network()
        cluster.wait_for_height(backup_height + 10, HOLDER)
        abandoned_height = keep_branch(cluster, HOLDER)
        shutil.copytree(cluster.directory / "backup", cluster.get_data_directory(BACKUP_INDEX))
        cluster.configure_nodes({"trusted_header": backup_header}, HOLDER, *cluster.indexes)
        cluster.start_nodes(HOLDER)
        cluster.wait_for_height(abandoned_height, HOLDER)
        cluster.start_nodes(*cluster.indexes)
        cluster.wait_for_height(backup_height, *cluster.indexes)
        has_resumed = poll_until(lambda: cluster.get_height(0) > abandoned_height + 15, 25)
        if not has_resumed:
            # The runbook's remedy.
            assert all(REFUSAL_WARNING in cluster.read_log(index) for index in EMPTIED_INDEXES)
            cluster.stop_processes(HOLDER)
            command_line = "node rejoin --config=nodes/{0}/node.toml --operator-key=operators/{0}.key"
            commands = [cluster.start_command(command_line.format(index)) for index in EMPTIED_INDEXES]
            assert [finish_command(command).returncode for command in commands] == [0, 0, 0]
            cluster.wait_for_height(abandoned_height + 15, *cluster.indexes)
        with check_regression():
            assert has_resumed
