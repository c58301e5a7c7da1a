"""Fixtures of the SDK's tests."""

from collections.abc import Iterator

import pytest
from mock_network import Network


@pytest.fixture
def network() -> Iterator[Network]:
    network = Network()
    yield network
    for client in network.clients:
        client.close()
    for node in network.nodes:
        node.close()
