"""An owner that has stored the block of its key rotation must resubmit its batches after its restart (C26)."""

import socket
import socketserver
import threading
from contextlib import suppress

from cluster import Cluster
from cluster_clients import open_account, submit_transactions
from cluster_operations import override_address, prepare_rotation
from isolation import start_call
from polling import poll_until, wait_for_value
from proxies import start_server
from regression import check_regression, mark_known_bug

OWNER, PEERS, TRANSFER_COUNT = 3, (0, 1, 2), 100


def copy_bytes(source, target, is_discarding):
    with suppress(OSError):
        while data := source.recv(1 << 16):
            if not is_discarding():
                target.sendall(data)
    with suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def start_uplink_proxy(cluster, peer, uplink_failure):
    """Connect OWNER and `peer` only through a proxy that discards OWNER's bytes while `uplink_failure` is set."""
    host, port = cluster.mesh_addresses[peer].split(":")

    class Handler(socketserver.BaseRequestHandler):
        def handle(self):
            with suppress(OSError), socket.create_connection((host, int(port))) as target:
                start_call(copy_bytes, target, self.request, lambda: False)
                copy_bytes(self.request, target, uplink_failure.is_set)

    override_address(cluster, OWNER, peer, start_server(cluster, Handler))
    override_address(cluster, peer, OWNER, cluster.reserve_address())


def count_settled_transfers(cluster, is_owner_running):
    """Rotate OWNER's key while only it holds TRANSFER_COUNT pending transfers, and restart it with the new key."""
    uplink_failure = threading.Event()
    for peer in PEERS:
        start_uplink_proxy(cluster, peer, uplink_failure)
    cluster.start_network()
    sender, balance = open_account(cluster), cluster.get_balance(1)
    prepare_rotation(cluster, OWNER)
    new_key = cluster.run_command(f"key show nodes/{OWNER}/next.key")
    cluster.wait_for_blocks(OWNER, 2)
    transfers = sender.sign_transfers(cluster.get_height(OWNER), TRANSFER_COUNT)
    uplink_failure.set()
    assert {result.outcome for result in submit_transactions(cluster, OWNER, transfers)} == {"pending"}
    if not is_owner_running:
        cluster.stop_processes(OWNER)
    cluster.run_command("membership submit rotation.json --config=nodes/0/node.toml")
    if is_owner_running:
        wait_for_value(lambda: new_key in str(cluster.get_json(OWNER, "/v1/membership?min_height=0")), 30)
        cluster.stop_processes(OWNER)
    assert cluster.get_balance(1) == balance
    uplink_failure.clear()
    cluster.configure_nodes({"key_path": "next.key"}, OWNER)
    cluster.start_nodes(OWNER)
    cluster.wait_until_voting(OWNER)
    poll_until(lambda: cluster.get_balance(1) == balance + TRANSFER_COUNT, 25)
    return cluster.get_balance(1) - balance


@mark_known_bug(1055)
def test_bug_1055_owner_resubmits_its_batches_after_running_through_its_rotation():
    with Cluster(interval_ms=50) as cluster:
        settled_count = count_settled_transfers(cluster, is_owner_running=True)
        with check_regression():
            assert settled_count == TRANSFER_COUNT
