"""Persistent HTTP/1.1 connections, with limits on time and size.

The pool takes no lock and polls no idle connection, which limited the rate with httpx (journal/python-sdk.md).
"""

import math
import ssl
import threading
import time
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from http.client import HTTPConnection, HTTPException, HTTPResponse, HTTPSConnection, IncompleteRead
from pathlib import Path
from urllib.parse import urlsplit

from .errors import TransportError, sanitize_text
from .proxy import find_proxy
from .request_socket import POLL_INTERVAL_S, RequestSocket, RequestTimer

# The receipts of a full block take 52 MiB.
MAX_RESPONSE_BYTES = 64 << 20
MAX_ERROR_BYTES = 64 << 10
MAX_INTERIM_RESPONSES = 64
READ_SIZE = 1 << 20
CONNECT_TIMEOUT_S = 2.0
# For each node. Neither a name lookup nor a connection attempt can be cancelled when its call ends.
MAX_CONNECTION_ATTEMPTS = 32
MAX_IDLE_CONNECTIONS = 64
# Below the 30 s after which a node closes an idle connection.
ANCESTRY_HEADER = "Qledger-Ancestry"
COPY_HEADER = "Qledger-Copy"
MAX_ATTACHED_PROOFS = 8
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
    """Thread-safe. A request ends with its call, so the callers bound the open connections."""

    def __init__(self, urls: Sequence[str], token: str | None, ca_certificate: Path | None) -> None:
        if token is not None and not (token.isascii() and token.isprintable() and token.split() == [token]):
            raise ValueError("token must be non-empty printable ASCII without whitespace")
        self.is_closed = False
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._context = ssl.create_default_context(cafile=ca_certificate)
        self._parts = {url: urlsplit(url) for url in urls}
        self._proxies = {url: find_proxy(parts) for url, parts in self._parts.items()}
        # Each connection with the time at which it became idle, oldest first.
        self._idle: dict[str, deque[tuple[HTTPConnection, float]]] = {url: deque() for url in urls}
        self._connect_permits = {url: threading.Semaphore(MAX_CONNECTION_ATTEMPTS) for url in urls}
        # By URL. It only estimates a node's transfer rate, so a lost update is harmless.
        # The latest ones of each node, undecoded.
        self.attached_proofs: dict[str, tuple[str, ...]] = dict.fromkeys(urls, ())
        self.received_byte_counts = dict.fromkeys(urls, 0)

    def close(self) -> None:
        self.is_closed = True
        for url in self._idle:
            self._close_idle(url, 0)

    def send_request(
        self,
        url: str,
        target: str,
        body: bytes | None,
        content_type: str,
        timeout_s: float,
        *,
        deadline: float = math.inf,
        call_ended: threading.Event | None = None,
        proved_heights: str = "",
        is_copy: bool = False,
    ) -> tuple[int, bytes]:
        """Return the HTTP status and the response's body. `target` is the path and query below `url`.

        With `proved_heights`, the response may carry a proof of ancestry, which is added to `attached_proofs` (H4).
        """
        timer, method = RequestTimer(timeout_s, deadline, call_ended), "GET" if body is None else "POST"
        headers = self._headers if body is None else self._headers | {"Content-Type": content_type}
        headers = headers | {ANCESTRY_HEADER: proved_heights} if proved_heights else headers
        headers = headers | {COPY_HEADER: "1"} if is_copy else headers
        reused = self._take_idle(url)
        while True:
            connection, stream = reused or self._create_connection(url), None
            try:
                if connection.sock is None:
                    self._open_connection(url, connection, timer)
                stream = connection.sock
                connection.sock = RequestSocket(stream, timer, partial(self._record_received, url))
                # A proxy may send status 413 and close the connection before it has read the body.
                with suppress(ConnectionError, ssl.SSLEOFError):
                    connection.request(method, self._parts[url].path + target, body, headers)
                with connection.getresponse() as response:
                    data = read_body(response)
                break
            # A malformed response makes `http.client` raise undocumented exceptions, such as OverflowError.
            except Exception as error:
                connection.close()
                if stream:
                    stream.close()
                # The node may have closed the idle connection. Every request of the API is safe to repeat.
                if not (reused and isinstance(error, ConnectionError | ssl.SSLError)):
                    raise TransportError(f"{type(error).__name__}: {sanitize_text(str(error), 512)}") from error
                reused = None
        if (proof := response.getheader(ANCESTRY_HEADER)) and proof not in (proofs := self.attached_proofs[url]):
            self.attached_proofs[url] = (*proofs, proof)[-MAX_ATTACHED_PROOFS:]
        if connection.sock is None:
            stream.close()
        else:
            connection.sock = stream
            self._idle[url].append((connection, time.monotonic()))
            self._close_idle(url, 0 if self.is_closed else MAX_IDLE_CONNECTIONS)
        return response.status, data

    def _record_received(self, url: str, byte_count: int) -> None:
        self.received_byte_counts[url] += byte_count

    def _create_connection(self, url: str) -> HTTPConnection:
        if (parts := self._parts[url]).scheme != "https":
            return HTTPConnection(parts.netloc)
        if (proxy := self._proxies[url]) is None:
            return HTTPSConnection(parts.netloc, context=self._context)
        connection = HTTPSConnection(proxy.host, proxy.port, context=self._context)
        connection.set_tunnel(parts.netloc, headers=proxy.headers)
        return connection

    def _open_connection(self, url: str, connection: HTTPConnection, timer: RequestTimer) -> None:
        while not self._connect_permits[url].acquire(timeout=min(POLL_INTERVAL_S, timer.get_remaining_s())):
            pass
        try:
            connection.response_class = FinalResponse
            connection.timeout = min(CONNECT_TIMEOUT_S, timer.get_remaining_s())
            connection.connect()
        finally:
            self._connect_permits[url].release()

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


def read_body(response: HTTPResponse) -> bytes:
    body, max_bytes = bytearray(), MAX_RESPONSE_BYTES if response.status == 200 else MAX_ERROR_BYTES
    while chunk := response.read1(READ_SIZE):
        body += chunk
        if len(body) > max_bytes:
            raise HTTPException(f"the response exceeds {max_bytes} bytes")
    if response.length:
        raise IncompleteRead(bytes(body), response.length)
    return bytes(body)
