"""A batch of six chunks must settle in one call over a 2 Mbit/s uplink, which transfers each chunk in 2.9 s."""

from collections import Counter

import pytest

from cluster import Cluster
from cluster_clients import create_client, create_genesis_sender, format_current_time
from proxies import SharedLink
from qledger import Settled, Transfer
from regression import check_regression, mark_known_bug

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


@pytest.mark.extended("takes about a minute")
@mark_known_bug(1146)
def test_bug_1146_pay_settles_over_a_slow_uplink(cluster):
    rows = [(2 + index % 900, 1 + index // 900) for index in range(ROW_COUNT)]
    (cluster.directory / "rows.csv").write_text("to,amount\n" + "".join(f"{to},{amount}\n" for to, amount in rows))
    options = f"--batch-id=a --total={sum(amount for _, amount in rows)} --created-at={format_current_time()}"
    result = cluster.try_command(f"pay rows.csv --from=1 {options}", nodes=start_proxies(cluster, BYTES_PER_SECOND))
    with check_regression():
        assert result.returncode == 0, result.stderr


@mark_known_bug(1146)
def test_bug_1146_send_payments_settles_over_a_slow_uplink(cluster):
    outcome_counts = count_outcomes(cluster, BYTES_PER_SECOND, ROW_COUNT)
    with check_regression():
        assert outcome_counts == {Settled: ROW_COUNT}


@mark_known_bug(1146)
def test_bug_1146_one_chunk_settles_at_300_kbit_per_second(cluster):
    """One copy of the chunk takes 19 s of the 30 s timeout."""
    outcome_counts = count_outcomes(cluster, 3e5 / 8, 4096)
    with check_regression():
        assert outcome_counts == {Settled: 4096}
