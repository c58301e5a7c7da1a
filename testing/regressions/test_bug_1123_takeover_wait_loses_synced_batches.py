"""A rotated owner must resubmit the batches that only it holds, even if its latest block is old by its clock."""

import signal
import time

import pytest

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from cluster_operations import has_dispute, prepare_rotation
from devnet_process import find_program
from polling import poll_until, wait_for_value
from process_faults import build_fixed_clock_environment

OWNER, TRANSFER_COUNT = 3, 200

pytestmark = pytest.mark.extended("needs several restarts with 1 s blocks")


def rotate_stopped_owner(cluster, lifetime):
    """Return the sender of `TRANSFER_COUNT` pending transfers that only `OWNER` holds."""
    cluster.start_network()
    sender = open_account(cluster, TRANSFER_COUNT)
    prepare_rotation(cluster, OWNER)
    cluster.stop_processes(0, 1, 2)
    height = cluster.get_height(OWNER)
    transfers = [sender.sign_transaction(height, lifetime=lifetime) for _ in range(TRANSFER_COUNT)]
    assert {result.outcome for result in submit_transactions(cluster, OWNER, transfers)} == {"pending"}
    cluster.stop_processes(OWNER)
    assert "must retry" not in cluster.read_log(OWNER)
    cluster.start_nodes(0, 1, 2)
    cluster.wait_until_voting(0, 1, 2)
    cluster.run_command("membership submit rotation.json --config=nodes/0/node.toml")
    cluster.configure_nodes({"key_path": "next.key"}, OWNER)
    return sender


def wait_until_owner_caught_up(cluster):
    wait_for_value(
        lambda: (
            cluster.get_height(OWNER) and "caught up" in cluster.read_log(OWNER).rpartition("starting the replica")[2]
        )
    )


def count_lost_transfers(cluster, sender):
    cluster.wait_for_blocks(1, 2)
    poll_until(lambda: cluster.get_balance(sender.id) == 0, 40)
    return cluster.get_balance(sender.id)


def test_bug_1123_rotated_owner_keeps_batches_across_a_crash_in_a_halt():
    with Cluster(interval_ms=1000) as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-flat-shared-mint")})
        sender = rotate_stopped_owner(cluster, lifetime=1000)
        cluster.start_command("transfer --from=1 --to=2 --amount=7777777", nodes=[1])
        wait_for_value(lambda: has_dispute(cluster, 1))
        # The latest block must be over 1 s old.
        time.sleep(2)
        cluster.start_nodes(OWNER)
        wait_until_owner_caught_up(cluster)
        # The owner takes the batches and deletes them from its batch log.
        time.sleep(8)
        cluster.stop_processes(OWNER, signal_number=signal.SIGKILL)
        cluster.start_nodes(OWNER)
        wait_until_owner_caught_up(cluster)
        cluster.run_command("swap --config=nodes/0/node.toml --program", find_program("qledger-executor-flat"))
        assert count_lost_transfers(cluster, sender) == 0


def test_bug_1123_rotated_owner_with_clock_ahead_resubmits_before_expiry():
    with Cluster(interval_ms=1000) as cluster:
        sender = rotate_stopped_owner(cluster, lifetime=25)
        cluster.start_nodes(OWNER, environment=build_fixed_clock_environment("+60"))
        wait_until_owner_caught_up(cluster)
        assert count_lost_transfers(cluster, sender) == 0
