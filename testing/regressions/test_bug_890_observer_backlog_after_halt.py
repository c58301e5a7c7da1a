"""Transfers that an observer accepted during a halt must settle after it."""

import signal
import time

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, submit_transactions
from cluster_operations import add_observer
from polling import poll_until
from regression import check_regression, mark_known_bug

OBSERVER, ACCOUNT, ROW_COUNT = 4, 14, 2000


def submit_load(cluster, sender, index, duration_s):
    """Return the number of transfers that node `index` accepted."""
    deadline, accepted_count = time.monotonic() + duration_s, 0
    while time.monotonic() < deadline:
        results = submit_transactions(cluster, index, sender.sign_transfers(cluster.get_height(index), ROW_COUNT))
        accepted_count += sum(result.outcome in ("pending", "settled") for result in results)
    return accepted_count


def count_unsettled_after_halt(index):
    with Cluster("--window-limit=4194304", interval_ms=1000) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        cluster.wait_for_blocks(OBSERVER, 2)
        sender, initial_balance = create_genesis_sender(cluster, ACCOUNT), cluster.get_balance(ACCOUNT)
        accepted_count = submit_load(cluster, sender, index, 20)
        cluster.signal_processes(signal.SIGSTOP, 0)
        accepted_count += submit_load(cluster, sender, index, 12)
        cluster.signal_processes(signal.SIGCONT, 0)
        assert poll_until(lambda: cluster.get_status(1, "backlog_count") == 0, 300)
        expected_balance = initial_balance - accepted_count
        poll_until(lambda: cluster.get_balance(ACCOUNT) == expected_balance, 10)
        return cluster.get_balance(ACCOUNT) - expected_balance


@pytest.mark.extended("needs several cores and 4 GB")
@mark_known_bug(890)
def test_bug_890_transfers_that_an_observer_accepted_settle_after_a_halt():
    unsettled_count = count_unsettled_after_halt(OBSERVER)
    with check_regression():
        assert unsettled_count == 0
