"""A cut-off needs only the blocks above its height, so an unreadable block below it must not fail the request."""

import signal

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, settle_transactions
from polling import wait_for_value
from process_faults import build_bad_sector_environment


@pytest.mark.bug(3371)
def test_past_balance_above_an_unreadable_block_is_served() -> None:
    with Cluster(interval_ms=50, account_count=16) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.configure_nodes({"storage.retain_heights": 64}, 0, 1, 2)
        cluster.start_network()
        sender = create_genesis_sender(cluster, 5)
        old_height = settle_transactions(cluster, 0, sender.sign_transfers(1000))
        cluster.wait_for_pruning(old_height, 0, 1, 2)
        path = f"/v1/accounts/5/balance?height={settle_transactions(cluster, 0, sender.sign_transfers(10)) - 1}"
        expected = cluster.wait_for_json(3, path)
        # The chain halts during the restart. Otherwise the peers can prune blocks that node 3 needs for the answer.
        cluster.signal_processes(signal.SIGSTOP, 0)
        cluster.stop_processes(3)
        batch_path = cluster.get_data_directory(3) / "batches/000000000000.log"
        environment = build_bad_sector_environment(cluster.directory, batch_path, 8192)
        cluster.start_nodes(3, environment=environment)
        cluster.wait_for_height(1, 3)
        cluster.signal_processes(signal.SIGCONT, 0)
        cluster.wait_until_voting(3)

        wait_for_value(lambda: cluster.get_json(3, path) == expected)
