"""An observer publishes a block before it has the batches. A read of them must not fail like one of pruned history."""

import signal

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, format_current_time, settle_transactions
from cluster_operations import add_observer, override_address
from polling import wait_for_value
from proxies import TcpProxy

OBSERVER = 4


@pytest.mark.bug(1029)
def test_observer_supplies_transactions_of_new_block():
    with Cluster() as cluster:
        add_observer(cluster, OBSERVER)
        cluster.start_network()
        cluster.start_nodes(OBSERVER)
        cluster.wait_for_blocks(OBSERVER, 3)
        sender = create_genesis_sender(cluster, 3)
        (cluster.directory / "rows.csv").write_text("id,from,to,amount\na,1,2,7\n")
        http_statuses, exit_statuses = [], []
        for index in range(5):
            height = settle_transactions(cluster, OBSERVER, [sender.sign_transaction()])
            path = f"/v1/blocks/{height}/transactions?min_height={height}"
            http_statuses.append(cluster.send_request(OBSERVER, path).status)
            command_line = f"pay rows.csv --cancel --batch-id={index} --total=7 --created-at={format_current_time()}"
            exit_statuses.append(cluster.try_command(command_line, nodes=[OBSERVER]).returncode)
        assert (http_statuses, exit_statuses) == ([200] * 5, [1] * 5)


@pytest.mark.bug(1029)
def test_slow_batch_fetch_gives_no_permanent_error():
    with Cluster(interval_ms=1000) as cluster:
        add_observer(cluster, OBSERVER)
        # With this delay, the validators are paused before the observer's request for the batches reaches them.
        for index in cluster.indexes:
            proxy = TcpProxy(cluster, cluster.mesh_addresses[index], delay_s=0.4)
            override_address(cluster, OBSERVER, index, proxy.address)
        cluster.start_network()
        cluster.start_nodes(OBSERVER)
        cluster.wait_for_blocks(OBSERVER, 3)
        wait_for_value(lambda: cluster.is_ready(OBSERVER))
        transaction = create_genesis_sender(cluster, 3).sign_transaction()
        height = settle_transactions(cluster, 0, [transaction])
        path = f"/v1/blocks/{height}/transactions?min_height={height}"
        cluster.wait_for_height(height, OBSERVER)
        cluster.signal_processes(signal.SIGSTOP, *cluster.indexes)
        response = cluster.send_request(OBSERVER, path)
        cluster.signal_processes(signal.SIGCONT, *cluster.indexes)
        wait_for_value(lambda: cluster.send_request(OBSERVER, path).status == 200)
        assert response.status in (200, 503), response
