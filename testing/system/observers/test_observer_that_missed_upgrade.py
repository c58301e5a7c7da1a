"""An observer that has missed the upgrade must not admit a version 1 body of an order that has settled since."""

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, settle_transactions, submit_transactions, upgrade_rules
from cluster_operations import add_observer, override_address
from polling import wait_for_value
from proxies import TcpProxy
from qledger import Transfer, generate_reference
from unchecked_intake import sign_earlier_bulk

AMOUNT = 500
TRANSFER = Transfer(1, AMOUNT)
OBSERVER = 4


@pytest.mark.bug(856, 891)
def test_observer_that_missed_the_upgrade_admits_no_second_payment():
    with Cluster("--rule-version=1") as cluster:
        add_observer(cluster, OBSERVER)
        proxies = [TcpProxy(cluster, cluster.mesh_addresses[peer]) for peer in cluster.indexes]
        for peer, proxy in enumerate(proxies):
            override_address(cluster, OBSERVER, peer, proxy.address)
        cluster.start_network()
        cluster.start_nodes(OBSERVER)
        cluster.wait_for_blocks(OBSERVER, 2)
        sender, balance = create_genesis_sender(cluster, 5), cluster.get_balance(5)
        wait_for_value(lambda: cluster.is_ready(OBSERVER))
        for proxy in proxies:
            proxy.is_discarding = True
        upgrade_rules(cluster)
        reference = generate_reference().bytes
        settle_transactions(cluster, 0, [sender.sign_transaction(TRANSFER, reference=reference)])

        (result,) = submit_transactions(cluster, OBSERVER, sign_earlier_bulk(cluster, sender, [TRANSFER], reference))
        for proxy in proxies:
            proxy.is_discarding = False
        cluster.wait_for_blocks(OBSERVER, 30)
        assert (cluster.get_balance(sender.id), result.outcome) == (balance - AMOUNT, "refused")
