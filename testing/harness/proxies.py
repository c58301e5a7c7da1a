"""Loopback proxies that delay, drop or change traffic. Each ends with its `Cluster`."""

import socket
import socketserver
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.server import BaseHTTPRequestHandler

from cluster import Cluster, Response, send_request

LOOKUP_PATH, SUBMISSION_PATH = "/v1/payments/lookup", "/v1/transactions"
ORDER_LOOKUP_PATH, SLOT_LOOKUP_PATH = "/v1/orders/lookup", "/v1/slots/lookup"
# As on Ethernet. A health probe waits behind one segment of each other connection of a `SharedLink`.
SEGMENT_BYTES = 1460

RequestHandler = Callable[[str, bytes, Callable[[int], Response]], tuple[int, bytes] | Iterator[bytes] | None]


class Server(socketserver.ThreadingTCPServer):
    request_queue_size = 1024
    daemon_threads = True
    allow_reuse_address = True


def start_server(cluster: Cluster, handler: type[socketserver.BaseRequestHandler], port: int = 0) -> str:
    """Return the server's address."""
    server = cluster.resources.enter_context(Server(("127.0.0.1", port), handler))
    threading.Thread(target=server.serve_forever, args=(0.1,), daemon=True).start()
    cluster.resources.callback(server.shutdown)
    return f"127.0.0.1:{server.server_address[1]}"


def is_submission(path: str, body: bytes) -> bool:
    return bool(body) and path.startswith(SUBMISSION_PATH)


def start_http_proxy(cluster: Cluster, handle_request: RequestHandler) -> str:
    """Return the proxy's URL.

    `handle_request(path, body, forward)` returns a status and a body, or an iterator of raw bytes, or None to close the
    connection. `forward(index)` sends the request to that node.
    """

    class Handler(BaseHTTPRequestHandler):
        disable_nagle_algorithm = True

        def do_GET(self) -> None:
            headers = {name: self.headers[name] for name in ("Content-Type", "Accept") if name in self.headers}
            with suppress(OSError):
                body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                response = handle_request(
                    self.path, body, lambda index: send_request(cluster.get_url(index), self.path, body, headers)
                )
                if not isinstance(response, tuple):
                    self.wfile.writelines(response or ())
                elif response[0]:
                    head = b"HTTP/1.0 %d -\r\nContent-Length: %d\r\n\r\n" % (response[0], len(response[1]))
                    self.wfile.write(head + response[1])

        do_POST = do_GET

    return f"http://{start_server(cluster, Handler)}"


class TcpProxy:
    """Forwards connections from `address` to `target_address`, and delays what the client sends by `delay_s`."""

    def __init__(self, cluster: Cluster, target_address: str, delay_s: float = 0, listen_port: int = 0) -> None:
        # While this is set, connections stay open and lose all bytes, as in a partition.
        self.is_discarding = False
        self._is_refusing = False
        self._connections: list[socket.socket] = []
        host, _, port = target_address.partition(":")
        proxy = self

        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                if proxy._is_refusing:
                    return
                with suppress(OSError), socket.create_connection((host, int(port))) as target:
                    proxy._connections += [self.request, target]
                    threading.Thread(target=proxy._copy_bytes, args=(target, self.request, 0), daemon=True).start()
                    proxy._copy_bytes(self.request, target, delay_s)

        self.address = start_server(cluster, Handler, listen_port)
        cluster.resources.callback(self.set_refusing, True)

    def set_refusing(self, is_refusing: bool) -> None:
        """While `is_refusing`, the proxy closes its existing and its new connections."""
        self._is_refusing = is_refusing
        while is_refusing and self._connections:
            with suppress(OSError):
                self._connections.pop().shutdown(socket.SHUT_RDWR)

    def _copy_bytes(self, source: socket.socket, target: socket.socket, delay_s: float) -> None:
        def send_segment(data: bytes, send_time: float) -> None:
            time.sleep(max(0, send_time - time.monotonic()))
            if not self.is_discarding:
                target.sendall(data)

        # A separate thread sends, so that the delays of consecutive segments overlap.
        with suppress(OSError), ThreadPoolExecutor(1) as sender:
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(1 << 16)) and not self._is_refusing:
                sender.submit(send_segment, data, time.monotonic() + delay_s)
        while self.is_discarding and not self._is_refusing:
            time.sleep(0.1)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


class SharedLink:
    """One link of `bytes_per_second` for all connections of its proxies. It carries responses if `limits_responses`."""

    def __init__(self, bytes_per_second: float, *, limits_responses: bool) -> None:
        self._bytes_per_second, self._limits_responses = bytes_per_second, limits_responses
        self._lock, self._next_send_time = threading.Lock(), 0.0
        # How late the latest segment was. A stall of this process must not lower the link's rate.
        self._lag_s = 0.0

    def start_proxy(self, cluster: Cluster, index: int) -> str:
        """Return the URL of a proxy for node `index`."""
        host, _, port = cluster.api_addresses[index].partition(":")
        link = self

        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with socket.create_connection((host, int(port))) as node:
                    arguments = node, self.request, link._limits_responses
                    threading.Thread(target=link._copy_bytes, args=arguments, daemon=True).start()
                    link._copy_bytes(self.request, node, is_limited=True)

        return f"http://{start_server(cluster, Handler)}"

    def _copy_bytes(self, source: socket.socket, target: socket.socket, is_limited: bool) -> None:
        with suppress(OSError):
            while data := source.recv(SEGMENT_BYTES):
                if is_limited:
                    self._wait_for_transfer(len(data))
                target.sendall(data)
            target.shutdown(socket.SHUT_RDWR)

    def _wait_for_transfer(self, byte_count: int) -> None:
        with self._lock:
            start_time = max(self._next_send_time, time.monotonic() - self._lag_s - 0.02)
            end_time = self._next_send_time = start_time + byte_count / self._bytes_per_second
        time.sleep(max(0, end_time - time.monotonic()))
        self._lag_s = time.monotonic() - end_time
