"""An order from before the nodes' history must not fail a later order of the same SDK call (K17)."""

import pytest

from cluster import Cluster
from cluster_clients import create_client, wait_for_expiry
from devnet_keys import GenesisAccountKey
from qledger import Expired, OutcomeUnknown, Payment, Settled, Transfer, generate_reference


def create_payment():
    return Payment(1, generate_reference(), Transfer(2, 1))


@pytest.mark.bug(947)
def test_pruned_proof_fails_only_its_own_order():
    with Cluster("--max-lifetime-ms=20000", interval_ms=100) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128}, 0)
        cluster.start_network()
        old_payment = create_payment()
        wait_for_expiry(cluster)
        cluster.wait_for_pruning(cluster.get_height() + 3, 0)
        cluster.restart_node(0, {"storage.checkpoint_interval": 60_000})
        cluster.wait_until_voting(0)
        for machine, nodes, expected in ("pruned", [0], OutcomeUnknown), ("pruned-and-archive", [0, 1], Expired):
            client = create_client(cluster, nodes, machine, timeout_s=10)
            outcomes = client.send_payments(GenesisAccountKey(1), [old_payment, create_payment()])
            assert list(map(type, outcomes)) == [expected, Settled]
