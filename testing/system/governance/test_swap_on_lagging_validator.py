"""A validator that is behind must not confirm a swap whose sequence a later block has used."""

import shutil

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, submit_transactions
from cluster_operations import has_dispute
from devnet_process import find_program
from polling import wait_for_value
from process_faults import build_slow_sync_environment
from qledger import Transfer

SWAP_COMMAND = "swap --config=nodes/0/node.toml --operator-key=operators/0.key --allow-no-quorum --to={}"


def halt_after_recorded_swaps(cluster):
    """Also stop validator 0, and delete its data."""
    cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-self-transfer-mint")})
    cluster.start_network()
    cluster.wait_for_height(60, 0)
    for target in ("sharded", "flat"):
        wait_for_value(lambda target=target: cluster.try_command(SWAP_COMMAND.format(target)).returncode == 0, 30)
        cluster.wait_for_blocks(1, 8)
    trigger = create_genesis_sender(cluster, 14).sign_transaction(Transfer(14, 5))
    submit_transactions(cluster, 1, [trigger])
    wait_for_value(lambda: has_dispute(cluster, 1), 30)
    cluster.kill_processes(0)
    shutil.rmtree(cluster.get_data_directory(0))


@pytest.mark.bug(950)
def test_validator_with_an_empty_disk_and_no_peers_confirms_no_swap():
    with Cluster() as cluster:
        cluster.start_nodes(0)
        wait_for_value(lambda: cluster.get_status(0, "implementation") == "flat")
        assert "may be behind" in cluster.run_command(SWAP_COMMAND.format("paged"), expected_status=3)


@pytest.mark.bug(950)
def test_swap_that_exits_with_0_ends_the_halt():
    with Cluster(interval_ms=100) as cluster:
        halt_after_recorded_swaps(cluster)
        signal_path = cluster.directory / "slow-disk"
        cluster.start_nodes(0, environment=build_slow_sync_environment(signal_path, 100))
        signal_path.touch()
        wait_for_value(lambda: cluster.get_height(0) in range(1, 50))
        exit_status = cluster.try_command(SWAP_COMMAND.format("paged")).returncode
        signal_path.unlink()
        if exit_status != 0:
            wait_for_value(lambda: cluster.get_status(0, "is_voting"), 60)
            cluster.run_command(SWAP_COMMAND.format("paged"))
        assert cluster.poll_for_blocks(1, 3, 30)
