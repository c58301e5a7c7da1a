"""Tokens, certificates and resource limits of a real node process."""

import datetime
import fcntl
import os
import signal
import ssl
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import httpx
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from api_node import build_batch_head, encode_batch, is_ready, open_socket, raise_descriptor_limit, restart_node
from devnet_process import run_devnet, wait_until
from lag_refusals import RepeatingTransport
from qledger.devnet import Devnet

# The other three validators finalize without it.
TESTED_NODE = 3
FIRST_TOKEN, SECOND_TOKEN, THIRD_TOKEN = (digit * 32 for digit in "123")


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    raise_descriptor_limit()
    arguments = ["--block-interval-ms=200", "--set=storage.checkpoint_interval=5"]
    with run_devnet(tmp_path_factory.mktemp("devnet"), *arguments) as devnet:
        yield devnet


@pytest.fixture
def url(devnet: Devnet) -> str:
    return devnet.urls[TESTED_NODE]


@pytest.fixture
def tokens_file(tmp_path: Path) -> Path:
    path = tmp_path / "tokens"
    path.write_text(f"first {FIRST_TOKEN} operator\nsecond {SECOND_TOKEN} operator\n")
    return path


def create_client(url: str, token: str = FIRST_TOKEN) -> httpx.Client:
    headers = {"Authorization": f"Bearer {token}", "Connection": "close"}
    transport = RepeatingTransport(verify=False)
    return httpx.Client(base_url=url, headers=headers, transport=transport, trust_env=False, timeout=20)


def wait_for_blocks(url: str, block_count: int) -> None:
    client = create_client(url)
    target_height = client.get("/v1/status").raise_for_status().json()["height"] + block_count
    wait_until(lambda: client.get("/v1/status").json()["height"] >= target_height)


def write_certificate(directory: Path) -> str:
    key, name, now = (
        Ed25519PrivateKey.generate(),
        x509.Name.from_rfc4514_string("CN=node"),
        datetime.datetime.now(datetime.UTC),
    )
    builder = x509.CertificateBuilder(
        name, name, key.public_key(), x509.random_serial_number(), now, now + datetime.timedelta(days=1)
    )
    encoding = serialization.Encoding.PEM
    certificate = builder.sign(key, None).public_bytes(encoding)
    key_bytes = key.private_bytes(encoding, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())
    (directory / "api.key").write_bytes(key_bytes)
    (directory / "api.crt").write_bytes(certificate)
    return certificate.decode()


def test_monitoring_token_reads_no_ledger_data(devnet: Devnet, url: str, tokens_file: Path) -> None:
    tokens_file.write_text(f"prometheus {FIRST_TOKEN} monitoring\n")
    with restart_node(devnet, TESTED_NODE, {"tokens_file": tokens_file}), create_client(url) as client:
        for path, methods in client.get("/v1/openapi.json").json()["paths"].items():
            is_allowed = path in ("/metrics", "/v1/status", "/v1/halt", "/health/live", "/health/ready")
            for method in methods:
                assert client.request(method, path).status_code == (200 if is_allowed else 403), path


def test_deleted_token_loses_its_access_and_its_stream(devnet: Devnet, url: str, tokens_file: Path) -> None:
    first, second, third = (create_client(url, token) for token in (FIRST_TOKEN, SECOND_TOKEN, THIRD_TOKEN))
    with (
        restart_node(devnet, TESTED_NODE, {"tokens_file": tokens_file}),
        first.stream("GET", "/v1/stream") as first_stream,
        second.stream("GET", "/v1/stream") as second_stream,
    ):
        tokens_file.write_text(f"second {SECOND_TOKEN} operator\nan invalid line\nthird {THIRD_TOKEN}\n")
        wait_until(lambda: first.get("/v1/status").status_code == 401, 20)
        assert '"unauthorized"' in first_stream.read().decode().split("event: error")[1]
        wait_until(lambda: "qledger_api_reload_failed 1" in third.get("/metrics").text)
        later_height = third.get("/v1/status").json()["height"] + 2
        assert f'data: {{"height":{later_height}}}' in second_stream.iter_lines()
        tokens_file.write_text("")
        wait_until(lambda: second.get("/v1/status").status_code == 401)


def test_sighup_reloads_the_certificate(devnet: Devnet, url: str, tmp_path: Path) -> None:
    address, certificate = ("127.0.0.1", httpx.URL(url).port or 0), write_certificate(tmp_path)
    settings = {"tls_certificate": tmp_path / "api.crt", "tls_key": tmp_path / "api.key"}
    with restart_node(devnet, TESTED_NODE, settings) as process, create_client(url.replace("http", "https")) as client:
        assert ssl.get_server_certificate(address) == certificate
        certificate = write_certificate(tmp_path)
        process.send_signal(signal.SIGHUP)
        wait_until(lambda: ssl.get_server_certificate(address) == certificate)
        (tmp_path / "api.crt").write_text("")
        wait_until(lambda: "qledger_api_reload_failed 1" in client.get("/metrics").text)
        assert ssl.get_server_certificate(address) == certificate


def test_loopback_api_checks_the_host(devnet: Devnet, url: str) -> None:
    allowed_hosts = ["127.0.0.1:80", "LOCALHOST:8600", "[::1]:8600", "qledger_nodes", "ledger.example"]
    refused_hosts = ["other.example", "localhost.example:8600", "127.0.0.1.example", "other:8600", "a b"]
    with restart_node(devnet, TESTED_NODE, {}), create_client(url) as client:
        assert client.get("/v1/accounts/1", headers={"Host": "ledger.example"}).status_code == 403
    with restart_node(devnet, TESTED_NODE, {"allowed_hosts": ["ledger.example"]}), create_client(url) as client:
        for host in allowed_hosts + refused_hosts:
            response = client.get("/v1/status", headers={"Host": host})
            assert response.status_code == (200 if host in allowed_hosts else 403), host


@pytest.mark.parametrize("request_text", ["", "GET /v1/sta", "GET /health/live HTTP/1.1\r\nHost: localhost\r\n\r\n"])
def test_idle_connections_exclude_nobody(devnet: Devnet, url: str, tokens_file: Path, request_text: str) -> None:
    with restart_node(devnet, TESTED_NODE, {"tokens_file": tokens_file}), ExitStack() as sockets:
        for _ in range(8200):
            sockets.enter_context(open_socket(url, request_text))
        for path in ("/health/live", "/metrics", "/v1/accounts/1?min_height=0"):
            create_client(url).get(path).raise_for_status()


def test_content_length_reserves_nothing(devnet: Devnet, url: str, tokens_file: Path) -> None:
    with restart_node(devnet, TESTED_NODE, {"tokens_file": tokens_file}), ExitStack() as sockets:
        for _ in range(128):
            sockets.enter_context(open_socket(url, build_batch_head(SECOND_TOKEN, 2 << 20)))
        wait_for_blocks(url, 2)
        client = create_client(url)
        batch = encode_batch(bytes.fromhex(client.get("/v1/status").json()["chain_id"]), [])
        client.post("/v1/transactions/batch", content=batch).raise_for_status()


def test_subscribers_leave_the_ledger_its_file_descriptors(devnet: Devnet, url: str) -> None:
    with restart_node(devnet, TESTED_NODE, {}, ["prlimit", "--nofile=1024"]) as process, ExitStack() as sockets:
        for _ in range(1100):
            sockets.enter_context(open_socket(url, "GET /v1/stream HTTP/1.1\r\nHost: localhost\r\n\r\n"))
        wait_until(lambda: process.poll() is not None or is_ready(url))
        assert process.poll() is None
        # Each checkpoint opens files.
        wait_for_blocks(url, 12)
        assert len(os.listdir(f"/proc/{process.pid}/fd")) < 700


@pytest.mark.parametrize("is_closed", [False, True])
def test_full_or_closed_log_pipe_stops_nothing(devnet: Devnet, url: str, is_closed: bool) -> None:
    read_descriptor, write_descriptor = os.pipe()
    with open(read_descriptor, "rb") as reader, open(write_descriptor, "wb", buffering=0) as writer:
        writer.write(bytes(fcntl.fcntl(writer, fcntl.F_GETPIPE_SZ)))
        if is_closed:
            reader.close()
        with restart_node(devnet, TESTED_NODE, {}, stderr=write_descriptor):
            wait_for_blocks(url, 2)
