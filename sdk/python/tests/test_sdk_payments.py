"""Payments by reference, the members' functions and groups, against real node processes."""

import json
import subprocess
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from uuid import UUID, uuid4

import pytest
from mock_network import sign_version_1

from devnet_keys import GenesisAccountKey
from devnet_process import find_program, run_command, run_devnet, wait_until
from qledger import (
    Action,
    ApiError,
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
)
from qledger.devnet import Devnet
from qledger.lookup import PaymentList, PaymentStatus
from qledger.transactions import sign_bulk
from qledger.transport import Node


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("sdk") / "net", "--block-interval-ms=200", "--rule-version=2") as devnet:
        yield devnet


@pytest.fixture
def client(devnet: Devnet) -> Iterator[Client]:
    with devnet.create_client() as client:
        yield client


def send_twice(client: Client, key: SecretKey, sender: int, action: Action) -> Receipt:
    payment = Payment(sender, uuid4(), action)
    outcome = client.send_payment(key, payment)
    assert isinstance(outcome, Settled) and client.send_payment(key, payment) == outcome
    return outcome.receipt


def test_reference_that_is_signed_twice_settles_once(devnet: Devnet, client: Client) -> None:
    (account, key), reference = devnet.open_funded_account(100), uuid4()
    first = client.sign_transaction(key, account, Transfer(1, 5), reference=reference.bytes)
    wait_until(lambda: client.get_latest_header().height >= first.list_heights().start)
    second, changed = (
        client.sign_transaction(key, account, Transfer(1, amount), reference=reference.bytes) for amount in (5, 6)
    )
    outcome = client.submit_transaction(first)
    assert isinstance(outcome, Settled) and second.id != first.id
    assert client.submit_transaction(second) == client.wait_for_outcome(second.id) == outcome
    assert client.submit_transaction(changed) == Mismatch(outcome.receipt)
    assert (
        client.submit_transaction(client.sign_transaction(key, account, Transfer(1, 5), reference=reference)) == outcome
    )
    assert client.find_payment(account, str(reference)) == outcome.receipt
    assert client.cancel_payment(key, account, reference) == outcome
    assert client.get_account(account).balance == 95


def test_cancel_decides_a_payment_that_never_arrived(devnet: Devnet, client: Client) -> None:
    (account, key), reference = devnet.open_funded_account(100), uuid4()
    transaction = client.sign_transaction(key, account, Transfer(1, 5), reference=reference)
    assert client.find_payment(account, reference) is None
    outcome = client.cancel_payment(key, account, reference)
    assert isinstance(outcome, Cancelled)
    assert client.submit_transaction(transaction) == client.cancel_transaction(key, transaction) == outcome
    late = client.send_payment(key, Payment(account, uuid4(), Transfer(1, 5), deadline_ms=1))
    assert isinstance(late, Rejected) and late.receipt.reason == "deadline_passed"
    assert client.get_account(account).balance == 100


def test_bug_1062_id_of_a_cancel_has_the_outcome_cancelled(devnet: Devnet, client: Client) -> None:
    account, key = devnet.open_funded_account(100)
    outcome = client.cancel_payment(key, account, uuid4())
    assert isinstance(outcome, Cancelled) and client.wait_for_outcome(outcome.receipt.id) == outcome


def test_bug_1062_signed_cancel_has_the_outcome_cancelled(devnet: Devnet, client: Client) -> None:
    account, key = devnet.open_funded_account(100)
    cancel = client.sign_transaction(key, account, Cancel(), reference=uuid4())
    outcome = client.submit_transaction(cancel)
    assert isinstance(outcome, Cancelled) and client.submit_transactions([cancel]) == [outcome]


def test_bulks_are_paid_once(devnet: Devnet, client: Client) -> None:
    account, key = devnet.open_funded_account(10_000)
    payments = [Payment(account, UUID(int=max(1, index)), Transfer(2, 1)) for index in range(5001)]
    outcomes = client.send_payments(key, payments)
    assert all(isinstance(outcome, Settled) for outcome in outcomes)
    assert client.send_payments({account: key}, payments) == outcomes
    assert client.send_payments(key, [replace(payment, unused_through=0) for payment in payments]) == outcomes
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
    group = Group(uuid4(), [Leg(first, second, 10), Leg(second, first, 15), Leg(first, 1, 1)])
    legs = client.prepare_group(group)
    unused_through = legs[0].list_heights().start - 1
    for known_height in (None, unused_through - 1):
        with pytest.raises(ValueError, match="unused_through"):
            replace(group, unused_through=known_height).sign_legs(client.chain_id, keys[first], legs)
    group = replace(group, unused_through=unused_through)
    altered = [legs[0], Transaction(client.chain_id, legs[1].data[:8] + b"\1" + legs[1].data[9:]), legs[2]]
    with pytest.raises(ValueError, match="is not Leg"):
        group.sign_legs(client.chain_id, keys[first], altered)
    for sender, key in keys.items():
        legs = group.sign_legs(client.chain_id, key, legs)
        key.write_file(tmp_path / f"{sender}.key")
    outcomes = client.submit_transactions(legs)
    assert client.send_group(keys, group) == outcomes

    (tmp_path / "legs.csv").write_text("from,to,amount\n" + "".join("{},{},{}\n".format(*leg) for leg in group.legs))
    options = [f"--reference={group.reference!s}", "--total=26", *(f"--key={tmp_path}/{sender}.key" for sender in keys)]
    command = [str(find_program("qledger")), "group", "send", "legs.csv", "--json", f"--devnet={devnet.directory}"]
    receipts = json.loads(subprocess.check_output([*command, *options], cwd=tmp_path))
    assert [item["id"] for item in receipts] == [
        item.receipt.id.hex() for item in outcomes if isinstance(item, Settled)
    ]

    failed = client.send_group(keys, Group(uuid4(), [Leg(first, 1, 1), Leg(first, 1, 1), Leg(second, 1, 6)]))
    reasons = [outcome.receipt.reason for outcome in failed if isinstance(outcome, Rejected)]
    assert reasons == ["group_failed", "group_failed", "insufficient_funds"]
    assert client.get_account(first).balance == 14


def test_one_node_with_the_history_suffices(devnet: Devnet, client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    account, key = devnet.open_funded_account(10)
    receipt, post_json = send_twice(client, key, account, Transfer(1, 5)), Node.post_json

    def hide_history(node: Node, path: str, body: bytes, schema: type[PaymentList]) -> PaymentList:
        answer = post_json(node, path, body, schema)
        pruned = PaymentList(
            [
                PaymentStatus(status.sender, status.reference, status.height, receipt.height + 1, None)
                for status in answer.payments
            ]
        )
        return answer if node.url == devnet.urls[-1] else pruned

    monkeypatch.setattr(Node, "post_json", hide_history)
    payment = Payment(account, receipt.reference, Transfer(1, 5))
    assert client.send_payment(key, payment) == Settled(receipt)
    with Client(devnet.genesis, devnet.urls[:-1]) as pruned_client:
        outcome = pruned_client.send_payment(key, payment)
    assert isinstance(outcome, OutcomeUnknown) and "archive node" in outcome.reason


def test_expired_copy_of_a_settled_payment_is_unknown_if_the_lookup_fails(
    devnet: Devnet, client: Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    account, key = devnet.open_funded_account(10)
    receipt = send_twice(client, key, account, Transfer(1, 5))
    order = Payment(account, receipt.reference, Transfer(1, 5), unused_through=0).encode_order()
    [expired] = sign_bulk(client.chain_id, key, [order._replace(lifetime=1).encode_body(key.public_key)])
    assert client.submit_transaction(expired) == Settled(receipt)

    def refuse_lookup(*_: object) -> PaymentList:
        raise ApiError(410, "history_unavailable", "pruned")

    monkeypatch.setattr(Node, "post_json", refuse_lookup)
    assert isinstance(client.submit_transaction(expired), OutcomeUnknown)


def test_cancel_finds_a_settled_body_of_version_1(tmp_path: Path) -> None:
    with (
        run_devnet(tmp_path / "net", "--block-interval-ms=100", "--rule-version=1") as devnet,
        Client(devnet.genesis, devnet.urls, timeout_s=60) as client,
    ):
        account, key, reference = 2, GenesisAccountKey(2), uuid4().bytes
        height = client.get_latest_header().height
        outcome = client.submit_transaction(sign_version_1(client.chain_id, key, account, height + 600, reference))
        assert isinstance(outcome, Settled)
        upgrade = [str(find_program("qledger")), "upgrade", f"--devnet={devnet.directory}"]
        # It is refused until every executor has imported the state.
        wait_until(lambda: subprocess.run(upgrade).returncode == 0)
        upgrade_height = client.get_latest_header().height
        wait_until(lambda: client.get_latest_header().height > upgrade_height + 1)
        for unused_through in (height, None):
            assert client.cancel_payment(key, account, reference, unused_through=unused_through) == outcome
