"""Many concurrent reads queue, and a large call ends or keeps its progress."""

import math
import threading
import time
from concurrent.futures import wait
from dataclasses import replace
from itertools import count

import pytest
from mock_network import ACCOUNT_KEY, Network, Request
from test_sdk_interrupts import interrupt_call

from isolation import start_call
from polling import SETUP_TIMEOUT_S, wait_for_value
from qledger import Group, Leg, UnavailableError, generate_reference
from qledger.accounts import AccountReader
from qledger.call_queue import MAX_RUNNING_READS, CallQueue
from qledger.deadlines import CALL_DEADLINE
from qledger.transport import Node, Query
from qledger.workers import MAX_CONCURRENT_ITEMS

# Only an injected clock reaches it.
TIMEOUT_S = 100_000


@pytest.mark.bug(3060)
def test_reads_above_the_limit_queue_and_do_not_delay_a_stale_read(network: Network) -> None:
    network.chain.append_block()
    released, waiting_requests, call_count = threading.Event(), [], MAX_RUNNING_READS + 8

    def block_barrier_read(request: Request) -> object:
        if request.path == "accounts/0" and "min_height" not in request.query:
            waiting_requests.append(request)
            released.wait()
        return network.honest_handler(request)

    client = network.create_client(block_barrier_read, timeout_s=TIMEOUT_S, request_timeout_s=TIMEOUT_S)
    client.get_account(0, allow_stale=True)
    try:
        calls = [start_call(client.get_account, 0) for _ in range(call_count)]
        signals = client._components.session._barrier_queue._signals
        wait_for_value(lambda: len(signals) == call_count and len(waiting_requests) >= MAX_RUNNING_READS)
        assert start_call(lambda: client.get_account(0, allow_stale=True)).result(SETUP_TIMEOUT_S).height == 1
        assert len(waiting_requests) == MAX_RUNNING_READS
    finally:
        released.set()
    assert [call.result(SETUP_TIMEOUT_S).height for call in calls] == [1] * call_count


@pytest.mark.bug(3060)
def test_queued_calls_start_in_order_or_end_at_their_deadline() -> None:
    queue, released, started_indexes = CallQueue(1), threading.Event(), []
    calls = []
    for function in [released.wait, *(lambda index=index: started_indexes.append(index) for index in range(8))]:
        calls.append(start_call(queue.run_in_order, math.inf, function))
        wait_for_value(lambda: len(queue._signals) == len(calls))
    with pytest.raises(UnavailableError, match="at most 1 such calls"):
        queue.run_in_order(time.monotonic(), lambda: started_indexes.append(-1))
    released.set()
    wait(calls, SETUP_TIMEOUT_S)
    assert started_indexes == list(range(8))


@pytest.mark.bug(3060)
def test_interrupted_call_leaves_the_queue() -> None:
    queue = CallQueue(1)
    for event_number in count():
        is_interrupted = interrupt_call(lambda: queue.run_in_order(0, lambda: None), event_number)
        assert queue.run_in_order(0, lambda: True)
        if not is_interrupted:
            break
    assert event_number > 3


@pytest.mark.bug(3062)
@pytest.mark.parametrize("block_fractions", [[0.1] * 16, [0.45, 0.6, 0.6]], ids=["many blocks", "large blocks"])
def test_statement_page_ends_before_its_timeout(
    network: Network, monkeypatch: pytest.MonkeyPatch, block_fractions: list[float]
) -> None:
    """The proof of each block takes its fraction of the timeout, on an injected clock."""
    transfers = [network.chain.sign_transfer(number) for number in range(len(block_fractions))]
    durations_s = {}
    for transfer, fraction in zip(transfers, block_fractions, strict=True):
        height = network.chain.append_block([transfer]).header.height
        durations_s[f"blocks/{height}/receipts"] = fraction * TIMEOUT_S
    delays_s, get_real_time, fetch_bytes = [], time.monotonic, Node.fetch_bytes

    def fetch_slowly(node: Node, path: str, query: Query) -> bytes:
        # Like a socket, it stops waiting at the request's deadline.
        delays_s.append(min(durations_s.get(path, 0), max(0, node.deadline - time.monotonic())))
        return fetch_bytes(node, path, query)

    monkeypatch.setattr(time, "monotonic", lambda: get_real_time() + sum(delays_s))
    monkeypatch.setattr(Node, "fetch_bytes", fetch_slowly)
    # A request's own timer starts on the real clock, so it must exceed the sum of the delays.
    client = network.create_client(network.honest_handler, timeout_s=TIMEOUT_S, request_timeout_s=100 * TIMEOUT_S)
    entries = client.iterate_statement(0)
    for transfer in transfers:
        start_time = time.monotonic()
        assert start_call(lambda: next(entries)).result(SETUP_TIMEOUT_S).receipt.id == transfer.id
        # At the timeout, the call can end before it has the page.
        assert time.monotonic() - start_time < TIMEOUT_S
    assert sum(delays_s) > TIMEOUT_S


@pytest.mark.bug(3063)
@pytest.mark.parametrize("round_count", [1, 4])
def test_prepare_group_reads_senders_concurrently(
    network: Network, monkeypatch: pytest.MonkeyPatch, round_count: int
) -> None:
    """Only the reads of a small group share one timeout (K28)."""
    network.chain.append_block()
    client = network.create_client(network.honest_handler, timeout_s=TIMEOUT_S, request_timeout_s=TIMEOUT_S)
    account, barrier, deadlines = client.get_account(0), threading.Barrier(MAX_CONCURRENT_ITEMS), set()

    def read_account(_: AccountReader, sender: int) -> object:
        deadlines.add(CALL_DEADLINE.get())
        barrier.wait(SETUP_TIMEOUT_S)
        return replace(account, public_key=bytes([sender]) * 32)

    monkeypatch.setattr(AccountReader, "get_recent_account", read_account)
    senders = range(round_count * MAX_CONCURRENT_ITEMS)
    legs = client.prepare_group(Group(generate_reference(), [Leg(sender, 255, 1) for sender in senders]))
    assert [leg.public_key for leg in legs] == [bytes([sender]) * 32 for sender in senders]
    assert [math.isfinite(deadline) for deadline in deadlines] == [round_count == 1]


@pytest.mark.bug(3320)
def test_prepare_group_reads_no_sender_whose_key_is_given(network: Network) -> None:
    network.chain.append_block()
    client = network.create_client(network.honest_handler, timeout_s=TIMEOUT_S, request_timeout_s=TIMEOUT_S)
    group, foreign_key = Group(generate_reference(), [Leg(0, 1, 2), Leg(1, 0, 3)]), bytes(range(32))
    legs = client.prepare_group(group, public_keys={1: foreign_key})
    assert [leg.public_key for leg in legs] == [ACCOUNT_KEY.public_key, foreign_key]
    assert "accounts/1" not in [request.path for request in network.nodes[0].requests]
    with pytest.raises(ValueError, match=r"public_keys\[1\]"):
        client.prepare_group(group, public_keys={1: bytes(31)})
