"""A paused node that resumes must not report its pause as a halt (O84)."""

import signal
import time

import pytest

from cluster import Cluster
from polling import wait_for_value
from regression import check_regression


@pytest.mark.bug(1036)
def test_resumed_node_does_not_report_its_pause_as_a_halt() -> None:
    with Cluster() as cluster:
        paused_node, peers, pause_s = 2, (0, 1, 3), 10
        cluster.configure_nodes({"network.limits.silence_timeout_ms": 60_000}, paused_node)
        cluster.start_network()
        cluster.signal_processes(signal.SIGSTOP, *peers)
        # The node must have processed its peers' last messages, and gets no later one when it resumes.
        time.sleep(0.3)
        cluster.signal_processes(signal.SIGSTOP, paused_node)
        time.sleep(pause_s)
        cluster.signal_processes(signal.SIGCONT, paused_node)
        deadline = time.monotonic() + 2
        while time.monotonic() < deadline:
            with check_regression():
                assert cluster.get_metric(paused_node, "halt_seconds") < pause_s or time.monotonic() >= deadline
        # A halt that lasts is still reported.
        wait_for_value(lambda: cluster.get_metric(paused_node, "halt_seconds") >= pause_s)
