"""Orders whose second is sealed, through proxies that lie, stall or fail (O1 to O8 of spec/payments.md)."""

import time
from collections.abc import Iterator
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest
from proxy_node import ProxyFactory, ProxyNode

from devnet_keys import GenesisAccountKey
from devnet_process import run_command, run_devnet, wait_until
from qledger import (
    Cancelled,
    Client,
    Expired,
    Group,
    Hold,
    Leg,
    Mismatch,
    OutcomeUnknown,
    Payment,
    SecretKey,
    Settled,
    Transfer,
    Void,
    generate_reference,
)
from qledger.devnet import Devnet
from qledger.proofs import EXPIRED, PENDING, UNKNOWN

OldPayment = tuple[SecretKey, Payment, Settled]


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    options = "--block-interval-ms=100", "--max-lifetime-ms=8000"
    with run_devnet(tmp_path_factory.mktemp("sdk") / "net", *options) as devnet:
        yield devnet


def create_client(devnet: Devnet, *proxies: ProxyNode, **options: Any) -> Client:
    return Client(devnet.genesis, [proxy.server.url for proxy in proxies], **options)


def wait_until_sealed(client: Client) -> None:
    """Return once the current second is sealed."""
    unsent = client.create_payment(0, Transfer(1, 1))
    wait_until(lambda: client.find_outcome(unsent) == Expired())


@pytest.fixture(scope="module")
def old_payment(devnet: Devnet) -> OldPayment:
    """A settled payment that the window has forgotten."""
    account, key = devnet.open_funded_account(1000)
    payment = Payment(account, generate_reference(), Transfer(1, 5), created_at=datetime.now(UTC))
    with devnet.create_client() as client:
        outcome = client.send_payment(key, payment)
        assert isinstance(outcome, Settled)
        wait_until_sealed(client)
    return key, payment, outcome


@pytest.mark.bug(1202)
@pytest.mark.parametrize(
    "fault",
    [{"failing_path": ""}, {"lookup_delay_s": 20, "false_state": PENDING}, {"false_state": UNKNOWN}],
    ids=["down", "slow", "pruned"],
)
def test_one_honest_node_decides_an_old_order(
    devnet: Devnet, old_payment: OldPayment, create_proxy: ProxyFactory, fault: dict[str, Any]
) -> None:
    key, paid, settled = old_payment
    faulty = create_proxy(devnet.urls[0], false_state=EXPIRED), create_proxy(devnet.urls[1], **fault)
    with create_client(devnet, *faulty, create_proxy(devnet.urls[2])) as client:
        balance = client.get_account(paid.sender).balance
        for payment, expected in (paid, settled), (replace(paid, reference=generate_reference()), Expired()):
            order: dict[str, Any] = {"reference": payment.reference, "created_at": payment.created_at}
            assert client.send_payment(key, payment) == client.find_outcome(payment) == expected
            assert client.cancel_payment(key, payment.sender, **order) == expected
            transaction = client.sign_transaction(key, payment.sender, payment.action, **order)
            assert client.submit_transaction(transaction) == client.cancel_transaction(key, transaction) == expected
        assert client.find_payment(paid.sender, paid.reference) == settled.receipt
        group = Group(generate_reference(), [Leg(paid.sender, 1, 1)] * 2, created_at=paid.created_at)
        assert client.send_group(key, group) == [Expired()] * 2
        assert client.get_account(paid.sender).balance == balance


@pytest.mark.parametrize("false_state", [EXPIRED, PENDING, UNKNOWN])
def test_old_order_is_unknown_without_an_honest_node(
    devnet: Devnet, old_payment: OldPayment, create_proxy: ProxyFactory, false_state: int
) -> None:
    key, payment, _ = old_payment
    proxies = create_proxy(devnet.urls[0], false_state=false_state), create_proxy(devnet.urls[1], failing_path="")
    with create_client(devnet, *proxies, timeout_s=2) as client:
        assert isinstance(client.send_payment(key, payment), OutcomeUnknown)
        outcome = client.cancel_payment(key, payment.sender, payment.reference, created_at=payment.created_at)
        assert isinstance(outcome, OutcomeUnknown)


@pytest.mark.bug(1204)
def test_old_reference_with_other_fields_is_a_mismatch(devnet: Devnet, old_payment: OldPayment) -> None:
    key, payment, outcome = old_payment
    earlier = replace(payment, created_at=datetime.now(UTC) - timedelta(days=1))
    with devnet.create_client() as client:
        for changed in (replace(payment, action=Transfer(1, 6)), replace(payment, action=Hold(1, 5)), earlier):
            assert client.send_payment(key, changed) == Mismatch(outcome.receipt)


def test_old_rows_do_not_block_the_rest_of_a_bulk(devnet: Devnet, old_payment: OldPayment) -> None:
    key, payment, outcome = old_payment
    with devnet.create_client() as client:
        new, unsent = client.create_payment(payment.sender, Transfer(1, 1)), replace(payment, reference=bytes(16))
        outcomes = client.send_payments(key, [new, payment, unsent])
    assert isinstance(outcomes[0], Settled) and outcomes[1:] == [outcome, Expired()]


@pytest.mark.parametrize("uses_reference", [False, True])
def test_lookup_waits_out_a_rate_limit(
    devnet: Devnet, old_payment: OldPayment, create_proxy: ProxyFactory, uses_reference: bool
) -> None:
    _, payment, outcome = old_payment
    proxies = [create_proxy(url, false_state=PENDING) for url in devnet.urls[:2]]
    proxies.append(create_proxy(devnet.urls[2], rate_limited_until=time.monotonic() + 4))
    with create_client(devnet, *proxies) as client:
        if uses_reference:
            assert client.find_payment(payment.sender, payment.reference) == outcome.receipt
        else:
            assert client.find_outcome(payment) == outcome


def test_endless_rate_limit_does_not_fail_a_lookup(
    devnet: Devnet, old_payment: OldPayment, create_proxy: ProxyFactory
) -> None:
    _, payment, _ = old_payment
    proxies = [create_proxy(url, false_state=PENDING) for url in devnet.urls[:2]]
    proxies.append(create_proxy(devnet.urls[2], rate_limited_until=float("inf")))
    with create_client(devnet, *proxies, timeout_s=10) as client:
        assert client.find_outcome(payment) is None


def test_one_node_proves_the_state_of_a_hold(devnet: Devnet, create_proxy: ProxyFactory) -> None:
    (account, key), reference = devnet.open_funded_account(10), generate_reference()
    faulty = create_proxy(devnet.urls[0], false_state=PENDING), create_proxy(devnet.urls[1], failing_path="receipts")
    with (
        devnet.create_client() as client,
        create_client(devnet, *faulty, create_proxy(devnet.urls[2])) as reading_client,
        create_client(devnet, faulty[0]) as misled_client,
    ):
        hold = client.send_payment(key, Payment(account, reference, Hold(1, 5)))
        assert isinstance(hold, Settled) and reading_client.get_payment_view(hold.receipt).state == "held"
        assert isinstance(client.send_payment(key, client.create_payment(account, Void(reference))), Settled)
        assert reading_client.get_payment_view(hold.receipt).state == "voided"
        assert misled_client.get_payment_view(hold.receipt).state == "unknown"


def test_group_is_cancelled_by_any_of_its_senders(devnet: Devnet, create_proxy: ProxyFactory) -> None:
    keys = dict(devnet.open_funded_account(10) for _ in range(2))
    first, second = keys
    proxies = create_proxy(devnet.urls[0], false_state=PENDING), create_proxy(devnet.urls[1])
    with devnet.create_client() as client, create_client(devnet, *proxies) as later_client:
        group = Group(generate_reference(), [Leg(first, second, 1), Leg(second, first, 2)])
        cancelled = client.cancel_payment(keys[second], second, group.reference)
        assert isinstance(cancelled, Cancelled) and client.send_group(keys, group) == [cancelled] * 2
        wait_until_sealed(client)
        legs = client.prepare_group(group)
        for key in keys.values():
            legs = client.sign_group(key, group, legs)
        assert later_client.submit_transactions(legs) == later_client.send_group(keys, group) == [cancelled] * 2


def test_signed_group_keeps_its_time_to_settle_after_the_block_interval_is_lowered(tmp_path: Path) -> None:
    options = "--block-interval-ms=1000", "--max-lifetime-ms=64000"
    with run_devnet(tmp_path / "net", *options) as devnet, devnet.create_client() as client:
        group = Group(generate_reference(), [Leg(2, 3, 5), Leg(3, 1, 7)])
        legs, height = client.prepare_group(group), client.verified_height
        for sender in (2, 3):
            legs = client.sign_group(GenesisAccountKey(sender), group, legs)
        run_command(devnet, "membership", "propose", "parameters", "--block-interval-ms=100")
        wait_until(lambda: client.get_latest_header().height > height + 64, 120)
        outcomes = client.submit_transactions(legs)
        assert [type(outcome) for outcome in outcomes] == [Settled] * 2
        assert client.submit_transactions(legs) == outcomes
        assert client.get_account(1).entry_count == 1
        assert client._components.nodes.block_interval_s == 0.1
