"""Over 1,024 blocks whose batches no peer holds must not keep an observer from fetching new batches."""

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, settle_transactions
from polling import poll_until, wait_for_value
from qledger import Transfer
from regression import check_regression

OBSERVER = 4


@pytest.mark.bug(303)
def test_new_batches_are_fetched_despite_unavailable_old_ones():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 256})
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "archive": True}, OBSERVER)
        key = cluster.run_command(f"key generate nodes/{OBSERVER}/validator.key")
        for index in cluster.indexes:
            (cluster.get_node_directory(index) / "observers.txt").write_text(f"observer {key}\n")
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        cluster.start_load("--rate=200 --seconds=900 --threads=1")
        heights = []
        height = 0
        while len(heights) < 1100:
            height += 1
            if cluster.wait_for_json(OBSERVER, f"/v1/blocks/{height}")["body"]["cut"]:
                heights.append(height)
        cluster.kill_processes("bench")
        cluster.wait_for_pruning(height, *cluster.indexes)
        cluster.stop_processes(OBSERVER)
        for path in cluster.get_data_directory(OBSERVER).glob("batches/*"):
            path.write_bytes(b"")
        cluster.start_nodes(OBSERVER)
        wait_for_value(lambda: cluster.is_ready(OBSERVER))
        for height in heights:
            cluster.send_request(OBSERVER, f"/v1/blocks/{height}/transactions?min_height=0")
        assert cluster.get_metric(OBSERVER, "incomplete_blocks") > 1024
        transaction = create_genesis_sender(cluster, 1).sign_transaction(Transfer(2, 5))
        path = f"/v1/blocks/{settle_transactions(cluster, 0, [transaction])}/transactions"
        with check_regression():
            assert poll_until(lambda: cluster.send_request(OBSERVER, path).status == 200, 30)
