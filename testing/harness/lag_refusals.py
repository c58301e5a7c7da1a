"""Repeats a raw request while the node refuses it because it is behind, as docs/reference/api.md tells clients to.

A healthy node gives these refusals whenever its read barrier or a block takes longer than the request may wait. Every
other answer, including `overloaded` and `unhealthy`, is returned at once.
"""

import re
import time
from collections.abc import Callable
from typing import TypeVar

import httpx

from polling import SETUP_TIMEOUT_S

Answer = TypeVar("Answer")

LAG_CODE_PATTERN = re.compile(rb'"code": ?"(syncing|height_not_reached|partitioned)"')


def is_lag_refusal(status: int, body: bytes) -> bool:
    return status == httpx.codes.SERVICE_UNAVAILABLE and bool(LAG_CODE_PATTERN.search(body))


def repeat_while_refused(send_request: Callable[[], Answer], is_refusal: Callable[[Answer], bool]) -> Answer:
    deadline = time.monotonic() + SETUP_TIMEOUT_S
    while is_refusal(answer := send_request()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the node is still behind after {SETUP_TIMEOUT_S} s: {answer!r}")
        time.sleep(0.05)
    return answer


class RepeatingTransport(httpx.HTTPTransport):
    def handle_request(self, request: httpx.Request) -> httpx.Response:
        send_request = super().handle_request
        # A successful response can be an endless stream, so only an error's body is read.
        return repeat_while_refused(
            lambda: send_request(request),
            lambda response: response.is_server_error and is_lag_refusal(response.status_code, response.read()),
        )


# For nodes without TLS. Each request has its own connection, because tests restart nodes.
repeating_client = httpx.Client(
    transport=RepeatingTransport(verify=False, limits=httpx.Limits(max_keepalive_connections=0)),
    timeout=SETUP_TIMEOUT_S,
    trust_env=False,
)
