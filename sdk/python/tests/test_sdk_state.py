"""The stored header, conflicts, and a second network that runs on former validator keys."""

import fcntl
import json
import multiprocessing
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path

import msgspec
import pytest
from mock_network import SHORT_TIMEOUT_S, HttpResponse, MockChain, Network, Request

from qledger import ApiError, BlockEnd, ConflictError, Cursor, Settled, StateError, UnavailableError, WrongChainError
from qledger.chain import MIN_LINK_LENGTH
from qledger.files import replace_files_if
from qledger.hedging import Call
from qledger.transport import Node


def append_blocks(chain: MockChain, block_count: int) -> MockChain:
    for _ in range(block_count):
        chain.append_block()
    return chain


def get_head_path(network: Network) -> Path:
    return Path(os.environ["XDG_STATE_HOME"], "qledger", network.chain.chain_id.hex(), "head.jsonl")


def test_later_and_concurrent_clients_do_not_move_backward(network: Network) -> None:
    stale_handler = append_blocks(MockChain(), 1).handle_request
    append_blocks(network.chain, 2)
    concurrent = network.create_client(stale_handler, timeout_s=SHORT_TIMEOUT_S)
    assert network.create_client(network.honest_handler).get_account(0).height == 2
    for client in (concurrent, network.create_client(stale_handler, timeout_s=SHORT_TIMEOUT_S)):
        with pytest.raises(UnavailableError, match="below min_height 2"):
            client.get_account(0)


@pytest.mark.bug(3082)
def test_client_with_a_head_reads_through_the_barrier(network: Network) -> None:
    stale_handler = append_blocks(MockChain(), 1).handle_request
    append_blocks(network.chain, 2)

    def handle_partitioned(request: Request) -> object:
        if "min_height" in request.query or request.path == "status":
            return stale_handler(request)
        return HttpResponse(503, b'{"error": {"code": "partitioned", "message": "too few validators answered"}}')

    assert network.create_client(stale_handler).get_account(0).height == 1
    client = network.create_client(handle_partitioned, timeout_s=SHORT_TIMEOUT_S)
    for read in (partial(client.get_account, 0), client.get_latest_header, lambda: list(client.iterate_statement(0))):
        with pytest.raises(UnavailableError):
            read()
    client = network.create_client(handle_partitioned)
    assert client.get_account(0, allow_stale=True).height == 1
    assert client.get_block_age_s(1) >= 0
    assert network.create_client(handle_partitioned, network.honest_handler).get_account(0).height == 2


def test_highest_answer_wins_over_the_first_listed_node(network: Network) -> None:
    append_blocks(network.chain, 5)
    handlers = [append_blocks(MockChain(), 1).handle_request, network.honest_handler, network.honest_handler]
    assert network.create_client(*handlers).get_account(0).height == 5


def test_racing_clients_never_lower_the_stored_header(network: Network) -> None:
    clients = [
        network.create_client(append_blocks(MockChain(), height).handle_request, timeout_s=3) for height in range(1, 8)
    ]
    # Only a client whose node is below the stored header times out.
    clients.append(network.create_client(append_blocks(MockChain(), 8).handle_request))
    with ThreadPoolExecutor(len(clients)) as pool:
        futures = [pool.submit(client.get_latest_header) for client in clients]
    assert futures[-1].result().height == network.create_client(network.honest_handler).verified_height == 8


@pytest.mark.parametrize("forked_height", [2, 3, 6])
def test_fork_fails_and_keeps_both_certificates(network: Network, forked_height: int) -> None:
    network.chain.append_block([network.chain.sign_transfer()])
    network.chain.append_block()
    forked_chain = append_blocks(MockChain(), forked_height)
    network.create_client(network.honest_handler).get_account(0)
    with pytest.raises(ConflictError) as raised:
        network.create_client(forked_chain.handle_request).get_account(0)
    first, second = raised.value.certified_headers
    assert first == network.chain.blocks[2] and second in forked_chain.blocks.values()
    assert raised.value.path and len(json.loads(raised.value.path.read_bytes())["certified_headers"]) == 2


@pytest.mark.parametrize(("earlier_count", "later_count"), [(0, 0), (0, 9), (9, 0)])
def test_settlement_by_former_keys_is_not_reported(network: Network, earlier_count: int, later_count: int) -> None:
    transaction, forged_chain = network.chain.sign_transfer(), append_blocks(MockChain(), earlier_count)
    forged_chain.append_block([transaction])
    append_blocks(forged_chain, later_count)
    append_blocks(network.chain, 3).rotate_keys()
    network.chain.append_block([transaction])
    client = network.create_client(forged_chain.handle_request, network.honest_handler, network.honest_handler)
    outcome = client.submit_transaction(transaction)
    assert isinstance(outcome, Settled) and outcome.receipt.height == 5


@pytest.mark.bug(1050)
@pytest.mark.parametrize(("timeout_s", "expected_height"), [(30, 5), (3.1, None)])
def test_paused_client_reports_no_settlement_by_former_keys(
    network: Network, monkeypatch: pytest.MonkeyPatch, timeout_s: float, expected_height: int | None
) -> None:
    transaction, forged_chain = network.chain.sign_transfer(), MockChain()
    forged_chain.append_block([transaction])
    append_blocks(network.chain, 3).rotate_keys()
    network.chain.append_block([transaction])
    has_resumed, record_answer = threading.Event(), Call._record_answer

    def pause_at_first_answer(call: Call[object], url: str, start_time: float) -> None:
        record_answer(call, url, start_time)
        if not has_resumed.is_set():
            time.sleep(3.2)
            has_resumed.set()

    def answer_after_pause(request: Request) -> object:
        has_resumed.wait(30)
        return network.honest_handler(request)

    monkeypatch.setattr(Call, "_record_answer", pause_at_first_answer)
    handlers = (forged_chain.handle_request, answer_after_pause, answer_after_pause)
    outcome = network.create_client(*handlers, timeout_s=timeout_s).submit_transaction(transaction)
    assert (outcome.receipt.height if isinstance(outcome, Settled) else None) == expected_height


@pytest.mark.parametrize("earlier_count", [3, 2050])
@pytest.mark.parametrize("has_accumulator", [False, True])
def test_forged_block_inside_a_retired_epoch_is_not_returned(
    network: Network, earlier_count: int, has_accumulator: bool, tmp_path: Path
) -> None:
    network.chain.has_accumulator = has_accumulator
    forged_chain = MockChain()
    forged_chain.append_block([network.chain.sign_transfer()])
    append_blocks(network.chain, earlier_count).rotate_keys()
    append_blocks(network.chain, 2)
    client = network.create_client(
        lambda request: (forged_chain if f"{request.path}/".startswith("blocks/1/") else network.chain).handle_request(
            request
        ),
        network.honest_handler,
    )
    honest_client = network.create_client(network.honest_handler, state_directory=tmp_path)
    if earlier_count > MIN_LINK_LENGTH and not has_accumulator:
        for unlinked_client in (client, honest_client):
            with pytest.raises(UnavailableError, match="unlinked"):
                unlinked_client._components.reader.get_header(1)
        return
    # A hedged request may get the real block first.
    with suppress(ConflictError):
        assert next(client.stream_receipts(cursor=Cursor(1))) == BlockEnd(1)
    assert next(honest_client.stream_receipts(cursor=Cursor(1))) == BlockEnd(1)


def test_trusted_header_protects_a_client_without_state(network: Network) -> None:
    network.chain.rotate_keys()
    trusted_header = f"2:{network.chain.append_block().header.compute_hash().hex()}"
    with pytest.raises(WrongChainError):
        network.create_client(append_blocks(MockChain(), 3).handle_request, trusted_header=trusted_header).get_account(
            0
        )
    assert network.create_client(network.honest_handler, trusted_header=trusted_header).get_account(0).height == 2


@pytest.mark.bug(823)
def test_trusted_last_block_of_an_epoch_needs_its_child(network: Network, tmp_path: Path) -> None:
    network.chain.rotate_keys()
    last_membership = msgspec.structs.replace(network.chain.membership, epoch=2)
    header = append_blocks(network.chain, 1).append_block(next_membership=last_membership).header
    network.chain.append_block()
    # The genesis keys certify the true header of block 3, with the result of another block.
    forged_chain = MockChain()
    forged_chain.append_block(next_membership=msgspec.structs.replace(forged_chain.membership, epoch=1))
    forged = append_blocks(forged_chain, 1).append_block([forged_chain.sign_transfer()], last_membership)
    forged.header, forged.certificate.value.block_hash = header, header.compute_hash().hex()
    for endorsement in forged.certificate.endorsements:
        forged_chain.sign_vote(forged.certificate, endorsement)

    trusted_header = f"3:{header.compute_hash().hex()}"
    client = network.create_client(
        forged_chain.handle_request, trusted_header=trusted_header, timeout_s=SHORT_TIMEOUT_S
    )
    with pytest.raises(UnavailableError):
        client.get_account(0)
    client = network.create_client(network.honest_handler, trusted_header=trusted_header, state_directory=tmp_path)
    assert client.get_account(0).entry_count == 0


@pytest.mark.parametrize(("field", "message"), [("version", "has version 2"), ("time_ms", "is damaged")])
def test_damaged_state_is_an_error(network: Network, field: str, message: str) -> None:
    network.chain.append_block()
    network.create_client(network.honest_handler).get_account(0)
    path = get_head_path(network)
    path.write_text(path.read_text().replace(f'"{field}":1', f'"{field}":2', 1))
    with pytest.raises(StateError, match=message):
        network.create_client(network.honest_handler)


def test_stream_from_before_fork_fails_at_once(network: Network) -> None:
    def read_stream() -> None:
        with pytest.raises(RuntimeError, match="before fork"):
            next(events)

    append_blocks(network.chain, 2)
    events = network.create_client(network.honest_handler).stream_receipts(cursor=Cursor(1))
    assert next(events) == BlockEnd(1)
    child = multiprocessing.get_context("fork").Process(target=read_stream)
    child.start()
    child.join()
    assert child.exitcode == 0


@pytest.mark.bug(511)
def test_suspended_writer_neither_blocks_nor_overwrites_a_later_one(tmp_path: Path) -> None:
    check_count = 0

    def write_after_last_check() -> bool:
        nonlocal check_count
        if (check_count := check_count + 1) == 2:
            assert replace_files_if(tmp_path, {"head.jsonl": b"later"}, lambda: True)
        return True

    assert not replace_files_if(tmp_path, {"head.jsonl": b"earlier"}, write_after_last_check)
    assert (tmp_path / "head.jsonl").read_bytes() == b"later"


@pytest.mark.bug(511)
def test_lock_of_an_earlier_release_fails_no_call(network: Network) -> None:
    client = network.create_client(append_blocks(network.chain, 1).handle_request)
    with get_head_path(network).with_name("lock").open("a+b") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        assert client.get_account(0).height == 1
        assert '"height":1,' in get_head_path(network).read_text().partition("\n")[0]


@pytest.mark.bug(517)
def test_new_headers_do_not_evict_the_hash_chain(network: Network, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("qledger.chain.MAX_CACHED_HEADERS", 8)
    append_blocks(network.chain, 40).rotate_keys()
    client = network.create_client(append_blocks(network.chain, 20).handle_request)
    for first_height in (42, 1, 1):
        events = client.stream_receipts(cursor=Cursor(first_height))
        assert [next(events) for _ in range(20)][-1] == BlockEnd(first_height + 19)
        network.chain.append_block()
        client.get_latest_header()
        network.nodes[0].requests.clear()
    assert next(client.stream_receipts(cursor=Cursor(1))) == BlockEnd(1)
    assert "blocks/30" not in [request.path for request in network.nodes[0].requests]


@pytest.mark.parametrize("has_rotation", [True, False], ids=["bug 518", "bug 821"])
def test_headers_are_requested_concurrently(network: Network, has_rotation: bool) -> None:
    append_blocks(network.chain, 20)
    if has_rotation:
        network.chain.rotate_keys()
    append_blocks(network.chain, 3)
    barrier = threading.Barrier(8)

    def wait_for_other_requests(request: Request) -> object:
        if request.path in [f"blocks/{height}" for height in range(2, 10)] and not barrier.broken:
            barrier.wait(5)
            has_concurrent_requests.set()
        return network.honest_handler(request)

    has_concurrent_requests = threading.Event()
    client = network.create_client(wait_for_other_requests)
    if has_rotation:
        assert client._components.reader.get_block_receipts(1).receipt_count == 0
    else:
        assert next(client.stream_receipts(cursor=Cursor(1))) == BlockEnd(1)
    assert has_concurrent_requests.is_set()


@pytest.mark.bug(1078)
def test_slow_node_does_not_delay_the_hash_chain(network: Network, monkeypatch: pytest.MonkeyPatch) -> None:
    # Only the healthy node's round trip can then end its wait for the slow node's window.
    monkeypatch.setattr("qledger.headers.STALL_TIMEOUT_S", 1e6)
    append_blocks(network.chain, 100).rotate_keys()
    append_blocks(network.chain, 3)
    is_requested, is_released = threading.Event(), threading.Event()

    def delay_header(request: Request) -> object:
        if request.path == "blocks/90":
            is_requested.set()
            is_released.wait(60)
        return network.honest_handler(request)

    client = network.create_client(delay_header, network.honest_handler)
    client.get_latest_header()
    session = client._components.session
    slow_node, healthy_node = (Node(session.nodes.http, node.url, 60, time.monotonic() + 60) for node in network.nodes)
    session.nodes.health[healthy_node.url].timing.record_round_trip(0.01)
    with ThreadPoolExecutor() as executor:
        try:
            executor.submit(session.headers.fetch_header, slow_node, 1)
            assert is_requested.wait(20)
            assert executor.submit(session.headers.fetch_header, healthy_node, 1).result(20).height == 1
        finally:
            is_released.set()


@pytest.mark.bug(519)
def test_one_node_supplies_the_hash_chain(network: Network) -> None:
    append_blocks(network.chain, 10).rotate_keys()
    client = network.create_client(append_blocks(network.chain, 2).handle_request, lambda _: HttpResponse(502, b""))
    assert next(client.stream_receipts(cursor=Cursor(1))) == BlockEnd(1)


@pytest.mark.bug(521)
def test_pruned_trusted_header_needs_the_history_that_verified_it(network: Network) -> None:
    network.chain.rotate_keys()
    trusted_header = f"2:{network.chain.append_block().header.compute_hash().hex()}"
    append_blocks(network.chain, 3)
    pruned = HttpResponse(410, b'{"error": {"code": "history_unavailable", "message": "pruned"}}')

    def read_account(chain: MockChain) -> int:
        def handle_request(request: Request) -> object:
            return pruned if request.path == "blocks/2" else chain.handle_request(request)

        return network.create_client(handle_request, trusted_header=trusted_header).get_account(0).height

    with pytest.raises(ApiError, match="trusted_header"):
        read_account(network.chain)
    network.create_client(network.honest_handler, trusted_header=trusted_header).get_account(0)
    assert read_account(network.chain) == 5
    get_head_path(network).unlink()
    forged_chain = append_blocks(MockChain(), 9)
    network.create_client(forged_chain.handle_request).get_account(0)
    with pytest.raises(ApiError, match="trusted_header"):
        read_account(forged_chain)


@pytest.mark.bug(1077)
def test_outage_hides_no_branch_that_has_retired_the_stored_head(network: Network) -> None:
    network.chain.has_accumulator = True
    trusted_header = f"1:{network.chain.append_block([network.chain.sign_transfer()]).header.compute_hash().hex()}"
    network.create_client(network.honest_handler, trusted_header=trusted_header).get_account(0)
    forked_chain = MockChain()
    forked_chain.has_accumulator = True
    append_blocks(forked_chain, 4).rotate_keys()
    append_blocks(forked_chain, 3)
    outage = HttpResponse(503, b'{"error": {"code": "overloaded", "message": "the archive is unavailable"}}')

    def handle_request(request: Request) -> object:
        return outage if request.path == "blocks/1" else forked_chain.handle_request(request)

    with pytest.raises(ConflictError):
        network.create_client(handle_request, trusted_header=trusted_header).get_account(0)


def test_head_of_former_keys_decides_nothing_while_a_transition_lacks_its_proof(network: Network) -> None:
    forged_chain = MockChain()
    network.chain.has_accumulator = forged_chain.has_accumulator = True
    for chain in (network.chain, forged_chain):
        append_blocks(chain, 1)
    network.create_client(network.honest_handler).get_account(0)
    append_blocks(network.chain, 3).rotate_keys()
    # With equal blocks, the forged chain's proof would also link the real transition.
    forged_chain.append_block([forged_chain.sign_transfer()])

    def withhold_proof(request: Request) -> object:
        return HttpResponse(502, b"") if request.path == "ancestry" else network.honest_handler(request)

    client = network.create_client(append_blocks(forged_chain, 9).handle_request, withhold_proof, timeout_s=5)
    with pytest.raises(UnavailableError):
        client.get_account(0)


@pytest.mark.bug(1148)
def test_key_rotation_hides_no_fork(network: Network) -> None:
    network.chain.append_block([network.chain.sign_transfer()])
    network.create_client(network.honest_handler).get_account(0)
    forked_chain = append_blocks(MockChain(), 4)
    forked_chain.rotate_keys()
    with pytest.raises(ConflictError):
        network.create_client(append_blocks(forked_chain, 3).handle_request).get_account(0)


@pytest.mark.bug(1148)
def test_discarded_head_of_a_failed_survey_is_no_conflict(network: Network) -> None:
    """The first survey verifies block 6 of former keys, and fails at the comparison of the lower tip."""
    forged_chain, lagging_chain, is_recovered = append_blocks(MockChain(), 6), append_blocks(MockChain(), 1), False
    append_blocks(network.chain, 1).rotate_keys()
    append_blocks(network.chain, 8)

    def handle_request(chain: MockChain, request: Request) -> object:
        if is_recovered:
            return network.honest_handler(request)
        return chain.handle_request(request) if request.path == "blocks/latest" else HttpResponse(502, b"")

    handlers = [partial(handle_request, chain) for chain in (forged_chain, lagging_chain)]
    client = network.create_client(*handlers, timeout_s=5)
    with pytest.raises(UnavailableError):
        client.get_account(0)
    is_recovered = True
    assert client.get_account(0).height == 10
