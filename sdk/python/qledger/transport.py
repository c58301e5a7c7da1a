"""HTTP requests to one node, with limits on time and size, and failover between nodes."""

import ipaddress
import ssl
import struct
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

import httpx

from .errors import ApiError, QledgerError, TransportError, UnavailableError, VerificationError, WrongChainError
from .schema import ErrorResponse, decode_json

# The receipts of a full block take 52 MiB.
MAX_RESPONSE_BYTES = 64 << 20
MAX_ERROR_BYTES = 64 << 10
CONNECT_TIMEOUT_S = 2.0
RETRY_DELAY_S = 0.1
# Caps a node's retry hint, so that one node cannot keep the client from the others.
MAX_RETRY_DELAY_S = 1.0
LIST_HEADER = struct.Struct("<4sH2xQQ32s")

Query = Mapping[str, int | str]
T = TypeVar("T")


def encode_records(magic: bytes, chain_id: bytes, height: int, records: Sequence[bytes]) -> bytes:
    return LIST_HEADER.pack(magic, 1, len(records), height, chain_id) + b"".join(records)


def decode_records(magic: bytes, chain_id: bytes, record_size: int, data: bytes) -> tuple[int, bytes]:
    """Return the height in a binary list's header, and its concatenated records."""
    record_count, remainder = divmod(len(data) - LIST_HEADER.size, record_size)
    height = int.from_bytes(data[16:24], "little")
    if record_count < 0 or remainder or not data.startswith(LIST_HEADER.pack(magic, 1, record_count, height, chain_id)):
        raise VerificationError(f"the response is not a version 1 {magic.decode()} list for chain {chain_id.hex()}")
    return height, data[LIST_HEADER.size :]


def sanitize_text(text: str, max_length: int) -> str:
    """Bound a node's text and replace its control characters, because callers print errors to terminals and logs."""
    return "".join(character if character.isprintable() else " " for character in text[:max_length])


def parse_api_error(http_status: int, body: bytes) -> QledgerError:
    try:
        detail = decode_json(body, ErrorResponse).error
    except VerificationError:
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

    @contextmanager
    def open_response(
        self, path: str, query: Query, timeout_s: float, body: bytes | None = None
    ) -> Iterator[httpx.Response]:
        if timeout_s <= 0:
            raise TransportError("the timeout passed before the request", may_be_delivered=False)
        method, headers = ("GET", {}) if body is None else ("POST", {"Content-Type": "application/octet-stream"})
        timeout = httpx.Timeout(timeout_s, connect=min(timeout_s, CONNECT_TIMEOUT_S))
        url, deadline = f"{self.url}/v1/{path}", time.monotonic() + timeout_s
        try:
            with self.http.stream(
                method, url, params=query, content=body, headers=headers, timeout=timeout
            ) as response:
                if response.status_code != 200:
                    raise parse_api_error(response.status_code, read_body(response, MAX_ERROR_BYTES, deadline))
                yield response
        except httpx.HTTPError as error:
            may_be_delivered = not isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
            raise TransportError(f"{type(error).__name__}: {error}", may_be_delivered) from error

    def fetch_bytes(self, path: str, query: Query, body: bytes | None = None) -> bytes:
        deadline = min(self.deadline, time.monotonic() + self.request_timeout_s)
        with self.open_response(path, query, deadline - time.monotonic(), body) as response:
            return read_body(response, MAX_RESPONSE_BYTES, deadline)

    def fetch_json(self, path: str, query: Query, schema: type[T]) -> T:
        return decode_json(self.fetch_bytes(path, query), schema)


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


class NodeSet:
    def __init__(
        self, urls: Sequence[str], token: str | None, ca_certificate: str | Path | None, request_timeout_s: float
    ) -> None:
        if isinstance(urls, str) or not urls:
            raise ValueError(f"urls is {urls!r}, expected a non-empty list of node URLs")
        if token is not None and not (token.isascii() and token.isprintable() and token.split() == [token]):
            raise ValueError("token must be non-empty printable ASCII without whitespace")
        # A repeated URL must not count twice towards a confirmation.
        self.urls = list(dict.fromkeys(normalize_url(url, token is not None) for url in urls))
        self.request_timeout_s = request_timeout_s
        self.preferred_index = 0
        headers = {"Accept-Encoding": "identity"} | ({"Authorization": f"Bearer {token}"} if token else {})
        context = ssl.create_default_context(cafile=ca_certificate)
        self.http = httpx.Client(headers=headers, verify=context, trust_env=False)

    def iterate_nodes(self, deadline: float, errors: Mapping[str, QledgerError]) -> Iterator[Node]:
        """Yield each node in turn until `deadline`, with a delay between passes that honours the hints in `errors`."""
        first_index = self.preferred_index
        while True:
            for offset in range(len(self.urls)):
                if time.monotonic() >= deadline:
                    return
                self.preferred_index = index = (first_index + offset) % len(self.urls)
                yield Node(self.http, self.urls[index], self.request_timeout_s, deadline)
            hints = [error.retry_after_s for error in errors.values() if isinstance(error, ApiError)]
            time.sleep(max(0, min(max([RETRY_DELAY_S, *hints]), MAX_RETRY_DELAY_S, deadline - time.monotonic())))

    def record_error(self, errors: dict[str, QledgerError], node: Node, error: QledgerError) -> None:
        """Also start the next call at the next node, in case this node used up the whole timeout."""
        self.preferred_index = (self.urls.index(node.url) + 1) % len(self.urls)
        # A request that the call's own deadline interrupted says less than the node's earlier error.
        if node.url not in errors or time.monotonic() < node.deadline:
            errors[node.url] = error

    def run_with_failover(self, deadline: float, attempt: Callable[[Node], T]) -> T:
        """Return the first successful attempt. Raise a non-retryable error only if every node gives one."""
        errors: dict[str, QledgerError] = {}
        for node in self.iterate_nodes(deadline, errors):
            try:
                return attempt(node)
            except QledgerError as error:
                self.record_error(errors, node, error)
                if sum(map(is_permanent_error, errors.values())) == len(self.urls):
                    raise
        raise UnavailableError(format_timeout(errors))


def is_permanent_error(error: QledgerError) -> bool:
    return isinstance(error, WrongChainError) or (isinstance(error, ApiError) and not error.is_retryable)


def format_timeout(errors: Mapping[str, QledgerError]) -> str:
    return "; ".join(["no verified result before the timeout", *(f"{url}: {error}" for url, error in errors.items())])
