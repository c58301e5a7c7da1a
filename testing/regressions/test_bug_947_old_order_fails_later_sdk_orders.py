"""An order from before the nodes' history must not fail a later order of the same SDK call (K17)."""

import time
import uuid
from datetime import UTC, datetime

from cluster import Cluster
from cluster_clients import create_client
from devnet_keys import GenesisAccountKey
from qledger import OutcomeUnknown, Payment, Settled, Transfer, window

LIFETIME_S, CLOCK_MARGIN_MS = 10, 500


def test_bug_947_pruned_bound_fails_only_its_own_order(monkeypatch):
    monkeypatch.setattr(window, "CLOCK_MARGIN_MS", CLOCK_MARGIN_MS)

    def create_payment():
        time.sleep(2 * CLOCK_MARGIN_MS / 1000)
        return Payment(1, uuid.uuid4(), Transfer(2, 1), created_at=datetime.now(UTC))

    with Cluster(f"--max-lifetime-ms={1000 * LIFETIME_S}", interval_ms=100) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128}, 0)
        cluster.start_network()
        old_payment = create_payment()
        cluster.wait_for_pruning(cluster.get_height() + 3, 0)
        cluster.restart_node(0, {"storage.checkpoint_interval": 60_000})
        cluster.wait_until_voting(0)
        later_payment = create_payment()
        cluster.wait_for_blocks(0, 10 * LIFETIME_S + 20)
        for machine, nodes in ("pruned", [0]), ("pruned-and-archive", [0, 1]):
            client = create_client(cluster, nodes, machine, timeout_s=10)
            outcomes = client.send_payments(GenesisAccountKey(1), [old_payment, later_payment])
            assert list(map(type, outcomes)) == [OutcomeUnknown, Settled]
