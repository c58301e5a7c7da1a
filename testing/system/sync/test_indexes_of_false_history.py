"""A node that has lost the blocks and checkpoints of a false history must not search that history's payment ids."""

import shutil

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, settle_transactions, submit_transactions
from cluster_operations import add_observer
from qledger import Transfer

OBSERVER, PAYEE = 4, 9


@pytest.mark.bug(946)
@pytest.mark.parametrize("retain_heights", [None, 128])
def test_node_without_blocks_pays_no_order_of_the_true_history_again(retain_heights):
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.configure_nodes({"storage.checkpoint_interval": 4}, *cluster.indexes, OBSERVER)
        cluster.configure_nodes({"storage.retain_heights": retain_heights}, OBSERVER)
        cluster.start_network()
        sender, balance = create_genesis_sender(cluster, 1), cluster.get_balance(PAYEE)
        order = [sender.sign_transaction(Transfer(PAYEE, 100))]
        settled_height = settle_transactions(cluster, 0, order)
        cluster.wait_for_height(settled_height + 420, 0)
        cluster.stop_processes(*cluster.indexes)

        cluster.configure_nodes({"data_dir": "false-data"})
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        cluster.wait_for_height(settled_height + 280, OBSERVER)
        if retain_heights:
            cluster.wait_for_pruning(settled_height + 64, OBSERVER)
        cluster.stop_processes(OBSERVER, *cluster.indexes)
        for name in ("checkpoints", "blocks"):
            shutil.rmtree(cluster.get_data_directory(OBSERVER) / name)

        cluster.configure_nodes({"data_dir": "data"})
        cluster.start_network()
        cluster.start_nodes(OBSERVER)
        cluster.wait_for_blocks(OBSERVER, 1)
        settle_transactions(cluster, OBSERVER, [sender.sign_transaction(Transfer(2, 1))])
        [result] = submit_transactions(cluster, OBSERVER, order, wait_ms=10_000)
        assert result == ("settled", settled_height) or result.outcome in ("unknown", "refused")
        assert cluster.get_balance(PAYEE) - balance == 100
