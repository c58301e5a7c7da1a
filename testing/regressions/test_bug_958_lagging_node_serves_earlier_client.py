"""A node that has missed the upgrade to rule version 3 must not serve `pay` of an earlier release."""

import json
import uuid

import pytest

from api_node import encode_batch
from cluster import Cluster, send_request
from cluster_clients import create_genesis_sender
from cluster_operations import add_observer, override_address
from polling import wait_for_value
from proxies import TcpProxy
from test_bug_102_rule_version_3 import TRANSFER

OBSERVER = 4
EARLIER_HEADERS = {"Accept": "*/*"}


@pytest.mark.parametrize("listing_indexes", [(0, 1, 2, 3), (0,)])
def test_bug_958_node_that_missed_the_upgrade_refuses_an_earlier_client(listing_indexes):
    with Cluster("--rule-version=2") as cluster:
        add_observer(cluster, OBSERVER)
        proxies = [TcpProxy(cluster, cluster.mesh_addresses[peer]) for peer in cluster.indexes]
        for peer, proxy in enumerate(proxies):
            override_address(cluster, OBSERVER, peer, proxy.address)
            if peer not in listing_indexes:
                (cluster.get_node_directory(peer) / "observers.txt").write_text("")
        cluster.start_network()
        cluster.start_nodes(OBSERVER)
        cluster.wait_for_blocks(OBSERVER, 5)
        sender, url = create_genesis_sender(cluster, 5), cluster.get_url(OBSERVER)
        first, journaled = (
            sender.sign_transaction(cluster.get_height(OBSERVER), TRANSFER, reference=uuid.uuid4()) for _ in range(2)
        )

        def submit_payment(payment):
            request = encode_batch(sender.chain_id, [payment.data])
            return send_request(url, "/v1/transactions/batch?wait_ms=3000", request, EARLIER_HEADERS).status

        def find_payment(headers):
            request = json.dumps([{"from": sender.id, "reference": uuid.uuid4().hex}]).encode()
            return send_request(url, "/v1/payments/lookup?min_height=0", request, headers).status

        balance = cluster.get_balance(sender.id)
        wait_for_value(lambda: find_payment(EARLIER_HEADERS) == submit_payment(first) == 200)
        wait_for_value(lambda: cluster.get_balance(sender.id) < balance)
        balance = cluster.get_balance(sender.id)
        for proxy in proxies:
            proxy.is_discarding = True
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 3)

        statuses = find_payment(EARLIER_HEADERS), submit_payment(journaled), find_payment({})
        for proxy in proxies:
            proxy.is_discarding = False
        cluster.wait_for_blocks(OBSERVER, 30)
        assert (statuses, cluster.get_balance(sender.id)) == ((503, 503, 200), balance)
        wait_for_value(lambda: find_payment(EARLIER_HEADERS) == submit_payment(journaled) == 403)
