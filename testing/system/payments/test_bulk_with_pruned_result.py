"""A repeated order whose result the node has pruned must not fail the other orders of its bulk (K13)."""

import pytest

from cluster import Cluster
from cluster_clients import create_client
from devnet_keys import GenesisAccountKey
from qledger import OutcomeUnknown, Payment, Settled, Transfer, generate_reference


@pytest.mark.bug(993)
def test_pruned_result_fails_only_its_own_order():
    with Cluster("--max-lifetime-ms=30000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128}, 0)
        cluster.start_network()
        client, balance = create_client(cluster, [0], "gateway", timeout_s=10), cluster.get_balance(2)
        paid_reference = generate_reference()

        def send_orders(references):
            payments = [Payment(1, reference, Transfer(2, 1)) for reference in references]
            return list(map(type, client.send_payments(GenesisAccountKey(1), payments)))

        assert send_orders([paid_reference]) == [Settled]
        cluster.wait_for_pruning(cluster.get_height() + 3, 0)
        references = [generate_reference(), paid_reference, generate_reference()]
        assert send_orders(references) == [Settled, OutcomeUnknown, Settled]
        assert cluster.get_balance(2) - balance == 3
