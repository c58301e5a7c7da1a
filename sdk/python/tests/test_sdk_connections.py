"""The connection pool, against a loopback server that sends fixed bytes."""

import socket
import ssl
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import pytest
from mock_network import MockNode, Network

from qledger import Client, TransportError
from qledger.connections import MAX_ERROR_BYTES, HttpClient
from qledger.transport import normalize_url

RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"


@contextmanager
def serve_response(response: bytes, context: ssl.SSLContext | None = None) -> Iterator[tuple[str, list[bytes]]]:
    """Answer one request per connection, then close it. Yield the URL and the received requests."""
    requests: list[bytes] = []

    def accept_connections() -> None:
        with suppress(OSError):
            while True:
                plain = listener.accept()[0]
                with suppress(OSError), context.wrap_socket(plain, True) if context else plain as connection:
                    requests.append(connection.recv(4096))
                    connection.sendall(response)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=accept_connections, daemon=True).start()
        yield f"{'https' if context else 'http'}://127.0.0.1:{listener.getsockname()[1]}/prefix", requests
        listener.shutdown(socket.SHUT_RDWR)


def test_tls_is_verified_and_a_closed_connection_is_replaced(tmp_path: Path) -> None:
    command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=node -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*command.split(), "-keyout", "api.key", "-out", "api.crt"], cwd=tmp_path, check=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "api.crt", tmp_path / "api.key")
    for server_context in (None, context):
        with serve_response(RESPONSE, server_context) as (url, requests):
            http = HttpClient([url], "token", tmp_path / "api.crt")
            assert [http.send_request(url, "/v1/status", None, "", 10) for _ in range(2)] == [(200, b"ok")] * 2
            assert requests[1].startswith(b"GET /prefix/v1/status ") and b"Authorization: Bearer token" in requests[1]
    with (
        serve_response(RESPONSE, context) as (url, _),
        pytest.raises(TransportError, match="CERTIFICATE_VERIFY_FAILED"),
    ):
        HttpClient([url], "token", None).send_request(url, "/", None, "", 10)


@pytest.mark.parametrize(
    ("response", "message"),
    [
        (RESPONSE[:-1], "IncompleteRead"),
        (b"HTTP/1.1 500 Error\r\n\r\n" + bytes(MAX_ERROR_BYTES + 1), "exceeds"),
        (b"\x1b[2Ksettled\r\n", r"BadStatusLine:  \[2Ksettled"),
        (b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n-ffffffffffffffffff\r\n", "OverflowError"),
    ],
    ids=["truncated", "oversized", "control characters", "bug 513"],
)
def test_malformed_response_is_a_transport_error(response: bytes, message: str) -> None:
    with serve_response(response) as (url, _), pytest.raises(TransportError, match=message):
        HttpClient([url], None, None).send_request(url, "/", None, "", 10)


@pytest.mark.bug(113)
def test_interim_responses_are_skipped() -> None:
    interim = b"HTTP/1.1 103 Early Hints\r\nLink: </style.css>\r\n\r\nHTTP/1.1 102 Processing\r\n\r\n"
    with serve_response(interim + RESPONSE) as (url, _):
        assert HttpClient([url], None, None).send_request(url, "/", None, "", 10) == (200, b"ok")
    with serve_response(100 * interim) as (url, _), pytest.raises(TransportError, match="interim responses"):
        HttpClient([url], None, None).send_request(url, "/", None, "", 10)


def test_urls_are_normalized_or_refused() -> None:
    assert normalize_url("HTTPS://Node.invalid:443/a b/", True) == "https://node.invalid/a%20b"
    assert normalize_url("http://[::1]:8600", True) == "http://[::1]:8600"
    for url in ("node.invalid:1", "http://", "http://a b", "http://a.invalid:x", "http://u:p@a.invalid"):
        with pytest.raises(ValueError, match="node URL"):
            normalize_url(url, False)


@pytest.mark.bug(825)
@pytest.mark.parametrize(
    "url", ["http://u:secret@a.invalid:x", "ftp://a.invalid?secret", "http://u:1/secret@a.invalid"]
)
def test_error_does_not_quote_a_password(url: str) -> None:
    with pytest.raises(ValueError, match="node URL") as raised:
        normalize_url(url, False)
    assert "secret" not in str(raised.value)


@contextmanager
def serve_slowly(prefix: bytes, part: bytes, part_count: int) -> Iterator[str]:
    """Send `prefix`, and then `part` every 0.1 s."""

    def send_parts() -> None:
        with suppress(OSError), listener.accept()[0] as connection:
            connection.recv(4096)
            connection.sendall(prefix)
            for _ in range(part_count):
                time.sleep(0.1)
                connection.sendall(part)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=send_parts, daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


@pytest.mark.bug(512)
def test_request_ends_with_its_call(network: Network) -> None:
    network.nodes.append(node := MockNode(network.honest_handler))
    with socket.create_server(("127.0.0.1", 0)) as silent_listener:
        urls = [node.url, f"http://127.0.0.1:{silent_listener.getsockname()[1]}"]
        with Client(network.chain.genesis, urls, timeout_s=120, request_timeout_s=120) as client:
            network.chain.append_block()
            client.get_latest_header()
            silent_listener.settimeout(20)
            request = b""
            # A probe may have connected first. A read times out unless the client has closed the connection.
            while not request.startswith(b"GET /v1/blocks/latest"):
                with silent_listener.accept()[0] as connection, connection.makefile("rb") as stream:
                    connection.settimeout(20)
                    request = stream.read()


@pytest.mark.bug(514)
def test_timeout_bounds_a_slow_header() -> None:
    with serve_slowly(b"HTTP/1.1 200 OK\r\nA: ", b"a", 300) as url, pytest.raises(TransportError, match="timed out"):
        HttpClient([url], None, None).send_request(url, "/", None, "", 1)


@pytest.mark.bug(814)
def test_download_that_keeps_arriving_outlasts_the_request_timeout() -> None:
    with serve_slowly(b"HTTP/1.0 200 OK\r\n\r\n", bytes(1 << 17), 40) as url:
        assert HttpClient([url], None, None).send_request(url, "/", None, "", 3) == (200, bytes(40 << 17))
