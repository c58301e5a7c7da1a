"""A node that has pruned an order's result, or never stored it, must neither pay it again nor call it expired."""

import shutil

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, settle_transactions, submit_transactions
from qledger import Transfer
from regression import check_regression


@pytest.mark.bug(106)
def test_pruned_node_pays_no_order_again_and_admits_new_ones():
    with Cluster("--max-lifetime-ms=8000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"storage.retain_heights": 64}, 3)
        cluster.start_network()
        sender, balance = create_genesis_sender(cluster, 3), cluster.get_balance(2)
        order = [sender.sign_transaction(Transfer(2, 500))]
        cluster.wait_for_pruning(settle_transactions(cluster, 3, order) + 200, 3)
        results = submit_transactions(cluster, 3, order, wait_ms=10_000)

        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(3)
        cluster.wait_for_height(cluster.get_height(), 3)
        settle_transactions(cluster, 3, [sender.sign_transaction()])
        results += submit_transactions(cluster, 3, order, wait_ms=10_000)
        settle_transactions(cluster, 3, [sender.sign_transaction()])
        with check_regression():
            assert {result.outcome for result in results} <= {"unknown", "refused"}
            assert cluster.get_balance(2) - balance == 500
