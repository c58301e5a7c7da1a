"""A `Cluster` node with TLS and tokens, and an HTTP/2 client that can leave its responses unread."""

import http.client
import ipaddress
import secrets
import socket
import ssl
import struct
from contextlib import closing
from datetime import UTC, datetime, timedelta

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.hashes import SHA256
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from cluster import Cluster, Response
from lag_refusals import LAG_CODE_PATTERN
from polling import wait_for_value

DATA, HEADERS, RST_STREAM, SETTINGS, PING, WINDOW_UPDATE = 0, 1, 3, 4, 6, 8
END_STREAM, ACK, END_HEADERS = 1, 1, 4
INITIAL_WINDOW_SIZE = 4
# The entry of HPACK's static table for `:status: 200`.
STATUS_200 = b"\x88"


def encode_frame(frame_type: int, flags: int, stream_id: int, payload: bytes) -> bytes:
    return len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream_id) + payload


def is_stream_end(frame_type: int, flags: int) -> bool:
    return frame_type == RST_STREAM or (frame_type in (DATA, HEADERS) and bool(flags & END_STREAM))


class Http2Connection:
    """With `window_bytes` 0, the node can send no response body. A closed connection raises OSError."""

    def __init__(self, connection: ssl.SSLSocket, window_bytes: int) -> None:
        self.socket, self._next_stream_id, self._buffer = connection, 1, b""
        settings = encode_frame(SETTINGS, 0, 0, struct.pack(">HI", INITIAL_WINDOW_SIZE, window_bytes))
        self.socket.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + settings)
        self.extend_window(2**31 - 65536)

    def extend_window(self, byte_count: int) -> None:
        self.socket.sendall(encode_frame(WINDOW_UPDATE, 0, 0, struct.pack(">I", byte_count)))

    def send_requests(self, path: str, request_count: int, token: str | None = None, fields: bytes = b"") -> None:
        """Send GET requests. `fields` are further header fields, encoded with HPACK."""
        block = b"\x82\x87\x04" + bytes([len(path)]) + path.encode() + b"\x01\x09127.0.0.1" + fields
        block += b"\x0f\x08" + bytes([7 + len(token)]) + f"Bearer {token}".encode() if token else b""
        stream_ids = range(self._next_stream_id, self._next_stream_id + 2 * request_count, 2)
        self._next_stream_id = stream_ids.stop
        frames = (encode_frame(HEADERS, END_STREAM | END_HEADERS, stream_id, block) for stream_id in stream_ids)
        self.socket.sendall(b"".join(frames))

    def read_frame(self) -> tuple[int, int, bytes]:
        """Return the type, the flags and the payload."""
        while len(self._buffer) < (end := 9 + int.from_bytes(self._buffer[:3], "big")):
            if not (data := self.socket.recv(1 << 16)):
                raise ConnectionError("the node closed the connection")
            self._buffer += data
        frame, self._buffer = self._buffer[:end], self._buffer[end:]
        if frame[3] == SETTINGS and not frame[4] & ACK:
            self.socket.sendall(encode_frame(SETTINGS, ACK, 0, b""))
        return frame[3], frame[4], frame[9:]

    def count_successes(self, response_count: int, has_bodies: bool = False) -> int:
        """Read the headers, or with `has_bodies` the whole, of `response_count` responses. Count each status 200.

        A body that refuses a read because the node is behind also counts: that request was admitted and answered.
        """
        success_count = 0
        while response_count:
            frame_type, flags, payload = self.read_frame()
            response_count -= is_stream_end(frame_type, flags) if has_bodies else frame_type in (HEADERS, RST_STREAM)
            success_count += frame_type == HEADERS and payload.startswith(STATUS_200)
            success_count += has_bodies and frame_type == DATA and bool(LAG_CODE_PATTERN.search(payload))
        return success_count

    def exchange_ping(self) -> None:
        self.socket.sendall(encode_frame(PING, 0, 0, bytes(8)))
        while self.read_frame()[0] != PING:
            pass


class TlsNode:
    """Restarts node `index` with TLS, and with the `tokens` "a", "b" and "monitoring"."""

    def __init__(self, cluster: Cluster, index: int) -> None:
        self._cluster, self.directory = cluster, cluster.get_node_directory(index)
        self.port = int(cluster.api_addresses[index].partition(":")[2])
        self._authority_key, self._key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
        self.tokens = {name: secrets.token_hex(32) for name in ("a", "b", "monitoring")}
        for name, content in {
            "authority.pem": self._issue_certificate(-100, 100, is_authority=True),
            "key.pem": self._key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()),
            "tokens": "a {a} operator\nb {b} operator\nprometheus {monitoring} monitoring\n".format_map(
                self.tokens
            ).encode(),
        }.items():
            (self.directory / name).touch(0o600)
            (self.directory / name).write_bytes(content)
        self.install_certificate(-1, 24)
        settings = {"api.tls_certificate": "certificate.pem", "api.tls_key": "key.pem", "api.tokens_file": "tokens"}
        cluster.restart_node(index, settings)
        self.process = cluster.processes[index]
        wait_for_value(lambda: self.send_request("/health/ready").status == 200)

    def _issue_certificate(self, start_hours: int, end_hours: int, is_authority: bool = False) -> bytes:
        issuer = x509.Name.from_rfc4514_string("CN=authority")
        subject = issuer if is_authority else x509.Name.from_rfc4514_string("CN=node")
        start, end = (datetime.now(UTC) + timedelta(hours=hours) for hours in (start_hours, end_hours))
        public_key = (self._authority_key if is_authority else self._key).public_key()
        builder = x509.CertificateBuilder(issuer, subject, public_key, x509.random_serial_number(), start, end)
        builder = builder.add_extension(x509.BasicConstraints(is_authority, None), critical=True)
        names = x509.SubjectAlternativeName([x509.IPAddress(ipaddress.ip_address("127.0.0.1"))])
        certificate = builder.add_extension(names, critical=False).sign(self._authority_key, SHA256())
        return certificate.public_bytes(Encoding.PEM)

    def install_certificate(self, start_hours: int, end_hours: int) -> None:
        """The validity period is relative to the current time."""
        (self.directory / "next.pem").write_bytes(self._issue_certificate(start_hours, end_hours))
        (self.directory / "next.pem").rename(self.directory / "certificate.pem")

    def _create_context(self, protocol: str) -> ssl.SSLContext:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(self.directory / "authority.pem")
        context.set_alpn_protocols([protocol])
        return context

    def send_request(self, path: str, token_name: str = "a") -> Response:
        """Send a GET with HTTP/1.1. A transport or certificate error gives status 0, and its text as the body."""
        context = self._create_context("http/1.1")
        try:
            with closing(http.client.HTTPSConnection("127.0.0.1", self.port, timeout=70, context=context)) as client:
                client.request("GET", path, headers={"Authorization": f"Bearer {self.tokens[token_name]}"})
                response = client.getresponse()
                return Response(response.status, response.read())
        except (OSError, http.client.HTTPException) as error:
            return Response(0, repr(error).encode())

    def open_http2_connection(self, window_bytes: int) -> Http2Connection:
        plain_socket = socket.create_connection(("127.0.0.1", self.port), timeout=20)
        plain_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection = self._create_context("h2").wrap_socket(plain_socket, server_hostname="127.0.0.1")
        self._cluster.resources.enter_context(connection)
        assert connection.selected_alpn_protocol() == "h2", "the node does not offer HTTP/2"
        return Http2Connection(connection, window_bytes)
