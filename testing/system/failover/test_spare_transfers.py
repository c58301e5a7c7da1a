"""A failover, and the loss of a signer, lose no accepted transfer and confirm no stale read."""

import json
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager

import pytest

from cluster import Cluster, finish_command
from cluster_clients import create_genesis_sender, submit_transactions
from cluster_failover import NodePair, build_assign_command, start_pair
from cluster_operations import list_evidence, override_address
from polling import poll_until, wait_for_value
from proxies import TcpProxy

ACCEPTED_OUTCOMES = ("pending", "settled")


@contextmanager
def submit_continuously(cluster: Cluster, *indexes: int, timeout_s: float = 20) -> Iterator[None]:
    """Submit transfers to `indexes` in turn, without a retry. Afterwards, each accepted one must be paid once."""
    sender, initial_balance = create_genesis_sender(cluster, 14), cluster.get_balance(1)
    outcomes: list[str] = []
    stop_event = threading.Event()

    def submit_transfers() -> None:
        while not stop_event.wait(0.002):
            index = indexes[len(outcomes) % len(indexes)]
            outcomes.append(submit_transactions(cluster, index, [sender.sign_transaction()])[0].outcome)

    thread = threading.Thread(target=submit_transfers)
    thread.start()
    try:
        wait_for_value(lambda: len(outcomes) > 30)
        yield
    finally:
        stop_event.set()
        thread.join()
    expected_balance = initial_balance + sum(outcome in ACCEPTED_OUTCOMES for outcome in outcomes)
    assert expected_balance > initial_balance
    assert poll_until(lambda: cluster.get_balance(1) >= expected_balance, timeout_s), expected_balance
    cluster.wait_for_blocks(1, 3)
    assert cluster.get_balance(1) == expected_balance


@pytest.mark.parametrize("validator", [0, 2])
def test_failovers_under_load_pay_each_accepted_transfer_once(validator: int) -> None:
    with Cluster() as cluster:
        pair = start_pair(cluster, validator)
        with submit_continuously(cluster, pair.primary, pair.spare):
            for index, previous in [(pair.spare, pair.primary), (pair.primary, pair.spare)] * 2:
                pair.assign_signer(index)
                cluster.wait_until_voting(index)
                cluster.wait_for_blocks(previous, 3)
                assert cluster.get_status(previous, "is_voting") is False
        assert list_evidence(cluster, 1) == []


def test_signer_restarts_and_closed_connections_keep_the_assignment_and_the_transfers() -> None:
    with Cluster() as cluster:
        pair = NodePair(cluster, 2)
        proxy = TcpProxy(cluster, pair.signer_address)
        cluster.configure_nodes({"signer.address": proxy.address}, pair.spare)
        cluster.start_network()
        pair.start_spare()
        pair.assign_signer(pair.spare)
        cluster.wait_until_voting(pair.spare)
        pair.start_timers()
        with submit_continuously(cluster, pair.spare):
            for restart_count in range(8):
                cluster.kill_processes(pair.signer_name)
                time.sleep(restart_count * 0.14)
                pair.start_signer()
                cluster.wait_for_blocks(pair.spare, 4)
                cluster.wait_until_voting(pair.spare)
                proxy.set_refusing(True)
                proxy.set_refusing(False)
                cluster.wait_for_blocks(pair.spare, 4)
                cluster.wait_until_voting(pair.spare)
        assert pair.count_assignments() == 1


def test_chain_resumes_after_each_restart_of_a_signer_that_the_quorum_needs() -> None:
    with Cluster(interval_ms=1000) as cluster:
        pair = start_pair(cluster, 0)
        pair.start_timers()
        cluster.wait_for_blocks(0, 3)
        # The delays vary which node of the pair reconnects first.
        for restart_count in range(1, 9):
            cluster.stop_processes(pair.signer_name)
            time.sleep(0.5 + restart_count * 0.07)
            pair.start_signer()
            assert cluster.poll_for_blocks(1, 2, 45), restart_count


@pytest.mark.extended("takes over a minute")
def test_each_graceful_signer_restart_under_load_loses_no_transfer() -> None:
    with Cluster() as cluster:
        pair = start_pair(cluster, 2)
        pair.start_timers()
        for _ in range(10):
            cluster.wait_until_voting(pair.primary)
            cluster.wait_for_blocks(pair.primary, 10)
            with submit_continuously(cluster, pair.primary, timeout_s=10):
                time.sleep(1)
                cluster.stop_processes(pair.signer_name)
                pair.start_signer()
                time.sleep(1)
        assert pair.count_assignments() == 0


def test_transfers_settle_within_10_s_after_each_closed_signer_connection() -> None:
    with Cluster() as cluster:
        pair = NodePair(cluster, 2)
        proxy = TcpProxy(cluster, pair.signer_address)
        cluster.configure_nodes({"signer.address": proxy.address}, pair.primary)
        cluster.start_network()
        pair.start_spare()
        pair.start_timers()
        deadline = time.monotonic() + 40
        while time.monotonic() < deadline:
            cluster.wait_until_voting(pair.primary)
            with submit_continuously(cluster, pair.primary, timeout_s=10):
                proxy.set_refusing(True)
                proxy.set_refusing(False)
                time.sleep(0.4)
        assert pair.count_assignments() == 0


def test_node_that_is_cut_off_from_its_signer_passes_on_a_large_intake() -> None:
    with Cluster() as cluster:
        pair = NodePair(cluster, 2)
        proxy = TcpProxy(cluster, pair.signer_address)
        # Each peer then gets under 500 transfers per second, so that three requests stand for a heavy load.
        cluster.configure_nodes({"replica.lane_bytes_per_second": 250_000, "signer.address": proxy.address}, 2)
        cluster.start_network()
        pair.start_spare()
        sender, initial_balance = create_genesis_sender(cluster, 14), cluster.get_balance(1)
        requests = [sender.sign_transfers(4096) for _ in range(3)]
        proxy.is_discarding = True
        rows = [row for request in requests for row in submit_transactions(cluster, pair.primary, request)]
        accepted_count = sum(row.outcome in ACCEPTED_OUTCOMES for row in rows)
        assert accepted_count >= 4096
        pair.assign_signer(pair.spare)
        cluster.wait_until_voting(pair.spare)
        assert poll_until(lambda: cluster.get_balance(1) == initial_balance + accepted_count, 20)


def test_peers_replace_the_session_of_a_paused_primary_before_it_times_out() -> None:
    with Cluster() as cluster:
        cluster.configure_nodes({"network.limits.silence_timeout_ms": 3_600_000})
        pair = start_pair(cluster)
        cluster.signal_processes(signal.SIGSTOP, pair.primary)
        pair.assign_signer(pair.spare)
        cluster.wait_for_blocks(1, 5)
        cluster.signal_processes(signal.SIGCONT, pair.primary)
        pair.wait_until_spare(pair.primary)
        cluster.wait_for_blocks(pair.primary, 3)
        assert cluster.get_metric(pair.primary, "halt_seconds") == 0


def test_replaced_primary_confirms_no_stale_read() -> None:
    with Cluster(interval_ms=1000) as cluster:
        pair = NodePair(cluster)
        # The signer is at site 2.
        site_by_node = {pair.primary: 1, 3: 1, 1: 2, 2: 2, pair.spare: 2}
        proxies = [TcpProxy(cluster, pair.signer_address)]
        cluster.configure_nodes({"signer.address": proxies[0].address}, pair.primary)
        for index, site in site_by_node.items():
            for peer in cluster.indexes:
                if site_by_node[peer] != site:
                    proxies.append(TcpProxy(cluster, cluster.mesh_addresses[peer]))
                    override_address(cluster, index, peer, proxies[-1].address)
        cluster.start_network()
        pair.start_spare()
        for proxy in proxies:
            proxy.is_discarding = True
        # The primary and validator 3 hold over 2/3 of the stake, and the primary still has its sessions.
        cluster.run_command(build_assign_command(pair.spare))
        result = finish_command(cluster.start_command("transfer --from=1 --to=7 --amount=500 --json", nodes=[1]))
        confirmed_height = json.loads(result.stdout)["height"]
        accounts = [cluster.get_json(index, "/v1/accounts/7") for index in (3, pair.primary)]
        accounts.append(cluster.wait_for_json(1, "/v1/accounts/7"))
        assert all(account["height"] >= confirmed_height for account in accounts if account)
