"""Restarts one node of a devnet with other API settings, and makes requests that the SDK does not."""

import json
import os
import resource
import signal
import socket
import struct
import subprocess
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

import httpx

from devnet_process import wait_until
from qledger.devnet import Devnet


def is_running(process_id: int) -> bool:
    """A process holds its locks and ports until its last thread has exited, and then only a zombie remains."""
    try:
        status = Path(f"/proc/{process_id}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return not ("State:\tZ" in status and "Threads:\t1\n" in status)


def is_ready(url: str) -> bool:
    with suppress(httpx.TransportError):
        return httpx.get(f"{url}/health/ready", verify=False, trust_env=False).is_success
    return False


@contextmanager
def restart_node(
    devnet: Devnet,
    index: int,
    api_settings: Mapping[str, object],
    prefix: Sequence[str] = (),
    stderr: int | None = None,
) -> Iterator[subprocess.Popen[bytes]]:
    """`api_settings` are added to the `[api]` section. `prefix` is a program that runs the node's command."""
    node = json.loads((devnet.directory / "devnet.json").read_text())["nodes"][index]
    config_path = devnet.directory / f"nodes/{index}/node.toml"
    original_path = config_path.with_suffix(".original")
    if not original_path.exists():
        original_path.write_text(config_path.read_text())
        os.kill(node["pid"], signal.SIGTERM)
        wait_until(lambda: not is_running(node["pid"]))
    lines = "".join(f"{name} = {json.dumps(value, default=str)}\n" for name, value in api_settings.items())
    config_path.write_text(original_path.read_text().replace("[api]\n", f"[api]\n{lines}"))
    url = node["api"].replace("http:", "https:") if "tls_key" in api_settings else node["api"]
    with subprocess.Popen([*prefix, *node["command"]], stderr=stderr) as process:
        try:
            wait_until(lambda: process.poll() is not None or is_ready(url))
            assert process.poll() is None, f"node {index} exited with {process.returncode}"
            yield process
        finally:
            process.kill()


def raise_descriptor_limit() -> None:
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def open_socket(url: str, request: str = "") -> socket.socket:
    address = httpx.URL(url)
    connection = socket.create_connection((address.host, address.port), timeout=30)
    with suppress(ConnectionError):
        connection.sendall(request.encode())
    return connection


def build_batch_head(token: str, content_length: int) -> str:
    headers = f"Host: localhost\r\nAuthorization: Bearer {token}\r\nContent-Length: {content_length}"
    return f"POST /v1/transactions/batch HTTP/1.1\r\n{headers}\r\n\r\n"


def encode_batch(chain_id: bytes, records: Sequence[bytes]) -> bytes:
    return struct.pack("<4sHHQQ32s", b"QLTX", 1, 0, len(records), 0, chain_id) + b"".join(records)
