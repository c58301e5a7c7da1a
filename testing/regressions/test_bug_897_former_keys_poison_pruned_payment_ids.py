"""A pruning node must take the last day's payment ids only from the blocks of its own chain."""

import shutil
import uuid

from api_node import encode_batch
from cluster import Cluster
from cluster_clients import OUTCOMES, create_genesis_sender, settle_transactions
from cluster_operations import add_observer, rotate_validator_key
from polling import wait_for_value
from qledger import Transfer

OBSERVER, FALSE_NODES, PAYEE, ORDER_COUNT = 4, range(5, 9), 9, 20
LIST_HEADER_BYTES = 56


def configure_second_network(cluster: Cluster) -> None:
    """Give `FALSE_NODES` the genesis keys, and addresses that the true validators do not dial."""
    for index, false_index in zip(cluster.indexes, FALSE_NODES, strict=True):
        cluster.configure_nodes({}, false_index)
        shutil.copy(cluster.get_node_directory(index) / "validator.key", cluster.get_node_directory(false_index))
        name = cluster.genesis["validators"][index]["name"]
        override = {f'network.address_overrides."{name}"': cluster.mesh_addresses[false_index]}
        cluster.configure_nodes(override, *FALSE_NODES)


def test_bug_897_blocks_of_former_keys_hide_no_paid_order():
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.configure_nodes({"storage.checkpoint_interval": 4}, *cluster.indexes, OBSERVER)
        configure_second_network(cluster)
        cluster.start_network()
        cluster.start_nodes(*FALSE_NODES)
        for index in cluster.indexes:
            rotate_validator_key(cluster, index)
        sender, references = create_genesis_sender(cluster, 1), [uuid.uuid4().bytes for _ in range(ORDER_COUNT)]

        def sign_order(reference):
            return sender.sign_transaction(cluster.get_height(), Transfer(PAYEE, 100), 150, reference=reference)

        def submit_without_waiver(reference):
            request = encode_batch(sender.chain_id, [sign_order(reference).data])
            status, body = cluster.send_request(OBSERVER, "/v1/transactions/batch?wait_ms=10000", request)
            return OUTCOMES[body[LIST_HEADER_BYTES]] if status == 200 else None

        last_height = max(settle_transactions(cluster, 0, [sign_order(reference)]) for reference in references)
        cluster.wait_for_height(last_height + 420, 0, *FALSE_NODES, timeout_s=300)
        cluster.stop_processes(*FALSE_NODES)
        observer_key = cluster.run_command(f"key show nodes/{OBSERVER}/validator.key")
        for index in FALSE_NODES:
            (cluster.get_node_directory(index) / "observers.txt").write_text(f"observer {observer_key}\n")
        cluster.configure_nodes({"network.seeds": [cluster.mesh_addresses[OBSERVER]]}, *FALSE_NODES)
        cluster.start_nodes(*FALSE_NODES)
        cluster.wait_for_height(last_height, *FALSE_NODES)
        seeds = [cluster.mesh_addresses[index] for index in cluster.indexes]
        settings = {"trusted_header": cluster.run_command("header"), "network.seeds": seeds}
        cluster.configure_nodes(settings | {"storage.retain_heights": 128}, OBSERVER)
        cluster.start_nodes(OBSERVER)
        wait_for_value(lambda: cluster.is_ready(OBSERVER))
        # A new reference is admitted once the node has indexed the last day.
        wait_for_value(lambda: submit_without_waiver(uuid.uuid4().bytes) == "settled")
        assert "settled" not in [submit_without_waiver(reference) for reference in references]
