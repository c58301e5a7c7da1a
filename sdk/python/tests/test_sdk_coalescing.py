"""Concurrent calls share requests, and no call delays or fails another."""

import asyncio
import math
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

import pytest
from mock_network import Network
from proxy_node import ProxyFactory

from devnet_process import run_devnet
from qledger import (
    Client,
    Mismatch,
    Outcome,
    OutcomeUnknown,
    Payment,
    SecretKey,
    Settled,
    Transfer,
    UnavailableError,
    coalescing,
    generate_reference,
)
from qledger.devnet import Devnet
from qledger.transactions import TRANSACTION_SIZE

CALL_COUNT = 200


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("sdk") / "net", "--block-interval-ms=200") as devnet:
        yield devnet


def test_concurrent_calls_share_requests_and_keep_their_outcomes(devnet: Devnet, create_proxy: ProxyFactory) -> None:
    (account, key), proxy, repeated = devnet.open_funded_account(), create_proxy(devnet.urls[0]), generate_reference()
    payments = [Payment(account, repeated, Transfer(1, amount)) for amount in (1, 2)]
    payments.append(Payment(2, generate_reference(), Transfer(1, 1)))
    payments += [Payment(account, generate_reference(), Transfer(1, 1 + index)) for index in range(CALL_COUNT)]
    with Client(devnet.genesis, [proxy.server.url]) as client, ThreadPoolExecutor(len(payments)) as pool:
        first, second, refused, *outcomes = pool.map(lambda payment: client.send_payment(key, payment), payments)
    assert {type(first), type(second)} == {Settled, Mismatch}
    assert isinstance(refused, OutcomeUnknown) and "wrong_key" in refused.reason
    receipts = [outcome.receipt for outcome in outcomes if isinstance(outcome, Settled)]
    assert [receipt.amount for receipt in receipts] == list(range(1, CALL_COUNT + 1))
    paths = proxy.list_paths()
    assert paths.count("transactions/batch") < CALL_COUNT / 2
    assert max(paths.count(f"blocks/{receipt.height}") for receipt in receipts) <= 1


class CountingKey(SecretKey):
    def __init__(self, key: SecretKey, is_broken: bool = False) -> None:
        self._key, self._is_broken, self.public_key, self.signature_count = key, is_broken, key.public_key, 0

    def sign_message(self, message: bytes) -> bytes:
        self.signature_count += 1
        if self._is_broken:
            raise OSError("the signing device is absent")
        return self._key.sign_message(message)


def start_batch(
    client: Client, pool: ThreadPoolExecutor, calls: list[tuple[SecretKey, Payment]]
) -> list[Future[Outcome]]:
    """Make `calls` one batch, in their order."""
    client.get_latest_header()
    coalescer, futures = client._components.submitter._coalescer, []
    coalescer._schedule_expiry = math.inf
    for call in calls:
        futures.append(pool.submit(client.send_payment, *call))
        while len(coalescer._waiters) < len(futures) and not futures[-1].done():
            time.sleep(0.001)
    coalescer._schedule_expiry = -math.inf
    coalescer.schedule_batch()
    return futures


def test_concurrent_calls_share_signatures_and_a_repeated_order_settles_once(devnet: Devnet) -> None:
    account, secret_key = devnet.open_funded_account()
    key = CountingKey(secret_key)
    calls = [(key, Payment(account, generate_reference(), Transfer(1, 1 + index))) for index in range(100)]
    with Client(devnet.genesis, devnet.urls[:1]) as client, ThreadPoolExecutor(101) as pool:
        *outcomes, repeated = [future.result() for future in start_batch(client, pool, [*calls, calls[-1]])]
        assert client.get_account(account).balance == 1_000_000 - sum(range(101))
    assert [outcome.receipt.amount for outcome in outcomes if isinstance(outcome, Settled)] == list(range(1, 101))
    assert repeated == outcomes[-1]
    # Bulks of 63 and 37 rows, and the repeated order.
    assert key.signature_count == 3


def test_broken_instance_of_a_key_fails_only_its_own_call(devnet: Devnet) -> None:
    account, key = devnet.open_funded_account()
    keys = [CountingKey(key, is_broken=True), key, key]
    calls = [(call_key, Payment(account, generate_reference(), Transfer(1, 1))) for call_key in keys]
    with devnet.create_client() as client, ThreadPoolExecutor(3) as pool:
        broken, *others = start_batch(client, pool, calls)
        assert isinstance(broken.exception(), OSError)
        assert all(isinstance(future.result(), Settled) for future in others)
        assert client.get_account(account).balance == 1_000_000 - 2


class SingleUseKey(CountingKey):
    def sign_message(self, message: bytes) -> bytes:
        self._is_broken = self.signature_count > 0
        return super().sign_message(message)


@pytest.mark.bug(1780)
def test_key_that_fails_after_a_refusal_ends_only_its_own_calls(devnet: Devnet) -> None:
    account, key = devnet.open_funded_account()
    # Account 2 has another key, so the nodes refuse the first bulk of each instance.
    calls = [
        (call_key, Payment(sender, generate_reference(), Transfer(1, 1)))
        for call_key in (SingleUseKey(key), key)
        for sender in (2, account)
    ]
    with devnet.create_client() as client, ThreadPoolExecutor(len(calls)) as pool:
        _, unsigned, _, settled = [future.result() for future in start_batch(client, pool, calls)]
    assert isinstance(settled, Settled)
    assert isinstance(unsigned, OutcomeUnknown) and "the signing device is absent" in unsigned.reason


def test_started_payments_share_signatures_and_keep_their_outcomes(devnet: Devnet) -> None:
    account, secret_key = devnet.open_funded_account()
    key, foreign = CountingKey(secret_key), Payment(2, generate_reference(), Transfer(1, 1))
    payments = [Payment(account, generate_reference(), Transfer(1, 1 + index)) for index in range(CALL_COUNT)]

    async def send_payments(client: Client, payments: list[Payment]) -> list[Outcome]:
        return await asyncio.gather(*(asyncio.wrap_future(client.start_payment(key, item)) for item in payments))

    with devnet.create_client() as client:
        outcomes = asyncio.run(send_payments(client, payments))
        assert key.signature_count < CALL_COUNT / 2
        refused, *repeated = asyncio.run(send_payments(client, [foreign, *payments]))
    amounts = [outcome.receipt.amount for outcome in outcomes if isinstance(outcome, Settled)]
    assert amounts == list(range(1, CALL_COUNT + 1)) and repeated == outcomes
    assert isinstance(refused, OutcomeUnknown) and "wrong_key" in refused.reason


def test_started_payment_is_limited_and_ends_without_a_waiting_thread(
    network: Network, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(coalescing, "MAX_PENDING_FUTURES", 1)
    network.chain.append_block()
    client = network.create_client(network.honest_handler, timeout_s=0.5)
    key, payment = SecretKey.generate_key(), Payment(0, generate_reference(), Transfer(1, 1))
    # No batch starts, so only the check of the deadline can end the call.
    client._components.submitter._coalescer._schedule_expiry = math.inf
    future = client.start_payment(key, payment)
    assert not future.cancel()
    with pytest.raises(UnavailableError, match="was not sent"):
        client.start_payment(key, payment)
    assert isinstance(future.result(30), OutcomeUnknown)
    assert isinstance(client.start_payment(key, payment).result(30), OutcomeUnknown)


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
