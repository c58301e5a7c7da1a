"""The revert of a conflicting swap must not depend on a node that has not received that swap."""

import threading

import pytest

from cluster import Cluster, finish_command
from polling import SETUP_TIMEOUT_S
from proxies import start_http_proxy


@pytest.mark.bug(960)
def test_swap_is_reverted_although_the_first_node_does_not_list_it():
    has_checked, has_changed, stale_reports = threading.Event(), threading.Event(), []

    def handle_request(path, _body, forward):
        if path.startswith("/v1/swaps"):
            has_checked.set()
            has_changed.wait(SETUP_TIMEOUT_S)
        elif path.startswith("/v1/halt"):
            if not has_checked.is_set():
                stale_reports.append(forward(0))
            return stale_reports[-1]
        return forward(0)

    def forward_to_swapped_node(path, _body, forward):
        # Only the confirmation, which asks every node, gets an answer.
        return forward(3) if path.startswith("/v1/halt") and has_changed.is_set() else None

    with Cluster() as cluster:
        cluster.start_network()
        urls = [start_http_proxy(cluster, handler) for handler in (handle_request, forward_to_swapped_node)]
        command = cluster.start_command("swap --validators=3 --to=paged --operator-key=operators/3.key", nodes=urls)
        assert has_checked.wait(SETUP_TIMEOUT_S)
        cluster.record_change("membership propose parameters --min-implementations=4")
        has_changed.set()
        result = finish_command(command)
        assert (result.returncode, "it was reverted" in result.stderr) == (1, True), result.stderr
        assert cluster.poll_for_blocks(0, 5, 60)
        assert cluster.get_status(3, "implementation") == "tree"
