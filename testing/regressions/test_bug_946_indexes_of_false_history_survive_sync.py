"""A node that has lost the blocks and checkpoints of a false history must not search that history's payment ids."""

import shutil
import uuid

import pytest

from api_node import encode_batch
from cluster import Cluster
from cluster_clients import OUTCOMES, create_genesis_sender, settle_transactions
from cluster_operations import add_observer
from polling import wait_for_value
from qledger import Transfer

OBSERVER, PAYEE = 4, 9
LIST_HEADER_BYTES = 56


@pytest.mark.parametrize("retain_heights", [None, 128])
def test_bug_946_node_without_blocks_pays_no_order_of_the_true_history_again(retain_heights):
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.configure_nodes({"storage.checkpoint_interval": 4}, *cluster.indexes, OBSERVER)
        cluster.configure_nodes({"storage.retain_heights": retain_heights}, OBSERVER)
        cluster.start_network()
        sender, reference = create_genesis_sender(cluster, 1), uuid.uuid4().bytes

        def sign_order(reference):
            return sender.sign_transaction(cluster.get_height(), Transfer(PAYEE, 100), 150, reference=reference)

        def submit_without_waiver(reference):
            request = encode_batch(sender.chain_id, [sign_order(reference).data])
            status, body = cluster.send_request(OBSERVER, "/v1/transactions/batch?wait_ms=10000", request)
            return OUTCOMES[body[LIST_HEADER_BYTES]] if status == 200 else None

        settled_height = settle_transactions(cluster, 0, [sign_order(reference)])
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
        wait_for_value(lambda: submit_without_waiver(uuid.uuid4().bytes) == "settled")
        assert wait_for_value(lambda: submit_without_waiver(reference)) in ("earlier_result", "refused")
