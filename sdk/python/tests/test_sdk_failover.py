"""Hedged requests, and the memory of silent nodes."""

import threading
from collections.abc import Callable, Iterator

import pytest
from mock_network import Handler, Network, Request

from qledger import Client, Settled

# Below the timeout of one request, so a call succeeds only if it leaves the silent node early.
CALL_TIMEOUT_S = 9

HandlerFactory = Callable[[str], Handler]


@pytest.fixture
def create_silent_handler(network: Network) -> Iterator[HandlerFactory]:
    """The handler does not answer a path that starts with the given prefix."""
    release = threading.Event()

    def create_handler(prefix: str) -> Handler:
        def handle_request(request: Request) -> object:
            return release.wait() if request.path.startswith(prefix) else network.honest_handler(request)

        return handle_request

    yield create_handler
    release.set()


def test_late_submission_goes_to_a_second_node(network: Network, create_silent_handler: HandlerFactory) -> None:
    transaction = network.chain.sign_transfer()
    network.chain.append_block([transaction])
    handlers = create_silent_handler("transactions"), network.honest_handler
    assert isinstance(
        network.create_client(*handlers, timeout_s=CALL_TIMEOUT_S).submit_transaction(transaction), Settled
    )


def test_silent_node_is_bypassed_and_remembered(network: Network, create_silent_handler: HandlerFactory) -> None:
    transaction = network.chain.sign_transfer()
    network.chain.append_block([transaction])
    handlers = create_silent_handler(""), network.honest_handler
    assert network.create_client(*handlers, timeout_s=CALL_TIMEOUT_S).get_account(0).entry_count == 1
    urls = [node.url for node in network.nodes]
    with Client(network.chain.genesis, urls, timeout_s=CALL_TIMEOUT_S) as client:
        assert list(map(client._components.nodes.is_available, urls)) == [False, True]
        assert isinstance(client.submit_transaction(transaction), Settled)


def test_submission_behind_a_backlog_reaches_at_most_two_nodes(
    network: Network, create_silent_handler: HandlerFactory
) -> None:
    network.chain.append_block()
    network.chain.backlog_count = 10_000_000
    # Without the backlog, the third copy is sent after 4.5 s.
    client = network.create_client(*[create_silent_handler("transactions")] * 4, timeout_s=6)
    client.submit_transaction(network.chain.sign_transfer())
    assert 1 <= sum(bool(request.body) for node in network.nodes for request in node.requests) <= 2
