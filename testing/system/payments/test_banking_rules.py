"""Assets, credit, net groups, messages, returns, the perimeter and suspension (V52 to V63), through both clients."""

import csv
import io
import json
import os
import uuid
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from datetime import datetime
from typing import Any

import pytest

from cluster import Cluster
from cluster_clients import Sender, create_client, create_genesis_sender, format_current_time, upgrade_rules
from cluster_operations import build_archive_settings
from devnet_keys import GenesisAccountKey
from polling import wait_for_value
from proxies import start_http_proxy
from qledger import (
    Action,
    Asset,
    Cancelled,
    Client,
    Credit,
    Defund,
    Freeze,
    Fund,
    Group,
    Hold,
    JoinMember,
    Leg,
    Mismatch,
    OpenAccount,
    OpenMemberAccount,
    Post,
    QledgerError,
    Receipt,
    Rejected,
    SecretKey,
    SetCredit,
    Settled,
    Transfer,
    build_return,
    compute_leg_reference,
    compute_message_hash,
    generate_reference,
)

FUNDED_COUNT = 100
EUR_ISSUER, USD_ISSUER, GBP_ISSUER = range(FUNDED_COUNT, FUNDED_COUNT + 3)
USD, GBP = 1, 2
PUBLIC_KEY = GenesisAccountKey(0).public_key


@dataclass
class Network:
    cluster: Cluster
    client: Client

    def get_sender(self, account: int | Sender) -> Sender:
        return create_genesis_sender(self.cluster, account) if isinstance(account, int) else account

    def execute_action(self, account: int | Sender, action: Action, expected_reason: str | None = None) -> Receipt:
        sender = self.get_sender(account)
        outcome = self.client.send_payment(sender.key, sender.create_payment(action))
        assert isinstance(outcome, Settled | Rejected) and outcome.receipt.reason == expected_reason, outcome
        return outcome.receipt

    def open_account(self, member: int, asset: int) -> Sender:
        key_path = self.cluster.directory / f"{uuid.uuid4()}.key"
        self.cluster.run_command("key generate", key_path)
        key = SecretKey.read_file(key_path)
        receipt = self.execute_action(member - 1, OpenMemberAccount(member, key.public_key, asset))
        assert receipt.recipient is not None and receipt.asset == asset
        return Sender(self.client.chain_id, receipt.recipient, key, key_path)

    def execute_group(self, legs: Sequence[tuple[int | Sender, int, int]], **options: Any) -> list[Receipt]:
        senders = [self.get_sender(sender) for sender, _, _ in legs]
        rows = [Leg(sender.id, *leg[1:]) for sender, leg in zip(senders, legs, strict=True)]
        group = Group(generate_reference(), rows, **options)
        outcomes = self.client.send_group({sender.id: sender.key for sender in senders}, group)
        receipts = [outcome.receipt for outcome in outcomes if isinstance(outcome, Settled | Rejected)]
        assert len(receipts) == len(legs), outcomes
        return receipts

    def get_supply(self, asset: int, height: int | None = None) -> int:
        height = height or self.client.get_latest_header().height
        output = self.cluster.run_command(f"cutoff supply --json --asset={asset} --at={height}")
        assert int(json.loads(output)["supply"]) == self.client.cutoff.get_supply(height, asset)
        return int(json.loads(output)["supply"])


@pytest.fixture(scope="module")
def network() -> Iterator[Network]:
    with Cluster("--members=2", "--assets=EUR=2,USD=2,GBP=2", account_count=FUNDED_COUNT, interval_ms=100) as cluster:
        cluster.configure_nodes(build_archive_settings(cluster.directory / "store", None), 0)
        cluster.start_network()
        yield Network(cluster, create_client(cluster))


def test_each_asset_has_its_issuer_and_supply_and_a_group_spans_two(network: Network) -> None:
    assert network.client.list_assets()[USD] == Asset("USD", 2, USD_ISSUER)
    first, second = network.open_account(1, USD), network.open_account(2, USD)
    supplies, height = [network.get_supply(asset) for asset in (0, USD)], network.client.get_latest_header().height
    network.execute_action(EUR_ISSUER, Fund(first.id, 500), "not_authorized")
    network.execute_action(USD_ISSUER, Fund(first.id, 500))
    network.execute_action(USD_ISSUER, Defund(first.id, 100))
    network.execute_action(first, Transfer(1, 1), "asset_mismatch")
    network.execute_action(0, OpenMemberAccount(1, PUBLIC_KEY, 3), "unknown_asset")
    assert [network.get_supply(asset) for asset in (0, USD, GBP)] == [supplies[0], supplies[1] + 400, 0]
    assert network.get_supply(USD, height) == supplies[1]

    balance = network.client.get_account(11).balance
    failed = network.execute_group([(11, 10, 370), (first, second.id, 401)])
    assert [receipt.reason for receipt in failed] == ["group_failed", "insufficient_funds"]
    settled = network.execute_group([(11, 10, 370), (first, second.id, 400)])
    assert [(receipt.reason, receipt.asset) for receipt in settled] == [(None, 0), (None, USD)]
    assert network.client.get_account(11).balance == balance - 370
    assert (account := network.client.get_account(second.id)).balance == 400 and account.asset == USD


def test_lowered_and_expired_limits_lock_the_credit_in_use(network: Network) -> None:
    client, bank, other = network.client, network.open_account(1, USD), network.open_account(2, USD)
    supply = network.get_supply(USD)
    network.execute_action(0, SetCredit(bank.id, 1000), "not_authorized")
    granted = network.execute_action(USD_ISSUER, SetCredit(bank.id, 1000))
    hold = network.execute_action(bank, Hold(other.id, 100))
    network.execute_action(bank, Transfer(other.id, 901), "insufficient_funds")
    network.execute_action(bank, Transfer(other.id, 800))
    lowered = network.execute_action(USD_ISSUER, SetCredit(bank.id, 200))
    assert (lowered.operation, lowered.amount) == ("repay_credit", 100)
    network.execute_action(bank, Post(hold.reference, 100))
    network.execute_action(other, Transfer(bank.id, 750))
    account = client.get_account(bank.id)
    assert (account.balance, account.credit, account.compute_spendable_amount(0)) == (750, Credit(900, 200, 0), 50)
    assert "includes 900 of credit, and 50 can be spent" in network.cluster.run_command(f"balance {bank.id}")
    network.execute_action(bank, Transfer(other.id, 51), "insufficient_funds")

    network.execute_action(USD_ISSUER, SetCredit(bank.id, 200, expires_ms=client.get_latest_header().time_ms))
    network.execute_action(bank, Transfer(other.id, 1), "insufficient_funds")
    network.execute_action(other, Transfer(bank.id, 150))
    network.execute_action(USD_ISSUER, SetCredit(bank.id, 0))
    assert ((account := client.get_account(bank.id)).balance, account.credit) == (0, None)
    assert (network.get_supply(USD, granted.height), network.get_supply(USD)) == (supply + 1000, supply)
    assert_statement_reconciles(network, bank.id)


def assert_statement_reconciles(network: Network, account: int) -> None:
    """`account` was opened with balance 0."""
    rows = list(csv.DictReader(io.StringIO(network.cluster.run_command(f"statement {account}"))))
    entries, balance = list(network.client.iterate_statement(account)), 0
    assert len(entries) == network.client.get_account(account).entry_count
    for row, entry in zip(rows, entries, strict=True):
        balance += entry.amount if entry.direction == "credit" else -entry.amount
        assert (int(row["entry"]), int(row["amount"]), int(row["balance"])) == (entry.entry, entry.amount, balance)
        assert entry.balance == balance


def test_net_group_offsets_and_every_read_of_its_entries_reconciles(network: Network) -> None:
    client, first, second = network.client, network.open_account(1, USD), network.open_account(1, USD)
    network.execute_action(USD_ISSUER, Fund(first.id, 30))
    legs = [(first, second.id, 1000), (second, first.id, 400), (first, second.id, 30), (second, first.id, 600)]
    assert network.execute_group(legs)[0].reason == "insufficient_funds"
    short = network.execute_group([*legs, (first, second.id, 1)], is_net=True)
    assert [receipt.reason for receipt in short] == ["group_failed"] * 4 + ["insufficient_funds"]
    receipts = network.execute_group(legs, is_net=True)
    assert {(receipt.reason, receipt.operation) for receipt in receipts} == {(None, "net_leg")}
    for account, expected_balance in ((first, 0), (second, 30)):
        assert_statement_reconciles(network, account.id)
        assert client.get_account(account.id).balance == expected_balance

    height = receipts[0].height
    opening = client.cutoff.get_member_snapshot(1, height - 1)
    assert opening.balances[first.id] == client.cutoff.get_balance(first.id, height - 1) == (30, 2)
    entries = [item for account, item in client.cutoff.iterate_member_entries(opening, height) if account == first.id]
    assert [(entry.entry, entry.balance) for entry in entries] == [(3, 430), (4, 1030), (5, 30), (6, 0)]
    for output in (
        network.cluster.run_command(f"cutoff statement 1 --json --after={height - 1} --at={height}"),
        network.cluster.wait_for_answer(0, f"/v1/members/1/statement?after_height={height - 1}&height={height}").body,
    ):
        rows = [row for row in map(json.loads, output.splitlines()) if row.get("account") == first.id]
        assert [(row["entry"], int(row["balance"])) for row in rows] == [(3, 430), (4, 1030), (5, 30), (6, 0)]
    assert f"\n{first.id},30,0,2\n" in network.cluster.run_command(f"cutoff balances 1 --at={height - 1}")
    assert "balance 30," in network.cluster.run_command(f"cutoff balance {first.id} --at={height - 1}")


def test_sender_signs_only_the_agreed_kind_of_group(network: Network) -> None:
    group = Group(generate_reference(), [Leg(20, 21, 5), Leg(21, 20, 5)], is_net=True)
    prepared, keys = network.client.prepare_group(group), {20: GenesisAccountKey(20), 21: GenesisAccountKey(21)}
    with pytest.raises(ValueError, match="is_net False"):
        network.client.sign_group(keys[20], replace(group, is_net=False), prepared)
    assert all(isinstance(outcome, Settled) for outcome in network.client.send_group(keys, group))
    assert all(isinstance(item, Mismatch) for item in network.client.send_group(keys, replace(group, is_net=False)))


def test_payment_proves_its_message_and_another_message_is_another_order(network: Network) -> None:
    cluster, client, sender, salt = network.cluster, network.client, network.open_account(1, 0), os.urandom(32)
    network.execute_action(30, Transfer(sender.id, 100))
    (cluster.directory / "message").write_bytes(b"invoice 1")
    (cluster.directory / "other").write_bytes(b"invoice 2")
    message_hash, other_hash = (compute_message_hash(salt, text) for text in (b"invoice 1", b"invoice 2"))
    payment = sender.create_payment(Transfer(31, 70, message_hash))
    assert isinstance(first := client.send_payment(sender.key, payment), Settled)
    assert client.find_outcome(payment) == client.find_outcome(replace(payment, action=Transfer(31, 70))) == first
    altered = replace(payment, action=Transfer(31, 70, other_hash))
    assert client.send_payment(sender.key, altered) == Mismatch(first.receipt)
    retry = f"transfer --from={sender.id} --to=31 --amount=70 --reference={first.receipt.reference.hex()}"
    for hash_bytes, expected_status in ((message_hash, 0), (other_hash, 5)):
        cluster.run_command(
            f"{retry} --message-hash={hash_bytes.hex()} --key", sender.key_path, expected_status=expected_status
        )

    hold, created_at = network.execute_action(sender, Hold(31, 5, 0, message_hash)), format_current_time()
    references = [compute_leg_reference(message_hash, int(datetime.fromisoformat(created_at).timestamp()) * 1000)]
    (leg,) = network.execute_group([(sender, 31, 5)], leg_references=references, created_at=created_at)
    assert [client.get_annotations(item).message_hash for item in (first.receipt, hold)] == [message_hash] * 2
    for receipt in (first.receipt, hold, leg):
        for name, expected_status in (("message", 0), ("other", 1)):
            command_line = f"message verify {receipt.id.hex()} {name} --salt={salt.hex()}"
            cluster.run_command(command_line, expected_status=expected_status)


def test_return_names_its_payment_and_a_false_link_is_detected(network: Network) -> None:
    cluster, client, payee = network.cluster, network.client, network.open_account(2, 0)
    payment, foreign = (network.execute_action(sender, Transfer(payee.id, 70)) for sender in (40, 42))
    command_line = f"return {payment.id.hex()} --key={payee.key_path}"
    with pytest.raises(ValueError, match="paid only 70"):
        build_return(payment, 71)
    assert "paid only 70" in cluster.try_command(f"{command_line} --amount=71").stderr
    returned = network.execute_action(payee, build_return(payment, 20))
    by_command = json.loads(cluster.run_command(f"{command_line} --amount=30 --json"))
    for receipt in (returned, client.get_receipt(by_command["height"], by_command["index"])):
        assert receipt.operation == "return" and client.get_returned_payment(receipt) == payment
    assert f"returns 20 of the 70 that {payment.id.hex()} paid" in cluster.run_command(f"receipt {returned.id.hex()}")

    false_link = network.execute_action(payee, Transfer(40, 20, returns=(foreign.height, foreign.index)))
    with pytest.raises(ValueError, match="was not paid by the return's recipient"):
        client.get_returned_payment(false_link)
    assert "Its link is invalid" in cluster.run_command(f"receipt {false_link.id.hex()}")
    network.execute_action(payee, Transfer(40, 20, returns=(2**40, 0)), "unknown_payment")


def test_node_can_neither_hide_nor_alter_credit_a_supply_or_a_message(network: Network) -> None:
    cluster, bank = network.cluster, network.open_account(2, USD)
    network.execute_action(USD_ISSUER, SetCredit(bank.id, 77))
    payment = network.execute_action(50, Transfer(51, 1, b"\x01" * 20))

    def handle_request(path, _, forward):
        status, body = forward(0)
        if status != 200 or not body.startswith(b"{"):
            return status, body
        document = json.loads(body)
        if path.startswith(f"/v1/accounts/{bank.id}?"):
            del document["credit"], document["proof"]["credit"]
        elif path.startswith("/v1/assets"):
            document["assets"][USD] |= {"supply": "0", "record": None}
        elif "transaction" in document:
            document["transaction"]["message_hash"] = "02" * 20
        return status, json.dumps(document).encode()

    url, supply = start_http_proxy(cluster, handle_request), network.get_supply(USD)
    client = create_client(cluster, [url], timeout_s=2)
    for read_value in (lambda: client.get_account(bank.id), lambda: client.get_annotations(payment)):
        with pytest.raises(QledgerError, match="has no proof|does not have that id"):
            read_value()
    assert cluster.try_command(f"balance {bank.id} --timeout=2", nodes=[url]).returncode == 1
    assert create_client(cluster, [url]).cutoff.get_supply(payment.height, USD) == supply > 0
    assert f"supply {supply}," in cluster.run_command(f"cutoff supply --asset={USD}", nodes=[url])


def test_restarted_node_bench_and_audit_follow_a_chain_with_assets_and_credit(network: Network) -> None:
    cluster, bank = network.cluster, network.open_account(2, USD)
    network.execute_action(USD_ISSUER, SetCredit(bank.id, 55))
    cluster.restart_node(2)
    cluster.wait_until_voting(2)
    assert create_client(cluster, [2]).get_account(bank.id).credit == Credit(55, 55, 0)
    assert "rejected" not in cluster.run_command("bench --rate=200 --seconds=1").replace("0 rejected", "")
    height = network.client.get_latest_header().height
    wait_for_value(lambda: cluster.get_metric(0, "archive_uploaded_height") >= height)
    output = cluster.run_command(f"audit store --to-height={height}")
    assert f"{network.get_supply(USD, height)} of USD" in output


def test_upgraded_chain_closes_its_perimeter_suspends_a_member_and_adds_an_asset() -> None:
    with Cluster("--rule-version=3", account_count=FUNDED_COUNT, interval_ms=100) as cluster:
        cluster.start_network()
        cluster.record_change("membership propose member bank --account=0")
        assert "need rule version 4" in cluster.submit_change("membership propose perimeter closed").stderr
        upgrade_rules(cluster)
        network = Network(cluster, create_client(cluster))
        network.execute_action(5, Transfer(6, 1))
        network.execute_action(0, JoinMember(1))
        cluster.record_change("membership propose perimeter closed")
        network.execute_action(5, Transfer(0, 1), "sender_not_admitted")
        network.execute_action(0, Transfer(5, 1), "recipient_not_admitted")
        network.execute_action(0, OpenAccount(PUBLIC_KEY, 1), "not_authorized")
        network.execute_action(5, JoinMember(1))
        network.execute_action(5, Transfer(0, 1), "sender_not_admitted")
        network.execute_action(0, Freeze(5, debits=False, credits=False))
        assert network.client.get_account(5).is_admitted
        hold = network.execute_action(5, Hold(0, 9))

        cluster.record_change("membership propose member bank --suspend")
        for action in (Transfer(0, 1), Post(hold.reference, 9)):
            network.execute_action(5, action, "member_suspended")
        assert isinstance(network.client.cancel_payment(GenesisAccountKey(5), 5, generate_reference()), Cancelled)
        cluster.record_change("membership propose member bank --account=0")
        network.execute_action(5, Post(hold.reference, 9))

        cluster.record_change("membership propose asset EUR --scale=2")
        cluster.record_change("membership propose asset JPY --scale=0 --issuer=9")
        assert "neither can change" in cluster.submit_change("membership propose asset JPY --scale=2").stderr
        network.execute_action(9, Fund(network.open_account(1, 1).id, 300))
        assert (network.get_supply(0), network.get_supply(1)) == (FUNDED_COUNT * 10**9, 300)
