"""A row that `pay --cancel` through a lagging node reports as rejected must not settle by a pending retry."""

import signal
import threading

import pytest

from cluster import Cluster
from cluster_payments import pay_rows, read_row_statuses
from proxies import is_submission, start_http_proxy
from regression import check_regression

ROWS = [(1, 7, 1_500_000_000)]


@pytest.mark.bug(829)
def test_cancel_through_a_lagging_node_leaves_no_retry():
    delayed_submissions = []

    def delay_submission(path, body, forward):
        return delayed_submissions.append(forward) if is_submission(path, body) else forward(0)

    with Cluster(interval_ms=1000) as cluster:
        cluster.start_network()
        balance = cluster.get_balance(7)
        assert pay_rows(cluster, "a", ROWS) == 1
        cluster.run_command("transfer --from=2 --to=1 --amount=600000000")
        cluster.wait_for_blocks(3, 2)
        cluster.signal_processes(signal.SIGSTOP, 3)
        cluster.wait_for_height(cluster.get_height() + 5, 0)
        pay_rows(cluster, "a", ROWS, "--cancel", nodes=[0])
        pay_rows(
            cluster, "a", ROWS, "--retry-rejected --timeout=3", nodes=[start_http_proxy(cluster, delay_submission)]
        )
        threading.Timer(0.3, cluster.processes[3].send_signal, [signal.SIGCONT]).start()
        pay_rows(cluster, "b", ROWS, "--cancel", nodes=[3])
        for forward in delayed_submissions:
            forward(0)
        cluster.wait_for_blocks(0, 4)
        with check_regression():
            assert read_row_statuses(cluster, "b") != ["rejected"] or cluster.get_balance(7) == balance
