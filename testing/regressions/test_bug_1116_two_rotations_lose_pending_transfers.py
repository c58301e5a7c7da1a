"""An owner must resubmit its stored batches also if its key was rotated twice before its restart (C26)."""

import threading

import pytest

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from cluster_operations import prepare_rotation
from polling import poll_until, wait_for_value
from regression import check_regression
from test_bug_1055_owner_stores_rotation_and_loses_batches import OWNER, PEERS, TRANSFER_COUNT, start_uplink_proxy


def is_stored_at_owner(cluster, transfer):
    paths = cluster.get_data_directory(OWNER).glob("batches/*.log")
    return any(transfer.data[-24:] in path.read_bytes() for path in paths)


@pytest.mark.parametrize("rotation_count", [1, 2])
def test_bug_1116_owner_resubmits_its_batches_after_rotations(rotation_count):
    with Cluster(interval_ms=50) as cluster:
        uplink_failure = threading.Event()
        for peer in PEERS:
            start_uplink_proxy(cluster, peer, uplink_failure)
        cluster.start_network()
        sender, balance = open_account(cluster), cluster.get_balance(1)
        cluster.wait_for_blocks(OWNER, 2)
        height = cluster.get_height(OWNER)
        transfers = [sender.sign_transaction(height) for _ in range(TRANSFER_COUNT)]
        uplink_failure.set()
        assert {result.outcome for result in submit_transactions(cluster, OWNER, transfers)} == {"pending"}
        wait_for_value(lambda: is_stored_at_owner(cluster, transfers[-1]))
        cluster.stop_processes(OWNER)
        for _ in range(rotation_count):
            (cluster.get_node_directory(OWNER) / "next.key").unlink(missing_ok=True)
            (cluster.directory / "rotation.json").unlink(missing_ok=True)
            prepare_rotation(cluster, OWNER)
            cluster.run_command("membership submit rotation.json --config=nodes/0/node.toml")
            cluster.wait_for_blocks(0, 2)
        assert cluster.get_balance(1) == balance
        uplink_failure.clear()
        cluster.configure_nodes({"key_path": "next.key"}, OWNER)
        cluster.start_nodes(OWNER)
        cluster.wait_until_voting(OWNER)
        poll_until(lambda: cluster.get_balance(1) == balance + TRANSFER_COUNT, 25)
        with check_regression():
            assert cluster.get_balance(1) - balance == TRANSFER_COUNT
