"""A batch of six chunks must settle in one call over a 2 Mbit/s uplink, which transfers each chunk in 2.9 s."""

from collections import Counter

import pytest

from cluster import Cluster
from cluster_clients import create_client, create_genesis_sender
from cluster_payments import pay_rows
from proxies import SharedLink
from qledger import Settled, Transfer
from regression import check_regression

ROW_COUNT, BYTES_PER_SECOND = 6 * 4096, 2e6 / 8


@pytest.fixture
def cluster():
    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        yield cluster


def start_proxies(cluster, bytes_per_second):
    link = SharedLink(bytes_per_second, limits_responses=False)
    return [link.start_proxy(cluster, index) for index in (0, 1)]


def count_outcomes(cluster, bytes_per_second, row_count):
    client = create_client(cluster, start_proxies(cluster, bytes_per_second))
    sender = create_genesis_sender(cluster, 1)
    payments = [sender.create_payment(Transfer(2, 1)) for _ in range(row_count)]
    return Counter(map(type, client.send_payments(sender.key, payments)))


@pytest.mark.bug(1146)
@pytest.mark.extended("takes about a minute")
def test_pay_settles_over_a_slow_uplink(cluster):
    rows = [(1, 2 + index % 900, 1 + index // 900) for index in range(ROW_COUNT)]
    exit_status = pay_rows(cluster, "a", rows, nodes=start_proxies(cluster, BYTES_PER_SECOND))
    with check_regression():
        assert exit_status == 0


@pytest.mark.bug(1146)
def test_send_payments_settles_over_a_slow_uplink(cluster):
    outcome_counts = count_outcomes(cluster, BYTES_PER_SECOND, ROW_COUNT)
    with check_regression():
        assert outcome_counts == {Settled: ROW_COUNT}


@pytest.mark.bug(1146)
def test_one_chunk_settles_at_300_kbit_per_second(cluster):
    """One copy of the chunk takes 19 s of the 30 s timeout."""
    outcome_counts = count_outcomes(cluster, 3e5 / 8, 4096)
    with check_regression():
        assert outcome_counts == {Settled: 4096}
