"""The commands and the SDK reach a node through a bank's usual certificate and proxy."""

import socket
import socketserver
import subprocess
import sys
import threading
from base64 import b64encode
from collections.abc import Iterator
from contextlib import suppress

import pytest

from cluster import Cluster
from devnet_process import require_program
from proxies import start_server

READ_BALANCE = """
import os, sys
from qledger import Client, read_genesis
with Client(read_genesis(os.environ["QLEDGER_GENESIS"]), [sys.argv[1]], ca_certificate=sys.argv[2]) as client:
    print(client.get_account(1).balance)
"""


def create_certificate(cluster: Cluster, name: str, *options: str) -> str:
    command = [require_program("openssl"), "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=localhost"]
    command += ["-keyout", f"{name}.key", "-out", f"{name}.pem", *options]
    subprocess.run(command, cwd=cluster.directory, check=True, capture_output=True)
    return str(cluster.directory / f"{name}.pem")


@pytest.fixture
def cluster() -> Iterator[Cluster]:
    with Cluster() as cluster:
        cluster.start_network()
        yield cluster


def serve_certificate(cluster: Cluster, name: str) -> str:
    """Return the port of node 3."""
    paths = {"api.tls_certificate": f"../../{name}.pem", "api.tls_key": f"../../{name}.key"}
    cluster.restart_node(3, paths)
    return cluster.api_addresses[3].partition(":")[2]


def read_balances(cluster: Cluster, url: str, certificate: str) -> tuple[str, str]:
    """Return the output of the command and of the SDK."""
    output = cluster.run_command("balance 1 --ca-certificate", certificate, nodes=[url])
    command, environment = [sys.executable, "-c", READ_BALANCE, url, certificate], cluster.build_environment()
    return output, subprocess.run(command, env=environment, capture_output=True, text=True, check=True).stdout


def test_self_signed_certificate_is_trusted_only_if_it_is_named(cluster):
    certificate, other_certificate = create_certificate(cluster, "node"), create_certificate(cluster, "other")
    url = f"https://localhost:{serve_certificate(cluster, 'node')}"
    assert all("1000000000" in output for output in read_balances(cluster, url, certificate))
    result = cluster.try_command("balance 1 --ca-certificate", other_certificate, nodes=[url], machine="b")
    assert result.returncode != 0 and "invalid peer certificate" in result.stderr, result


def test_tunnel_follows_https_proxy_and_the_name_is_checked(cluster, monkeypatch):
    certificate = create_certificate(cluster, "node", "-addext", "subjectAltName=DNS:node.invalid")
    port, requests = serve_certificate(cluster, "node"), []

    def copy_stream(source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    class Tunnel(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            requests.append(b"".join(iter(lambda: self.rfile.readline().strip(b"\r\n"), b"")))
            with suppress(OSError), socket.create_connection(("127.0.0.1", int(port))) as node:
                self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
                threading.Thread(target=copy_stream, args=(node, self.request), daemon=True).start()
                copy_stream(self.request, node)

    for name in ("no_proxy", "NO_PROXY", "HTTPS_PROXY"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("https_proxy", f"http://bank:p%40ss@{start_server(cluster, Tunnel)}")
    assert all("1000000000" in output for output in read_balances(cluster, f"https://node.invalid:{port}", certificate))
    assert all(request.startswith(b"CONNECT node.invalid:") for request in requests)
    assert all(b64encode(b"bank:p@ss") in request for request in requests)

    urls = [f"https://other.invalid:{port}"]
    result = cluster.try_command("balance 1 --ca-certificate", certificate, nodes=urls, machine="b")
    assert result.returncode != 0 and "not valid for name" in result.stderr, result
