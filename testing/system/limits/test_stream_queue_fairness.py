"""One member's streams of old blocks must not delay another member's stream."""

import http.client
import json
import time

import pytest

from cluster import Cluster
from isolation import start_call
from polling import wait_for_value
from tls_api import TlsNode


def follow_stream(node, heights):
    context = node._create_context("http/1.1")
    client = http.client.HTTPSConnection("127.0.0.1", node.port, timeout=70, context=context)
    client.request("GET", "/v1/stream", headers={"Authorization": f"Bearer {node.tokens['b']}"})
    for line in client.getresponse():
        if line.startswith(b'data: {"height"') and len(line) < 40:
            heights.append(json.loads(line.removeprefix(b"data: "))["height"])


def read_frames(connection):
    while True:
        connection.read_frame()


@pytest.mark.bug(869)
@pytest.mark.extended("needs several cores")
def test_stream_keeps_up_beside_those_of_another_member():
    with Cluster(account_count=200_000, interval_ms=1000) as cluster:
        cluster.configure_nodes({"api.limits.worker_count": 1}, 3)
        cluster.start_network()
        node, heights = TlsNode(cluster, 3), []
        cluster.start_load("--rate=10000 --seconds=120 --threads=1")
        time.sleep(35)
        start_call(follow_stream, node, heights)
        wait_for_value(lambda: heights and heights[-1] >= cluster.get_height())
        connection = node.open_http2_connection(2**31 - 1)
        connection.send_requests("/v1/stream?cursor=1-0&accounts=199999", 1500, node.tokens["a"])
        start_call(read_frames, connection)
        time.sleep(20)
        lag = json.loads(node.send_request("/v1/accounts/1", "b").body)["height"] - heights[-1]
        print(f"the stream is {lag} blocks behind")
        assert lag <= 8
