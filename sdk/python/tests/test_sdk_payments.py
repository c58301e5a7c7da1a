"""Payments by reference, the members' functions and groups, against real node processes."""

import json
import subprocess
from collections.abc import Iterator
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from pathlib import Path
from uuid import UUID

import pytest

from devnet_process import find_program, run_command, run_devnet
from qledger import (
    Action,
    Cancel,
    Cancelled,
    Client,
    Defund,
    Freeze,
    Fund,
    Group,
    Hold,
    JoinMember,
    Leg,
    Mismatch,
    OpenMemberAccount,
    OutcomeUnknown,
    Payment,
    Post,
    Receipt,
    Rejected,
    ReplaceKey,
    SecretKey,
    Settled,
    Transaction,
    Transfer,
    Void,
    generate_reference,
)
from qledger.devnet import Devnet


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("sdk") / "net", "--block-interval-ms=200") as devnet:
        yield devnet


@pytest.fixture
def client(devnet: Devnet) -> Iterator[Client]:
    with devnet.create_client() as client:
        yield client


def send_twice(client: Client, key: SecretKey, sender: int, action: Action) -> Receipt:
    payment = Payment(sender, generate_reference(), action)
    outcome = client.send_payment(key, payment)
    assert isinstance(outcome, Settled) and client.send_payment(key, payment) == outcome
    return outcome.receipt


def test_reference_that_is_signed_twice_settles_once(devnet: Devnet, client: Client) -> None:
    (account, key), reference = devnet.open_funded_account(100), generate_reference()
    first, second, changed = (
        client.sign_transaction(key, account, Transfer(1, amount), reference=reference.bytes, deadline_ms=deadline_ms)
        for amount, deadline_ms in [(5, 0), (5, 1 << 60), (6, 0)]
    )
    outcome = client.submit_transaction(first)
    assert isinstance(outcome, Settled) and second.id != first.id
    assert client.submit_transaction(second) == client.wait_for_outcome(first.id) == outcome
    assert client.submit_transaction(changed) == Mismatch(outcome.receipt)
    assert (
        client.submit_transaction(client.sign_transaction(key, account, Transfer(1, 5), reference=reference)) == outcome
    )
    payment = Payment(account, reference, Transfer(1, 5))
    assert client.find_outcome(payment) == outcome
    for offset in (timedelta(seconds=2), timedelta(days=-1)):
        misdated = replace(payment, created_at=datetime.now(UTC) + offset)
        assert client.send_payment(key, misdated) == client.find_outcome(misdated) == Mismatch(outcome.receipt)
    assert client.find_payment(account, str(reference)) == outcome.receipt
    assert client.cancel_payment(key, account, reference) == outcome
    assert client.get_account(account).balance == 95


def test_cancel_decides_a_payment_that_never_arrived(devnet: Devnet, client: Client) -> None:
    (account, key), reference = devnet.open_funded_account(100), generate_reference()
    transaction = client.sign_transaction(key, account, Transfer(1, 5), reference=reference)
    assert client.find_payment(account, reference) is None
    assert client.find_outcome(Payment(account, reference, Transfer(1, 5))) is None
    outcome = client.cancel_payment(key, account, reference)
    assert isinstance(outcome, Cancelled)
    assert client.submit_transaction(transaction) == client.cancel_transaction(key, transaction) == outcome
    late = client.send_payment(key, Payment(account, generate_reference(), Transfer(1, 5), deadline_ms=1))
    assert isinstance(late, Rejected) and late.receipt.reason == "deadline_passed"
    assert client.get_account(account).balance == 100


@pytest.mark.bug(1062)
def test_id_of_a_cancel_has_the_outcome_cancelled(devnet: Devnet, client: Client) -> None:
    account, key = devnet.open_funded_account(100)
    outcome = client.cancel_payment(key, account, generate_reference())
    assert isinstance(outcome, Cancelled) and client.wait_for_outcome(outcome.receipt.id) == outcome


@pytest.mark.bug(1062)
def test_signed_cancel_has_the_outcome_cancelled(devnet: Devnet, client: Client) -> None:
    account, key = devnet.open_funded_account(100)
    cancel = client.sign_transaction(key, account, Cancel(), reference=generate_reference())
    outcome = client.submit_transaction(cancel)
    assert isinstance(outcome, Cancelled) and client.submit_transactions([cancel]) == [outcome]


def test_bulks_are_paid_once(devnet: Devnet, client: Client) -> None:
    account, key = devnet.open_funded_account(10_000)
    created_at = datetime.now(UTC)
    payments = [
        Payment(account, UUID(int=max(1, index)), Transfer(2, 1), created_at=created_at) for index in range(5001)
    ]
    outcomes = client.send_payments(key, payments)
    assert all(isinstance(outcome, Settled) for outcome in outcomes)
    assert client.send_payments({account: key}, payments) == outcomes
    assert client.find_outcomes(payments) == outcomes
    assert client.get_account(account).balance == 5000


def test_member_functions_and_holds(devnet: Devnet, client: Client) -> None:
    (bank, bank_key), (customer, customer_key) = devnet.open_funded_account(1), devnet.open_funded_account(1)
    run_command(devnet, "membership", "propose", "member", "bank", f"--account={bank}", "--account-quota=1")
    issuer, issuer_key = devnet.open_funded_account(1)
    run_command(devnet, "membership", "propose", "issuer", str(issuer))
    lost_key, key = SecretKey.generate_key(), SecretKey.generate_key()
    account = send_twice(client, bank_key, bank, OpenMemberAccount(1, lost_key.public_key)).recipient
    assert account is not None
    send_twice(client, customer_key, customer, JoinMember(1))
    send_twice(client, issuer_key, issuer, Fund(account, 70))
    send_twice(client, issuer_key, issuer, Defund(account, 20))
    for action in (ReplaceKey(account, key.public_key), Freeze(customer, credits=False)):
        send_twice(client, bank_key, bank, action)
    first, second = (send_twice(client, key, account, Hold(customer, 20, 1 << 60)).reference for _ in range(2))
    post = send_twice(client, key, account, Post(first, 5))
    assert client.send_payment(key, Payment(account, post.reference, Post(second, 5))) == Mismatch(post)
    assert send_twice(client, key, account, Void(second)).sender_balance == 45
    state = client.get_account(customer)
    assert (state.balance, state.member, state.are_debits_frozen, state.are_credits_frozen) == (6, 1, True, False)


def test_group_of_two_signers_settles_once(devnet: Devnet, client: Client, tmp_path: Path) -> None:
    keys = dict(devnet.open_funded_account(10) for _ in range(2))
    first, second = keys
    group = Group(generate_reference(), [Leg(first, second, 10), Leg(second, first, 15), Leg(first, 1, 1)])
    legs = client.prepare_group(group)
    later = client.prepare_group(replace(group, created_at=datetime.now(UTC) + timedelta(hours=1)))
    with pytest.raises(ValueError, match="created_ms"):
        group.sign_legs(client.chain_id, keys[first], later)
    altered = [legs[0], Transaction(client.chain_id, legs[1].data[:8] + b"\1" + legs[1].data[9:]), legs[2]]
    with pytest.raises(ValueError, match="is not Leg"):
        group.sign_legs(client.chain_id, keys[first], altered)
    for sender, key in keys.items():
        legs = group.sign_legs(client.chain_id, key, legs)
        key.write_file(tmp_path / f"{sender}.key")
    outcomes = client.submit_transactions(legs)
    assert client.send_group(keys, group) == outcomes
    assert {type(item) for item in client.send_group(keys, replace(group, legs=[*group.legs, Leg(first, 1, 1)]))} == {
        Mismatch
    }

    (tmp_path / "legs.csv").write_text("from,to,amount\n" + "".join("{},{},{}\n".format(*leg) for leg in group.legs))
    options = [f"--reference={group.reference!s}", "--total=26", *(f"--key={tmp_path}/{sender}.key" for sender in keys)]
    command = [str(find_program("qledger")), "group", "send", "legs.csv", "--json", f"--devnet={devnet.directory}"]
    receipts = json.loads(subprocess.check_output([*command, *options], cwd=tmp_path))
    assert [item["id"] for item in receipts] == [
        item.receipt.id.hex() for item in outcomes if isinstance(item, Settled)
    ]

    failed = client.send_group(
        keys, Group(generate_reference(), [Leg(first, 1, 1), Leg(first, 1, 1), Leg(second, 1, 6)])
    )
    reasons = [outcome.receipt.reason for outcome in failed if isinstance(outcome, Rejected)]
    assert reasons == ["group_failed", "group_failed", "insufficient_funds"]
    assert client.get_account(first).balance == 14


def test_refused_row_does_not_block_its_bulk(devnet: Devnet, client: Client) -> None:
    account, key = devnet.open_funded_account(10)
    payments = [client.create_payment(sender, Transfer(1, 1)) for sender in (account, 2)]
    settled, refused = client.send_payments(key, payments)
    assert isinstance(settled, Settled) and isinstance(refused, OutcomeUnknown) and "wrong_key" in refused.reason


def test_order_from_the_future_is_signed_but_not_sent_at_once(devnet: Devnet, client: Client) -> None:
    (account, key), reference = (
        devnet.open_funded_account(10),
        generate_reference(datetime.now(UTC) + timedelta(hours=1)),
    )
    with pytest.raises(ValueError, match="ahead of this machine's clock"):
        client.send_payment(key, Payment(account, reference, Transfer(1, 1)))
    with pytest.raises(ValueError, match="ahead of this machine's clock"):
        client.send_group(key, Group(reference, [Leg(account, 1, 1)]))
    with Client(devnet.genesis, devnet.urls, timeout_s=3) as client:
        outcome = client.submit_transaction(client.sign_transaction(key, account, Transfer(1, 1), reference=reference))
    assert isinstance(outcome, OutcomeUnknown) and "too_early" in outcome.reason
