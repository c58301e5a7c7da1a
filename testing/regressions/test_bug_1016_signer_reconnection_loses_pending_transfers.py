"""Accepted transfers must settle although a standby takes the signer after the primary's connections have closed."""

import time

import pytest

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from cluster_operations import configure_remote_signer
from polling import poll_until, wait_for_value
from proxies import TcpProxy
from regression import check_regression, mark_known_bug

NODES = PRIMARY, STANDBY = 2, 4


def start_pair(cluster, proxy_count=1):
    """Return the proxies between each node and the signer, starting with the one next to the signer."""
    address = cluster.reserve_address()
    cluster.start_process("signer", *configure_remote_signer(cluster, address, *NODES, validator=PRIMARY))
    proxies = {node: [TcpProxy(cluster, address)] for node in NODES}
    for node, chain in proxies.items():
        while len(chain) < proxy_count:
            chain.append(TcpProxy(cluster, chain[-1].address))
        cluster.configure_nodes({"signer.address": chain[-1].address}, node)
    cluster.start_network()
    cluster.start_nodes(STANDBY)
    return proxies


def test_bug_1016_closed_signer_connection_loses_no_pending_transfer():
    with Cluster() as cluster:
        proxies = start_pair(cluster)
        sender, expected_balance = open_account(cluster), cluster.get_balance(1)

        def is_settled():
            return cluster.get_balance(1) >= expected_balance

        deadline = time.monotonic() + 40
        while time.monotonic() < deadline:
            node = wait_for_value(lambda: list(filter(cluster.is_voting, NODES)))[0]
            height = cluster.get_height()
            for index in range(130):
                if index == 30:
                    proxies[node][0].set_refusing(True)
                    proxies[node][0].set_refusing(False)
                outcome = submit_transactions(cluster, node, [sender.sign_transaction(height)])[0].outcome
                expected_balance += outcome in ("pending", "settled")
                time.sleep(0.002)
            with check_regression():
                assert poll_until(is_settled, 10)


def test_bug_1016_node_forwards_its_intake_if_the_standby_has_the_signer_before_it_notices():
    with Cluster() as cluster:
        proxies = start_pair(cluster, proxy_count=2)
        sender, expected_balance = open_account(cluster), cluster.get_balance(1)

        def is_settled():
            return cluster.get_balance(1) >= expected_balance

        # From the third failover on, the node is returning, so all its intake waits for its own lane (C27).
        for node, successor in [NODES, NODES[::-1]] * 2:
            cluster.wait_until_voting(node)
            height = cluster.get_height()
            signer_proxy, node_proxy = proxies[node]
            node_proxy.is_discarding = True
            signer_proxy.set_refusing(True)
            for _ in range(50):
                outcome = submit_transactions(cluster, node, [sender.sign_transaction(height)])[0].outcome
                expected_balance += outcome in ("pending", "settled")
                time.sleep(0.005)
            wait_for_value(lambda successor=successor: cluster.get_metric(successor, "standby") == 0)
            signer_proxy.set_refusing(False)
            node_proxy.is_discarding = False
            with check_regression():
                assert poll_until(is_settled, 20), (cluster.get_balance(1), expected_balance)


@mark_known_bug(1016)
@pytest.mark.extended("waits for the timeout of a known bug")
def test_bug_1016_intake_beyond_the_bandwidth_of_the_handover_settles():
    with Cluster() as cluster:
        # Each peer then gets under 500 transfers per second, so that three requests stand for a heavy load.
        cluster.configure_nodes({"replica.lane_bytes_per_second": 250_000}, PRIMARY)
        signer_proxy, node_proxy = start_pair(cluster, proxy_count=2)[PRIMARY]
        sender, expected_balance, height = open_account(cluster), cluster.get_balance(1), cluster.get_height()
        requests = [sender.sign_transfers(height, 4096) for _ in range(3)]
        node_proxy.is_discarding = True
        signer_proxy.set_refusing(True)
        for request in requests:
            rows = submit_transactions(cluster, PRIMARY, request)
            expected_balance += sum(row.outcome in ("pending", "settled") for row in rows)
        cluster.wait_until_voting(STANDBY)
        with check_regression():
            assert poll_until(lambda: cluster.get_balance(1) == expected_balance, 20)
