"""An owner that has stored the block of its key rotation must resubmit its batches after its restart (C26)."""

import socket
import socketserver
import threading
from collections.abc import Callable
from contextlib import suppress

import pytest

from cluster import Cluster
from cluster_clients import BODY_BYTES, open_account, settle_transactions, submit_transactions
from cluster_operations import override_address, prepare_rotation
from isolation import start_call
from polling import poll_until, wait_for_value
from proxies import start_server
from qledger.transactions import sign_bulk
from regression import check_regression

OWNER, PEERS, TRANSFER_COUNT = 3, (0, 1, 2), 100


def copy_bytes(source: socket.socket, target: socket.socket, is_discarding: Callable[[], bool]) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 16):
            if not is_discarding():
                target.sendall(data)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def start_uplink_proxy(cluster: Cluster, peer: int, uplink_failure: threading.Event) -> None:
    """Connect OWNER and `peer` only through a proxy that discards OWNER's bytes while `uplink_failure` is set."""
    host, port = cluster.mesh_addresses[peer].split(":")

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), socket.create_connection((host, int(port))) as target:
                start_call(copy_bytes, target, self.request, lambda: False)
                copy_bytes(self.request, target, uplink_failure.is_set)

    override_address(cluster, OWNER, peer, start_server(cluster, Handler))
    override_address(cluster, peer, OWNER, cluster.reserve_address())


def count_stored_copies(cluster, transfer):
    paths = cluster.get_data_directory(0).glob("batches/*.log")
    return sum(path.read_bytes().count(transfer.data[-24:]) for path in paths)


def count_settled_transfers(cluster, restarts_with_former_key):
    """Rotate OWNER's key while only it holds TRANSFER_COUNT pending transfers, and restart it with the new key."""
    uplink_failure = threading.Event()
    for peer in PEERS:
        start_uplink_proxy(cluster, peer, uplink_failure)
    cluster.start_network()
    sender, balance = open_account(cluster), cluster.get_balance(1)
    prepare_rotation(cluster, OWNER)
    new_key = cluster.run_command(f"key show nodes/{OWNER}/next.key")
    cluster.wait_for_blocks(OWNER, 2)
    height = cluster.get_height(OWNER)
    transfers = [sender.sign_transaction(height), *sender.sign_transfers(height, TRANSFER_COUNT - 1)]
    uplink_failure.set()
    assert {result.outcome for result in submit_transactions(cluster, OWNER, transfers)} == {"pending"}
    owner_directory, signature_suffix = cluster.get_data_directory(OWNER), transfers[0].data[-24:]
    wait_for_value(lambda: any(signature_suffix in path.read_bytes() for path in owner_directory.glob("batches/*.log")))
    cluster.run_command("membership submit rotation.json --config=nodes/0/node.toml")
    wait_for_value(lambda: new_key in str(cluster.get_json(OWNER, "/v1/membership?min_height=0")), 30)
    if restarts_with_former_key:
        cluster.restart_node(OWNER)
        wait_for_value(lambda: cluster.read_log(OWNER).count("starting the replica") > 1)
    cluster.stop_processes(OWNER)
    assert cluster.get_balance(1) == balance
    # A client resends one transfer, which OWNER must therefore not resubmit.
    settle_transactions(cluster, 0, transfers[:1])
    # One row of the bulk settles too, but the bulk's signature still needs it.
    settle_transactions(cluster, 0, sign_bulk(sender.chain_id, sender.key, [transfers[1].data[:BODY_BYTES]]))
    cluster.wait_for_blocks(0, 10)
    copy_count = count_stored_copies(cluster, transfers[0])
    uplink_failure.clear()
    cluster.configure_nodes({"key_path": "next.key"}, OWNER)
    cluster.start_nodes(OWNER)
    cluster.wait_until_voting(OWNER)
    poll_until(lambda: cluster.get_balance(1) == balance + TRANSFER_COUNT, 25)
    assert count_stored_copies(cluster, transfers[0]) == copy_count > 0
    return cluster.get_balance(1) - balance


@pytest.mark.parametrize("restarts_with_former_key", [False, True])
def test_bug_1055_owner_resubmits_its_batches_after_running_through_its_rotation(restarts_with_former_key):
    with Cluster(interval_ms=50) as cluster:
        settled_count = count_settled_transfers(cluster, restarts_with_former_key)
        with check_regression():
            assert settled_count == TRANSFER_COUNT
