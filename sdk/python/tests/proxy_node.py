"""A loopback proxy in front of a devnet's node. It records requests, and can lie, stall, fail or limit their size."""

import json
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

import httpx
from mock_network import HttpResponse, MockNode, Request

# Otherwise each httpx.Client loads the CA certificates again.
TLS_CONTEXT = httpx.create_ssl_context(trust_env=False)


@dataclass
class ProxyNode:
    upstream_url: str
    # Removes every receipt from the responses to payment lookups.
    denies_results: bool = False
    known_from: int | None = None
    lookup_delay_s: float = 0
    # Paths that contain this text get HTTP status 502.
    failing_path: str | None = None
    max_body_size: int = 1 << 30
    # Lookups get HTTP status 429 until this time.monotonic value.
    rate_limited_until: float = 0
    # Called before each request is forwarded. It may return a response of its own.
    on_request: Callable[[Request], HttpResponse | None] = lambda _: None
    # Replaces each item in the responses to payment lookups.
    edit_status: Callable[[Any], Any] | None = None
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
        is_lookup = request.path == "payments/lookup"
        if replacement := self.on_request(request):
            return replacement
        if self.failing_path is not None and self.failing_path in request.path:
            return HttpResponse(502, b"<html>Bad Gateway</html>")
        if len(request.body) > self.max_body_size:
            return HttpResponse(413, b"<html>Request Entity Too Large</html>")
        if is_lookup and time.monotonic() < self.rate_limited_until:
            return HttpResponse(429, b'{"error": {"code": "rate_limited", "message": "", "retry_after_ms": 500}}')
        time.sleep(self.lookup_delay_s if is_lookup else 0)
        headers = {"Content-Type": "application/json" if is_lookup else "application/octet-stream"}
        method = "POST" if request.body else "GET"
        try:
            response = self._http.request(
                method, request.path, params=request.query, content=request.body, headers=headers
            )
        # httpx raises RuntimeError once the proxy is closed.
        except (httpx.HTTPError, RuntimeError):
            return HttpResponse(502, b"")
        if is_lookup and response.is_success and self.edit_status:
            return {"payments": list(map(self.edit_status, response.json()["payments"]))}
        if not (is_lookup and response.is_success and self.denies_results):
            return HttpResponse(response.status_code, response.content)
        statuses = json.loads(response.content)["payments"]
        return {
            "payments": [
                item | {"receipt": None, "release": None, "known_from": self.known_from or item["known_from"]}
                for item in statuses
            ]
        }


ProxyFactory = Callable[..., ProxyNode]
