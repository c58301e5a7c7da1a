"""A late retry must not be paid again through a node that lacks the order's block. Its reference gives its time."""

import shutil
from datetime import UTC, datetime, timedelta

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, settle_transactions
from cluster_operations import start_network_in_the_past
from qledger import Transfer, generate_reference
from regression import check_regression


@pytest.mark.bug(708)
def test_retry_at_a_node_with_incomplete_history_pays_once():
    with Cluster("--max-lifetime-ms=8000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"storage.retain_heights": 64}, 0, 1, 2)
        start_network_in_the_past(cluster, offset_s=600)
        sender, reference, balance = (
            create_genesis_sender(cluster, 1),
            generate_reference(datetime.now(UTC) - timedelta(seconds=600)),
            cluster.get_balance(2),
        )
        transaction = sender.sign_transaction(Transfer(2, 500), reference=reference.bytes)
        height = settle_transactions(cluster, 0, [transaction])
        cluster.wait_for_pruning(height + 300, 0, 1, 2)
        cluster.stop_processes(*cluster.indexes)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_network()
        retry = f"transfer --from=1 --to=2 --amount=500 --reference={reference}"
        result = cluster.try_command(f"{retry} --timeout=10", nodes=[3])
        with check_regression():
            assert (result.returncode, cluster.get_balance(2) - balance) == (3, 500)
