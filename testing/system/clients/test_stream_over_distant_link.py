"""`stream_receipts` must follow an idle chain with 50 ms blocks over a round trip of 40 ms."""

import time
from itertools import takewhile

import pytest

from cluster import Cluster
from cluster_clients import create_client
from proxies import TcpProxy


@pytest.mark.bug(821)
def test_stream_follows_the_chain_over_a_distant_link():
    with Cluster(interval_ms=50) as cluster:
        cluster.start_network()
        nodes = [
            f"http://{TcpProxy(cluster, cluster.api_addresses[index], delay_s=0.04).address}"
            for index in cluster.indexes
        ]
        events, deadline = create_client(cluster, nodes).stream_receipts([1]), time.monotonic() + 30
        events = takewhile(lambda _: time.monotonic() < deadline + 120, events)
        # A client that is slower than the chain never recovers its lag, unlike one that the machine has delayed.
        assert any(cluster.get_height() - event.height <= 60 for event in events if time.monotonic() > deadline)
