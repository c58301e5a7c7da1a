"""An observer that starts behind must not admit the retry of an order that settled with a version 1 body."""

import uuid

from api_node import encode_batch
from cluster import Cluster
from cluster_clients import create_genesis_sender, open_account, settle_transactions, submit_transactions
from cluster_operations import add_observer, override_address
from polling import wait_for_value
from proxies import TcpProxy
from test_bug_102_rule_version_3 import (
    AMOUNT,
    BALANCE,
    TRANSFER,
    force_into_block,
    sign_version_1,
    start_with_faulty_validator,
)

OBSERVER = 4


def test_bug_856_observer_admits_nothing_before_its_first_read_barrier():
    with Cluster("--rule-version=2") as cluster:
        add_observer(cluster, OBSERVER)
        start_with_faulty_validator(cluster)
        cluster.start_nodes(OBSERVER)
        sender, reference = open_account(cluster, BALANCE), uuid.uuid4()
        cluster.wait_for_blocks(OBSERVER, 2)
        retry = sender.sign_transaction(cluster.get_height(OBSERVER), TRANSFER, reference=reference)
        cluster.stop_processes(2, OBSERVER)
        # In a network of 04284e4, any node admits this body.
        force_into_block(cluster, sign_version_1(cluster, sender, reference))
        cluster.stop_processes(0, 1, 3)

        cluster.start_nodes(2, OBSERVER)
        wait_for_value(lambda: cluster.get_status(OBSERVER, "state") not in (None, "syncing"))
        cluster.send_request(OBSERVER, "/v1/transactions/batch", encode_batch(sender.chain_id, [retry.data]))
        cluster.start_nodes(0, 1, 3)
        cluster.wait_until_voting(*cluster.indexes)
        cluster.wait_for_blocks(OBSERVER, 30)
        assert cluster.get_balance(sender.id) == BALANCE - AMOUNT


def test_bug_891_observer_that_missed_the_upgrade_admits_no_second_payment():
    with Cluster("--rule-version=1") as cluster:
        add_observer(cluster, OBSERVER)
        proxies = [TcpProxy(cluster, cluster.mesh_addresses[peer]) for peer in cluster.indexes]
        for peer, proxy in enumerate(proxies):
            override_address(cluster, OBSERVER, peer, proxy.address)
        cluster.start_network()
        cluster.start_nodes(OBSERVER)
        cluster.wait_for_blocks(OBSERVER, 2)
        sender, reference = create_genesis_sender(cluster, 5), uuid.uuid4()
        retry, balance = sign_version_1(cluster, sender, reference), cluster.get_balance(sender.id)
        wait_for_value(lambda: cluster.is_ready(OBSERVER))
        for proxy in proxies:
            proxy.is_discarding = True
        cluster.record_change("upgrade --rule-version=2")
        cluster.wait_for_blocks(0, 3)
        settle_transactions(cluster, 0, [sender.sign_transaction(cluster.get_height(), TRANSFER, reference=reference)])

        (result,) = submit_transactions(cluster, OBSERVER, [retry])
        for proxy in proxies:
            proxy.is_discarding = False
        cluster.wait_for_blocks(OBSERVER, 30)
        assert (cluster.get_balance(sender.id), result.outcome) == (balance - AMOUNT, "HTTP 503")
