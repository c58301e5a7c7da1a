"""One token must not take all of a node's API connections with unread `/metrics` responses."""

from collections import Counter
from contextlib import suppress
from functools import partial

import pytest

from api_node import raise_descriptor_limit
from cluster import Cluster, wait_for_answer
from polling import wait_for_value
from regression import check_regression
from tls_api import TlsNode

MAX_CONNECTIONS = 1024


@pytest.mark.bug(507)
def test_one_token_cannot_take_all_connections():
    raise_descriptor_limit()
    with Cluster(interval_ms=1000) as cluster:
        cluster.configure_nodes({"api.limits.max_connections": MAX_CONNECTIONS})
        cluster.start_network()
        node = TlsNode(cluster, 3)
        wait_for_value(lambda: node.send_request("/metrics", "monitoring").status == 200)
        for _ in range(MAX_CONNECTIONS + 10):
            with suppress(OSError):
                connection = node.open_http2_connection(0)
                connection.send_requests("/metrics", 1, node.tokens["monitoring"])
                connection.count_successes(1)
        paths = ["/v1/accounts/1", "/health/live"] * 10
        statuses = Counter(wait_for_answer(partial(node.send_request, path)).status for path in paths)
        with check_regression():
            assert statuses == {200: 20}
