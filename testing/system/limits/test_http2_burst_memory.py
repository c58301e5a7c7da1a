"""HTTP/2 connections without a token must not keep unbounded memory after a burst of requests."""

from contextlib import suppress

import pytest

from cluster import Cluster
from tls_api import END_HEADERS, END_STREAM, HEADERS, TlsNode, encode_frame

BURST_REQUEST_COUNT, CONNECTION_COUNT = 4000, 60
# HPACK: `:method: HEAD`, `:scheme: https`, `:path: /`, `:authority: 127.0.0.1`.
HEAD_BLOCK = b"\x02\x04HEAD\x87\x84\x01\x09127.0.0.1"
BURST = b"".join(
    encode_frame(HEADERS, END_STREAM | END_HEADERS, 2 * index + 1, HEAD_BLOCK) for index in range(BURST_REQUEST_COUNT)
)


@pytest.mark.bug(852)
def test_few_connections_without_a_token_survive_a_burst():
    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        node, served_connections = TlsNode(cluster, 3), []
        for _ in range(CONNECTION_COUNT):
            with suppress(OSError):
                connection = node.open_http2_connection(2**31 - 1)
                connection.socket.sendall(BURST)
                connection.count_successes(BURST_REQUEST_COUNT)
                connection.exchange_ping()
                served_connections.append(connection)
        # The limit holds two whole bursts. One that arrives in several parts needs less.
        assert 1 <= len(served_connections) <= CONNECTION_COUNT // 2
        connection = node.open_http2_connection(2**31 - 1)
        connection.send_requests("/v1/accounts/1", 1000, node.tokens["a"])
        assert connection.count_successes(1000, has_bodies=True) == 1000
