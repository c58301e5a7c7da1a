"""Transfers that a running node has accepted must settle without a resend."""

import signal
import time

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, submit_transactions
from cluster_operations import add_observer
from polling import poll_until, wait_for_value

OBSERVER, ACCOUNT, ROW_COUNT = 4, 14, 2000


def submit_load(cluster, sender, index, duration_s):
    """Return the number of transfers that node `index` accepted."""
    deadline, accepted_count = time.monotonic() + duration_s, 0
    while time.monotonic() < deadline:
        results = submit_transactions(cluster, index, sender.sign_transfers(ROW_COUNT))
        accepted_count += sum(result.outcome in ("pending", "settled") for result in results)
    return accepted_count


def count_unsettled_after_halt(index):
    with Cluster("--window-limit=4194304", "--max-lifetime-ms=1024000", interval_ms=1000) as cluster:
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


@pytest.mark.bug(890)
@pytest.mark.extended("needs several cores and 4 GB")
def test_transfers_that_an_observer_accepted_settle_after_a_halt():
    assert count_unsettled_after_halt(OBSERVER) == 0


def submit_transfer(cluster, index, transaction):
    assert [result.outcome for result in submit_transactions(cluster, index, [transaction])] == ["pending"]


@pytest.mark.bug(890)
def test_observer_repeats_a_forward_that_a_paused_validator_never_read():
    with Cluster() as cluster:
        add_observer(cluster, OBSERVER)
        cluster.configure_nodes({"network.limits.silence_timeout_ms": 30_000}, OBSERVER)
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        wait_for_value(lambda: cluster.is_ready(OBSERVER))
        transaction = create_genesis_sender(cluster, ACCOUNT).sign_transaction()
        expected_balance = cluster.get_balance(ACCOUNT) - 1
        cluster.signal_processes(signal.SIGSTOP, *cluster.indexes)
        submit_transfer(cluster, OBSERVER, transaction)
        time.sleep(1.5)
        cluster.kill_processes(*cluster.indexes)
        cluster.start_network()
        assert poll_until(lambda: cluster.get_balance(ACCOUNT) == expected_balance, 60)


@pytest.mark.bug(890)
def test_intake_of_an_isolated_validator_survives_its_state_sync():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"storage.retain_heights": 64}, 0, 1, 2)
        cluster.start_network()
        sender = create_genesis_sender(cluster, ACCOUNT)
        transaction = sender.sign_transaction()
        expected_balance = cluster.get_balance(ACCOUNT) - 1
        cluster.stop_processes(0, 1, 2)
        submit_transfer(cluster, 3, transaction)
        cluster.signal_processes(signal.SIGSTOP, 3)
        cluster.start_nodes(0, 1, 2)
        cluster.wait_until_voting(0, 1, 2)
        cluster.wait_for_pruning(cluster.get_height() + 1, 0, 1, 2)
        cluster.signal_processes(signal.SIGCONT, 3)
        wait_for_value(lambda: cluster.read_log(3).count("starting the replica") == 2)
        assert poll_until(lambda: cluster.get_balance(ACCOUNT) == expected_balance, 60)
