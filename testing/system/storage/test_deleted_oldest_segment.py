"""A deleted block segment must be fetched again, also if it is the oldest, and older than a day."""

from datetime import UTC, datetime, timedelta

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, settle_transactions
from cluster_operations import start_network_in_the_past
from polling import poll_until
from qledger import Transfer
from regression import check_regression

PATHS = ["/v1/blocks/1", "/v1/accounts/1/statement"]


@pytest.mark.bug(313)
def test_oldest_segment_is_fetched_again():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 8})
        start_network_in_the_past(cluster, offset_s=3 * 86_400)
        sender, created_at = create_genesis_sender(cluster, 1), datetime.now(UTC) - timedelta(days=3)
        settle_transactions(cluster, 0, [sender.sign_transaction(Transfer(2, 5), created_at=created_at)])
        cluster.wait_for_height(260, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        cluster.start_network()
        cluster.wait_for_blocks(3, 60)
        cluster.stop_processes(3)
        (cluster.get_data_directory(3) / "blocks/000000000001.log").unlink()
        cluster.start_nodes(3)
        cluster.wait_for_blocks(3, 1)
        with check_regression():
            assert poll_until(lambda: all(cluster.get_json(3, path) for path in PATHS), 30)
