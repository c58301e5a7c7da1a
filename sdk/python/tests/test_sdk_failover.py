"""Hedged requests, and the memory of silent nodes."""

import threading
import time
from collections.abc import Callable, Iterator

import pytest
from mock_network import Handler, Network, Request

from devnet_process import wait_until
from qledger import Client, Settled
from qledger.hedging import READ, Call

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


@pytest.mark.parametrize("status_field", ["backlog_count", "finality_age_ms"])
def test_submission_behind_a_backlog_or_halt_reaches_at_most_two_nodes(
    network: Network, create_silent_handler: HandlerFactory, status_field: str
) -> None:
    network.chain.append_block()
    setattr(network.chain, status_field, 10_000_000)
    # Without that status, the third copy is sent after 4.5 s.
    client = network.create_client(*[create_silent_handler("transactions")] * 4, timeout_s=6)
    client.submit_transaction(network.chain.sign_transfer())
    assert 1 <= sum(bool(request.body) for node in network.nodes for request in node.requests) <= 2


def test_faster_node_becomes_preferred(network: Network) -> None:
    def respond_slowly(request: Request) -> object:
        time.sleep(0.25)
        return network.honest_handler(request)

    transaction = network.chain.sign_transfer()
    network.chain.append_block([transaction])
    client = network.create_client(respond_slowly, network.honest_handler)

    def submit_to_second_node() -> bool:
        assert isinstance(client.submit_transaction(transaction), Settled)
        return any(request.body for request in network.nodes[1].requests)

    wait_until(submit_to_second_node, timeout_s=5)


def test_hedge_delay_follows_the_measured_latency(network: Network) -> None:
    for latency_s, expected_s in [(None, READ.hedge_delay_s), (0.008, 0.06), (0.12, 0.2), (9, READ.hedge_delay_s)]:
        nodes = network.create_client(network.honest_handler)._components.nodes
        if latency_s:
            nodes.read_latencies.record_latency(latency_s)
        assert Call(nodes, READ, 1, 1, id)._hedge_delay_s == pytest.approx(expected_s)
