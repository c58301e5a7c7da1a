"""HTTP requests to one node, with limits on time and size."""

import ipaddress
import ssl
import struct
import threading
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Self, TypeVar

import httpx

from .errors import ApiError, QledgerError, TransportError, VerificationError
from .schema import ErrorResponse, decode_json

# The receipts of a full block take 52 MiB.
MAX_RESPONSE_BYTES = 64 << 20
MAX_ERROR_BYTES = 64 << 10
CONNECT_TIMEOUT_S = 2.0
MAX_IDLE_CONNECTIONS = 64
SALT_SIZE = 16
LIST_HEADER = struct.Struct("<4sH2xQQ32s")
PROXY_ERROR_CODES = {413: "body_too_large", 429: "rate_limited"}

Query = Mapping[str, int | str]
T = TypeVar("T")


def encode_records(magic: bytes, chain_id: bytes, height: int, records: Sequence[bytes]) -> bytes:
    return LIST_HEADER.pack(magic, 1, len(records), height, chain_id) + b"".join(records)


def decode_records(magic: bytes, chain_id: bytes, record_size: int, data: bytes) -> tuple[bytes, bytes]:
    """Return a binary list's salt, which is empty except for receipts under rule version 2, and its records."""
    version = 2 if data.startswith(b"QLRC\x02") else 1
    start = LIST_HEADER.size + (SALT_SIZE if version == 2 else 0)
    record_count, remainder = divmod(len(data) - start, record_size)
    header = LIST_HEADER.pack(magic, version, max(0, record_count), int.from_bytes(data[16:24], "little"), chain_id)
    if record_count < 0 or remainder or not data.startswith(header):
        raise VerificationError(f"the response is not a {magic.decode()} list for chain {chain_id.hex()}")
    return data[LIST_HEADER.size : start], data[start:]


def sanitize_text(text: str, max_length: int) -> str:
    """Bound a node's text and replace its control characters, because callers print errors to terminals and logs."""
    return "".join(character if character.isprintable() else " " for character in text[:max_length])


def parse_api_error(http_status: int, body: bytes) -> QledgerError:
    try:
        detail = decode_json(body, ErrorResponse).error
    except VerificationError:
        if code := PROXY_ERROR_CODES.get(http_status):
            return ApiError(http_status, code, f"HTTP status {http_status} from a proxy")
        return TransportError(f"HTTP status {http_status} without an API error")
    code, message = sanitize_text(detail.code, 64), sanitize_text(detail.message, 512)
    return ApiError(http_status, code, message, detail.retry_after_ms / 1000)


@dataclass(frozen=True, slots=True)
class Node:
    """One node, for the duration of one call. `deadline` is on the time.monotonic clock."""

    http: httpx.Client
    url: str
    request_timeout_s: float
    deadline: float
    # Set when the call has ended, so that a hedged copy sends and verifies nothing more.
    call_ended: threading.Event | None = None
    # Sent with every request that names no other.
    min_height: int = 0
    # Whether `min_height` is sent even if it is 0, which exempts a read from the barrier.
    is_local: bool = False

    def replace_min_height(self, min_height: int) -> Self:
        return replace(self, min_height=min_height)

    def check_min_height(self, height: int) -> None:
        if height < self.min_height:
            raise VerificationError(f"the response is from height {height}, below min_height {self.min_height}")

    def check_call_is_open(self) -> None:
        if self.http.is_closed or (self.call_ended and self.call_ended.is_set()):
            raise TransportError("the call has ended, or the client is closed")

    def fetch_bytes(
        self, path: str, query: Query, body: bytes | None = None, content_type: str = "application/octet-stream"
    ) -> bytes:
        self.check_call_is_open()
        if (timeout_s := min(self.deadline - time.monotonic(), self.request_timeout_s)) <= 0:
            raise TransportError("the timeout passed before the request")
        method, headers = ("GET", {}) if body is None else ("POST", {"Content-Type": content_type})
        timeout = httpx.Timeout(timeout_s, connect=min(timeout_s, CONNECT_TIMEOUT_S))
        url, deadline = f"{self.url}/v1/{path}", time.monotonic() + timeout_s
        query = {"min_height": self.min_height, **query} if self.min_height or self.is_local else query
        try:
            with self.http.stream(
                method, url, params=query, content=body, headers=headers, timeout=timeout
            ) as response:
                if response.status_code != 200:
                    raise parse_api_error(response.status_code, read_body(response, MAX_ERROR_BYTES, deadline))
                data = read_body(response, MAX_RESPONSE_BYTES, deadline)
        except httpx.HTTPError as error:
            raise TransportError(f"{type(error).__name__}: {error}") from error
        self.check_call_is_open()
        return data

    def fetch_json(self, path: str, query: Query, schema: type[T]) -> T:
        return decode_json(self.fetch_bytes(path, query), schema)

    def post_json(self, path: str, body: bytes, schema: type[T]) -> T:
        """Wait out a rate limit, so that the earlier requests of a split lookup are not repeated."""
        while True:
            try:
                return decode_json(self.fetch_bytes(path, {}, body, "application/json"), schema)
            except ApiError as error:
                if error.code not in ("rate_limited", "overloaded"):
                    raise
                time.sleep(min(max(error.retry_after_s, 0.25), 1))


def read_body(response: httpx.Response, max_bytes: int, deadline: float) -> bytes:
    body = bytearray()
    for chunk in response.iter_raw():
        body += chunk
        if len(body) > max_bytes:
            raise TransportError(f"the response exceeds {max_bytes} bytes")
        if time.monotonic() > deadline:
            raise TransportError(f"the response was incomplete at the timeout, after {len(body)} bytes")
    return bytes(body)


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def normalize_url(text: str, has_token: bool) -> str:
    try:
        url = httpx.URL(text)
    except httpx.InvalidURL as error:
        raise ValueError(f"node URL {text!r} is invalid: {error}") from error
    if url.scheme not in ("http", "https") or not url.host:
        raise ValueError(f"node URL is {text!r}, expected http://HOST:PORT or https://HOST:PORT")
    if has_token and url.scheme == "http" and not is_loopback(url.host):
        raise ValueError(f"node URL {text!r} would send the token unencrypted; use https")
    return str(url).rstrip("/")


def normalize_urls(urls: Sequence[str], has_token: bool) -> list[str]:
    """Also remove repeated URLs, which must not count as further nodes."""
    if isinstance(urls, str) or not urls:
        raise ValueError(f"urls is {urls!r}, expected a non-empty list of node URLs")
    return list(dict.fromkeys(normalize_url(url, has_token) for url in urls))


def create_http_client(urls: Sequence[str], token: str | None, ca_certificate: str | Path | None) -> httpx.Client:
    if token is not None and not (token.isascii() and token.isprintable() and token.split() == [token]):
        raise ValueError("token must be non-empty printable ASCII without whitespace")
    headers = {"Accept-Encoding": "identity"} | ({"Authorization": f"Bearer {token}"} if token else {})
    # Without a limit on connections, waiting requests cannot block a probe.
    limits = httpx.Limits(max_connections=None, max_keepalive_connections=MAX_IDLE_CONNECTIONS)
    context = ssl.create_default_context(cafile=ca_certificate)
    # One pool for each node, because every request polls all idle connections of its pool.
    origins = {f"{url.scheme}://{url.netloc.decode()}" for url in map(httpx.URL, urls)}
    mounts = {origin: httpx.HTTPTransport(verify=context, limits=limits, trust_env=False) for origin in origins}
    return httpx.Client(headers=headers, verify=context, mounts=mounts, trust_env=False)
