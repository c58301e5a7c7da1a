"""A damaged record of an unfinalized batch must be fetched again, so that finality resumes after a halt."""

import time

import pytest

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from polling import poll_until, wait_for_value
from process_faults import flip_bit
from regression import check_regression


@pytest.mark.bug(407)
def test_damaged_backlog_batch_is_repaired():
    with Cluster() as cluster:
        cluster.start_network()
        sender, balance = open_account(cluster), cluster.get_balance(1)
        cluster.stop_processes(2, 3)
        time.sleep(1)
        transaction = sender.sign_transaction()
        wait_for_value(lambda: submit_transactions(cluster, 1, [transaction])[0].outcome == "pending")
        wait_for_value(lambda: cluster.get_metric(0, "backlog_transactions") > 0)
        # After a restart, the backlog is read from the disk.
        cluster.restart_node(0)
        wait_for_value(lambda: cluster.get_metric(0, "backlog_transactions") > 0)
        flip_bit(max(cluster.get_data_directory(0).glob("batches/*")), -10)
        cluster.start_nodes(2, 3)
        with check_regression():
            assert poll_until(
                lambda: cluster.get_json(0, "/v1/accounts/1?min_height=0").get("balance") == str(balance + 1), 40
            )
