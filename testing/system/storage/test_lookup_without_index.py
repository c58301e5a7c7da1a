"""Without `index/` and with a damaged block, a node must not report that block's transactions as unexecuted."""

import shutil
import struct
import time

import pytest

from cluster import Cluster
from cluster_clients import open_account, settle_transactions, submit_transactions
from process_faults import flip_bit
from regression import check_regression


@pytest.mark.bug(310)
def test_settled_transaction_never_reads_as_unexecuted():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"storage.retain_heights": 64}, 0, 1, 2)
        cluster.start_network()
        sender = open_account(cluster)
        cluster.start_load("--rate=5000 --seconds=8 --unique --threads=1")
        cluster.wait_for_blocks(0, 64)
        transaction = sender.sign_transaction()
        height = settle_transactions(cluster, 3, [transaction])
        time_bytes = struct.pack("<Q", cluster.wait_for_json(3, f"/v1/blocks/{height}")["header"]["time_ms"])
        cluster.wait_for_blocks(3, 300)
        cluster.stop_processes(3)
        path = next(path for path in cluster.get_data_directory(3).glob("blocks/*") if time_bytes in path.read_bytes())
        flip_bit(path, path.read_bytes().index(time_bytes))
        shutil.rmtree(cluster.get_data_directory(3) / "index")
        cluster.start_nodes(3)
        answers, deadline = set(), time.monotonic() + 12
        while time.monotonic() < deadline:
            if body := cluster.get_json(3, f"/v1/transactions/{transaction.id.hex()}?min_height={height}"):
                answers.add((body["status"], body.get("unknown_reason")))
            time.sleep(0.002)
        (result,) = submit_transactions(cluster, 3, [transaction], wait_ms=2000)
        with check_regression():
            assert answers <= {("settled", None), ("unknown", "history_unavailable")}
            assert result.outcome != "pending"
