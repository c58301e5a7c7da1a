"""HTTP/2 requests without a token, whose header lists are within the limit, must not exhaust a node's memory."""

import re
import time
from contextlib import suppress

import pytest

from cluster import Cluster
from process_faults import limit_memory_growth
from regression import check_regression
from tls_api import TlsNode

# Each byte is entry 21 of HPACK's static table: the field `age` with an empty value.
FIELDS = b"\x95" * 3700


@pytest.mark.bug(501)
@pytest.mark.extended("needs 3 GiB of memory")
def test_header_lists_do_not_exhaust_memory():
    with Cluster(interval_ms=1000) as cluster:
        cluster.configure_nodes({"threads.io": 4}, 3)
        cluster.start_network()
        node = TlsNode(cluster, 3)
        limit_memory_growth(node.process, 3072)
        connections = [node.open_http2_connection(1 << 20) for _ in range(200)]
        for connection in connections * 8:
            with suppress(OSError):
                connection.send_requests("/v1/status", 100, fields=FIELDS)
        for connection in connections:
            with suppress(OSError):
                connection.exchange_ping()
        time.sleep(1)
        with check_regression():
            assert node.process.poll() is None, re.findall("memory allocation.*", cluster.read_log(3))
