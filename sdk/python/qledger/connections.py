"""Persistent HTTP/1.1 connections, with limits on time and size.

The pool takes no lock and polls no idle connection, which limited the rate with httpx (journal/python-sdk.md).
"""

import ssl
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection, IncompleteRead
from pathlib import Path
from urllib.parse import urlsplit

from .errors import TransportError, sanitize_text

# The receipts of a full block take 52 MiB.
MAX_RESPONSE_BYTES = 64 << 20
MAX_ERROR_BYTES = 64 << 10
MAX_INTERIM_RESPONSES = 64
READ_SIZE = 1 << 20
CONNECT_TIMEOUT_S = 2.0
MAX_IDLE_CONNECTIONS = 64
# Below the 30 s after which a node closes an idle connection.
MAX_IDLE_S = 20.0


class FinalResponse(HTTPResponse):
    """Skips every interim response (RFC 9110, 15.2). The base class skips only status 100."""

    def begin(self) -> None:
        for _ in range(MAX_INTERIM_RESPONSES + 1):
            super().begin()
            if self.status >= 200:
                return
            # The base class reads a status line only while it has no headers.
            self.headers = None  # type: ignore[assignment]
        raise HTTPException(f"the node sent over {MAX_INTERIM_RESPONSES} interim responses")


class HttpClient:
    """Thread-safe. Open connections are not limited, so that waiting requests cannot block a probe."""

    def __init__(self, urls: Sequence[str], token: str | None, ca_certificate: Path | None) -> None:
        if token is not None and not (token.isascii() and token.isprintable() and token.split() == [token]):
            raise ValueError("token must be non-empty printable ASCII without whitespace")
        self.is_closed = False
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._context = ssl.create_default_context(cafile=ca_certificate)
        self._parts = {url: urlsplit(url) for url in urls}
        # Each connection with the time at which it became idle, oldest first.
        self._idle: dict[str, deque[tuple[HTTPConnection, float]]] = {url: deque() for url in urls}

    def close(self) -> None:
        self.is_closed = True
        for url in self._idle:
            self._close_idle(url, 0)

    def send_request(
        self, url: str, target: str, body: bytes | None, content_type: str, timeout_s: float
    ) -> tuple[int, bytes]:
        """Return the HTTP status and the response's body. `target` is the path and query below `url`."""
        deadline, method = time.monotonic() + timeout_s, "GET" if body is None else "POST"
        headers = self._headers if body is None else self._headers | {"Content-Type": content_type}
        reused = self._take_idle(url)
        while True:
            connection = reused or self._create_connection(url, timeout_s)
            try:
                if connection.sock is None:
                    connection.response_class = FinalResponse
                    connection.connect()
                # Setting a timeout is a system call, and so releases the interpreter lock.
                if connection.sock.gettimeout() != timeout_s:
                    connection.sock.settimeout(timeout_s)
                # A proxy may send status 413 and close the connection before it has read the body.
                with suppress(ConnectionError, ssl.SSLEOFError):
                    connection.request(method, self._parts[url].path + target, body, headers)
                with connection.getresponse() as response:
                    data = read_body(response, deadline)
                break
            except (OSError, HTTPException, ValueError) as error:
                connection.close()
                # The node may have closed the idle connection. Every request of the API is safe to repeat.
                if not (reused and isinstance(error, ConnectionError | ssl.SSLError)):
                    raise TransportError(f"{type(error).__name__}: {sanitize_text(str(error), 512)}") from error
                reused = None
        if connection.sock is not None:
            self._idle[url].append((connection, time.monotonic()))
            self._close_idle(url, 0 if self.is_closed else MAX_IDLE_CONNECTIONS)
        return response.status, data

    def _create_connection(self, url: str, timeout_s: float) -> HTTPConnection:
        parts, timeout_s = self._parts[url], min(timeout_s, CONNECT_TIMEOUT_S)
        if parts.scheme == "https":
            return HTTPSConnection(parts.netloc, timeout=timeout_s, context=self._context)
        return HTTPConnection(parts.netloc, timeout=timeout_s)

    def _take_idle(self, url: str) -> HTTPConnection | None:
        with suppress(IndexError):
            while True:
                connection, idle_time = self._idle[url].pop()
                if time.monotonic() - idle_time < MAX_IDLE_S:
                    return connection
                connection.close()
        return None

    def _close_idle(self, url: str, retained_count: int) -> None:
        with suppress(IndexError):
            while len(self._idle[url]) > retained_count:
                self._idle[url].popleft()[0].close()


def read_body(response: HTTPResponse, deadline: float) -> bytes:
    body, max_bytes = bytearray(), MAX_RESPONSE_BYTES if response.status == 200 else MAX_ERROR_BYTES
    while chunk := response.read1(READ_SIZE):
        body += chunk
        if len(body) > max_bytes:
            raise HTTPException(f"the response exceeds {max_bytes} bytes")
        if time.monotonic() > deadline:
            raise TimeoutError(f"the response was incomplete at the timeout, after {len(body)} bytes")
    if response.length:
        raise IncompleteRead(bytes(body), response.length)
    return bytes(body)
