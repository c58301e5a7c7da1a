"""Retries after the payment window, through proxies that lie, stall or fail (K16 to K21 of spec/client.md)."""

import time
from collections.abc import Iterator
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any
from uuid import uuid4

import pytest
from mock_network import sign_version_1
from proxy_node import ProxyFactory, ProxyNode

from devnet_keys import GenesisAccountKey
from devnet_process import run_command, run_devnet, wait_until
from qledger import (
    Cancelled,
    Client,
    Group,
    Hold,
    Leg,
    OutcomeUnknown,
    Payment,
    SecretKey,
    Settled,
    Transfer,
    UnavailableError,
    Void,
    sign_transaction,
)
from qledger.devnet import Devnet
from qledger.groups import build_group_bodies
from qledger.transactions import Transaction

WINDOW_BLOCKS = 30
SHORT_WINDOW = "--block-interval-ms=100", f"--max-lifetime-ms={100 * WINDOW_BLOCKS}"

OldPayment = tuple[SecretKey, Payment, Settled]


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("sdk") / "net", *SHORT_WINDOW) as devnet:
        yield devnet


def create_client(devnet: Devnet, *proxies: ProxyNode, **options: Any) -> Client:
    return Client(devnet.genesis, [proxy.server.url for proxy in proxies], **options)


def wait_for_blocks(client: Client, block_count: int) -> None:
    height = client.get_latest_header().height + block_count
    wait_until(lambda: client.get_latest_header().height > height)


def count_submissions(*proxies: ProxyNode) -> int:
    return sum(proxy.list_paths().count("transactions/batch") for proxy in proxies)


@pytest.fixture(scope="module")
def old_payment(devnet: Devnet) -> OldPayment:
    """A settled payment that the window has forgotten."""
    account, key = devnet.open_funded_account(1000)
    payment = Payment(account, uuid4(), Transfer(1, 5))
    with devnet.create_client() as client:
        outcome = client.send_payment(key, payment)
        assert isinstance(outcome, Settled)
        wait_for_blocks(client, WINDOW_BLOCKS)
    return key, payment, outcome


@pytest.mark.parametrize(
    "fault",
    [{"failing_path": ""}, {"lookup_delay_s": 20}, {"denies_results": True, "known_from": 1 << 40}],
    ids=["down", "slow", "pruned"],
)
def test_one_denial_does_not_pay_again(
    devnet: Devnet, old_payment: OldPayment, create_proxy: ProxyFactory, fault: dict[str, Any]
) -> None:
    key, payment, outcome = old_payment
    proxies = create_proxy(devnet.urls[0], denies_results=True), create_proxy(devnet.urls[1], **fault)
    with create_client(devnet, *proxies) as client:
        assert client.send_payment(key, payment) == outcome
        assert client.cancel_payment(key, payment.sender, payment.reference) == outcome
        assert client.find_payment(payment.sender, payment.reference) == outcome.receipt
        assert client.send_payment(key, replace(payment, unused_through=outcome.receipt.height - 1)) == outcome
        assert count_submissions(*proxies) == 0
        transaction = client.sign_transaction(key, payment.sender, payment.action, reference=payment.reference)
        assert transaction.list_heights()[-1] <= client.verified_height
        assert client.submit_transaction(transaction) == outcome
    submission_count = count_submissions(*proxies)
    with create_client(devnet, *proxies, timeout_s=2) as client:
        assert isinstance(client.send_payment(key, replace(payment, reference=uuid4())), OutcomeUnknown)
    assert count_submissions(*proxies) == submission_count


def test_nothing_is_signed_without_every_denial_or_the_statement(
    devnet: Devnet, old_payment: OldPayment, create_proxy: ProxyFactory
) -> None:
    key, payment, _ = old_payment
    byzantine = create_proxy(devnet.urls[0], denies_results=True, failing_path="statement")
    unreachable = create_proxy(devnet.urls[1], failing_path="")
    with create_client(devnet, byzantine, unreachable, timeout_s=2) as client:
        for outcome in (
            client.send_payment(key, payment),
            client.cancel_payment(key, payment.sender, payment.reference),
        ):
            assert isinstance(outcome, OutcomeUnknown)
            assert unreachable.server.url in outcome.reason and "created_at" in outcome.reason
        with pytest.raises(UnavailableError, match="created_at"):
            client.sign_transaction(key, payment.sender, payment.action, reference=payment.reference)
        with pytest.raises(UnavailableError, match="created_at"):
            client.find_payment(payment.sender, payment.reference)
    assert count_submissions(byzantine, unreachable) == 0


def test_entry_nodes_first_result_does_not_block_the_rest_of_a_bulk(
    devnet: Devnet, old_payment: OldPayment, create_proxy: ProxyFactory
) -> None:
    (key, payment, outcome), proxy = old_payment, create_proxy(devnet.urls[0])
    with create_client(devnet, proxy) as client:
        misdated = replace(payment, unused_through=client.get_latest_header().height)
        outcomes = client.send_payments(key, [replace(misdated, reference=uuid4()), misdated])
    assert isinstance(outcomes[0], Settled) and outcomes[1] == outcome
    queries = [request.query for request in proxy.server.requests if request.path == "transactions/batch"]
    assert queries and not any("allow_incomplete_history" in query for query in queries)


def test_lookup_waits_out_a_rate_limit(devnet: Devnet, old_payment: OldPayment, create_proxy: ProxyFactory) -> None:
    _, payment, outcome = old_payment
    proxies = [create_proxy(url, denies_results=True, failing_path="statement") for url in devnet.urls[:2]]
    proxies.append(create_proxy(devnet.urls[2], rate_limited_until=time.monotonic() + 4))
    with create_client(devnet, *proxies) as client:
        assert client.find_payment(payment.sender, payment.reference) == outcome.receipt


def test_release_counts_although_its_node_refuses_the_proof(devnet: Devnet, create_proxy: ProxyFactory) -> None:
    (account, key), reference = devnet.open_funded_account(10), uuid4()
    with devnet.create_client() as client:
        hold = client.send_payment(key, Payment(account, reference, Hold(1, 5)))
        assert isinstance(hold, Settled)
        assert isinstance(client.send_payment(key, Payment(account, uuid4(), Void(reference))), Settled)
    proxies = create_proxy(devnet.urls[0], denies_results=True), create_proxy(devnet.urls[1], failing_path="receipts")
    with create_client(devnet, *proxies) as client:
        assert client.get_payment_view(hold.receipt).state == "voided"


def test_group_is_not_signed_after_another_senders_cancel(devnet: Devnet, create_proxy: ProxyFactory) -> None:
    keys = dict(devnet.open_funded_account(10) for _ in range(2))
    first, second = keys
    group = Group(uuid4(), [Leg(first, second, 1), Leg(second, first, 2)])
    proxies = create_proxy(devnet.urls[0], denies_results=True), create_proxy(devnet.urls[1], failing_path="")
    with devnet.create_client() as client:
        cancelled = client.cancel_payment(keys[second], second, group.reference)
        assert isinstance(cancelled, Cancelled)
        wait_for_blocks(client, WINDOW_BLOCKS)
    with create_client(devnet, *proxies) as client:
        assert client.send_group(keys, group) == [cancelled] * 2
        orders = [
            item._replace(unused_through=client.verified_height, lifetime=WINDOW_BLOCKS) for item in group.list_orders()
        ]
        bodies = build_group_bodies(orders, {sender: key.public_key for sender, key in keys.items()})
        with pytest.raises(ValueError, match=f"sender {second} has already used"):
            client.sign_group(keys[first], group, [Transaction(client.chain_id, body + bytes(64)) for body in bodies])
        assert count_submissions(*proxies) == 0
    with devnet.create_client() as client:
        group = replace(group, reference=uuid4())
        legs = client.prepare_group(group)
        for key in keys.values():
            legs = client.sign_group(key, group, legs)
        assert all(leg.has_valid_signature() for leg in legs)


def test_reference_of_rule_version_1_is_not_paid_again(tmp_path: Path, create_proxy: ProxyFactory) -> None:
    with run_devnet(tmp_path / "net", "--block-interval-ms=100", "--rule-version=1") as devnet:
        account, key, proxy = 2, GenesisAccountKey(2), create_proxy(devnet.urls[0])
        with create_client(devnet, proxy) as client:
            height, reference, created_at = client.get_latest_header().height, uuid4().bytes, datetime.now(UTC)
            outcome = client.submit_transaction(sign_version_1(client.chain_id, key, account, height + 600, reference))
            assert isinstance(outcome, Settled)
            with pytest.raises(ValueError, match="qledger upgrade"):
                client.sign_transaction(key, account, Transfer(1, 1))
            run_command(devnet, "upgrade", "--rule-version=2")
            wait_for_blocks(client, 2)
            payment = Payment(account, reference, Transfer(1, 1))
            proxy.server.requests.clear()
            assert client.send_payment(key, replace(payment, unused_through=height)) == outcome
            assert client.send_payment(key, replace(payment, created_at=created_at)) == outcome
            assert count_submissions(proxy) == 0
            transaction = client.sign_transaction(key, account, payment.action, reference=reference)
            assert transaction.list_heights()[-1] <= client.verified_height
            assert client.submit_transaction(transaction) == outcome
            assert client.get_account(account).balance == outcome.receipt.sender_balance


def test_lower_block_interval_keeps_orders_and_groups_valid(tmp_path: Path) -> None:
    options = "--block-interval-ms=250", "--max-lifetime-ms=4000"
    with run_devnet(tmp_path / "net", *options) as devnet, Client(devnet.genesis, devnet.urls, timeout_s=10) as client:
        account, key = devnet.open_funded_account(100)
        height = client.get_latest_header().height
        wait_for_blocks(client, 16)
        run_command(devnet, "membership", "propose", "parameters", "--block-interval-ms=50")
        outcome = client.send_payment(key, Payment(account, uuid4(), Transfer(1, 1), unused_through=height))
        assert isinstance(outcome, Settled)
        [leg] = client.prepare_group(Group(uuid4(), [Leg(account, 1, 1)], unused_through=height))
        assert leg.list_heights().start > outcome.receipt.height and len(leg.list_heights()) >= 4000 // 50 * 5 // 8
        assert client._components.nodes.block_interval_s == 0.05


def test_prepared_group_keeps_its_time_to_settle_after_the_block_interval_is_lowered(tmp_path: Path) -> None:
    options = "--block-interval-ms=1000", "--max-lifetime-ms=64000"
    with run_devnet(tmp_path / "net", *options) as devnet, devnet.create_client() as client:
        keys = {sender: GenesisAccountKey(sender) for sender in (2, 3)}
        group = Group(uuid4(), [Leg(2, 3, 5), Leg(3, 1, 7)])
        legs = client.prepare_group(group)
        for key in keys.values():
            legs = client.sign_group(key, group, legs)
        run_command(devnet, "membership", "propose", "parameters", "--block-interval-ms=100")
        wait_until(lambda: client.get_latest_header().height > legs[0].list_heights()[-1], 120)
        # Another party may have the signatures that these copies lack.
        outcomes = client.submit_transactions([Transaction(client.chain_id, leg.data) for leg in legs])
        assert [type(outcome) for outcome in outcomes] == [OutcomeUnknown] * 2
        legs = [Transaction(client.chain_id, leg.data, leg.extension_signatures) for leg in legs]
        outcomes = client.submit_transactions(legs)
        assert [type(outcome) for outcome in outcomes] == [Settled] * 2
        assert client.submit_transactions(legs) == outcomes
        assert client.get_account(1).entry_count == 1


@pytest.mark.parametrize(
    ("created_at", "message"),
    [
        (datetime.now(UTC) + timedelta(days=1), "ahead of this machine's clock"),
        (datetime(2020, 1, 1), "time zone"),
        ("2020-01-01T00:00:00", "time zone"),
        ("yesterday", "RFC 3339"),
        (1_600_000_000, "RFC 3339"),
    ],
    ids=["future", "naive", "naive text", "text", "integer"],
)
def test_ambiguous_creation_time_is_refused(created_at: Any, message: str) -> None:
    with pytest.raises(ValueError, match=message):
        Payment(0, uuid4(), Transfer(1, 1), created_at=created_at).encode_order()


def test_offline_signing_of_a_reference_needs_a_height() -> None:
    key = SecretKey.generate_key()
    with pytest.raises(ValueError, match="unused_through"):
        sign_transaction(bytes(32), key, 0, Transfer(1, 1), 600, reference=uuid4())
    transaction = sign_transaction(bytes(32), key, 0, Transfer(1, 1), 600, reference=uuid4(), unused_through=7)
    assert transaction.is_unique() and transaction.list_heights() == range(8, 601)
