"""An owner that restarts directly after its rotation must not resubmit what its successors' lanes still hold."""

import pytest

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from cluster_operations import prepare_rotation
from polling import wait_for_value
from regression import check_regression, mark_known_bug

OWNER, BULK_SIZE, BURST_CAPACITY, MAX_BLOCK_COUNT = 3, 4096, 1 << 21, 30
# 51% of `BURST_CAPACITY`.
BULK_COUNT = 260


@pytest.mark.extended("needs gigabytes of memory")
@mark_known_bug(1106)
def test_bug_1106_backlog_drains_after_the_owner_restarts_with_the_new_key():
    with Cluster(interval_ms=1000) as cluster:
        cluster.configure_nodes({"replica.max_timeout_ms": 20_000})
        cluster.start_network()
        cluster.record_change(f"membership propose rules --window-limit={2 * BURST_CAPACITY}")
        sender, balance = open_account(cluster), cluster.get_balance(1)
        prepare_rotation(cluster, OWNER)
        new_key = cluster.run_command(f"key show nodes/{OWNER}/next.key")
        cluster.stop_processes(1, 2)
        wait_for_value(lambda: cluster.get_status(OWNER, "state") == "halted")
        height, pending_count = cluster.get_height(), 0
        for _ in range(BULK_COUNT):
            results = submit_transactions(cluster, OWNER, sender.sign_transfers(height, BULK_SIZE))
            pending_count += sum(result.outcome == "pending" for result in results)
        wait_for_value(lambda: cluster.get_metric(0, "backlog_transactions") >= pending_count > 0)
        cluster.run_command("membership submit rotation.json --config=nodes/0/node.toml --timeout=1", expected_status=3)
        cluster.start_nodes(1, 2)
        wait_for_value(lambda: new_key in str(cluster.get_json(OWNER, "/v1/membership?min_height=0")))
        cluster.restart_node(OWNER, {"key_path": "next.key"})
        cluster.wait_for_height(height + MAX_BLOCK_COUNT, 0)
        with check_regression():
            assert cluster.get_metric(0, "backlog_transactions") == 0
            assert cluster.get_balance(1) - balance == pending_count
