"""Concurrent calls share requests, and no call delays or fails another."""

import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

import pytest
from mock_network import Network
from proxy_node import ProxyFactory

from devnet_process import run_devnet
from qledger import Client, Mismatch, OutcomeUnknown, Payment, Settled, Transfer
from qledger.devnet import Devnet
from qledger.transactions import TRANSACTION_SIZE

CALL_COUNT = 200


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("sdk") / "net", "--block-interval-ms=200") as devnet:
        yield devnet


def test_concurrent_calls_share_requests_and_keep_their_outcomes(devnet: Devnet, create_proxy: ProxyFactory) -> None:
    (account, key), proxy, repeated = devnet.open_funded_account(), create_proxy(devnet.urls[0]), uuid4()
    payments = [Payment(account, repeated, Transfer(1, amount)) for amount in (1, 2)]
    payments.append(Payment(2, uuid4(), Transfer(1, 1)))
    payments += [Payment(account, uuid4(), Transfer(1, 1 + index)) for index in range(CALL_COUNT)]
    with Client(devnet.genesis, [proxy.server.url]) as client, ThreadPoolExecutor(len(payments)) as pool:
        first, second, refused, *outcomes = pool.map(lambda payment: client.send_payment(key, payment), payments)
    assert {type(first), type(second)} == {Settled, Mismatch}
    assert isinstance(refused, OutcomeUnknown) and "wrong_key" in refused.reason
    receipts = [outcome.receipt for outcome in outcomes if isinstance(outcome, Settled)]
    assert [receipt.amount for receipt in receipts] == list(range(1, CALL_COUNT + 1))
    paths = proxy.list_paths()
    assert max(paths.count("transactions/batch"), paths.count("payments/lookup")) < CALL_COUNT / 2
    assert max(paths.count(f"blocks/{receipt.height}") for receipt in receipts) <= 1


def test_pending_transaction_does_not_delay_its_batch(network: Network) -> None:
    settled, pending = network.chain.sign_transfer(1), network.chain.sign_transfer(2)
    network.chain.append_block([settled])
    client = network.create_client(network.honest_handler)
    # Both calls join the batch that starts after this delay.
    client._components.submitter._coalescer._next_start_time = time.monotonic() + 2
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(client.submit_transaction, pending)
        assert isinstance(client.submit_transaction(settled), Settled) and not future.done()
        network.chain.append_block([pending])
        assert isinstance(future.result(), Settled)
    assert max(len(request.body) for request in network.nodes[0].requests) > 2 * TRANSACTION_SIZE
