"""A node must recover the last day's payment ids from its archive store, and report those that it cannot recover."""

import shutil
import uuid

from api_node import encode_batch
from cluster import Cluster
from cluster_clients import OUTCOMES, create_genesis_sender, settle_transactions
from cluster_operations import build_archive_settings
from polling import poll_until, wait_for_value
from qledger import Transfer

LIST_HEADER_BYTES = 56


def replace_disk(cluster: Cluster, index: int) -> None:
    cluster.stop_processes(index)
    shutil.rmtree(cluster.get_data_directory(index))
    cluster.start_nodes(index)
    cluster.wait_until_voting(index)


def test_bug_915_replaced_node_indexes_the_archived_payments():
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        settings = build_archive_settings(cluster.directory / "store", 2)
        cluster.configure_nodes(settings | {"storage.checkpoint_interval": 2})
        cluster.start_network()
        sender, reference = create_genesis_sender(cluster, 1), uuid.uuid4().bytes

        def sign_order(reference):
            return sender.sign_transaction(cluster.get_height(), Transfer(2, 100), 150, reference=reference)

        def submit_without_waiver(reference):
            request = encode_batch(sender.chain_id, [sign_order(reference).data])
            status, body = cluster.send_request(3, "/v1/transactions/batch?wait_ms=10000", request)
            return OUTCOMES[body[LIST_HEADER_BYTES]] if status == 200 else None

        cluster.wait_for_pruning(settle_transactions(cluster, 0, [sign_order(reference)]) + 250, *cluster.indexes)
        replace_disk(cluster, 3)
        assert poll_until(lambda: submit_without_waiver(uuid.uuid4().bytes) == "settled", 90)
        assert wait_for_value(lambda: submit_without_waiver(reference)) == "refused"
        wait_for_value(lambda: cluster.get_metric(3, "payment_ids_missing") == 0)


def test_bug_915_unavailable_payment_ids_are_reported():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 2, "storage.retain_heights": 64})
        cluster.start_network()
        cluster.wait_for_pruning(128, *cluster.indexes)
        replace_disk(cluster, 3)
        assert poll_until(lambda: "lacks payment ids" in str(cluster.get_status(3, "problem")), 150)
        assert [cluster.get_metric(index, "payment_ids_missing") for index in cluster.indexes] == [0, 0, 0, 1]
        assert cluster.is_ready(3)


def test_bug_934_payment_ids_are_missing_until_an_emptied_node_has_caught_up():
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
