"""The requests that a payment costs, their size limits, and their use after `fork`."""

import multiprocessing
from collections.abc import Iterator

import pytest
from proxy_node import ProxyFactory

from devnet_process import run_devnet, wait_until
from lag_refusals import repeating_client
from qledger import Client, Group, Leg, OutcomeUnknown, Payment, Settled, Transfer, generate_reference
from qledger.devnet import Devnet


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    options = "--block-interval-ms=100", "--max-lifetime-ms=64000"
    with run_devnet(tmp_path_factory.mktemp("sdk") / "net", *options) as devnet:
        yield devnet


def test_payment_needs_only_its_submission(devnet: Devnet, create_proxy: ProxyFactory) -> None:
    """The payment's block is no child of the client's head, so the answer must carry a proof of ancestry (H4)."""
    account, key = devnet.open_funded_account(100)
    proxy = create_proxy(devnet.urls[0], forwards_attached_proofs=True)
    with Client(devnet.genesis, [proxy.server.url]) as client:
        height = client.get_latest_header().height
        wait_until(lambda: repeating_client.get(f"{devnet.urls[0]}/v1/status").json()["height"] > height)
        proxy.server.requests.clear()
        payment = client.create_payment(account, Transfer(1, 5))
        outcome = client.send_payment(key, payment)
        assert set(proxy.list_paths()) - {"status", "blocks/latest"} == {"transactions/batch"}
    with devnet.create_client() as client:
        assert isinstance(outcome, Settled) and client.send_payment(key, payment) == outcome
        assert client.get_account(account).balance == 95


@pytest.mark.parametrize("max_body_size", [256 << 10, 32 << 10])
def test_requests_are_split_after_status_413(devnet: Devnet, create_proxy: ProxyFactory, max_body_size: int) -> None:
    (account, key), proxy = devnet.open_funded_account(5000), create_proxy(devnet.urls[0], max_body_size=max_body_size)
    with Client(devnet.genesis, [proxy.server.url]) as client:
        payments = [Payment(account, generate_reference(), Transfer(1, 1)) for _ in range(3000)]
        outcomes = client.send_payments(key, payments)
    with Client(devnet.genesis, [proxy.server.url]) as client:
        assert client.find_outcomes(payments) == outcomes
    with Client(devnet.genesis, [proxy.server.url]) as client:
        outcomes += client.submit_transactions(client.sign_transactions(key, account, [Transfer(1, 1)] * 2000))
        assert {type(outcome) for outcome in outcomes} == {Settled} and client.get_account(account).balance == 0
        outcome = client.send_group(key, Group(generate_reference(), [Leg(account, 1, 1)] * 2000))[0]
        assert isinstance(outcome, OutcomeUnknown) and "413" in outcome.reason


def test_client_works_after_fork(devnet: Devnet) -> None:
    account, key = devnet.open_funded_account(100)

    def send_payment() -> None:
        assert isinstance(client.send_payment(key, Payment(account, generate_reference(), Transfer(1, 1))), Settled)

    # A request that hangs on an inherited connection must not be repeated within the call.
    with Client(devnet.genesis, devnet.urls, timeout_s=30, request_timeout_s=30) as client:
        send_payment()
        children = [multiprocessing.get_context("fork").Process(target=send_payment) for _ in range(3)]
        for child in children:
            child.start()
        send_payment()
        for child in children:
            child.join()
        assert [child.exitcode for child in children] == [0] * 3
        assert client.get_account(account).balance == 95
