"""The view of a payment: the specification's vectors, and real node processes."""

import json
import time
from collections.abc import Iterator
from dataclasses import asdict
from datetime import UTC, datetime, timedelta
from typing import Any
from uuid import uuid4

import pytest

from devnet_process import REPOSITORY, run_command, run_devnet, wait_until
from qledger import (
    Action,
    Client,
    Defund,
    Freeze,
    Fund,
    Group,
    Hold,
    JoinMember,
    Leg,
    Mismatch,
    Post,
    Receipt,
    Rejected,
    SecretKey,
    Settled,
    Transfer,
    Void,
    generate_reference,
)
from qledger.devnet import Devnet
from qledger.views import add_duplicate, build_view

CASES = json.loads((REPOSITORY / "spec/payment-view-vectors.json").read_bytes())["cases"]
JSON_NAMES = {"sender": "from", "recipient": "to"}


def decode_receipt(located: Any) -> Receipt:
    return Receipt.decode_record(located["height"], located["index"], 0, bytes.fromhex(located["record"]))


def convert_to_json(value: Any, name: str = "") -> Any:
    if isinstance(value, dict):
        return {JSON_NAMES.get(key, key): convert_to_json(item, key) for key, item in value.items()}
    if name == "legs":
        return [convert_to_json(leg._asdict()) for leg in value]
    if name in ("amount", "paid", "held", "returned") and value is not None:
        return str(value)
    return value.hex() if isinstance(value, bytes) else value


@pytest.mark.parametrize("case", CASES, ids=[case["name"] for case in CASES])
def test_view_matches_the_vector(case: Any) -> None:
    related = None if case["related"] is None else list(map(decode_receipt, case["related"]))
    view = build_view(decode_receipt(case["result"]), related)
    if "duplicate" in case:
        view = add_duplicate(view, decode_receipt(case["duplicate"]), case["is_retry"])
    assert convert_to_json(asdict(view)) == {"asset": 0} | case["view"]


@pytest.fixture(scope="module")
def devnet(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with run_devnet(tmp_path_factory.mktemp("sdk") / "net", "--block-interval-ms=100") as devnet:
        yield devnet


@pytest.fixture
def client(devnet: Devnet) -> Iterator[Client]:
    with devnet.create_client() as client:
        yield client


def settle_action(client: Client, key: SecretKey, sender: int, action: Action) -> Receipt:
    outcome = client.submit_transaction(client.sign_transaction(key, sender, action))
    assert isinstance(outcome, Settled)
    return outcome.receipt


def test_repeated_post_or_void_returns_the_first_receipt(devnet: Devnet, client: Client) -> None:
    account, key = devnet.open_funded_account(1000)
    first, second = (settle_action(client, key, account, Hold(1, 300)).reference for _ in range(2))
    for action in (Post(first, 250), Void(second)):
        assert settle_action(client, key, account, action) == settle_action(client, key, account, action)
    assert len(client.sign_transactions(key, account, [Post(first, 250), Post(first, 250), Transfer(1, 1)])) == 3
    for action in (Post(first, 249), Void(first), Post(second, 250)):
        assert isinstance(client.submit_transaction(client.sign_transaction(key, account, action)), Rejected)


def test_view_of_a_hold_follows_its_release(devnet: Devnet, client: Client) -> None:
    def get_amounts(receipt: Receipt) -> tuple[object, ...]:
        view = client.get_payment_view(receipt)
        return view.state, view.paid, view.held, view.returned

    account, key = devnet.open_funded_account(1000)
    posted, voided = (settle_action(client, key, account, Hold(1, 300)) for _ in range(2))
    assert get_amounts(posted) == ("held", 0, 300, 0) and client.get_account(account).held == 600
    expired = settle_action(client, key, account, Hold(1, 300, int(1000 * time.time()) + 4000))
    post = settle_action(client, key, account, Post(posted.reference, 250))
    void = settle_action(client, key, account, Void(voided.reference))
    assert get_amounts(posted) == get_amounts(post) == ("posted", 250, 0, 50)
    assert get_amounts(voided) == get_amounts(void) == ("voided", 0, 0, 300)
    wait_until(lambda: get_amounts(expired) == ("expired", 0, 0, 300))


def test_views_of_a_group_and_of_a_second_signing(devnet: Devnet, client: Client) -> None:
    keys = dict(devnet.open_funded_account(100) for _ in range(2))
    first, second = keys
    outcome = client.send_group(
        keys, Group(generate_reference(), [Leg(first, 1, 1), Leg(second, 1, 2), Leg(second, 2, 4)])
    )[1]
    assert isinstance(outcome, Settled)
    view = client.get_payment_view(outcome.receipt)
    assert (view.paid, view.payee, [leg.amount for leg in view.legs]) == (6, None, [2, 4])
    reference, created_at = uuid4(), datetime.now(UTC)
    original, duplicate = (
        client.sign_transaction(keys[first], first, Transfer(1, 5), reference=reference, created_at=created_at + offset)
        for offset in (timedelta(), timedelta(seconds=1))
    )
    outcomes = client.submit_transactions([original, duplicate])
    assert {type(outcome) for outcome in outcomes} == {Settled, Mismatch}
    if isinstance(outcomes[0], Mismatch):
        original, duplicate = duplicate, original
    view = client.get_transaction_view(duplicate.id)
    assert (view.state, view.paid, view.id) == ("settled", 5, original.id)
    assert view.duplicate and (view.duplicate.id, view.duplicate.is_retry) == (duplicate.id, False)


@pytest.fixture(scope="module")
def member_account(devnet: Devnet) -> tuple[int, SecretKey]:
    """The account that acts for member 1, and its key."""
    account, key = devnet.open_funded_account(1)
    run_command(devnet, "membership", "propose", "member", "bank", f"--account={account}")
    return account, key


@pytest.mark.bug(820)
@pytest.mark.usefixtures("member_account")
def test_entry_amount_is_the_change_of_the_balance(devnet: Devnet, client: Client) -> None:
    (issuer, key), (customer, customer_key) = devnet.open_funded_account(1), devnet.open_funded_account(1)
    run_command(devnet, "membership", "propose", "issuer", str(issuer))
    settle_action(client, customer_key, customer, JoinMember(1))
    for action in (Fund(customer, 900), Defund(customer, 100)):
        settle_action(client, key, issuer, action)
    for account, expected in (issuer, [0, 0]), (customer, [900, 100]):
        assert [entry.amount for entry in client.iterate_statement(account)][-2:] == expected


@pytest.mark.bug(115)
def test_freeze_of_one_direction_keeps_the_other(
    devnet: Devnet, client: Client, member_account: tuple[int, SecretKey]
) -> None:
    (bank, key), (customer, customer_key) = member_account, devnet.open_funded_account(1)
    settle_action(client, customer_key, customer, JoinMember(1))
    settle_action(client, key, bank, Freeze(customer, credits=False))
    settle_action(client, key, bank, Freeze(customer, debits=None))
    account = client.get_account(customer)
    assert account.are_debits_frozen and account.are_credits_frozen
