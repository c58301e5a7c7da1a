"""Transfers that a validator has answered with `pending` must be executed, also if its key is rotated meanwhile."""

import time

import pytest

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from cluster_operations import prepare_rotation
from isolation import start_call
from polling import wait_for_value
from regression import check_regression

ENTRY_INDEX = 3
SUBMIT_ROTATION = "membership submit rotation.json --config=nodes/0/node.toml"


def count_pending(cluster, transactions):
    return sum(result.outcome == "pending" for result in submit_transactions(cluster, ENTRY_INDEX, transactions))


@pytest.mark.extended("needs gigabytes of memory")
def test_bug_420_rotation_in_a_halt_keeps_the_backlog():
    with Cluster(interval_ms=1000) as cluster:
        # A full block must execute within a round on a small machine.
        cluster.configure_nodes({"replica.max_timeout_ms": 20_000})
        cluster.start_network()
        sender, balance = open_account(cluster), cluster.get_balance(1)
        prepare_rotation(cluster, ENTRY_INDEX)
        cluster.stop_processes(1, 2)
        wait_for_value(lambda: cluster.get_status(ENTRY_INDEX, "state") == "halted")
        pending_count = sum(
            count_pending(cluster, sender.sign_transfers(cluster.get_height(), 4096)) for _ in range(150)
        )
        wait_for_value(lambda: cluster.get_metric(0, "backlog_transactions") >= pending_count > 0)
        cluster.start_command(SUBMIT_ROTATION)
        time.sleep(1)
        cluster.start_nodes(1, 2)
        cluster.wait_for_blocks(0, 5)
        cluster.restart_node(ENTRY_INDEX, {"key_path": "next.key"})
        cluster.wait_until_voting(*cluster.indexes)
        wait_for_value(lambda: all(cluster.get_status(index, "backlog_count") == 0 for index in cluster.indexes))
        cluster.wait_for_blocks(0, 8)
        with check_regression():
            assert cluster.get_balance(1) - balance >= pending_count


def test_bug_420_rotation_under_load_keeps_pending_transfers():
    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        sender, balance, pending_count = open_account(cluster), cluster.get_balance(1), 0
        prepare_rotation(cluster, ENTRY_INDEX)

        def submit_rotation():
            time.sleep(2)
            cluster.run_command(SUBMIT_ROTATION)
            time.sleep(8)

        rotation = start_call(submit_rotation)
        while not rotation.done():
            height = cluster.get_height()
            pending_count += count_pending(cluster, [sender.sign_transaction(height) for _ in range(5)])
            time.sleep(0.005)
        rotation.result()
        cluster.restart_node(ENTRY_INDEX, {"key_path": "next.key"})
        cluster.wait_until_voting(ENTRY_INDEX)
        cluster.wait_for_blocks(0, 15)
        assert pending_count > 0
        with check_regression():
            assert cluster.get_balance(1) - balance >= pending_count
