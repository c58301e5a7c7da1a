"""A node that sends short statement pages must not get every page."""

import re
import time

import pytest

from cluster import Cluster, send_request
from cluster_clients import create_client, create_genesis_sender, settle_transactions
from proxies import start_http_proxy

ENTRY_COUNT = 300


@pytest.fixture(scope="module")
def cluster():
    with Cluster() as cluster:
        cluster.start_network()
        transfers = create_genesis_sender(cluster, 4).sign_transfers(cluster.get_height(), ENTRY_COUNT)
        cluster.wait_for_height(settle_transactions(cluster, 0, transfers), *cluster.indexes)
        yield cluster


@pytest.mark.parametrize("caller", ["command", "sdk"])
def test_bug_905_statement_continues_at_another_node(cluster, caller):
    page_nodes = []

    def start_proxy(index):
        def handle_request(path, body, forward):
            if "/statement" not in path:
                return forward(index)
            page_nodes.append(index)
            # The faulty node is whichever the client prefers.
            if index == page_nodes[0]:
                time.sleep(0.05)
                path = re.sub(r"limit=\d+", "limit=1", path)
            return send_request(cluster.get_url(index), path)

        return start_http_proxy(cluster, handle_request)

    nodes = list(map(start_proxy, range(3)))
    if caller == "command":
        entries = cluster.run_command("statement 4", nodes=nodes).splitlines()[1:]
    else:
        entries = list(create_client(cluster, nodes).iterate_statement(4))
    assert len(entries) == ENTRY_COUNT and page_nodes.count(page_nodes[0]) < ENTRY_COUNT / 2
