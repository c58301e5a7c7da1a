"""Transactions that an idle owner has resubmitted from above a gap are not pending once they have settled."""

import re
import signal
import time

import pytest

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from polling import poll_until, wait_for_value
from process_faults import flip_bit
from regression import check_regression

BATCH_COUNT = 3
BATCH_TRANSFER_COUNT = 20


@pytest.mark.extended("takes about a minute")
def test_backlog_is_empty_once_the_resubmitted_transfers_have_settled():
    with Cluster() as cluster:
        cluster.start_network()
        sender, balance = open_account(cluster), cluster.get_balance(1)
        cluster.wait_for_blocks(1, 3)
        batches = [sender.sign_transfers(BATCH_TRANSFER_COUNT) for _ in range(BATCH_COUNT)]
        cluster.signal_processes(signal.SIGSTOP, 0, 2, 3)
        for transfers in batches:
            submit_transactions(cluster, 1, transfers)
            time.sleep(0.35)
        # Forwards to the paused peers time out, and validator 1 seals them.
        time.sleep(2)
        cluster.kill_processes(0, 2, 3)
        wait_for_value(lambda: cluster.get_metric(1, "backlog_transactions") >= BATCH_COUNT * BATCH_TRANSFER_COUNT)
        time.sleep(2)
        cluster.kill_processes(1)
        path = max(cluster.get_data_directory(1).glob("batches/*"))
        record_offsets = [match.start() for match in re.finditer(b"\xc5QLRlive", path.read_bytes())]
        flip_bit(path, record_offsets[-BATCH_COUNT] + 400)
        cluster.start_network()
        assert poll_until(lambda: cluster.get_balance(1) - balance == (BATCH_COUNT - 1) * BATCH_TRANSFER_COUNT, 60)
        with check_regression():
            assert poll_until(lambda: cluster.get_metric(1, "backlog_transactions") == 0, 20)
