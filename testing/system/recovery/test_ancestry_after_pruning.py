"""Nodes keep the accumulator after pruning, so that an idle client continues from its stored head (H4 to H6)."""

import re
import shutil
import socket
import threading
import uuid
from contextlib import suppress
from socketserver import BaseRequestHandler

import pytest

from cluster import Cluster
from cluster_branches import OUTAGE_RESPONSE, read_balance, start_refusing_proxy
from cluster_clients import create_client, create_genesis_sender
from cluster_operations import override_address, rotate_validator_key
from polling import wait_for_value
from proxies import TcpProxy, start_server
from qledger import Payment, Settled, Transfer, generate_reference

LAGGING_NODE = 3
parametrize_clients = pytest.mark.parametrize("client_kind", ["command", "sdk"])


@pytest.fixture(scope="module")
def pruned_chain():
    """The machine `first` has verified the trusted header. Only the lagging node has it and that machine's head."""
    with Cluster("--max-lifetime-ms=5000", interval_ms=100) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128})
        proxies = []
        for peer in range(3):
            for source, target in (LAGGING_NODE, peer), (peer, LAGGING_NODE):
                proxies.append(TcpProxy(cluster, cluster.mesh_addresses[target]))
                override_address(cluster, source, target, proxies[-1].address)
        cluster.start_network()
        cluster.run_command("transfer --from=1 --to=2 --amount=77 --receipt=receipt.json")
        trusted_header = cluster.run_command("header")
        assert read_balance(cluster, "command", [0], "first", trusted_header)
        height = cluster.get_height()
        cluster.wait_for_height(height + 5, LAGGING_NODE)
        for proxy in proxies:
            proxy.set_refusing(True)
        cluster.wait_for_pruning(height, 0, 1, 2)
        yield cluster, trusted_header


def copy_first_state(cluster):
    machine = uuid.uuid4().hex
    shutil.copytree(cluster.directory / "state-first", cluster.directory / f"state-{machine}")
    return machine


def start_recording_proxy(cluster, paths):
    """Pass all bytes to node 0, and append the path of each request other than a probe to `paths`."""

    def copy_bytes(source, target):
        with suppress(OSError):
            while data := source.recv(1 << 16):
                paths.extend(path.decode() for path in re.findall(rb"(?:GET|POST) /v1/(?!status)([^? ]+)", data))
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    class Handler(BaseRequestHandler):
        def handle(self):
            host, port = cluster.api_addresses[0].split(":")
            with socket.create_connection((host, int(port))) as upstream:
                threading.Thread(target=copy_bytes, args=(upstream, self.request), daemon=True).start()
                copy_bytes(self.request, upstream)

    return f"http://{start_server(cluster, Handler)}"


@parametrize_clients
@pytest.mark.parametrize("fault", ["lagging node", "slow node", "archive outage"])
@pytest.mark.timed
def test_idle_client_with_a_pruned_trusted_header_reads(pruned_chain, client_kind, fault):
    cluster, trusted_header = pruned_chain
    machine, nodes, timeout_s = copy_first_state(cluster), [0, LAGGING_NODE], 2
    if fault == "slow node":
        nodes, timeout_s = [0, 1, 2, "http://" + TcpProxy(cluster, cluster.api_addresses[2], 2.8).address], 3
    elif fault == "archive outage":
        nodes, timeout_s = [start_refusing_proxy(cluster, 0, cluster.get_height() - 1, OUTAGE_RESPONSE)], 5
    for _ in range(2):
        assert read_balance(cluster, client_kind, nodes, machine, trusted_header, timeout_s) is not None


def test_receipt_of_a_pruned_block_verifies(pruned_chain):
    cluster, _ = pruned_chain
    assert "from the listed nodes" in cluster.run_command("verify receipt.json", nodes=[0], machine="auditor")


@parametrize_clients
def test_transfer_of_an_idle_client_needs_no_request_for_a_proof(pruned_chain, client_kind):
    (cluster, trusted_header), paths = pruned_chain, []
    machine, nodes = copy_first_state(cluster), [start_recording_proxy(cluster, paths)]
    if client_kind == "command":
        command_line = f"transfer --from=1 --to=2 --amount=1 --trusted-header={trusted_header}"
        cluster.run_command(command_line, nodes=nodes, machine=machine)
    else:
        client = create_client(cluster, nodes, machine, trusted_header=trusted_header)
        for _ in range(2):
            payment = Payment(1, generate_reference(), Transfer(2, 1))
            assert isinstance(client.send_payment(create_genesis_sender(cluster, 1).key, payment), Settled)
            cluster.wait_for_blocks(0, 15)
    assert "transactions/batch" in paths and "ancestry" not in paths


@pytest.mark.extended("depends on latency")
def test_first_verify_with_a_trusted_header_passes_at_a_latency_of_2200_ms():
    with Cluster() as cluster:
        cluster.start_network()
        cluster.wait_for_height(3, *cluster.indexes)
        trusted_header = cluster.run_command("header 2")
        cluster.run_command("transfer --from=1 --to=2 --amount=77 --receipt=receipt.json")
        cluster.wait_for_blocks(0, 2)
        url = f"http://{TcpProxy(cluster, cluster.api_addresses[0], 2.2).address}"
        cluster.run_command(f"verify receipt.json --trusted-header={trusted_header}", nodes=[url], machine="auditor")


@pytest.mark.parametrize("fault", ["empty disk", "damaged file"])
def test_node_restores_its_accumulator_from_peers(pruned_chain, fault):
    (cluster, trusted_header), index = pruned_chain, 2
    path, proof_path = cluster.get_data_directory(index) / "ancestors.log", "/v1/ancestry?heights=1,2,30"
    if fault == "empty disk":
        cluster.kill_processes(index)
        cluster.copy_data_directory(index, cluster.directory / "former")
        for name in ("blocks", "checkpoints", "index", "batches"):
            shutil.rmtree(cluster.get_data_directory(index) / name)
        path.unlink()
        cluster.start_nodes(index)
    else:
        with path.open("r+b") as file:
            file.write(b"\xff" * 2048)
    wait_for_value(lambda: cluster.send_request(index, proof_path).status == 200)
    assert path.read_bytes()[:2048] == (cluster.get_data_directory(0) / "ancestors.log").read_bytes()[:2048]
    assert read_balance(cluster, "command", [index], copy_first_state(cluster), trusted_header) is not None


def test_node_votes_from_a_backup_that_precedes_every_rotation_and_every_stored_block():
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.configure_nodes({"storage.retain_heights": 64}, 0, 1, 2)
        cluster.start_network()
        cluster.wait_for_height(20, 3)
        expected_block = cluster.wait_for_json(3, "/v1/blocks/10")
        cluster.run_command("node backup --config=nodes/3/node.toml --output=backups")
        backup_height = cluster.get_height(3)
        for index in cluster.indexes:
            rotate_validator_key(cluster, index)
        cluster.stop_processes(3)
        cluster.wait_for_pruning(max(cluster.get_height(0), backup_height + 1), 0, 1, 2)

        shutil.rmtree(cluster.get_data_directory(3))
        cluster.run_command("node restore --config=nodes/3/node.toml --backup=backups")
        cluster.start_nodes(3)
        cluster.wait_until_voting(3)
        assert cluster.wait_for_json(3, "/v1/blocks/10") == expected_block
        cluster.stop_processes(2)
        cluster.wait_for_blocks(0, 5)


def test_client_and_old_receipts_cross_the_upgrade_and_a_rotation():
    with Cluster("--rule-version=3", interval_ms=100) as cluster:
        cluster.start_network()
        trusted_header = cluster.run_command("header")
        assert read_balance(cluster, "sdk", [0], "idle", trusted_header)
        cluster.record_change("upgrade")
        cluster.run_command("transfer --from=1 --to=2 --amount=77 --receipt=receipt.json")
        rotate_validator_key(cluster, 0)
        cluster.wait_for_blocks(1, 5)
        for client_kind in ("command", "sdk"):
            assert read_balance(cluster, client_kind, [1], "idle", trusted_header)
            assert read_balance(cluster, client_kind, [1], client_kind, trusted_header)
        cluster.run_command("verify receipt.json", nodes=[1], machine="auditor")
        height = trusted_header.split(":")[0]
        assert cluster.run_command(f"header {height}", nodes=[1], machine="reader") == trusted_header
