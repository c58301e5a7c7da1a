"""A loopback proxy in front of a devnet's node. It records requests, and can lie, stall, fail or limit their size."""

import time
from collections.abc import Callable, Container
from dataclasses import dataclass, field
from typing import Any

import httpx
from mock_network import HttpResponse, MockNode, Request

from qledger.connections import ANCESTRY_HEADER
from qledger.proofs import RESULT
from qledger.transport import LIST_HEADER

# Otherwise each httpx.Client loads the CA certificates again.
TLS_CONTEXT = httpx.create_ssl_context(trust_env=False)


@dataclass
class ProxyNode:
    upstream_url: str
    # Replaces every binary result by this state, without proofs, and removes every receipt and slot from lookups.
    false_state: int | None = None
    lookup_delay_s: float = 0
    # Paths that contain this text get HTTP status 502.
    failing_path: str | None = None
    max_body_size: int = 1 << 30
    # Lookups get HTTP status 429 until this time.monotonic value.
    rate_limited_until: float = 0
    # Called before each request is forwarded. It may return a response of its own.
    on_request: Callable[[Request], HttpResponse | None] = lambda _: None
    # Replaces each item in the responses to payment lookups.
    edit_status: Callable[[Any], Any] = lambda status: status
    # The indexes of the binary results that become `pending`.
    hidden_indexes: Container[int] = ()
    # Without it, the client must request each proof of ancestry separately (K3).
    forwards_attached_proofs: bool = False
    server: MockNode = field(init=False)

    def __post_init__(self) -> None:
        self._http = httpx.Client(base_url=f"{self.upstream_url}/v1/", trust_env=False, timeout=30, verify=TLS_CONTEXT)
        self.server = MockNode(self._handle_request)

    def list_paths(self) -> list[str]:
        return [request.path for request in self.server.requests]

    def close(self) -> None:
        self.server.close()
        self._http.close()

    def _handle_request(self, request: Request) -> object:
        is_lookup = request.path.endswith("/lookup")
        if replacement := self.on_request(request):
            return replacement
        if self.failing_path is not None and self.failing_path in request.path:
            return HttpResponse(502, b"<html>Bad Gateway</html>")
        if len(request.body) > self.max_body_size:
            return HttpResponse(413, b"<html>Request Entity Too Large</html>")
        if is_lookup and time.monotonic() < self.rate_limited_until:
            return HttpResponse(429, b'{"error": {"code": "rate_limited", "message": "", "retry_after_ms": 500}}')
        time.sleep(self.lookup_delay_s if is_lookup else 0)
        headers = {"Content-Type": "application/json" if request.body.startswith(b"[") else "application/octet-stream"}
        if self.forwards_attached_proofs and request.proved_heights:
            headers[ANCESTRY_HEADER] = request.proved_heights
        method = "POST" if request.body else "GET"
        try:
            response = self._http.request(
                method, request.path, params=request.query, content=request.body, headers=headers
            )
        # httpx raises RuntimeError once the proxy is closed.
        except (httpx.HTTPError, RuntimeError):
            return HttpResponse(502, b"")
        attached_proof = response.headers.get(ANCESTRY_HEADER)
        if response.content.startswith(b"QLRS"):
            return HttpResponse(200, self._edit_results(response.content), attached_proof)
        if request.path == "payments/lookup" and response.is_success:
            denial = {} if self.false_state is None else {"receipt": None, "release": None}
            return {"payments": [self.edit_status(status | denial) for status in response.json()["payments"]]}
        if request.path == "slots/lookup" and response.is_success and self.false_state is not None:
            return response.json() | {"slots": [None] * len(response.json()["slots"])}
        return HttpResponse(response.status_code, response.content, attached_proof)

    def _edit_results(self, content: bytes) -> bytes:
        result_count, data = int(LIST_HEADER.unpack_from(content)[2]), bytearray(content)
        if self.false_state is not None:
            return content[: LIST_HEADER.size] + RESULT.pack(self.false_state, 0, 0, 0) * result_count
        for index in filter(self.hidden_indexes.__contains__, range(result_count)):
            RESULT.pack_into(data, LIST_HEADER.size + index * RESULT.size, 0, 0, 0, 0)
        return bytes(data)


ProxyFactory = Callable[..., ProxyNode]
