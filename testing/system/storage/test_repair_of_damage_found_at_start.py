"""A finalized batch that a node reports as damaged at its start must be fetched again while the peers have it."""

import time

import pytest

from cluster import Cluster
from cluster_clients import open_account, settle_transactions
from polling import poll_until, wait_for_value
from process_faults import flip_bit
from regression import check_regression

DAMAGED_NODE, PEERS = 3, (0, 1, 2)
SIGNATURE_BYTES, REPAIR_TIMEOUT_S = 64, 20


@pytest.mark.bug(1142)
@pytest.mark.extended("takes about a minute")
@pytest.mark.parametrize("is_read", [True, False])
def test_batch_is_repaired_after_the_start_reports_its_damage(is_read):
    with Cluster("--max-lifetime-ms=8000", interval_ms=200) as cluster:
        # The low rate stands for a long history, in which the scrub needs hours to reach a block.
        settings = {"storage.scrub_bytes_per_second": 1000, "storage.checkpoint_interval": 4}
        cluster.configure_nodes(settings, DAMAGED_NODE)
        cluster.start_network()
        sender = open_account(cluster)
        transactions = [sender.sign_transaction() for _ in range(300)]
        height = settle_transactions(cluster, 1, transactions)
        # The start reads recent blocks, which would repair the batch.
        cluster.wait_for_height(height + 100, DAMAGED_NODE)
        cluster.stop_processes(DAMAGED_NODE)
        signature = transactions[80].data[-SIGNATURE_BYTES:]
        for path in cluster.get_data_directory(DAMAGED_NODE).glob("batches/*"):
            if (offset := path.read_bytes().find(signature)) >= 0:
                flip_bit(path, offset)
        cluster.start_nodes(DAMAGED_NODE)
        cluster.wait_until_voting(DAMAGED_NODE)
        wait_for_value(lambda: cluster.get_metric(DAMAGED_NODE, "damaged_records_total") > 0, 30)

        def is_block_readable():
            paths = (f"/v1/blocks/{height}/{part}?min_height=0" for part in ("transactions", "receipts"))
            return all(cluster.send_request(DAMAGED_NODE, path).status == 200 for path in paths)

        if is_read:
            wait_for_value(is_block_readable)
        else:
            # Polling the block would start its repair.
            time.sleep(REPAIR_TIMEOUT_S)
        cluster.stop_processes(*PEERS)
        with check_regression():
            assert poll_until(is_block_readable, 2)
