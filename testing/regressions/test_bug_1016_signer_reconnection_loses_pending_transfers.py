"""Accepted transfers must settle although a standby takes the signer after the primary's connections have closed."""

import time

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from cluster_operations import configure_remote_signer
from polling import poll_until, wait_for_value
from proxies import TcpProxy
from regression import check_regression, mark_known_bug

NODES = PRIMARY, STANDBY = 2, 4


@mark_known_bug(1016)
def test_bug_1016_closed_signer_connection_loses_no_pending_transfer():
    with Cluster() as cluster:
        address = cluster.reserve_address()
        cluster.start_process("signer", *configure_remote_signer(cluster, address, *NODES, validator=PRIMARY))
        proxies = {node: TcpProxy(cluster, address) for node in NODES}
        for node, proxy in proxies.items():
            cluster.configure_nodes({"signer.address": proxy.address}, node)
        cluster.start_network()
        cluster.start_nodes(STANDBY)
        sender, expected_balance = open_account(cluster), cluster.get_balance(1)

        def is_settled():
            return cluster.get_balance(1) >= expected_balance

        deadline = time.monotonic() + 40
        while time.monotonic() < deadline:
            node = wait_for_value(lambda: list(filter(cluster.is_voting, NODES)))[0]
            height = cluster.get_height()
            for index in range(130):
                if index == 30:
                    proxies[node].set_refusing(True)
                    proxies[node].set_refusing(False)
                outcome = submit_transactions(cluster, node, [sender.sign_transaction(height)])[0].outcome
                expected_balance += outcome in ("pending", "settled")
                time.sleep(0.002)
            with check_regression():
                assert poll_until(is_settled, 10)
