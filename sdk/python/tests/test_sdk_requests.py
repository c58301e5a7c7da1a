"""The requests that a payment costs, their size limits, and their use after `fork`."""

import multiprocessing
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from uuid import uuid4

import pytest
from proxy_node import ProxyFactory

from devnet_process import run_devnet, wait_until
from qledger import Client, Group, Leg, OutcomeUnknown, Payment, Settled, Transfer, window
from qledger.devnet import Devnet


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    options = "--block-interval-ms=100", "--max-lifetime-ms=64000"
    with run_devnet(tmp_path_factory.mktemp("sdk") / "net", *options) as devnet:
        yield devnet


def test_payment_with_a_creation_time_needs_no_lookup(
    devnet: Devnet, create_proxy: ProxyFactory, monkeypatch: pytest.MonkeyPatch
) -> None:
    margin_ms = 2000
    monkeypatch.setattr(window, "CLOCK_MARGIN_MS", margin_ms)
    (account, key), proxy = devnet.open_funded_account(100), create_proxy(devnet.urls[0])
    with Client(devnet.genesis, [proxy.server.url]) as client:
        wait_until(lambda: client.get_latest_header().height > 60)
        created_at = datetime.now(UTC) - timedelta(seconds=1)
        transaction = client.sign_transaction(key, account, Transfer(1, 5), reference=uuid4(), created_at=created_at)
        expected_height = client.cutoff.find_height(int(1000 * created_at.timestamp()) - margin_ms)
        assert transaction.list_heights().start - 1 == expected_height > 0
        assert "payments/lookup" not in proxy.list_paths()
        proxy.server.requests.clear()
        payment = Payment(account, uuid4(), Transfer(1, 5), created_at=created_at.isoformat())
        outcome = client.send_payment(key, payment)
        paths = [path for path in proxy.list_paths() if path not in ("status", "blocks/latest")]
        assert paths[0] == "transactions/batch" and "payments/lookup" not in paths
    with devnet.create_client() as client:
        assert isinstance(outcome, Settled) and client.send_payment(key, payment) == outcome
        assert client.get_account(account).balance == 95


@pytest.mark.parametrize("max_body_size", [256 << 10, 32 << 10])
def test_requests_are_split_after_status_413(devnet: Devnet, create_proxy: ProxyFactory, max_body_size: int) -> None:
    (account, key), proxy = devnet.open_funded_account(5000), create_proxy(devnet.urls[0], max_body_size=max_body_size)
    with Client(devnet.genesis, [proxy.server.url]) as client:
        outcomes = client.send_payments(key, [Payment(account, uuid4(), Transfer(1, 1)) for _ in range(3000)])
    with Client(devnet.genesis, [proxy.server.url]) as client:
        outcomes += client.submit_transactions(client.sign_transactions(key, account, [Transfer(1, 1)] * 2000))
        assert {type(outcome) for outcome in outcomes} == {Settled} and client.get_account(account).balance == 0
        outcome = client.send_group(key, Group(uuid4(), [Leg(account, 1, 1)] * 2000))[0]
        assert isinstance(outcome, OutcomeUnknown) and "413" in outcome.reason


def test_client_works_after_fork(devnet: Devnet) -> None:
    account, key = devnet.open_funded_account(100)

    def send_payment() -> None:
        assert isinstance(client.send_payment(key, Payment(account, uuid4(), Transfer(1, 1))), Settled)

    with Client(devnet.genesis, devnet.urls, timeout_s=10) as client:
        send_payment()
        children = [multiprocessing.get_context("fork").Process(target=send_payment) for _ in range(3)]
        for child in children:
            child.start()
        send_payment()
        for child in children:
            child.join()
        assert [child.exitcode for child in children] == [0] * 3
        assert client.get_account(account).balance == 95
