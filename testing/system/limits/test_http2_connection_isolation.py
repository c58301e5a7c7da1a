"""Unread responses of a client without a token must not make a node close a member's HTTP/2 connections."""

import time
from contextlib import suppress

import pytest

from cluster import Cluster
from polling import wait_for_value
from regression import check_regression
from tls_api import TlsNode


def count_failed_connections(node):
    failure_count = 0
    for _ in range(20):
        connection = node.open_http2_connection(1 << 24)
        success_count = 0
        with connection.socket, suppress(OSError):
            for _ in range(3):
                connection.send_requests("/v1/accounts/1", 64, node.tokens["a"])
                success_count += connection.count_successes(64, has_bodies=True)
        failure_count += success_count < 3 * 64
    return failure_count


@pytest.mark.bug(506)
def test_unread_responses_close_no_other_connection():
    with Cluster(interval_ms=1000) as cluster:
        cluster.configure_nodes({"threads.io": 4}, 3)
        cluster.start_network()
        node = TlsNode(cluster, 3)
        wait_for_value(lambda: count_failed_connections(node) == 0)
        # Each connection leaves 16 + excess_count responses unread. The node closes one that exceeds the shared limit.
        connection_count, excess_count = 0, 4080
        while excess_count and connection_count < 40:
            try:
                connection = node.open_http2_connection(0)
                connection.send_requests("/v1/status", 16 + excess_count)
                connection.count_successes(16 + excess_count)
                time.sleep(0.02)
                connection.exchange_ping()
                connection_count += 1
            except OSError:
                excess_count //= 2
                time.sleep(0.1)
        failure_count = count_failed_connections(node)
        with check_regression():
            assert failure_count == 0
