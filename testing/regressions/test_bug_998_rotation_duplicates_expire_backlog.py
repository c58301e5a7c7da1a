"""The copies of a rotated validator's backlog must not use the burst pool that its other transfers need."""

import pytest

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from cluster_operations import prepare_rotation
from polling import wait_for_value
from regression import check_regression, mark_known_bug

ENTRY_INDEX = 3
BURST_CAPACITY = 1 << 21
BULK_SIZE = 4096
# The backlog fits into nine blocks.
MAX_BLOCK_COUNT = 60


@pytest.mark.extended("needs gigabytes of memory")
@pytest.mark.parametrize("has_rotation", [False, pytest.param(True, marks=mark_known_bug(998))])
def test_bug_998_full_backlog_settles_at_the_burst_rate(has_rotation):
    with Cluster(interval_ms=1000) as cluster:
        # A full block must execute within a round on a small machine.
        cluster.configure_nodes({"replica.max_timeout_ms": 20_000})
        cluster.start_network()
        cluster.record_change(f"membership propose rules --window-limit={2 * BURST_CAPACITY}")
        sender, balance = open_account(cluster), cluster.get_balance(1)
        prepare_rotation(cluster, ENTRY_INDEX)
        cluster.stop_processes(1, 2)
        wait_for_value(lambda: cluster.get_status(ENTRY_INDEX, "state") == "halted")
        height, pending_count = cluster.get_height(), 0
        for _ in range(BURST_CAPACITY // BULK_SIZE):
            results = submit_transactions(cluster, ENTRY_INDEX, sender.sign_transfers(height, BULK_SIZE))
            pending_count += sum(result.outcome == "pending" for result in results)
        wait_for_value(lambda: cluster.get_metric(0, "backlog_transactions") >= pending_count > 0)
        if has_rotation:
            command = "membership submit rotation.json --config=nodes/0/node.toml --timeout=1"
            cluster.run_command(command, expected_status=3)
        cluster.start_nodes(1, 2)
        cluster.wait_for_blocks(0, 5)
        cluster.restart_node(ENTRY_INDEX, {"key_path": "next.key"} if has_rotation else {})
        cluster.wait_for_height(height + MAX_BLOCK_COUNT, 0, timeout_s=600)
        with check_regression():
            assert cluster.get_balance(1) - balance == pending_count
            assert cluster.get_metric(0, "backlog_transactions") == 0


def test_bug_998_deferred_copies_settle_if_no_other_validator_took_them():
    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        cluster.record_change(f"membership propose rules --window-limit={2 * BURST_CAPACITY}")
        sender, balance = open_account(cluster), cluster.get_balance(1)
        prepare_rotation(cluster, ENTRY_INDEX)
        cluster.stop_processes(0, 1, 2)
        height = cluster.get_height(ENTRY_INDEX)
        # Two bulks exceed one height's share of the window limit.
        for _ in range(2):
            results = submit_transactions(cluster, ENTRY_INDEX, sender.sign_transfers(height, BULK_SIZE))
            assert {result.outcome for result in results} == {"pending"}
        cluster.stop_processes(ENTRY_INDEX)
        cluster.start_nodes(0, 1, 2)
        command = "membership submit rotation.json --config=nodes/0/node.toml"
        cluster.wait_for_blocks(0, 2)
        cluster.run_command(command)
        cluster.configure_nodes({"key_path": "next.key"}, ENTRY_INDEX)
        cluster.start_nodes(ENTRY_INDEX)
        wait_for_value(lambda: cluster.get_balance(1) == balance + 2 * BULK_SIZE)
