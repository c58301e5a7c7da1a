"""A node that sends short statement pages must not get every page."""

import re
import time

import pytest

from cluster import Cluster, send_request
from cluster_clients import create_client, create_genesis_sender, settle_transactions
from devnet_process import wait_until
from polling import wait_for_value
from proxies import start_http_proxy
from qledger import generate_reference

ENTRY_COUNT = 300
MAX_SHORT_PAGES = 20


def start_network_with_entries(cluster):
    cluster.start_network()
    transfers = create_genesis_sender(cluster, 4).sign_transfers(ENTRY_COUNT)
    cluster.wait_for_height(settle_transactions(cluster, 0, transfers), *cluster.indexes)


def try_readable_halt(cluster):
    """Halt the chain. If a precommitted block without a certificate fails the read barrier, resume and return False."""
    # Two implementations finalize nothing, but have the stake that confirms a read.
    cluster.stop_processes(2, 3)
    wait_until(lambda: all(cluster.get_status(index, "finality_age_ms") > 2000 for index in (0, 1)))
    if all(cluster.get_json(index, "/v1/accounts/4") for index in (0, 1)):
        return True
    cluster.start_nodes(2, 3)
    cluster.wait_for_height(cluster.get_height() + 3, *cluster.indexes)
    cluster.wait_until_voting(*cluster.indexes)
    return False


@pytest.fixture(scope="module")
def cluster():
    with Cluster() as cluster:
        start_network_with_entries(cluster)
        yield cluster


@pytest.fixture(scope="module")
def halted_cluster():
    with Cluster() as cluster:
        start_network_with_entries(cluster)
        wait_for_value(lambda: try_readable_halt(cluster))
        yield cluster


def assert_statement_continues(cluster, caller, node_count, delay_s):
    """The faulty node is whichever gets the first page. It sends one entry after `delay_s`."""
    page_nodes, machine = [], str(generate_reference())

    def start_proxy(index):
        def handle_request(path, body, forward):
            if "/statement" not in path:
                return forward(index)
            page_nodes.append(index)
            # The limit only shortens a run that has already failed.
            if index == page_nodes[0] and page_nodes.count(index) <= MAX_SHORT_PAGES:
                time.sleep(delay_s)
                path = re.sub(r"limit=\d+", "limit=1", path)
            return send_request(cluster.get_url(index), path)

        return start_http_proxy(cluster, handle_request)

    nodes = list(map(start_proxy, range(node_count)))
    if caller == "command":
        entries = cluster.run_command("statement 4", nodes=nodes, machine=machine).splitlines()[1:]
    else:
        entries = list(create_client(cluster, nodes, machine).iterate_statement(4))
    assert len(entries) == ENTRY_COUNT and page_nodes.count(page_nodes[0]) < MAX_SHORT_PAGES


@pytest.mark.bug(905)
@pytest.mark.parametrize("caller", ["command", "sdk"])
def test_statement_continues_at_another_node(cluster, caller):
    assert_statement_continues(cluster, caller, node_count=3, delay_s=0.05)


@pytest.mark.bug(928)
@pytest.mark.parametrize("caller", ["command", "sdk"])
def test_statement_continues_at_another_node_during_a_halt(halted_cluster, caller):
    """During `delay_s` the client probes every node, and each reports the halt."""
    assert_statement_continues(halted_cluster, caller, node_count=2, delay_s=0.5)
