"""After its last batch segment is deleted, a node must serve a block's own transactions, or refuse."""

import pytest

from cluster import Cluster
from cluster_clients import open_account, settle_transactions, submit_transactions
from polling import poll_until, wait_for_value
from regression import check_regression


@pytest.mark.bug(311)
def test_deleted_segment_yields_no_wrong_transactions():
    with Cluster(interval_ms=1000) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 1})
        cluster.start_network()
        sender, directory = open_account(cluster), cluster.get_data_directory(3)
        cluster.wait_for_blocks(3, 2)
        # Each start begins a segment, so the first transfer is that segment's first record.
        cluster.restart_node(3)
        cluster.wait_for_blocks(3, 3)
        height = settle_transactions(cluster, 1, [sender.sign_transaction()])
        path = f"/v1/blocks/{height}/transactions?min_height={height}"
        wait_for_value(lambda: cluster.get_metric(3, "checkpoint_height") > height)
        expected = cluster.wait_for_answer(1, path)
        assert expected.status == 200
        cluster.stop_processes(3)
        max(directory.glob("batches/*")).unlink()
        cluster.start_nodes(3)
        cluster.wait_for_blocks(3, 3)

        # The old block is read while the second transfer waits for its block.
        submit_transactions(cluster, 1, [sender.sign_transaction()])
        poll_until(lambda: cluster.get_status(3, "backlog_count"), 5)
        response = cluster.send_request(3, path)
        with check_regression():
            assert response.status != 200 or response == expected
