"""The client against mock nodes that lie, stall or are stale."""

import threading
from dataclasses import replace
from functools import partial
from itertools import islice
from unittest.mock import Mock

import pytest
from mock_network import (
    ACCOUNT_KEY,
    INITIAL_BALANCE,
    SHORT_TIMEOUT_S,
    ZERO,
    Handler,
    HttpResponse,
    MockChain,
    Network,
    Request,
    encode_account,
    list_request_keys,
)

from qledger import (
    ApiError,
    BlockEnd,
    Client,
    ConflictError,
    Cursor,
    Expired,
    OutcomeUnknown,
    Payment,
    Receipt,
    Settled,
    Transfer,
    UnavailableError,
    VerificationError,
    WrongChainError,
    schema,
    state_pages,
)
from qledger.arguments import UNIX_EPOCH
from qledger.commitments import BLINDED, SALTED
from qledger.proofs import EXPIRED, OTHER_BODY, PENDING, REFUSED, SETTLED, UNKNOWN
from qledger.transport import parse_api_error

# Released chains have salted receipts, from rule versions 2 and 3.
with_each_scheme = pytest.mark.parametrize("network", [SALTED, BLINDED], ids=["salted", "blinded"], indirect=True)


@pytest.mark.parametrize(
    "response",
    [
        state_pages.AccountView(1, state_pages.AccountProof(schema.MerkleProof(1, encode_account(5).hex(), []), ZERO)),
        b"<html>",
        b'{"height": -1}',
        b"\xff",
        None,
    ],
)
def test_invalid_account_response_causes_failover(network: Network, response: object) -> None:
    network.chain.append_block()
    client = network.create_client(network.override_path("accounts/0", response), network.honest_handler)
    assert client.get_account(0).balance == INITIAL_BALANCE
    assert all(node.requests for node in network.nodes)


def test_wrong_chain_is_raised_only_if_every_node_reports_it(network: Network) -> None:
    other_chain = MockChain(stakes=(40, 30, 20, 10))
    other_chain.append_block()
    network.chain.append_block()

    def handle_other_chain(request: Request) -> object:
        status = schema.NodeStatus(other_chain.chain_id.hex())
        return status if request.path == "status" else other_chain.handle_request(request)

    with pytest.raises(WrongChainError, match=f"serves chain {other_chain.chain_id.hex()}"):
        network.create_client(handle_other_chain, handle_other_chain).get_account(0)
    assert network.create_client(handle_other_chain, network.honest_handler).get_account(0).balance == INITIAL_BALANCE


def test_client_never_moves_backward(network: Network) -> None:
    stale_chain = MockChain()
    stale_chain.append_block()
    network.chain.append_block()
    network.chain.append_block([network.chain.sign_transfer()])
    chains = [network.chain]
    client = network.create_client(lambda request: chains[-1].handle_request(request), timeout_s=SHORT_TIMEOUT_S)
    assert client.get_account(0).height == 2
    chains.append(stale_chain)
    with pytest.raises(UnavailableError, match="below min_height 2"):
        client.get_account(0)
    with pytest.raises(UnavailableError, match="below min_height 2"):
        client.get_latest_header()


def test_unproved_height_does_not_raise_min_height(network: Network) -> None:
    network.chain.append_block()
    view = state_pages.AccountView(
        10**9, state_pages.AccountProof(schema.MerkleProof(1, encode_account(0).hex(), []), ZERO)
    )
    client = network.create_client(network.override_path("accounts/0", view), network.honest_handler)
    assert client.get_account(0).height == client.verified_height == 1


def test_withheld_transition_causes_failover(network: Network) -> None:
    network.chain.rotate_keys()
    network.chain.append_block()
    byzantine_handler = network.override_path("membership/transitions", schema.TransitionPage([]))
    assert network.create_client(byzantine_handler, network.honest_handler).get_latest_header().height == 2


def test_timeout_is_outcome_unknown_and_resends_are_identical(network: Network) -> None:
    network.chain.append_block()
    transaction = network.chain.sign_transfer()
    client = network.create_client(network.honest_handler, network.honest_handler, timeout_s=4)
    assert isinstance(client.submit_transaction(transaction), OutcomeUnknown)
    for node in network.nodes:
        assert {request.body[56:] for request in node.requests if request.body} == {transaction.data}


def test_stalled_node_causes_failover(network: Network) -> None:
    transaction, release = network.chain.sign_transfer(), threading.Event()
    network.chain.append_block([transaction])
    client = network.create_client(lambda _: release.wait(), network.honest_handler, request_timeout_s=0.5)
    assert isinstance(client.submit_transaction(transaction), Settled)
    release.set()


def test_expiry_is_proved_beside_a_lying_and_a_stalled_node(network: Network) -> None:
    transaction, release = network.chain.sign_transfer(), threading.Event()
    network.chain.append_block(sealed_seconds=range(1))
    handlers: list[Handler] = [network.override_result(EXPIRED), lambda _: release.wait(), network.honest_handler]
    assert network.create_client(*handlers, timeout_s=SHORT_TIMEOUT_S).submit_transaction(transaction) == Expired()
    release.set()


def test_last_header_of_an_epoch_ends_that_epoch(network: Network) -> None:
    forked_chain, chains = MockChain(), [network.chain]
    network.chain.rotate_keys()
    forked_chain.append_block()
    forked_chain.append_block()
    client = network.create_client(lambda request: chains[-1].handle_request(request), timeout_s=SHORT_TIMEOUT_S)
    assert client.get_latest_header().height == 1
    chains.append(forked_chain)
    with pytest.raises(UnavailableError, match="outside membership epoch 0"):
        client.get_latest_header()


def test_transition_below_a_returned_block_is_a_conflict(network: Network) -> None:
    forked_chain, transaction = MockChain(), network.chain.sign_transfer()
    forked_chain.append_block()
    forked_chain.append_block()
    network.chain.rotate_keys()
    network.chain.append_block([transaction])
    network.chain.append_block()
    handlers: list[Handler] = [forked_chain.handle_request]
    client = network.create_client(lambda request: handlers[-1](request))
    assert next(client.stream_receipts(cursor=Cursor(2))) == BlockEnd(2)
    handlers.append(network.honest_handler)
    with pytest.raises(ConflictError):
        client.get_latest_header()
    outcome = client.submit_transaction(transaction)
    assert isinstance(outcome, OutcomeUnknown) and "CONFLICT" in outcome.reason


def test_error_text_of_a_node_has_no_control_characters() -> None:
    error = parse_api_error(404, rb'{"error": {"code": "a\n", "message": "\u001b[2K\rsettled"}}')
    assert str(error) == "a :  [2K settled"


@pytest.mark.parametrize("state", [SETTLED, OTHER_BODY])
@pytest.mark.parametrize(("number", "created_ms"), [(2, 0), (1, 1000)], ids=["other reference", "other second"])
def test_receipt_of_another_order_is_refused(network: Network, state: int, number: int, created_ms: int) -> None:
    network.chain.append_block([network.chain.sign_transfer(1)])
    client = network.create_client(network.override_result(state, height=1), timeout_s=SHORT_TIMEOUT_S)
    outcome = client.submit_transaction(network.chain.sign_transfer(number, created_ms))
    assert isinstance(outcome, OutcomeUnknown) and "is not that of" in outcome.reason


@with_each_scheme
def test_altered_receipt_is_refused(network: Network) -> None:
    transaction = network.chain.sign_transfer()
    network.chain.append_block([transaction])
    network.chain.receipts[1][0] = network.chain.receipts[1][0][:-1] + b"\x01"
    client = network.create_client(network.honest_handler, timeout_s=SHORT_TIMEOUT_S)
    outcome = client.submit_transaction(transaction)
    assert isinstance(outcome, OutcomeUnknown) and "receipts_root" in outcome.reason
    with pytest.raises(UnavailableError, match="receipts_root"):
        next(client.stream_receipts(cursor=Cursor(1)))


@pytest.mark.parametrize("byzantine_count", [1, 2])
@pytest.mark.parametrize("lie", ["no proof", "sealed key", "omitted key", "other second"])
def test_false_expiry_is_not_reported(network: Network, byzantine_count: int, lie: str) -> None:
    chain, transaction = network.chain, network.chain.sign_transfer()
    chain.append_block([transaction], sealed_seconds=range(1))
    chain.append_block(sealed_seconds=range(1, 2))
    if lie == "omitted key":
        chain.seals[1] = replace(chain.seals[1], sealed_count=0, leaves=[])
    sealing_heights = {"no proof": [], "other second": [2]}.get(lie, [1])
    handlers = [network.override_result(EXPIRED, sealing_heights=sealing_heights)] * byzantine_count
    outcome = network.create_client(*handlers, timeout_s=SHORT_TIMEOUT_S).submit_transaction(transaction)
    assert isinstance(outcome, OutcomeUnknown)
    chain.seals[1] = replace(chain.seals[1], seal_end=chain.seals[1].seal_start)
    assert isinstance(network.create_client(*handlers, network.honest_handler).submit_transaction(transaction), Settled)


def test_repeated_url_counts_once(network: Network) -> None:
    [url] = network.create_client(network.honest_handler)._components.nodes.urls
    with Client(network.chain.genesis, [url, url + "/"]) as client:
        assert client._components.nodes.urls == [url]


def test_expiry_requires_a_certified_seal(network: Network) -> None:
    network.chain.append_block()
    # Its header has the certificate of the real block 1.
    forged_chain = MockChain()
    forged_chain.append_block(sealed_seconds=range(1)).certificate.endorsements = network.chain.blocks[
        1
    ].certificate.endorsements
    client = network.create_client(
        lambda request: (forged_chain if request.body else network.chain).handle_request(request),
        timeout_s=SHORT_TIMEOUT_S,
    )
    outcome = client.submit_transaction(network.chain.sign_transfer())
    assert isinstance(outcome, OutcomeUnknown) and "invalid signature" in outcome.reason


@pytest.mark.parametrize("is_absent", [True, False])
def test_block_of_an_ended_epoch_decides_no_later_order(network: Network, is_absent: bool) -> None:
    """The epoch ends at `time_ms` 2, so its blocks decide only the seconds up to 60 (K18)."""
    earlier, later = (network.chain.sign_transfer(0, created_ms) for created_ms in (60_999, 61_000))
    network.chain.append_block([] if is_absent else [earlier, later], sealed_seconds=range(100))
    network.chain.rotate_keys()
    network.chain.append_block()
    client = network.create_client(network.honest_handler, timeout_s=3)
    assert isinstance(client.submit_transaction(earlier), Expired if is_absent else Settled)
    assert isinstance(client.submit_transaction(later), OutcomeUnknown)


@pytest.mark.bug(1202)
@pytest.mark.parametrize("state", [PENDING, UNKNOWN, EXPIRED])
def test_one_honest_node_proves_the_outcomes_of_many_blocks(network: Network, state: int) -> None:
    for number in range(10):
        network.chain.append_block([network.chain.sign_transfer(number)])
    network.chain.append_block(sealed_seconds=range(1))
    payments = [Payment(0, bytes([number]) * 16, Transfer(1, 1), created_at=UNIX_EPOCH) for number in range(11)]

    def deny_results(request: Request) -> object:
        results = [(state, 0, 0, 0)] * len(list_request_keys(request))
        return network.chain.encode_results(results) if request.body else network.honest_handler(request)

    client = network.create_client(deny_results, lambda _: HttpResponse(502, b""), network.honest_handler)
    outcomes = client.find_outcomes(payments)
    assert list(map(type, outcomes)) == [Settled] * 10 + [Expired]
    assert client.send_payments(ACCOUNT_KEY, payments) == outcomes


def test_refusal_leaves_the_outcome_unknown(network: Network) -> None:
    network.chain.append_block()
    transaction, refuser = network.chain.sign_transfer(), network.override_result(REFUSED, reason=2)
    client = network.create_client(refuser, network.honest_handler, timeout_s=SHORT_TIMEOUT_S)
    assert isinstance(client.submit_transaction(transaction), OutcomeUnknown)
    network.chain.append_block([transaction])
    for handler in (refuser, network.override_path("transactions/batch", None)):
        assert isinstance(network.create_client(handler, handler).submit_transaction(transaction), OutcomeUnknown)


def test_absence_of_an_account_needs_a_proof(network: Network) -> None:
    network.chain.append_block()
    with pytest.raises(UnavailableError, match="denies account 0"):
        network.create_client(network.override_path("accounts/0", None), timeout_s=SHORT_TIMEOUT_S).get_account(0)
    with pytest.raises(ApiError, match="not_found: .* has 1 accounts, verified at height 1"):
        network.create_client(network.honest_handler).get_account(1)


def test_mistyped_id_is_not_reported_as_expired(network: Network) -> None:
    transaction = network.chain.sign_transfer()
    network.chain.append_block([transaction])
    mistyped_id = transaction.id[:-1] + bytes([transaction.id[-1] ^ 1])
    handler = network.override_path(f"transactions/{mistyped_id.hex()}", schema.TransactionStatus("expired", 1, None))
    outcome = network.create_client(handler).wait_for_outcome(mistyped_id)
    assert isinstance(outcome, OutcomeUnknown) and "mistyped" in outcome.reason


@with_each_scheme
@pytest.mark.parametrize("field", ["group", "siblings", "record_count", "opening"])
def test_altered_receipt_proof_is_refused(network: Network, field: str) -> None:
    network.chain.append_block([network.chain.sign_transfer(number) for number in range(3)])
    client, proof = network.create_client(network.honest_handler), network.chain.build_receipt_proof(1, 0)
    open_receipt = partial(client._components.reader.open_receipt, height=1, index=0)
    client.get_latest_header()
    # The header is cached, so the node is not used.
    assert open_receipt(Mock(), proof=proof).sender_entry_count == 1
    name = "salt" if field == "opening" and proof.salt else field
    values = {
        "group": proof.group[:-2] + "01",
        "siblings": proof.siblings[::-1],
        "record_count": 4,
        "salt": bytes(16).hex(),
        "opening": network.chain.scheme.build_opening(1).hex(),
    }
    setattr(proof, name, values[name])
    with pytest.raises(VerificationError, match="receipts_root"):
        open_receipt(Mock(), proof=proof)


@with_each_scheme
@pytest.mark.parametrize("indexes", [[], [0, 2], [1, 0, 2], [0, 0, 1]])
def test_incomplete_statement_causes_failover(network: Network, indexes: list[int]) -> None:
    network.chain.append_block([network.chain.sign_transfer(number) for number in range(3)])
    page = schema.StatementPage([network.chain.list_positions()[index] for index in indexes])
    client = network.create_client(network.override_path("accounts/0/statement", page), network.honest_handler)
    assert [entry.entry for entry in client.iterate_statement(0)] == [1, 2, 3]


@with_each_scheme
@pytest.mark.parametrize("defect", ["truncation", "repetition", "omission", "skipped block"])
def test_stream_loses_and_repeats_nothing(network: Network, defect: str) -> None:
    for first in (0, 2):
        network.chain.append_block([network.chain.sign_transfer(number) for number in (first, first + 1)])
    receipts = network.chain.receipts
    records = {
        "truncation": receipts[1][:-1],
        "repetition": [*receipts[1], receipts[1][-1]],
        "omission": receipts[1][1:],
        "skipped block": receipts[2],
    }[defect]
    responses = {
        "blocks/1/receipts": network.chain.encode_receipts(1, records),
        "stream": b'event: block\ndata: {"height": 1}\n\n',
    }

    def handle_request(request: Request) -> object:
        return responses.get(request.path) or network.honest_handler(request)

    client = network.create_client(handle_request, network.honest_handler)
    assert isinstance(next(client.stream_receipts([0], Cursor(1))), Receipt)
    events = islice(client.stream_receipts([0], Cursor(1)), 6)
    actual = [event.sender_entry_count if isinstance(event, Receipt) else event for event in events]
    assert actual == [1, 2, BlockEnd(1), 3, 4, BlockEnd(2)]
