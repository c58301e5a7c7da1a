"""A batch whose receipts are in more blocks than one timeout can prove (K17)."""

import time

import pytest

from qledger import OutcomeUnknown, Settled, UnavailableError
from qledger.evidence import EvidenceReader
from qledger.session import Session
from qledger.transport import Node

# An answer proves 8 blocks, and a batch of over 16 orders has no deadline.
BLOCK_COUNT = 32


def settle_transfers(network):
    transactions = [network.chain.sign_transfer(number) for number in range(BLOCK_COUNT)]
    for transaction in transactions:
        network.chain.append_block([transaction])
    return transactions


def create_slow_client(network, monkeypatch, lookups_per_timeout):
    """Each step of the returned client times out after `lookups_per_timeout` lookups."""
    client, fetch_answers, lookup_counts = (
        network.create_client(network.honest_handler, timeout_s=60),
        EvidenceReader._fetch_answers,
        [],
    )
    client._components.session.prepare_call()

    def run_call(session, _, attempt):
        lookup_counts.append(0)
        return attempt(Node(session.nodes.http, session.nodes.urls[0], 60, time.monotonic() + 60))

    def fetch_until_timeout(reader, node, orders):
        if lookup_counts[-1] == lookups_per_timeout:
            raise UnavailableError("no verified result before the timeout")
        lookup_counts[-1] += 1
        return fetch_answers(reader, node, orders)

    monkeypatch.setattr(Session, "run_call", run_call)
    monkeypatch.setattr(EvidenceReader, "_fetch_answers", fetch_until_timeout)
    return client


@pytest.mark.bug(3061)
@pytest.mark.parametrize(("lookups_per_timeout", "expected_type"), [(1, Settled), (0, OutcomeUnknown)])
def test_submission_continues_only_after_a_timeout_with_new_proofs(
    network, monkeypatch, lookups_per_timeout, expected_type
):
    transactions = settle_transfers(network)
    outcomes = create_slow_client(network, monkeypatch, lookups_per_timeout).submit_transactions(transactions)
    assert list(map(type, outcomes)) == [expected_type] * BLOCK_COUNT


@pytest.mark.bug(3061)
def test_lookup_continues_after_a_timeout_with_new_proofs(network, monkeypatch):
    orders = [transaction.decode_order() for transaction in settle_transfers(network)]
    evidence = create_slow_client(network, monkeypatch, 1)._components.resolver.lookup.find_evidence(orders)
    assert [item.receipt.height for item in evidence] == list(range(1, BLOCK_COUNT + 1))
