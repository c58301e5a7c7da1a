"""A batch must settle before its deadline if latency or a past halt, and not the link's bandwidth, delays a chunk."""

import signal
import threading
import time
from collections import Counter
from dataclasses import replace

import pytest

from cluster import Cluster
from cluster_clients import create_client, create_genesis_sender
from proxies import TcpProxy
from qledger import Transfer

ROW_COUNT = 16 * 4096
ROUND_TRIP_S, HALT_DURATION_S = 0.7, 24


@pytest.fixture
def cluster():
    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        yield cluster


def check_batch_settles(cluster, client, deadline_offset_s, **payment_fields):
    sender, start_time = create_genesis_sender(cluster, 3), time.time()
    payment_fields["deadline_ms"] = int((start_time + deadline_offset_s) * 1000)
    payments = [replace(sender.create_payment(Transfer(2, 1)), **payment_fields) for _ in range(ROW_COUNT)]
    outcomes = client.send_payments(sender.key, payments)
    outcome_counts = Counter(type(outcome).__name__ for outcome in outcomes)
    assert outcome_counts == {"Settled": ROW_COUNT}, f"the last outcome is {outcomes[-1]!r:.300}"


@pytest.mark.bug(1168)
def test_batch_settles_with_high_latency(cluster):
    urls = [f"http://{TcpProxy(cluster, cluster.api_addresses[index], ROUND_TRIP_S).address}" for index in (0, 1)]
    check_batch_settles(cluster, create_client(cluster, urls), 35, created_at=None)


@pytest.mark.bug(1168)
@pytest.mark.extended("needs a machine that settles 65,536 payments within 8 s")
def test_batch_settles_after_a_halt(cluster):
    client = create_client(cluster, [0])
    client.get_latest_header()
    cluster.signal_processes(signal.SIGSTOP, 1, 2, 3)
    threading.Timer(HALT_DURATION_S, cluster.signal_processes, (signal.SIGCONT, 1, 2, 3)).start()
    check_batch_settles(cluster, client, HALT_DURATION_S + 8)


@pytest.mark.bug(1168)
def test_batch_settles_with_one_slow_node(cluster):
    slow_address = TcpProxy(cluster, cluster.api_addresses[1], 2).address
    check_batch_settles(cluster, create_client(cluster, [0, f"http://{slow_address}"]), 35, created_at=None)
