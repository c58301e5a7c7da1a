"""Unfinalized batches of a validator that is removed while a node is down must not stop that node's retention."""

import os
import signal
import time

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from regression import check_regression

OTHERS, REMOVED = (1, 2, 3, 4, 5), 6


def test_removed_lane_does_not_pin_batch_segments():
    with Cluster(validator_count=7, interval_ms=50) as cluster:
        cluster.configure_nodes(
            {"storage.checkpoint_interval": 4, "storage.retain_heights": 64, "storage.batch_segment_bytes": 65536}
        )
        cluster.start_network()
        sender = open_account(cluster)
        cluster.wait_for_height(cluster.get_height() + 5, *cluster.indexes)
        # Only node 0 receives the last batches of the removed validator.
        cluster.signal_processes(signal.SIGSTOP, *OTHERS)
        for _ in range(25):
            submit_transactions(cluster, REMOVED, [sender.sign_transaction()])
            time.sleep(0.1)
        cluster.kill_processes(*OTHERS, REMOVED)
        cluster.stop_processes(0)
        cluster.start_nodes(*OTHERS)
        cluster.wait_until_voting(*OTHERS)
        cluster.record_change(f"membership propose remove {REMOVED}", OTHERS)
        cluster.wait_for_blocks(1, 250)
        cluster.start_nodes(0)
        cluster.wait_until_voting(0)
        cluster.start_load("--rate=1000 --seconds=300 --threads=1", [1])
        cluster.wait_for_blocks(0, 600)
        segment_counts = [len(os.listdir(cluster.get_data_directory(index) / "batches")) for index in (0, 1)]
        with check_regression():
            assert segment_counts[0] <= 2 * segment_counts[1]
