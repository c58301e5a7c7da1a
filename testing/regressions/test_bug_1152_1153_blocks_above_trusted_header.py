"""Emptied validators must not extend `trusted_header` while a connected peer proves a later block (F8)."""

import shutil

import pytest

from cluster import Cluster, finish_command
from cluster_operations import add_observer
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug
from test_bug_1030_1031_sources_of_the_kept_branch import (
    HOLDER,
    PRUNING_SETTINGS,
    keep_branch,
    pay_and_keep_branch,
)

BACKUP_INDEX = 3
EMPTIED_INDEXES = (0, 1, 2)
REFUSAL_WARNING = "trusted_header may not be the kept branch's head"


def start_and_back_up(cluster: Cluster) -> tuple[int, str]:
    """Start all nodes, back up validator 3 (7%), and return the height and the header of the backup's head."""
    cluster.start_nodes(HOLDER)
    cluster.start_network()
    cluster.wait_for_height(5, BACKUP_INDEX, HOLDER)
    cluster.stop_processes(*cluster.indexes)
    cluster.start_nodes(BACKUP_INDEX)
    height = wait_for_value(lambda: cluster.get_height(BACKUP_INDEX))
    header = f"{height}:{cluster.get_status(BACKUP_INDEX, 'block_hash')}"
    cluster.stop_processes(BACKUP_INDEX)
    cluster.copy_data_directory(BACKUP_INDEX, cluster.directory / "backup")
    cluster.start_network()
    return height, header


@pytest.mark.extended("takes about a minute")
@pytest.mark.parametrize(
    ("has_one_listing", "is_pruned", "has_backup"),
    [
        pytest.param(True, False, False, id="one_listing"),
        pytest.param(False, True, True, id="pruned_holder"),
        pytest.param(True, False, True, id="listed_only_by_backup", marks=mark_known_bug(1153)),
    ],
)
def test_bug_1153_validators_do_not_extend_an_earlier_trusted_header(
    has_one_listing: bool, is_pruned: bool, has_backup: bool
) -> None:
    with Cluster(interval_ms=50) as cluster:
        add_observer(cluster, HOLDER)
        if has_one_listing:
            for index in EMPTIED_INDEXES:
                (cluster.get_node_directory(index) / "observers.txt").write_text("")
        if is_pruned:
            cluster.configure_nodes(PRUNING_SETTINGS, HOLDER)
        header_height, earlier_header = start_and_back_up(cluster)
        if is_pruned:
            cluster.wait_for_pruning(header_height + 1, HOLDER)
        kept_height, expected_balance = pay_and_keep_branch(cluster)
        if has_backup:
            shutil.copytree(cluster.directory / "backup", cluster.get_data_directory(BACKUP_INDEX))
        cluster.configure_nodes({"trusted_header": earlier_header})
        cluster.start_nodes(HOLDER)
        cluster.wait_for_height(kept_height, HOLDER)
        cluster.start_nodes(*cluster.indexes)
        cluster.wait_for_height(header_height, *cluster.indexes)
        has_resumed = poll_until(lambda: cluster.get_height(0) > header_height + 5, 25)
        with check_regression():
            assert not has_resumed or cluster.get_balance(9) == expected_balance

        assert any(REFUSAL_WARNING in cluster.read_log(index) for index in cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        if is_pruned:
            # The runbook's step 4 empties a node whose head the others have pruned.
            for index in cluster.indexes:
                shutil.rmtree(cluster.get_data_directory(index))
        cluster.configure_nodes({"trusted_header": f"{kept_height}:{cluster.get_status(HOLDER, 'block_hash')}"})
        cluster.start_nodes(*cluster.indexes)
        cluster.wait_for_height(kept_height + 15, *cluster.indexes)
        assert cluster.get_balance(9) == expected_balance


@pytest.mark.extended("waits for the timeout of a known halt")
@mark_known_bug(1152)
def test_bug_1152_finality_resumes_after_a_restore_beside_an_observer_of_the_abandoned_branch() -> None:
    with Cluster(interval_ms=100) as cluster:
        add_observer(cluster, HOLDER)
        backup_height, backup_header = start_and_back_up(cluster)
        cluster.wait_for_height(backup_height + 15, HOLDER)
        abandoned_height = keep_branch(cluster, HOLDER)
        shutil.copytree(cluster.directory / "backup", cluster.get_data_directory(BACKUP_INDEX))
        cluster.configure_nodes({"trusted_header": backup_header}, *cluster.indexes, HOLDER)
        cluster.start_nodes(HOLDER)
        cluster.wait_for_height(abandoned_height, HOLDER)
        cluster.start_nodes(*cluster.indexes)
        has_resumed = poll_until(lambda: cluster.get_height(0) > backup_height + 5, 25)
        if not has_resumed:
            # The runbook's remedy.
            wait_for_value(lambda: all(REFUSAL_WARNING in cluster.read_log(index) for index in EMPTIED_INDEXES))
            cluster.stop_processes(HOLDER)
            command_line = "node rejoin --config=nodes/{0}/node.toml --operator-key=operators/{0}.key"
            commands = [cluster.start_command(command_line.format(index)) for index in EMPTIED_INDEXES]
            assert [finish_command(command).returncode for command in commands] == [0, 0, 0]
            cluster.wait_for_height(abandoned_height + 15, *cluster.indexes)
        with check_regression():
            assert has_resumed
