"""Blocks of former keys must not make a pruning node pay an order again, or call a paid one expired."""

import shutil

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, settle_transactions, submit_transactions
from cluster_operations import add_observer, rotate_validator_key
from polling import wait_for_value
from qledger import Transfer

OBSERVER, FALSE_NODES, PAYEE, ORDER_COUNT = 4, range(5, 9), 9, 20


def configure_second_network(cluster: Cluster) -> None:
    """Give `FALSE_NODES` the genesis keys, and addresses that the true validators do not dial."""
    for index, false_index in zip(cluster.indexes, FALSE_NODES, strict=True):
        cluster.configure_nodes({}, false_index)
        shutil.copy(cluster.get_node_directory(index) / "validator.key", cluster.get_node_directory(false_index))
        name = cluster.genesis["validators"][index]["name"]
        override = {f'network.address_overrides."{name}"': cluster.mesh_addresses[false_index]}
        cluster.configure_nodes(override, *FALSE_NODES)


@pytest.mark.bug(897)
def test_blocks_of_former_keys_hide_no_paid_order():
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.configure_nodes({"storage.checkpoint_interval": 4}, *cluster.indexes, OBSERVER)
        configure_second_network(cluster)
        cluster.start_network()
        cluster.start_nodes(*FALSE_NODES)
        for index in cluster.indexes:
            rotate_validator_key(cluster, index)
        sender, balance = create_genesis_sender(cluster, 1), cluster.get_balance(PAYEE)
        orders = [sender.sign_transaction(Transfer(PAYEE, 100)) for _ in range(ORDER_COUNT)]
        last_height = settle_transactions(cluster, 0, orders)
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
        settle_transactions(cluster, OBSERVER, [sender.sign_transaction(Transfer(2, 1))])
        results = submit_transactions(cluster, OBSERVER, orders, wait_ms=10_000)
        assert {result.outcome for result in results} <= {"unknown", "refused"}
        assert cluster.get_balance(PAYEE) - balance == 100 * ORDER_COUNT
