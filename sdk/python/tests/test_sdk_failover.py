"""Hedged requests, and the memory of silent nodes."""

import math
import threading
import time
from collections.abc import Callable, Iterator

import pytest
from mock_network import Handler, Network, Request

from devnet_process import wait_until
from qledger import Client, Settled, UnavailableError
from qledger.errors import TransportError
from qledger.hedging import READ, Call, RequestKind
from qledger.submission import Batch
from qledger.transport import Node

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


@pytest.mark.bug(1051)
def test_slow_unavailable_node_is_awaited_after_a_majority_has_answered(network: Network) -> None:
    nodes = network.create_client(*[network.honest_handler] * 3)._components.nodes
    nodes.set_available(nodes.urls[2], False)
    call = Call(nodes, READ, 3, 30, lambda node: time.sleep(node.url == nodes.urls[2]))
    assert len(call.collect_answers()) == 3


@pytest.mark.bug(1086)
def test_earlier_answer_lags_only_beyond_the_blocks_of_the_delay(network: Network) -> None:
    nodes = network.create_client(*[network.honest_handler] * 3)._components.nodes
    heights, arrival_times = (50, 100, 120), (0, 0, 20 * nodes.block_interval_s)
    nodes.record_heights(dict(zip(nodes.urls, heights, strict=True)), dict(zip(nodes.urls, arrival_times, strict=True)))
    assert list(map(nodes.is_available, nodes.urls)) == [False, True, True]


@pytest.mark.bug(1086)
def test_only_a_survey_awaits_an_overdue_node_again(network: Network) -> None:
    nodes = network.create_client(*[network.honest_handler] * 3)._components.nodes

    def count_answers(**options: bool) -> int:
        call = Call(nodes, READ, 3, 30, lambda node: time.sleep(2 * (node.url == nodes.urls[2])), None, **options)
        return len(call.collect_answers())

    assert [count_answers(), count_answers()] == [3, 2]
    assert count_answers(awaits_overdue_nodes=True) == 3


@pytest.mark.bug(1052)
def test_request_that_expires_in_a_pause_is_repeated(network: Network, monkeypatch: pytest.MonkeyPatch) -> None:
    nodes, has_resumed = network.create_client(*[network.honest_handler] * 2)._components.nodes, threading.Event()

    def pause_once(_: Call[None]) -> None:
        if not has_resumed.is_set():
            time.sleep(2)
            has_resumed.set()

    def expire_in_pause(node: Node) -> None:
        if node.url == nodes.urls[1] and not has_resumed.is_set():
            has_resumed.wait(30)
            raise TransportError("timed out")

    monkeypatch.setattr(Call, "_probe_open_nodes", pause_once)
    assert len(Call(nodes, READ, 2, 30, expire_in_pause).collect_answers()) == 2


@pytest.mark.parametrize(("first_timeout_s", "expected_count"), [(30, 1), (2.5, 2)])
def test_later_client_awaits_a_silent_node_only_if_it_would_wait_longer(
    network: Network, create_silent_handler: HandlerFactory, first_timeout_s: float, expected_count: int
) -> None:
    urls = network.create_client(network.honest_handler, create_silent_handler(""))._components.nodes.urls

    def count_answers(timeout_s: float, latency_s: float) -> int:
        def delay_second_node(node: Node) -> None:
            assert node.call_ended
            node.call_ended.wait(latency_s if node.url == urls[1] else 0)

        with Client(network.chain.genesis, urls) as client:
            return len(Call(client._components.nodes, READ, 2, timeout_s, delay_second_node).collect_answers())

    assert [count_answers(first_timeout_s, 60), count_answers(30, 2)] == [1, expected_count]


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


@pytest.mark.parametrize(("mark_duration_s", "is_marked"), [(math.inf, True), (0, False)])
def test_hedged_submission_is_marked_until_the_original_may_be_lost(
    network: Network, monkeypatch: pytest.MonkeyPatch, mark_duration_s: float, is_marked: bool
) -> None:
    nodes, marks = network.create_client(*[network.honest_handler] * 2)._components.nodes, list[bool]()
    monkeypatch.setattr("qledger.hedging.COPY_MARK_DURATION_S", mark_duration_s)
    monkeypatch.setattr(type(nodes), "is_available", lambda *_: True)

    def lose_original(node: Node) -> None:
        assert node.call_ended
        marks.append(node.is_copy)
        node.call_ended.wait(60 if len(marks) == 1 else 0)

    Call(nodes, RequestKind(0.1, transaction_count=1), 1, 60, lose_original).collect_answers()
    assert sorted(marks) == [False, is_marked]


@pytest.mark.bug(3432)
@pytest.mark.parametrize(("is_limited", "expected_count"), [(True, 1), (False, 2)])
def test_failed_probe_copies_no_upload_in_a_limited_window(
    network: Network, monkeypatch: pytest.MonkeyPatch, is_limited: bool, expected_count: int
) -> None:
    submitter = network.create_client(*[network.honest_handler] * 2)._components.submitter
    started_urls = set[str]()

    def fail_first_probe(call: Call[None], _: object) -> dict[str, None]:
        call._start_attempts()
        call._nodes.health[next(iter(call._start_times))].failed_probe_time = math.inf
        call._probe_open_nodes()
        call._start_attempts()
        started_urls.update(call._start_times)
        return dict.fromkeys(list(started_urls)[:1])

    monkeypatch.setattr(submitter._session, "prepare_call", lambda: False)
    monkeypatch.setattr(Call, "collect_answers", fail_first_probe)
    monkeypatch.setattr("qledger.hedging.PROBE_INTERVAL_S", math.inf)
    submitter._submit_bulk(Batch([], []), RequestKind(3600, transaction_count=4096), is_limited)
    assert len(started_urls) == expected_count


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

    wait_until(submit_to_second_node)


def test_hedge_delay_follows_the_measured_latency(network: Network) -> None:
    for latency_s, expected_s in [(None, READ.hedge_delay_s), (0.008, 0.06), (0.12, 0.2), (9, READ.hedge_delay_s)]:
        nodes = network.create_client(network.honest_handler)._components.nodes
        if latency_s:
            nodes.read_latencies.record_latency(latency_s)
        assert Call(nodes, READ, 1, 1, id)._hedge_delay_s == pytest.approx(expected_s)


@pytest.mark.bug(3400)
def test_only_listed_node_is_not_probed(network: Network, create_silent_handler: HandlerFactory) -> None:
    client = network.create_client(create_silent_handler(""), timeout_s=1)
    with pytest.raises(UnavailableError):
        client.get_latest_header()
    assert "status" not in [request.path for request in network.nodes[0].requests]
