"""A cleared lane must settle although both successors stop or are rotated after their takeover claims."""

import time

import pytest

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from cluster_operations import prepare_rotation
from polling import poll_until, wait_for_value
from process_faults import build_fixed_clock_environment, build_slow_sync_environment

OWNER, SUCCESSORS, BULK_SIZE, BULK_COUNT = 3, (4, 5), 4096, 36
TRANSFER_COUNT = BULK_COUNT * BULK_SIZE

pytestmark = pytest.mark.extended("needs several cores")


def format_rotation_command(index):
    return f"membership submit rotation{index}.json --config=nodes/0/node.toml"


def submit_until_pending(cluster, transfers):
    wait_for_value(lambda: {result.outcome for result in submit_transactions(cluster, OWNER, transfers)} == {"pending"})


def submit_backlog_and_rotation_in_halt(cluster, successor_environment):
    """Return the sender of the `TRANSFER_COUNT` transfers in the lane of `OWNER`."""
    # The quorum must need neither OWNER nor SUCCESSORS.
    assignments = [(0, 40), (1, 25), (2, 25), (3, 4), (3, 3), (3, 3)]
    for validator, (implementation, stake) in zip(cluster.genesis["validators"], assignments, strict=True):
        validator.update(implementation=implementation, stake=stake)
    cluster.write_genesis()
    cluster.configure_nodes({"replica.max_timeout_ms": 20_000})
    cluster.start_nodes(*SUCCESSORS, environment=successor_environment)
    cluster.start_nodes(0, 1, 2, OWNER)
    cluster.wait_until_voting(*cluster.indexes)
    sender = open_account(cluster, TRANSFER_COUNT)
    for index in (OWNER, *SUCCESSORS):
        prepare_rotation(cluster, index)
        (cluster.directory / "rotation.json").rename(cluster.directory / f"rotation{index}.json")
    cluster.stop_processes(1, 2)
    time.sleep(2)
    for _ in range(BULK_COUNT):
        submit_until_pending(cluster, sender.sign_transfers(cluster.get_height(), BULK_SIZE))
    wait_for_value(
        lambda: all(cluster.get_metric(index, "backlog_transactions") >= TRANSFER_COUNT for index in SUCCESSORS)
    )
    cluster.run_command(f"{format_rotation_command(OWNER)} --timeout=1", expected_status=3)
    return sender


def finalize_owner_rotation(cluster):
    new_key = cluster.run_command(f"key show nodes/{OWNER}/next.key")
    cluster.start_nodes(1, 2)
    wait_for_value(lambda: new_key in str(cluster.get_json(0, "/v1/membership?min_height=0")))


def count_lost_transfers(cluster, sender):
    poll_until(lambda: cluster.get_balance(sender.id) == 0, 40)
    return cluster.get_balance(sender.id)


def test_bug_1124_shutdown_of_successors_with_slow_block_logs_loses_no_transfer():
    with Cluster(validator_count=6, interval_ms=1000) as cluster:
        signal_path = cluster.directory / "slow-sync"
        # One sync must outlast the 2 s before SIGTERM and the handover timeout of 3 s.
        environment = build_slow_sync_environment(signal_path, 8000) | {"SYNC_DELAY_FILTER": "/blocks/"}
        sender = submit_backlog_and_rotation_in_halt(cluster, environment)
        signal_path.touch()
        finalize_owner_rotation(cluster)
        # The successors claim the lane before they have stored the rotation's block.
        time.sleep(2)
        cluster.stop_processes(*SUCCESSORS)
        cluster.start_nodes(*SUCCESSORS)
        signal_path.unlink()
        assert count_lost_transfers(cluster, sender) == 0


def test_bug_1125_rotation_of_successors_with_clocks_ahead_loses_no_transfer():
    with Cluster(validator_count=6, interval_ms=1000) as cluster:
        sender = submit_backlog_and_rotation_in_halt(cluster, build_fixed_clock_environment("+3"))
        finalize_owner_rotation(cluster)
        commands = [cluster.start_command(format_rotation_command(index)) for index in SUCCESSORS]
        for command in commands:
            assert command.wait() == 0, command.communicate()
        time.sleep(12)
        for index in SUCCESSORS:
            cluster.restart_node(index, {"key_path": "next.key"})
        assert count_lost_transfers(cluster, sender) == 0
