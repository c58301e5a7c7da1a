"""A validator that missed a backlog's full blocks must catch up over a 200 Mbit/s link, and end a halt."""

import subprocess

import pytest

from cluster import Cluster
from isolation import call_in_subprocess
from polling import wait_for_value
from regression import check_regression

# The backlog of a halt of 133 s at 15,000 transfers/s.
TRANSFER_COUNT, RATE = 2_000_000, 100_000


def detect_recovery():
    with Cluster(account_count=2_000_000, interval_ms=1000) as cluster:
        cluster.configure_nodes({"threads.verification": 5, "threads.executor": 5})
        cluster.start_network()
        cluster.stop_processes(3, 2)
        cluster.start_load(
            f"--unique --rate={RATE} --seconds={TRANSFER_COUNT // RATE} --shape=uniform --threads=3", [0, 1]
        )
        wait_for_value(lambda: cluster.get_metric(0, "backlog_transactions") > 0.98 * TRANSFER_COUNT)
        cluster.start_nodes(2)
        wait_for_value(lambda: cluster.get_metric(0, "backlog_transactions") == 0)
        cluster.stop_processes(2, "bench")
        # Only the returning validator receives more than votes, so the loopback interface stands for its link.
        subprocess.run("tc qdisc add dev lo root handle 1: htb default 1".split(), check=True)
        subprocess.run("tc class add dev lo parent 1: classid 1:1 htb rate 200mbit quantum 65536".split(), check=True)
        cluster.start_nodes(3)
        return cluster.poll_for_blocks(0, 2, 75)


@pytest.mark.bug(403)
@pytest.mark.extended("needs namespaces, several cores and gigabytes of memory")
def test_full_blocks_are_fetched_over_a_slow_link():
    has_recovered = call_in_subprocess(detect_recovery, has_namespaces=True)
    with check_regression():
        assert has_recovered
