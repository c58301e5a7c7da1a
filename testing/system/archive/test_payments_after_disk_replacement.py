"""After a replaced disk, a node must admit new orders at once, and find the paid ones in its archive store."""

import shutil

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, settle_transactions, submit_transactions
from cluster_operations import build_archive_settings
from polling import poll_until, wait_for_value
from qledger import Transfer


def replace_disk(cluster: Cluster, index: int) -> None:
    cluster.stop_processes(index)
    shutil.rmtree(cluster.get_data_directory(index))
    cluster.start_nodes(index)
    cluster.wait_until_voting(index)


def settle_new_order(cluster):
    transaction = create_genesis_sender(cluster, 1).sign_transaction(Transfer(3, 1))
    return submit_transactions(cluster, 3, [transaction], wait_ms=10_000)[0].outcome == "settled"


@pytest.mark.bug(915)
def test_replaced_node_finds_the_archived_payments():
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        settings = build_archive_settings(cluster.directory / "store", 2)
        cluster.configure_nodes(settings | {"storage.checkpoint_interval": 2})
        cluster.start_network()
        order, balance = [create_genesis_sender(cluster, 1).sign_transaction(Transfer(2, 100))], cluster.get_balance(2)
        height = settle_transactions(cluster, 0, order)
        cluster.wait_for_pruning(height + 250, *cluster.indexes)
        replace_disk(cluster, 3)
        assert poll_until(lambda: settle_new_order(cluster), 90)
        wait_for_value(lambda: submit_transactions(cluster, 3, order, wait_ms=10_000) == [("settled", height)])
        assert cluster.get_balance(2) - balance == 100
        wait_for_value(lambda: cluster.get_metric(3, "payment_ids_missing") == 0)


@pytest.mark.bug(915)
def test_node_without_the_history_admits_new_orders():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 2, "storage.retain_heights": 64})
        cluster.start_network()
        cluster.wait_for_pruning(128, *cluster.indexes)
        replace_disk(cluster, 3)
        assert poll_until(lambda: settle_new_order(cluster), 90)
        wait_for_value(lambda: cluster.is_ready(3))


@pytest.mark.bug(934)
def test_payment_ids_are_missing_until_an_emptied_node_has_caught_up():
    with Cluster(interval_ms=50) as cluster:
        cluster.start_network()
        cluster.wait_for_height(10, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(3)
        wait_for_value(lambda: cluster.get_metric(3, "height") == 0)
        assert cluster.get_metric(3, "payment_ids_missing") == 1
        cluster.start_nodes(0, 1, 2)
        wait_for_value(lambda: cluster.get_metric(3, "payment_ids_missing") == 0)
