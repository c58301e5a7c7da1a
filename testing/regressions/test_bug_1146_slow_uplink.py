"""A batch of six chunks must settle in one call over a 2 Mbit/s uplink, which transfers each chunk in 2.9 s."""

from collections import Counter

import pytest

from cluster import Cluster
from cluster_clients import create_client, create_genesis_sender, format_current_time
from proxies import SharedLink
from qledger import Settled, Transfer

ROW_COUNT, BYTES_PER_SECOND = 6 * 4096, 2e6 / 8


@pytest.fixture
def cluster():
    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        yield cluster


@pytest.fixture
def urls(cluster):
    link = SharedLink(BYTES_PER_SECOND, limits_responses=False)
    return [link.start_proxy(cluster, index) for index in (0, 1)]


def test_bug_1146_pay_settles_over_a_slow_uplink(cluster, urls):
    rows = [(2 + index % 900, 1 + index // 900) for index in range(ROW_COUNT)]
    (cluster.directory / "rows.csv").write_text("to,amount\n" + "".join(f"{to},{amount}\n" for to, amount in rows))
    options = f"--batch-id=a --total={sum(amount for _, amount in rows)} --created-at={format_current_time()}"
    result = cluster.try_command(f"pay rows.csv --from=1 {options}", nodes=urls)
    assert result.returncode == 0, result.stderr


def test_bug_1146_send_payments_settles_over_a_slow_uplink(cluster, urls):
    client, sender = create_client(cluster, urls), create_genesis_sender(cluster, 1)
    outcomes = client.send_payments(sender.key, [sender.create_payment(Transfer(2, 1)) for _ in range(ROW_COUNT)])
    assert Counter(map(type, outcomes)) == {Settled: ROW_COUNT}
