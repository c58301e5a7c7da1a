"""With an empty burst pool and a backlog, a transfer with a lifetime of 1,024 s must still be valid after 75 s."""

import pytest

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from polling import poll_until

LIFETIME, DURATION_S = 1024, 75


@pytest.mark.bug(421)
@pytest.mark.extended("needs several cores and gigabytes of memory")
def test_backlog_does_not_shorten_lifetimes():
    with Cluster(
        "--custody-keys=1", "--window-limit=4194304", "--max-lifetime-ms=1024000", interval_ms=1000
    ) as cluster:
        cluster.start_network()
        sender, height = open_account(cluster), cluster.get_height()
        transaction = sender.sign_transaction()
        cluster.start_load(
            f"--rate=60000 --seconds={DURATION_S} --bulk=256 --shape=few-senders --unique --threads=1", cluster.indexes
        )
        poll_until(lambda: cluster.get_height() > height + LIFETIME, DURATION_S)
        (result,) = submit_transactions(cluster, 0, [transaction], wait_ms=20_000)
        assert result.outcome != "expired"
        assert cluster.get_status(0, "floor_ms") <= transaction.decode_order().created_ms
