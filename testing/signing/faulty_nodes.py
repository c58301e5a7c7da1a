"""Loopback proxies that present a devnet's nodes as lying, pruned, slow or dead, and record their requests."""

import os
import signal
import threading
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection, HTTPException
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from json import dumps, loads
from typing import Any

import httpx

from api_node import is_ready, is_running
from devnet_process import find_program, read_node_entry, run_process, wait_until
from qledger.devnet import Devnet

PRUNED_INDEX = 3
LOOKUP_PATH, SUBMISSION_PATH = "/v1/payments/lookup", "/v1/transactions"
INTAKE_DIRECTORY, LIST_HEADER_BYTES = "intake", 56
# Result 5 with reason 9 or 11 (docs/api.md).
REFERENCE_REFUSALS = bytes([5, 9]), bytes([5, 11])


@contextmanager
def run_pruned_node(devnet: Devnet) -> Iterator[None]:
    """Restart node PRUNED_INDEX with the shortest retention, as a faulty validator for `force_admission`."""
    node, path = read_node_entry(devnet, PRUNED_INDEX), devnet.directory / f"nodes/{PRUNED_INDEX}/node.toml"
    os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: not is_running(node["pid"]))
    path.write_text(path.read_text().replace("[storage]\n", "[storage]\nretain_heights = 32\n"))
    (intake_directory := devnet.directory / INTAKE_DIRECTORY).mkdir()
    behavior = dumps({"unchecked_intake": {"directory": str(intake_directory)}})
    with run_process(
        str(find_program("qledger-chaos")), "byzantine-node", f"--config={path}", f"--behavior={behavior}"
    ):
        wait_until(lambda: is_ready(node["api"]))
        yield


def append_to_lane(devnet: Devnet, transactions: bytes) -> None:
    """Put `transactions` into the pruned node's lane, without any check."""
    (path := devnet.directory / os.urandom(8).hex()).write_bytes(transactions)
    path.rename(devnet.directory / INTAKE_DIRECTORY / path.name)


def force_admission(devnet: Devnet, content: bytes) -> None:
    """Submit a QLTX list to the pruned node. If it refuses a reference, put the list into its lane anyway."""

    def is_refused() -> bool:
        url = f"{devnet.urls[PRUNED_INDEX]}{SUBMISSION_PATH}/batch"
        response = httpx.post(url, content=content, trust_env=False, timeout=60)
        results = response.content[LIST_HEADER_BYTES:] if response.is_success else b""
        return any(results[offset : offset + 2] in REFERENCE_REFUSALS for offset in range(0, len(results), 16))

    if is_refused():
        append_to_lane(devnet, content[LIST_HEADER_BYTES:])
        wait_until(lambda: not is_refused())


class FaultyNode(ThreadingHTTPServer):
    """`behavior` is one of:

    - honest: node 0, which has the whole history.
    - lying: denies every receipt, or shows the one in `stale_receipts`, by reference. It submits by
      `force_admission`, so no entry lookup masks a client's error.
    - unchecked: like lying for submissions, and otherwise honest.
    - withholding: like lying, and serves no statement.
    - pruned: the pruned node.
    - slow: answers no lookup before it is closed.
    - dead: closes each connection without a response.
    - read_only: like dead for submissions, and otherwise honest.
    """

    request_queue_size = 128

    def __init__(
        self, devnet: Devnet, behavior: str, on_submission: Callable[[bytes], object], stale_receipts: dict[str, Any]
    ) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.devnet, self.behavior, self.on_submission = devnet, behavior, on_submission
        self.stale_receipts = stale_receipts
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.requests: list[tuple[str, bytes]] = []
        self.closed = threading.Event()
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def close(self) -> None:
        self.closed.set()
        self.shutdown()
        self.server_close()


class RequestHandler(BaseHTTPRequestHandler):
    server: FaultyNode

    def handle(self) -> None:
        with suppress(OSError, HTTPException):
            super().handle()

    def log_message(self, format: str, *arguments: object) -> None:
        pass

    def forward_request(self) -> None:
        node, body = self.server, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        node.requests.append((self.path, body))
        is_lookup, is_submission = self.path.startswith(LOOKUP_PATH), bool(body) and SUBMISSION_PATH in self.path
        is_lying = node.behavior in ("lying", "withholding")
        if node.behavior == "slow" and is_lookup:
            node.closed.wait()
        if {"dead": True, "read_only": is_submission, "withholding": "statement" in self.path}.get(node.behavior):
            return
        if is_submission:
            node.on_submission(body)
        is_unchecked = is_submission and (is_lying or node.behavior == "unchecked")
        if is_unchecked:
            force_admission(node.devnet, body)
        url = node.devnet.urls[PRUNED_INDEX if node.behavior == "pruned" or is_unchecked else 0]
        headers = {name: self.headers[name] for name in ("Content-Type", "Accept") if name in self.headers}
        with closing(HTTPConnection(url.removeprefix("http://"), timeout=60)) as connection:
            connection.request(self.command, self.path, body or None, headers)
            response = connection.getresponse()
            content = response.read()
        if is_lying and is_lookup and response.status == 200:
            payments = loads(content)["payments"]
            payments = [item | {"receipt": node.stale_receipts.get(item["reference"])} for item in payments]
            content = dumps({"payments": payments}).encode()
        self.send_response(response.status)
        self.send_header("Content-Type", response.getheader("Content-Type", ""))
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_POST = forward_request
