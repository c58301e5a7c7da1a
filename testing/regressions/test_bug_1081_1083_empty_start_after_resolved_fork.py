"""A node that starts without a block while `resolved_fork_height` is set (F7, F8): bugs 1081 to 1083, and 1111."""

import shutil

import pytest

from cluster import Cluster
from cluster_operations import build_fork, configure_remote_signer, rejoin_until_progress, rotate_validator_key
from polling import poll_until, wait_for_value
from process_faults import build_fixed_clock_environment
from regression import check_regression, mark_known_bug

STANDBY = 4
UNREACHED_HEIGHT = 100_000


def get_head(cluster: Cluster, index: int) -> str:
    status = cluster.wait_for_json(index, "/v1/status")
    return f"{status['height']}:{status['block_hash']}"


def start_with_fork_settings(cluster: Cluster, fork_height: int, *other_indexes: int) -> None:
    """Apply the settings of the runbook's step 3, and extend the chain beyond `trusted_header`."""
    cluster.start_network()
    cluster.wait_for_height(10, *cluster.indexes)
    settings = {"replica.resolved_fork_height": fork_height, "trusted_header": get_head(cluster, 1)}
    cluster.stop_processes(*cluster.indexes)
    cluster.configure_nodes(settings, *cluster.indexes, *other_indexes)
    cluster.start_network()
    cluster.wait_for_blocks(1, 20)


def replace_disks(cluster: Cluster, *indexes: int) -> None:
    cluster.kill_processes(*indexes)
    for index in indexes:
        shutil.rmtree(cluster.get_data_directory(index))
    cluster.start_nodes(*indexes)


def poll_for_finality(cluster: Cluster, timeout_s: float) -> bool:
    height = wait_for_value(lambda: cluster.get_height(2))
    return bool(poll_until(lambda: cluster.get_height(2) > height + 5, timeout_s))


def resume_with_current_header(cluster: Cluster, *emptied_indexes: int) -> None:
    """The runbook's procedure for the open cases."""
    settings = {"trusted_header": get_head(cluster, 2)}
    for index in emptied_indexes:
        cluster.restart_node(index, settings)
    rejoin_until_progress(cluster, emptied_indexes)


def test_bug_1081_finality_resumes_after_a_disk_loss_below_the_fork_height():
    with Cluster(interval_ms=100) as cluster:
        start_with_fork_settings(cluster, UNREACHED_HEIGHT)
        replace_disks(cluster, 0)
        with check_regression():
            assert poll_for_finality(cluster, 60)


def test_bug_1081_new_standby_resumes_finality_below_the_fork_height():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), 0, STANDBY))
        start_with_fork_settings(cluster, UNREACHED_HEIGHT, STANDBY)
        cluster.kill_processes(0)
        cluster.start_nodes(STANDBY)
        with check_regression():
            assert poll_for_finality(cluster, 60)


def test_bug_1081_finality_resumes_after_a_restore_with_a_missing_backup():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        cluster.wait_for_height(20, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        shutil.rmtree(cluster.get_data_directory(0))
        for index in (1, 2, 3):
            (cluster.get_data_directory(index) / "signing").unlink()
        cluster.configure_nodes({"replica.resolved_fork_height": UNREACHED_HEIGHT})
        cluster.start_nodes(*cluster.indexes)
        with check_regression():
            assert poll_for_finality(cluster, 60)


@pytest.mark.extended("waits for the timeout of a known halt")
@pytest.mark.parametrize(
    ("fork_height", "emptied_indexes", "absent_indexes"),
    [
        pytest.param(UNREACHED_HEIGHT, [0], [3], marks=mark_known_bug(1081), id="absent_validator_below_fork"),
        pytest.param(12, [0], [3], marks=mark_known_bug(1082), id="absent_validator_above_fork"),
        pytest.param(12, [0, 1], [], marks=mark_known_bug(1082), id="two_disks_above_fork"),
    ],
)
def test_bug_1081_1082_rejoin_resumes_finality_after_two_faults(fork_height, emptied_indexes, absent_indexes):
    with Cluster(interval_ms=100) as cluster:
        start_with_fork_settings(cluster, fork_height)
        for index in absent_indexes:
            cluster.kill_processes(index)
        replace_disks(cluster, *emptied_indexes)
        cluster.wait_for_height(1, *emptied_indexes)
        for index in emptied_indexes:
            cluster.start_command(f"node rejoin --config=nodes/{index}/node.toml --operator-key=operators/{index}.key")
        has_resumed = poll_for_finality(cluster, 20)
        if not has_resumed:
            resume_with_current_header(cluster, *emptied_indexes)
        with check_regression():
            assert has_resumed


@pytest.mark.extended("waits for the timeout of a known halt")
@mark_known_bug(1111)
@pytest.mark.parametrize(
    ("options", "rotated_indexes", "emptied_indexes"),
    [
        pytest.param([], [3], [0], id="key_rotation"),
        pytest.param(["--stake=flat=25,sharded=25,paged=25,tree=25"], [], [0, 1], id="two_disks"),
    ],
)
def test_bug_1111_finality_resumes_after_disk_losses_if_all_validators_run(options, rotated_indexes, emptied_indexes):
    with Cluster(*options, interval_ms=100) as cluster:
        start_with_fork_settings(cluster, UNREACHED_HEIGHT)
        for index in rotated_indexes:
            rotate_validator_key(cluster, index)
        replace_disks(cluster, *emptied_indexes)
        has_resumed = poll_for_finality(cluster, 40)
        if not has_resumed:
            resume_with_current_header(cluster, *emptied_indexes)
        with check_regression():
            assert has_resumed


def test_bug_1083_emptied_validator_with_a_slow_clock_takes_no_abandoned_block():
    with Cluster(interval_ms=100) as cluster:
        build_fork(cluster, 30, 5)
        fork_height = cluster.get_height(3)
        cluster.stop_processes(*cluster.indexes)
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height})
        shutil.rmtree(cluster.get_data_directory(2))
        cluster.start_nodes(3)
        cluster.start_nodes(2, environment=build_fixed_clock_environment("-120"))
        cluster.wait_for_height(fork_height, 3)
        cluster.wait_for_json(2, "/v1/status")
        with check_regression():
            assert not poll_until(lambda: cluster.get_height(2), 20)


@pytest.mark.extended("takes about a minute")
@pytest.mark.parametrize("clock_offset", ["+0", pytest.param("-120", marks=mark_known_bug(963))])
def test_bug_1083_emptied_validator_takes_no_abandoned_block_from_a_syncing_peer(clock_offset):
    with Cluster(interval_ms=100) as cluster:
        build_fork(cluster, 30, 5)
        fork_height = cluster.get_height(3)
        cluster.stop_processes(*cluster.indexes)
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height})
        for index in (1, 2):
            shutil.rmtree(cluster.get_data_directory(index))
        shutil.copytree(cluster.directory / "backup-1", cluster.get_data_directory(1))
        cluster.start_nodes(1)
        cluster.start_nodes(2, environment=build_fixed_clock_environment(clock_offset))
        cluster.wait_for_height(1, 1)
        wait_for_value(lambda: cluster.get_status(2, "connected_validator_count"))
        # Validator 2 queries the head of validator 1 every second, and then sees it rise to the abandoned one.
        assert not poll_until(lambda: cluster.get_height(2) >= fork_height, 3)
        cluster.start_nodes(3)
        poll_until(lambda: cluster.get_height(1) >= fork_height, 20)
        with check_regression():
            assert not poll_until(lambda: cluster.get_height(2) >= fork_height, 15)
