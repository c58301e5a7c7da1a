"""One member's unread responses must not make a node allocate eight times `max_response_bytes`."""

import re
import time
from contextlib import suppress

import pytest

from cluster import Cluster
from cluster_clients import open_account, settle_transactions
from polling import wait_for_value
from process_faults import limit_memory_growth
from regression import check_regression
from tls_api import TlsNode


@pytest.mark.bug(503)
@pytest.mark.extended("needs 2 GiB of memory")
def test_unread_responses_do_not_exhaust_memory():
    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        node, sender = TlsNode(cluster, 3), open_account(cluster)
        # Each response is slightly under 512 KiB.
        height = settle_transactions(cluster, 0, sender.sign_transfers(2900))
        path = f"/v1/blocks/{height}/transactions?min_height={height}"
        wait_for_value(lambda: node.send_request(path).status == 200)
        limit_memory_growth(node.process, 2048)
        for _ in range(2):
            with suppress(OSError):
                connection = node.open_http2_connection(0)
                for _ in range(12):
                    connection.send_requests(path, 256, node.tokens["a"])
                    connection.count_successes(256)
        time.sleep(1)
        with check_regression():
            assert node.process.poll() is None, re.findall("memory allocation.*", cluster.read_log(3))
