"""An owner must resubmit its stored batches also if its key was rotated twice before its restart (C26)."""

import threading

import pytest

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from cluster_operations import prepare_rotation
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug
from test_bug_1055_owner_stores_rotation_and_loses_batches import OWNER, PEERS, TRANSFER_COUNT, start_uplink_proxy


def is_stored_at_owner(cluster: Cluster, transfer_data: bytes) -> bool:
    paths = cluster.get_data_directory(OWNER).glob("batches/*.log")
    return any(transfer_data[-24:] in path.read_bytes() for path in paths)


def store_transfers_only_at_owner(cluster: Cluster, uplink_failure: threading.Event) -> int:
    """Start the network, set `uplink_failure`, and return the recipient's balance before the transfers."""
    for peer in PEERS:
        start_uplink_proxy(cluster, peer, uplink_failure)
    cluster.start_network()
    sender, balance = open_account(cluster), cluster.get_balance(1)
    cluster.wait_for_blocks(OWNER, 2)
    height = cluster.get_height(OWNER)
    transfers = [sender.sign_transaction(height) for _ in range(TRANSFER_COUNT)]
    uplink_failure.set()
    assert {result.outcome for result in submit_transactions(cluster, OWNER, transfers)} == {"pending"}
    wait_for_value(lambda: is_stored_at_owner(cluster, transfers[-1].data))
    return balance


def prepare_next_rotation(cluster: Cluster) -> None:
    (cluster.get_node_directory(OWNER) / "next.key").unlink(missing_ok=True)
    (cluster.directory / "rotation.json").unlink(missing_ok=True)
    prepare_rotation(cluster, OWNER)


def submit_rotation(cluster: Cluster) -> None:
    cluster.run_command("membership submit rotation.json --config=nodes/0/node.toml")
    cluster.wait_for_blocks(0, 2)


def assert_transfers_settle(cluster: Cluster, initial_balance: int) -> None:
    cluster.wait_until_voting(OWNER)
    poll_until(lambda: cluster.get_balance(1) == initial_balance + TRANSFER_COUNT, 25)
    with check_regression():
        assert cluster.get_balance(1) - initial_balance == TRANSFER_COUNT


@pytest.mark.parametrize("rotation_count", [1, 2])
def test_bug_1116_owner_resubmits_its_batches_after_rotations(rotation_count):
    with Cluster(interval_ms=50) as cluster:
        uplink_failure = threading.Event()
        balance = store_transfers_only_at_owner(cluster, uplink_failure)
        cluster.stop_processes(OWNER)
        for _ in range(rotation_count):
            prepare_next_rotation(cluster)
            submit_rotation(cluster)
        assert cluster.get_balance(1) == balance
        uplink_failure.clear()
        cluster.configure_nodes({"key_path": "next.key"}, OWNER)
        cluster.start_nodes(OWNER)
        assert_transfers_settle(cluster, balance)


@mark_known_bug(1116)
def test_bug_1116_owner_resubmits_its_batches_after_a_restart_between_rotations() -> None:
    with Cluster(interval_ms=50) as cluster:
        uplink_failure = threading.Event()
        balance = store_transfers_only_at_owner(cluster, uplink_failure)
        prepare_next_rotation(cluster)
        intermediate_key = cluster.run_command(f"key show nodes/{OWNER}/next.key")
        submit_rotation(cluster)
        wait_for_value(lambda: intermediate_key in str(cluster.get_json(OWNER, "/v1/membership?min_height=0")), 30)
        cluster.stop_processes(OWNER)
        prepare_next_rotation(cluster)
        submit_rotation(cluster)
        assert cluster.get_balance(1) == balance
        uplink_failure.clear()
        cluster.configure_nodes({"key_path": "next.key"}, OWNER)
        cluster.start_nodes(OWNER)
        assert_transfers_settle(cluster, balance)


@mark_known_bug(1116)
def test_bug_1116_owner_resubmits_its_batches_after_catching_up_between_rotations() -> None:
    with Cluster(interval_ms=50) as cluster:
        uplink_failure = threading.Event()
        balance = store_transfers_only_at_owner(cluster, uplink_failure)
        cluster.stop_processes(OWNER)
        prepare_next_rotation(cluster)
        submit_rotation(cluster)
        prepare_next_rotation(cluster)
        final_key = cluster.run_command(f"key show nodes/{OWNER}/next.key")
        for peer in PEERS:
            (cluster.get_node_directory(peer) / "observers.txt").write_text(f"observer {final_key}\n")
        uplink_failure.clear()
        cluster.configure_nodes({"key_path": "next.key"}, OWNER)
        cluster.start_nodes(OWNER)
        wait_for_value(lambda: cluster.is_ready(OWNER))
        cluster.wait_for_blocks(OWNER, 10)
        assert cluster.get_balance(1) == balance
        submit_rotation(cluster)
        assert_transfers_settle(cluster, balance)
