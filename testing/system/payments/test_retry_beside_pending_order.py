"""An order at the end of its lifetime, and its retry with another creation time at another node."""

import time
import uuid
from collections import Counter
from datetime import UTC, datetime, timedelta

import pytest

from cluster import Cluster
from cluster_clients import create_client, create_genesis_sender, submit_transactions
from regression import check_regression, mark_known_bug

SENDER, LIFETIME_S = 10, 10


@pytest.mark.bug(3526)
@mark_known_bug(3526)
@pytest.mark.extended("repeats a race, which about one pair in 70 loses")
def test_retry_beside_an_order_in_its_last_block_is_not_paid() -> None:
    with Cluster(f"--max-lifetime-ms={LIFETIME_S * 1000}", account_count=64, interval_ms=930) as cluster:
        cluster.start_network()
        cluster.wait_for_blocks(0, LIFETIME_S + 1)
        sender = create_genesis_sender(cluster, SENDER)
        for _ in range(250):
            references, now = [uuid.uuid4() for _ in range(5)], datetime.now(UTC)
            # The floor lags by one block, so these orders can still execute.
            orders = [
                sender.sign_transaction(reference=reference, created_at=now - timedelta(seconds=LIFETIME_S + index / 5))
                for index, reference in enumerate(references)
            ]
            submit_transactions(cluster, 0, orders)
            time.sleep(0.1)
            submit_transactions(
                cluster, 1, [sender.sign_transaction(reference=each, created_at=now) for each in references]
            )
        cluster.wait_for_blocks(0, 3)
        counts = Counter(entry.receipt.reference for entry in create_client(cluster).iterate_statement(SENDER))
    with check_regression():
        assert max(counts.values()) == 1
