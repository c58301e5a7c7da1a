"""A validator that was removed during a partition must deliver its pending transfers after it."""

from cluster import Cluster
from cluster_clients import create_genesis_sender, submit_transactions
from cluster_operations import override_address
from polling import poll_until
from proxies import TcpProxy
from qledger import Transfer
from regression import check_regression, mark_known_bug

REMOVED_NODE, RECIPIENT = 5, 500
DELIVERY_TIMEOUT_S = 25


@mark_known_bug(1090)
def test_bug_1090_transfer_at_a_removed_validator_settles_after_the_partition():
    with Cluster(validator_count=6) as cluster:
        proxies = []
        for peer in range(REMOVED_NODE):
            for source, target in ((REMOVED_NODE, peer), (peer, REMOVED_NODE)):
                proxies.append(TcpProxy(cluster, cluster.mesh_addresses[target]))
                override_address(cluster, source, target, proxies[-1].address)
        cluster.start_network()
        cluster.wait_for_blocks(REMOVED_NODE, 5)
        sender, expected_balance = create_genesis_sender(cluster, 14), cluster.get_balance(RECIPIENT) + 1
        transaction = sender.sign_transaction(cluster.get_height(REMOVED_NODE), Transfer(RECIPIENT, 1))
        for proxy in proxies:
            proxy.set_refusing(True)
        [result] = submit_transactions(cluster, REMOVED_NODE, [transaction])
        assert result.outcome == "pending"
        cluster.record_change(f"membership propose remove {REMOVED_NODE}", range(REMOVED_NODE))
        for proxy in proxies:
            proxy.set_refusing(False)
        with check_regression():
            assert poll_until(lambda: cluster.get_balance(RECIPIENT) == expected_balance, DELIVERY_TIMEOUT_S)
