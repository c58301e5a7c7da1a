"""An order's lifetime is a time, so a change of the block interval invalidates no signed transaction (V40)."""

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, settle_transactions


@pytest.mark.bug(3088)
def test_transfers_signed_before_a_longer_block_interval_settle_after_it() -> None:
    with Cluster("--max-lifetime-ms=3600000", interval_ms=250) as cluster:
        cluster.start_network()
        transactions = create_genesis_sender(cluster, 2).sign_transfers(5)
        cluster.record_change("membership propose parameters --block-interval-ms=1000")
        cluster.wait_for_blocks(0, 2)
        settle_transactions(cluster, 0, transactions)
