"""A running node must recover from the deletion of its current batch or block segment."""

import json
import time

import pytest

from cluster import Cluster
from polling import poll_until, wait_for_value
from regression import check_regression


@pytest.mark.bug(314)
def test_deleted_active_segments_are_fetched_again():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        transfer = "transfer --from=1 --to=2 --amount=5 --json"
        receipts = [json.loads(cluster.run_command(transfer))]
        cluster.wait_for_blocks(2, 1)
        wait_for_value(lambda: cluster.get_height(3) % 64 in range(5, 30))
        max(cluster.get_data_directory(2).glob("batches/*")).unlink()
        max(cluster.get_data_directory(3).glob("blocks/*")).unlink()
        time.sleep(1)
        receipts.append(json.loads(cluster.run_command(transfer)))
        time.sleep(10)
        paths = [f"/v1/blocks/{receipt['height']}/transactions" for receipt in receipts]
        with check_regression():
            assert poll_until(lambda: all(cluster.send_request(2, path).status == 200 for path in paths), 40)
            assert cluster.processes[3].poll() is None
