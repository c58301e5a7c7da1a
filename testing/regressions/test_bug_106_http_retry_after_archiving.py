"""A node that has pruned an order's result, or never stored it, must not admit that order again within the day."""

import shutil
import uuid

from api_node import encode_batch
from cluster import Cluster
from cluster_clients import OUTCOMES, create_genesis_sender, settle_transactions, submit_transactions
from devnet_process import wait_until
from qledger import Transfer
from regression import check_regression

LIST_HEADER_BYTES = 56


def test_bug_106_pruned_node_refuses_a_paid_order_and_admits_new_ones():
    with Cluster("--max-lifetime-ms=8000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"storage.retain_heights": 64}, 3)
        cluster.start_network()
        sender, reference, balance = create_genesis_sender(cluster, 3), uuid.uuid4().bytes, cluster.get_balance(2)

        def sign_order():
            return [sender.sign_transaction(cluster.get_height(3), Transfer(2, 500), lifetime=150, reference=reference)]

        cluster.wait_for_pruning(settle_transactions(cluster, 3, sign_order()) + 200, 3)
        with check_regression():
            assert submit_transactions(cluster, 3, sign_order(), wait_ms=10_000)[0].outcome == "refused"

        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(3)
        cluster.wait_for_height(cluster.get_height(), 3)

        def is_new_order_admitted():
            transaction = sender.sign_transaction(cluster.get_height(3), lifetime=150)
            status, body = cluster.send_request(
                3, "/v1/transactions/batch", encode_batch(sender.chain_id, [transaction.data])
            )
            return status == 200 and OUTCOMES[body[LIST_HEADER_BYTES]] == "pending"

        # It needs the whole day's payment ids, so the node has fetched the blocks below its retention.
        wait_until(is_new_order_admitted, 180)
        with check_regression():
            (result,) = submit_transactions(cluster, 3, sign_order(), wait_ms=10_000)
            assert result.outcome in ("refused", "earlier_result")
            assert cluster.get_balance(2) - balance == 500
