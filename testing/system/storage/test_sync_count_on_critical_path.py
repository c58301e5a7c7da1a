"""Counts the consecutive syncs of a block and of a transfer, which the timed scenarios in shared memory cannot see.

Each sync is delayed by far more than all other work takes. Load only adds time, so the fastest sample counts.
"""

import random
import time

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, settle_transactions
from polling import SETUP_TIMEOUT_S, poll_until
from process_faults import build_slow_sync_environment

DELAY_MS = 400
# A transfer has 6 syncs, and waits for up to one block.
SYNCS_PER_BLOCK, SYNCS_PER_TRANSFER = 3, 7


@pytest.mark.bug(711)
def test_critical_path_has_no_further_sync():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"replica.base_timeout_ms": 4000})
        signal_path = cluster.directory / "delay-syncs"
        cluster.start_nodes(*cluster.indexes, environment=build_slow_sync_environment(signal_path, DELAY_MS))
        cluster.wait_until_voting(*cluster.indexes)
        signal_path.touch()
        cluster.wait_for_blocks(0, 3)
        sender, block_counts, transfer_counts = create_genesis_sender(cluster, 2), [], []

        def measure_counts():
            # The pause varies the phase of the block at which the transfer arrives.
            time.sleep(random.uniform(0, 4 * DELAY_MS / 1000))
            transaction, start_time = sender.sign_transaction(), time.monotonic()
            height = settle_transactions(cluster, 0, [transaction])
            transfer_counts.append((time.monotonic() - start_time) * 1000 // DELAY_MS)
            times_ms = [cluster.wait_for_json(0, f"/v1/blocks/{height - age}")["time_ms"] for age in (0, 1)]
            block_counts.append((times_ms[0] - times_ms[1]) // DELAY_MS)
            return min(block_counts) <= SYNCS_PER_BLOCK and min(transfer_counts) <= SYNCS_PER_TRANSFER

        assert poll_until(measure_counts, SETUP_TIMEOUT_S), (block_counts, transfer_counts)
        print(block_counts, transfer_counts)
        assert min(transfer_counts) > 0, "no sync was delayed"
