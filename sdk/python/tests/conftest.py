"""Fixtures of the SDK's tests."""

from collections.abc import Iterator
from typing import Any

import pytest
from mock_network import Network
from proxy_node import ProxyFactory, ProxyNode


@pytest.fixture
def network(request: pytest.FixtureRequest) -> Iterator[Network]:
    """An indirect parameter selects the version of the receipts' scheme."""
    network = Network()
    if hasattr(request, "param"):
        network.chain.scheme = network.chain.scheme._replace(version=request.param)
    yield network
    for client in network.clients:
        client.close()
    for node in network.nodes:
        node.close()


@pytest.fixture
def create_proxy() -> Iterator[ProxyFactory]:
    proxies: list[ProxyNode] = []

    def start_proxy(upstream_url: str, **options: Any) -> ProxyNode:
        proxies.append(ProxyNode(upstream_url, **options))
        return proxies[-1]

    yield start_proxy
    for proxy in proxies:
        proxy.close()
