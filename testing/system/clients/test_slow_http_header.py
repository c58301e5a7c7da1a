"""One listed node that sends an HTTP header at one byte per 0.3 s must neither hang nor fail a payment."""

import re
import time
from concurrent.futures import wait

import pytest

from cluster import Cluster
from cluster_clients import create_client, open_account
from isolation import start_call
from proxies import start_http_proxy
from qledger import Settled


def send_slow_header():
    yield b"HTTP/1.1 200 OK\r\nX-Padding: "
    for _ in range(120):
        time.sleep(0.3)
        yield b"a"


@pytest.mark.bug(514)
@pytest.mark.timed
def test_slow_header_delays_no_payment():
    def handle_request(path, body, forward):
        if re.match(r"/v1/blocks/\d+(\?|$)", path):
            return send_slow_header()
        if path.startswith("/v1/blocks/latest"):
            # The survey asks the node with the highest header, so this node waits for the next block.
            return cluster.send_request(3, f"/v1/blocks/latest?min_height={cluster.get_height(3) + 1}")
        return forward(3)

    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        sender = open_account(cluster)
        cluster.wait_for_blocks(3, 10)
        client, calls = create_client(cluster, [0, 1, 2, start_http_proxy(cluster, handle_request)], timeout_s=3), []
        for _ in range(5):
            calls.append(start_call(client.send_payment, sender.key, sender.create_payment()))
            time.sleep(2)
        outcomes = [type(call.result()) for call in wait(calls, 20).done]
        assert outcomes == [Settled] * 5
