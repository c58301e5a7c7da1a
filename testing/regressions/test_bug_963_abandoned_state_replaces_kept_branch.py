"""After the runbook's fork procedure, the kept branch must not be replaced by a state of the abandoned one."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import add_observer, rejoin_until_progress
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug

OBSERVER = 4
AMOUNT = 100


def restore_directory(cluster, index, name):
    shutil.rmtree(cluster.get_data_directory(index))
    shutil.copytree(cluster.directory / name, cluster.get_data_directory(index))


def keep_shorter_branch(cluster):
    """Leave the observer and the directory `abandoned` over 256 heights above the running validators."""
    add_observer(cluster, OBSERVER)
    cluster.configure_nodes({"storage.checkpoint_interval": 4}, *range(5))
    cluster.configure_nodes({"storage.retain_heights": 64}, OBSERVER)
    cluster.start_network()
    cluster.wait_for_blocks(3, 5)
    cluster.stop_processes(*range(4))
    for index in range(3):
        cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
    cluster.start_network()
    cluster.start_nodes(OBSERVER)
    cluster.wait_for_height(700, 3, OBSERVER, timeout_s=240)
    cluster.stop_processes(OBSERVER)
    fork_height = cluster.get_height(3) + 50
    cluster.stop_processes(3, 0, 1, 2)
    cluster.copy_data_directory(0, cluster.directory / "abandoned")
    for index in range(3):
        restore_directory(cluster, index, f"backup-{index}")
    cluster.start_nodes(0, 1, 2)
    rejoin_until_progress(cluster, range(3))
    cluster.wait_for_blocks(0, 5)
    cluster.start_nodes(3)
    wait_for_value(lambda: all(cluster.get_status(index, "state") == "forked" for index in range(4)))

    cluster.stop_processes(*range(4))
    cluster.configure_nodes({"replica.resolved_fork_height": fork_height}, *range(5))
    shutil.rmtree(cluster.get_data_directory(3))
    cluster.start_network()
    cluster.run_command(f"transfer --from=1 --to=9 --amount={AMOUNT}", machine="b")


@pytest.mark.extended("takes over a minute")
@pytest.mark.parametrize("source", ["observer", "validator"])
def test_bug_963_validators_install_no_state_of_the_abandoned_branch(source):
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        keep_shorter_branch(cluster)
        balance = cluster.get_balance(9)
        # Either fault halts the kept branch, so that the other validators look for a state.
        if source == "observer":
            stopped_indexes, kept_indexes = (2, 3), (0, 1)
            cluster.stop_processes(*stopped_indexes)
            cluster.start_nodes(OBSERVER)
        else:
            stopped_indexes, kept_indexes = (0,), (1, 2, 3)
            cluster.stop_processes(0)
            shutil.move(cluster.get_data_directory(0), cluster.directory / "kept")
            shutil.copytree(cluster.directory / "abandoned", cluster.get_data_directory(0))
            cluster.start_nodes(0)
        height = max(map(cluster.get_height, kept_indexes))

        def has_left_branch(index):
            return cluster.processes[index].poll() is not None or cluster.get_height(index) > height + 200

        assert not poll_until(lambda: any(map(has_left_branch, kept_indexes)), 35)

        if source == "validator":
            cluster.stop_processes(0)
            shutil.rmtree(cluster.get_data_directory(0))
            shutil.move(cluster.directory / "kept", cluster.get_data_directory(0))
        cluster.start_nodes(*stopped_indexes)
        cluster.wait_for_blocks(1, 10)
        for index in range(4):
            assert int(cluster.wait_for_json(index, "/v1/accounts/9")["balance"]) == balance


@pytest.mark.extended("takes over a minute")
@pytest.mark.parametrize("has_common_prefix", [False, pytest.param(True, marks=mark_known_bug(963))])
def test_bug_963_emptied_node_takes_no_abandoned_branch_from_a_restored_validator(has_common_prefix):
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        keep_shorter_branch(cluster)
        cluster.stop_processes(0, 3)
        height = cluster.get_height(1)
        restore_directory(cluster, 0, "abandoned")
        shutil.rmtree(cluster.get_data_directory(3))
        if has_common_prefix:
            shutil.copytree(cluster.directory / "backup-0", cluster.get_data_directory(3))
            (cluster.get_data_directory(3) / "signing").unlink()
        cluster.start_nodes(0)
        wait_for_value(lambda: cluster.get_height(0) > height + 200)
        cluster.start_nodes(3)
        with check_regression():
            assert not poll_until(lambda: cluster.get_height(3) > height + 200, 20)


@pytest.mark.extended("takes over a minute")
def test_bug_963_validators_install_no_newer_state_of_the_abandoned_branch():
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128})
        cluster.start_network()
        cluster.wait_for_height(5, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        for index in cluster.indexes:
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_network()
        cluster.run_command(f"transfer --from=1 --to=9 --amount={AMOUNT}")
        expected_balance = cluster.get_balance(9)
        cluster.wait_for_height(cluster.get_height(0), *cluster.indexes)
        cluster.stop_processes(0)
        kept_height = cluster.get_height(1) + 10
        cluster.stop_processes(1, 2, 3)
        for index in cluster.indexes:
            cluster.copy_data_directory(index, cluster.directory / f"kept-{index}")
            restore_directory(cluster, index, f"backup-{index}")
        cluster.start_network()
        cluster.wait_for_pruning(kept_height + 64, 0)
        fork_height = cluster.get_height(0) + 50
        cluster.stop_processes(*cluster.indexes)

        # Validator 0 stays on the abandoned branch, whose blocks are all newer than the kept head.
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height})
        for index in (1, 2, 3):
            restore_directory(cluster, index, f"kept-{index}")
        cluster.start_nodes(*cluster.indexes)

        def has_left_branch(index):
            return cluster.processes[index].poll() is not None or cluster.get_height(index) > kept_height

        assert not poll_until(lambda: any(map(has_left_branch, (1, 2, 3))), 35)
        cluster.stop_processes(0)
        restore_directory(cluster, 0, "kept-0")
        cluster.start_nodes(0)
        cluster.wait_for_blocks(1, 10)
        assert cluster.get_balance(9) == expected_balance
