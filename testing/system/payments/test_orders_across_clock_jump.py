"""A jump of every clock, or a long halt, must not let a pruning or emptied node pay an order again."""

import shutil
import time
from datetime import UTC, datetime, timedelta

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender, settle_transactions, submit_transactions
from cluster_operations import start_network_in_the_past
from polling import wait_for_value
from process_faults import build_clock_environment
from qledger import Transfer
from regression import check_regression

PAYEE, PRUNING_NODE, AMOUNT, GENESIS_BALANCE = 9, 3, 100, 1_000_000_000
PRUNING_SETTINGS = {"storage.checkpoint_interval": 4, "storage.retain_heights": 128}


def pay_order(cluster, **options):
    """Return the order and its height."""
    order = [create_genesis_sender(cluster, 1).sign_transaction(Transfer(PAYEE, AMOUNT), **options)]
    return order, settle_transactions(cluster, 0, order)


def assert_paid_once(cluster, order):
    def resend_order():
        [result] = submit_transactions(cluster, PRUNING_NODE, order, wait_ms=10_000)
        return not result.outcome.startswith("HTTP") and result.outcome

    outcome = wait_for_value(resend_order)
    cluster.wait_for_blocks(0, 10)
    with check_regression():
        assert outcome in ("settled", "unknown", "refused")
        assert cluster.get_balance(PAYEE) == GENESIS_BALANCE + AMOUNT


def start_network_with_clock_offset(cluster):
    """Return the path of the offset."""
    (offset_path := cluster.directory / "offset").write_text("+0")
    cluster.start_nodes(*cluster.indexes, environment=build_clock_environment(offset_path))
    cluster.wait_until_voting(*cluster.indexes)
    return offset_path


@pytest.mark.bug(912)
def test_order_from_before_a_clock_jump_is_not_paid_again():
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        cluster.configure_nodes(PRUNING_SETTINGS, PRUNING_NODE)
        offset_path = start_network_with_clock_offset(cluster)
        order, height = pay_order(cluster)
        cluster.wait_for_height(height + 200, PRUNING_NODE)
        offset_path.write_text("+172800")
        wait_for_value(lambda: (cluster.get_status(PRUNING_NODE, "block_time_ms") or 0) > 1000 * (time.time() + 86_400))
        cluster.wait_for_pruning(cluster.get_height(), PRUNING_NODE)
        offset_path.write_text("+0")
        cluster.wait_for_blocks(PRUNING_NODE, 60)
        assert_paid_once(cluster, order)


@pytest.mark.bug(912)
def test_node_that_syncs_during_a_clock_jump_pays_no_order_again():
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        cluster.configure_nodes(PRUNING_SETTINGS)
        offset_path = start_network_with_clock_offset(cluster)
        order, height = pay_order(cluster)
        cluster.wait_for_pruning(height + 200, 0, 1, 2)
        cluster.stop_processes(PRUNING_NODE)
        shutil.rmtree(cluster.get_data_directory(PRUNING_NODE))
        offset_path.write_text("+172800")
        cluster.start_nodes(PRUNING_NODE, environment=build_clock_environment(offset_path))
        cluster.wait_until_voting(PRUNING_NODE)
        assert_paid_once(cluster, order)


@pytest.mark.bug(912)
def test_node_that_syncs_after_a_halt_pays_no_order_again():
    with Cluster("--max-lifetime-ms=10000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 8})
        start_network_in_the_past(cluster, offset_s=3 * 86_400)
        cluster.wait_for_height(200, 0)
        order, height = pay_order(cluster, created_at=datetime.now(UTC) - timedelta(days=3))
        cluster.wait_for_height(height + 440, 0)
        cluster.stop_processes(*cluster.indexes)
        cluster.start_network()
        cluster.wait_for_blocks(0, 32)
        cluster.stop_processes(PRUNING_NODE)
        shutil.rmtree(cluster.get_data_directory(PRUNING_NODE))
        for _ in "state sync", "restart":
            cluster.start_nodes(PRUNING_NODE)
            cluster.wait_until_voting(PRUNING_NODE)
            settle_transactions(
                cluster, PRUNING_NODE, [create_genesis_sender(cluster, 1).sign_transaction(Transfer(2, 1))]
            )
            assert_paid_once(cluster, order)
            cluster.stop_processes(PRUNING_NODE)
