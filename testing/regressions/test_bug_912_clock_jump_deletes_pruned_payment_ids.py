"""A pruning node must keep the last day's payment ids while every clock is two days ahead."""

import shutil
import time
import uuid

from api_node import encode_batch
from cluster import Cluster
from cluster_clients import OUTCOMES, create_genesis_sender, settle_transactions
from cluster_operations import start_network_in_the_past
from polling import poll_until, wait_for_value
from process_faults import build_clock_environment
from qledger import Transfer
from regression import check_regression

PAYEE, PRUNING_NODE = 9, 3
LIST_HEADER_BYTES = 56


def test_bug_912_order_from_before_a_clock_jump_is_refused():
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        offset_path = cluster.directory / "offset"
        offset_path.write_text("+0")
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128}, PRUNING_NODE)
        cluster.start_nodes(*cluster.indexes, environment=build_clock_environment(offset_path))
        cluster.wait_until_voting(*cluster.indexes)
        sender, reference = create_genesis_sender(cluster, 1), uuid.uuid4().bytes

        def sign_order(reference):
            return sender.sign_transaction(cluster.get_height(), Transfer(PAYEE, 100), 150, reference=reference)

        def submit_without_waiver(reference):
            request = encode_batch(sender.chain_id, [sign_order(reference).data])
            status, body = cluster.send_request(PRUNING_NODE, "/v1/transactions/batch?wait_ms=10000", request)
            return OUTCOMES[body[LIST_HEADER_BYTES]] if status == 200 else None

        cluster.wait_for_height(settle_transactions(cluster, 0, [sign_order(reference)]) + 200, PRUNING_NODE)
        offset_path.write_text("+172800")
        wait_for_value(lambda: (cluster.get_status(PRUNING_NODE, "block_time_ms") or 0) > 1000 * (time.time() + 86_400))
        cluster.wait_for_pruning(cluster.get_height(), PRUNING_NODE)
        offset_path.write_text("+0")
        cluster.wait_for_blocks(PRUNING_NODE, 60)
        wait_for_value(lambda: submit_without_waiver(uuid.uuid4().bytes) == "settled")
        assert wait_for_value(lambda: submit_without_waiver(reference)) == "refused"


def test_bug_912_node_that_syncs_during_a_clock_jump_pays_no_order_again():
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        offset_path = cluster.directory / "offset"
        offset_path.write_text("+0")
        environment = build_clock_environment(offset_path)
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128})
        cluster.start_nodes(*cluster.indexes, environment=environment)
        cluster.wait_until_voting(*cluster.indexes)
        sender, reference = create_genesis_sender(cluster, 1), uuid.uuid4().bytes

        def sign_order():
            return sender.sign_transaction(cluster.get_height(), Transfer(PAYEE, 100), 150, reference=reference)

        def submit_without_waiver():
            request = encode_batch(sender.chain_id, [sign_order().data])
            status, body = cluster.send_request(PRUNING_NODE, "/v1/transactions/batch?wait_ms=10000", request)
            return OUTCOMES[body[LIST_HEADER_BYTES]] if status == 200 else None

        cluster.wait_for_pruning(settle_transactions(cluster, 0, [sign_order()]) + 200, 0, 1, 2)
        cluster.stop_processes(PRUNING_NODE)
        shutil.rmtree(cluster.get_data_directory(PRUNING_NODE))
        offset_path.write_text("+172800")
        cluster.start_nodes(PRUNING_NODE, environment=environment)
        cluster.wait_until_voting(PRUNING_NODE)
        with check_regression():
            assert not poll_until(lambda: submit_without_waiver() == "settled", 10)


def test_bug_912_node_that_syncs_after_a_halt_fetches_the_earlier_payment_ids():
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 8})
        start_network_in_the_past(cluster)
        sender, reference = create_genesis_sender(cluster, 1), uuid.uuid4().bytes

        def sign_order(reference):
            return sender.sign_transaction(cluster.get_height(), Transfer(PAYEE, 100), 150, reference=reference)

        def submit_without_waiver(reference):
            request = encode_batch(sender.chain_id, [sign_order(reference).data])
            status, body = cluster.send_request(3, "/v1/transactions/batch?wait_ms=10000", request)
            return OUTCOMES[body[LIST_HEADER_BYTES]] if status == 200 else None

        cluster.wait_for_height(200, 0)
        cluster.wait_for_height(settle_transactions(cluster, 0, [sign_order(reference)]) + 440, 0)
        cluster.stop_processes(*cluster.indexes)
        cluster.start_network()
        cluster.wait_for_blocks(0, 32)
        cluster.stop_processes(3)
        shutil.rmtree(cluster.get_data_directory(3))
        for _ in "state sync", "restart":
            cluster.start_nodes(3)
            wait_for_value(lambda: submit_without_waiver(uuid.uuid4().bytes) == "settled")
            with check_regression():
                assert wait_for_value(lambda: submit_without_waiver(reference)) in ("refused", "duplicate")
            cluster.stop_processes(3)
