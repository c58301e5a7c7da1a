"""Requests to the API of one node."""

import re
import struct
import threading
import time
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Self, TypeVar
from urllib.parse import quote, urlencode, urlsplit

from .commitments import GROUPED, ReceiptScheme
from .connections import HttpClient
from .errors import ApiError, QledgerError, TransportError, VerificationError, sanitize_text
from .proxy import is_loopback
from .schema import ErrorResponse, decode_json

SALT_SIZE = 16
LIST_HEADER = struct.Struct("<4sH2xQQ32s")
BINARY_TYPE = "application/octet-stream"
# Socket buffers hide an upload's progress, so a request's timeout allows for its body at this rate.
MIN_UPLOAD_BYTES_PER_SECOND = 32 << 10
DEFAULT_PORTS = {"http": 80, "https": 443}
PROXY_ERROR_CODES = {413: "body_too_large", 429: "rate_limited"}

Query = Mapping[str, int | str]
T = TypeVar("T")


def encode_records(magic: bytes, chain_id: bytes, height: int, records: Sequence[bytes]) -> bytes:
    return LIST_HEADER.pack(magic, 1, len(records), height, chain_id) + b"".join(records)


def decode_records(magic: bytes, chain_id: bytes, record_size: int, data: bytes) -> tuple[ReceiptScheme, bytes]:
    """Return a binary list's scheme, which matters only for receipts, and its records."""
    version = data[4] if data.startswith((b"QLRC\x02", b"QLRC\x03")) else GROUPED
    start = LIST_HEADER.size + (0 if version == GROUPED else SALT_SIZE)
    record_count, remainder = divmod(len(data) - start, record_size)
    header = LIST_HEADER.pack(magic, version, max(0, record_count), int.from_bytes(data[16:24], "little"), chain_id)
    if record_count < 0 or remainder or not data.startswith(header):
        raise VerificationError(f"the response is not a {magic.decode()} list for chain {chain_id.hex()}")
    return ReceiptScheme(version, data[LIST_HEADER.size : start]), data[start:]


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

    http: HttpClient
    url: str
    request_timeout_s: float
    deadline: float
    # Set when the call has ended, so that a hedged copy sends and verifies nothing more.
    call_ended: threading.Event | None = None
    # Sent with every request that names no other.
    min_height: int = 0
    # Whether `min_height` is sent, even 0. Otherwise a read waits for the barrier, and `check_min_height` enforces it.
    is_local: bool = False
    # The highest `min_height` so far, which is usually the head. Answers then carry a proof for it (H4).
    known_height: int | None = None
    # Called each time that the node asks for a lookup to be repeated later.
    on_rate_limit: Callable[[], None] = lambda: None
    # Marks submissions as hedged copies, which an overloaded node refuses (K10).
    is_copy: bool = False

    def replace_min_height(self, min_height: int) -> Self:
        return replace(self, min_height=min_height, is_local=True, known_height=max(min_height, self.known_height or 0))

    def check_min_height(self, height: int) -> None:
        if height < self.min_height:
            raise VerificationError(f"the response is from height {height}, below min_height {self.min_height}")

    def check_call_is_open(self) -> None:
        if self.http.is_closed or (self.call_ended and self.call_ended.is_set()):
            raise TransportError("the call has ended, or the client is closed")
        if time.monotonic() >= self.deadline:
            raise TransportError("the timeout has passed")

    def fetch_bytes(self, path: str, query: Query, body: bytes | None = None, content_type: str = BINARY_TYPE) -> bytes:
        self.check_call_is_open()
        query = {"min_height": self.min_height, **query} if self.is_local else query
        target = f"/v1/{path}?{urlencode(query)}".removesuffix("?")
        first_height = query.get("min_height", self.min_height)
        http_status, data = self.http.send_request(
            self.url,
            target,
            body,
            content_type,
            self.request_timeout_s + len(body or b"") // MIN_UPLOAD_BYTES_PER_SECOND,
            deadline=self.deadline,
            call_ended=self.call_ended,
            is_copy=self.is_copy and body is not None,
            proved_heights="" if self.known_height is None else f"{first_height},{self.known_height}",
        )
        if http_status != 200:
            raise parse_api_error(http_status, data)
        self.check_call_is_open()
        return data

    def fetch_json(self, path: str, query: Query, schema: type[T]) -> T:
        return decode_json(self.fetch_bytes(path, query), schema)

    def post_lookup(self, path: str, query: Query, body: bytes, content_type: str = BINARY_TYPE) -> bytes:
        """Wait out a rate limit, so that the earlier requests of a split lookup are not repeated."""
        while True:
            try:
                return self.fetch_bytes(path, query, body, content_type)
            except ApiError as error:
                if error.code not in ("rate_limited", "overloaded"):
                    raise
                self.on_rate_limit()
                time.sleep(min(max(error.retry_after_s, 0.25), 1))


def normalize_url(text: str, has_token: bool) -> str:
    # Checked first, because the other errors quote the URL.
    if re.search("[@?#]", text):
        raise ValueError("a node URL has a user name, password, query or fragment; give `token` instead")
    try:
        url = urlsplit(text)
        host, port = (url.hostname or "").encode("idna").decode(), url.port
    except ValueError as error:
        raise ValueError(f"node URL {text!r} is invalid: {error}") from error
    if url.scheme not in DEFAULT_PORTS or not re.fullmatch(r"[\w.:%-]+", host):
        raise ValueError(f"node URL is {text!r}, expected http://HOST:PORT or https://HOST:PORT")
    if has_token and url.scheme == "http" and not is_loopback(host):
        raise ValueError(f"node URL {text!r} would send the token unencrypted; use https")
    host = f"[{host}]" if ":" in host else host
    authority = host if port in (None, DEFAULT_PORTS[url.scheme]) else f"{host}:{port}"
    return f"{url.scheme}://{authority}{quote(url.path, '/%').rstrip('/')}"


def normalize_urls(urls: Sequence[str], has_token: bool) -> list[str]:
    """Also remove repeated URLs, which must not count as further nodes."""
    if isinstance(urls, str) or not urls:
        raise ValueError("urls is empty or a string, expected a non-empty list of node URLs")
    return list(dict.fromkeys(normalize_url(url, has_token) for url in urls))
