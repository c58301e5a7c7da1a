"""A member's token reads only its own data, and both clients verify it (spec/confidentiality.md)."""

import json
import re
import secrets
import struct
from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import islice, product
from typing import Any

import httpx
import pytest

from cluster import Cluster
from cluster_clients import Sender, create_client, create_genesis_sender, format_current_time
from cluster_operations import add_observer
from polling import wait_for_value
from qledger import (
    Action,
    ApiError,
    BlockEnd,
    Client,
    Cursor,
    Expired,
    Group,
    Hold,
    Leg,
    Payment,
    Post,
    Receipt,
    Rejected,
    SetCredit,
    Settled,
    Transfer,
    Void,
    compute_message_hash,
    generate_reference,
)
from qledger.proofs import REFUSED, SETTLED, Claim, decode_results
from qledger.transport import encode_records
from regression import check_regression, mark_known_bug

ACCOUNT_COUNT = 30
ISSUER = ACCOUNT_COUNT
# Account `i` belongs to member `i % 3 + 1`, so every leaf of the account tree has accounts of all three.
OWN, OTHER_OWN, FOREIGN, OTHER_FOREIGN, ABSENT = 3, 6, 4, 5, 4000
# Node 0 has no tokens file. The observer reaches only validator 3, which has 7% of the stake.
TOKEN_NODES, OBSERVER = (1, 2), 4
TOKENS = {name: secrets.token_hex(16) for name in ("member", "by-id", "stranger", "auditor")}


@dataclass
class Network:
    cluster: Cluster
    operator: Client
    member: Client
    http: httpx.Client

    def get_sender(self, account: int) -> Sender:
        return create_genesis_sender(self.cluster, account)

    def execute_action(self, client: Client, account: int, action: Action) -> Receipt:
        sender = self.get_sender(account)
        outcome = client.send_payment(sender.key, sender.create_payment(action))
        assert isinstance(outcome, Settled | Rejected), outcome
        return outcome.receipt

    def send_request(self, path: str, body: Any = None, token: str = "member") -> httpx.Response:
        """Send bytes or JSON as a POST. A stream ends at its first `block` event at or above the current height."""
        end_height, url = self.cluster.get_height(TOKEN_NODES[0]), self.cluster.get_url(TOKEN_NODES[0]) + path
        options = {"content" if isinstance(body, bytes) else "json": body, "timeout": 60}
        headers, content = {"Authorization": f"Bearer {TOKENS[token]}"}, b""
        with self.http.stream("GET" if body is None else "POST", url, headers=headers, **options) as response:
            for chunk in response.iter_bytes():
                content += chunk
                heights = re.findall(rb'event: block\nid: \S+\ndata: {"height":(\d+)}', content)
                if heights and int(heights[-1]) >= end_height:
                    break
        # A node under load may be behind, or get no certificate in time.
        if response.status_code == httpx.codes.SERVICE_UNAVAILABLE:
            return self.send_request(path, body, token)
        return httpx.Response(response.status_code, content=content)

    def run_command(self, command_line: str, expected_status: int = 0) -> str:
        options = f"--token={TOKENS['member']}"
        return self.cluster.run_command(command_line, options, nodes=TOKEN_NODES, expected_status=expected_status)

    def encode_transactions(self, *transactions: bytes) -> bytes:
        return encode_records(b"QLTX", self.member.chain_id, 0, transactions)


@pytest.fixture(scope="module")
def network() -> Iterator[Network]:
    with Cluster("--members=3", "--assets=EUR=2", account_count=ACCOUNT_COUNT, interval_ms=100) as cluster:
        name = cluster.genesis["rules"]["members"][0]["name"]
        lines = "{name} {member}\nsecond {by-id} member=2\nnobody {stranger}\nauditor {auditor} auditor\n"
        (tokens_path := cluster.directory / "tokens").write_text(lines.format_map(TOKENS | {"name": name}))
        add_observer(cluster, OBSERVER)
        for index in range(3):
            (cluster.get_node_directory(index) / "observers.txt").write_text("")
        cluster.configure_nodes({"api.tokens_file": tokens_path}, *TOKEN_NODES, OBSERVER)
        cluster.start_nodes(*cluster.indexes)
        cluster.wait_for_height(1, 0)
        member = create_client(cluster, TOKEN_NODES, token=TOKENS["member"], timeout_s=120)
        yield Network(
            cluster, create_client(cluster, [0], timeout_s=120), member, cluster.resources.enter_context(httpx.Client())
        )


def list_encodings(secret: bytes | int) -> list[bytes]:
    binary = secret.to_bytes(8, "little") if isinstance(secret, int) else secret
    return [binary, binary.hex().encode(), *([str(secret).encode()] if isinstance(secret, int) else [])]


def test_member_responses_hold_no_foreign_bytes(network: Network) -> None:
    operator, cluster, first_height = network.operator, network.cluster, network.cluster.get_height()
    foreign = [
        network.execute_action(operator, FOREIGN, Transfer(OTHER_FOREIGN, 123_456_789)),
        network.execute_action(operator, OTHER_FOREIGN, Hold(FOREIGN, 98_765_431)),
        network.execute_action(operator, FOREIGN, Transfer(OWN, 2**60)),
        network.execute_action(operator, ISSUER, SetCredit(OTHER_FOREIGN, 55_544_433)),
    ]
    transaction = network.get_sender(OWN).sign_transaction(Transfer(FOREIGN, 29))
    assert isinstance(resent := operator.submit_transaction(transaction), Settled)
    shared = [
        resent.receipt,
        network.execute_action(operator, FOREIGN, Transfer(OWN, 11)),
        network.execute_action(operator, OWN, Transfer(OTHER_FOREIGN, 13)),
        network.execute_action(operator, OWN, Hold(FOREIGN, 17)),
        network.execute_action(operator, ISSUER, SetCredit(OWN, 19)),
    ]
    # The member only receives a leg, so the sender's other leg is foreign.
    group = Group(generate_reference(), [Leg(FOREIGN, OTHER_FOREIGN, 77_665_544), Leg(FOREIGN, OWN, 23)])
    outcomes = operator.send_group({FOREIGN: network.get_sender(FOREIGN).key}, group)
    other_leg, received_leg = (outcome.receipt for outcome in outcomes if isinstance(outcome, Settled))
    receipts, height = [*foreign, other_leg, *shared, received_leg], received_leg.height

    markers: list[bytes | int] = [
        123_456_789,
        98_765_431,
        55_544_433,
        77_665_544,
        network.get_sender(OTHER_FOREIGN).key.public_key,
    ]
    markers += [value for receipt in [*foreign, other_leg] for value in (receipt.id, receipt.reference)]
    for receipt in receipts:
        sides = (receipt.sender, receipt.sender_balance), (receipt.recipient, receipt.recipient_balance)
        markers += [balance for account, balance in sides if account in (FOREIGN, OTHER_FOREIGN) and balance]
        markers.append(cluster.wait_for_answer(0, f"/v1/blocks/{receipt.height}/receipts").body[56:72])
    markers.append(bytes.fromhex(cluster.wait_for_json(0, f"/v1/supply?min_height={height}")["accounts_root"]))

    order, key, signature = transaction.decode_order(), transaction.public_key.hex(), transaction.data[112:].hex()
    request = {"version": 4, "chain_id": operator.chain_id.hex(), "kind": "transfer", "from": OWN, "to": FOREIGN}
    request |= {"amount": "29", "created_ms": order.created_ms, "reference": order.id[1].hex()}
    request |= {"key": key, "signature": signature}
    payments = [{"from": item.sender, "reference": item.reference.hex()} for item in receipts]
    orders = [struct.pack("<I16sQ", item.sender, item.reference, item.created_ms) for item in receipts]
    bodies: dict[str, list[Any]] = {
        "/v1/transactions": [request],
        "/v1/transactions/batch": [network.encode_transactions(transaction.data)],
        "/v1/payments/lookup": [[payment] for payment in payments],
        "/v1/slots/lookup": [[payment] for payment in payments],
        "/v1/orders/lookup": [encode_records(b"QLOR", operator.chain_id, 0, orders)],
        "/v1/stream": [{"accounts": [OWN]}, {"accounts": [FOREIGN]}],
        "/v1/swaps": [{}],
    }
    queries = {"proof": "true", "own": "true", "transaction": "true", "wait_ms": 0, "cursor": f"{first_height}-0"}
    queries |= {"height": height, "after_height": first_height, "time_ms": received_leg.time_ms - 1, "heights": height}
    paths, answered = network.send_request("/v1/openapi.json").json()["paths"], set()
    for template, method in [(template, method) for template, methods in paths.items() for method in methods]:
        operation = paths[template][method]
        assert operation["x-access"] in ("public", "owned", "submission", "whole_ledger"), template
        names = {parameter["name"] for parameter in operation.get("parameters", []) if parameter["in"] == "query"}
        full_query = {name: value for name, value in queries.items() if name in names}
        variants = [full_query, *({key: full_query[key] for key in full_query if key != name} for name in full_query)]
        targets = {
            template.format(
                id=item.id.hex() if "transactions" in template else account,
                reference=item.reference.hex(),
                height=item.height,
                index=item.index,
                member=account % 3 + 1,
                export=export,
                table=table,
            )
            for item, export, table in product(receipts, ("balances", "holds", "statement"), ("accounts", "holds"))
            for account in (item.sender, OWN)
        }
        for target, query, body in product(sorted(targets), variants, bodies[template] if method == "post" else [None]):
            query = query | ({"min_height": height} if "min_height" in names else {})
            url = f"{target}?{httpx.QueryParams(query)}"
            response, request_text = network.send_request(url, body), url + json.dumps(body, default=bytes.hex)
            answered |= {template} if response.is_success else set()
            for marker in markers:
                # An answer may repeat what its request named.
                if isinstance(marker, int) or marker.hex() not in request_text:
                    assert not any(encoding in response.content for encoding in list_encodings(marker)), (url, marker)
    rules = {template: operation["x-access"] for template in paths for operation in paths[template].values()}
    assert all(
        (template in answered) == (rule == "owned")
        for template, rule in rules.items()
        if rule in ("owned", "whole_ledger")
    )

    assert network.send_request("/v1/transactions?proof=true", request).json()["status"] == "settled"

    # The same search finds the data of a token that may read it.
    content = network.send_request(f"/v1/blocks/{foreign[0].height}/receipts", token="auditor").content
    assert foreign[0].reference in content
    assert network.send_request(f"/v1/accounts/{FOREIGN}", token="by-id").json()["member"] == 2


def test_foreign_and_absent_answers_are_equal(network: Network) -> None:
    receipt = network.execute_action(network.operator, FOREIGN, Transfer(OTHER_FOREIGN, 1))
    for suffix in ("", "/statement", "/balance?height=1", f"/payments/{receipt.reference.hex()}"):
        foreign, absent = (network.send_request(f"/v1/accounts/{account}{suffix}") for account in (FOREIGN, ABSENT))
        assert foreign.status_code == absent.status_code == 403
        assert foreign.text.replace(f"account {FOREIGN}", f"account {ABSENT}") == absent.text
    ids = receipt.id.hex(), receipt.id[:-1].hex() + f"{receipt.id[-1] ^ 1:02x}"
    answers = [network.send_request(f"/v1/transactions/{item}?min_height={receipt.height}").json() for item in ids]
    assert answers[0]["unknown_reason"] == "not_readable"
    assert answers[0] | {"id": ids[1], "height": answers[1]["height"]} == answers[1]
    assert "names no member" in network.send_request(f"/v1/accounts/{OWN}", token="stranger").text


def test_foreign_body_needs_its_senders_signature(network: Network) -> None:
    sender, path = network.get_sender(FOREIGN), "/v1/transactions/batch?wait_ms=50000"
    paid = sender.sign_transaction(Transfer(OTHER_FOREIGN, 1))
    assert isinstance(network.operator.submit_transaction(paid), Settled)
    order = paid.decode_order()
    forger = replace(sender, key=network.get_sender(OWN).key)
    forged = forger.sign_transaction(reference=order.id[1])
    unsent = sender.sign_transaction()
    absent = replace(forger, id=ABSENT).sign_transaction()
    forged_bodies = [forged.data, absent.data, *(item.data[:112] + forged.data[112:] for item in (paid, unsent))]
    own = network.get_sender(OWN).sign_transaction(Transfer(FOREIGN, 1))
    content = network.send_request(path, network.encode_transactions(*forged_bodies, own.data)).content
    *claims, own_claim = decode_results(paid.chain_id, 5, content).claims
    assert claims == [Claim(REFUSED, 16)] * 4 and own_claim.state == SETTLED

    outcome = network.member.submit_transaction(paid)
    assert isinstance(outcome, Settled) and outcome.receipt.sender_balance is outcome.receipt.recipient_balance is None
    assert network.send_request(path, network.encode_transactions(paid.data), "auditor").status_code == 403


def test_library_verifies_with_a_members_token(network: Network) -> None:
    member, operator, sender = network.member, network.operator, network.get_sender(OTHER_OWN)
    start = Cursor(member.get_latest_header().height + 1)
    network.execute_action(operator, ISSUER, SetCredit(OTHER_OWN, 500))
    payment = sender.create_payment(Transfer(FOREIGN, 5, compute_message_hash(bytes(32), b"invoice")))
    outcome = member.send_payment(sender.key, payment)
    assert isinstance(outcome, Settled) and member.find_outcome(payment) == outcome
    assert outcome.receipt.sender_balance and outcome.receipt.recipient_balance is None
    hold = network.execute_action(member, OTHER_OWN, Hold(FOREIGN, 7))
    assert member.get_payment_view(hold).state == "held"
    network.execute_action(member, OTHER_OWN, Post(hold.reference, 6))
    assert member.get_payment_view(hold).paid == 6
    keys = {account: network.get_sender(account).key for account in (OTHER_OWN, FOREIGN)}
    group = Group(generate_reference(), [Leg(FOREIGN, OTHER_OWN, 2), Leg(OTHER_OWN, FOREIGN, 3)], is_net=True)
    *_, last = member.send_group(keys, group)
    assert isinstance(last, Settled) and member.get_payment_view(last.receipt).is_complete
    old_order = Payment(OTHER_OWN, generate_reference(), Transfer(FOREIGN, 1), created_at="2026-01-01T00:00:00Z")
    assert isinstance(member.send_payment(sender.key, old_order), Expired)

    account, expected = member.get_account(OTHER_OWN), operator.get_account(OTHER_OWN)
    assert account.credit and replace(account, height=0, held=0) == replace(expected, height=0, held=0)
    entries = [(entry.entry, entry.balance) for entry in member.iterate_statement(OTHER_OWN)]
    assert entries == [(entry.entry, entry.balance) for entry in operator.iterate_statement(OTHER_OWN)]
    assert member.cutoff.get_balance(OTHER_OWN, hold.height) == operator.cutoff.get_balance(OTHER_OWN, hold.height)
    assert member.cutoff.get_latest_supply()[1] == operator.cutoff.get_latest_supply()[1]
    streams = member.stream_own_receipts([OTHER_OWN], start), operator.stream_receipts([OTHER_OWN], start)
    ids = [list(islice((item.id for item in stream if not isinstance(item, BlockEnd)), 7)) for stream in streams]
    assert ids[0] == ids[1]
    with pytest.raises(ApiError, match="does not belong"):
        member.get_account(FOREIGN)


def test_commands_verify_with_a_members_token(network: Network) -> None:
    directory, created = network.cluster.directory, f"--created-at={format_current_time()}"
    output = network.run_command(f"transfer --from=9 --to={FOREIGN} --amount=5 --timeout=120 --receipt=paid.json")
    assert "account 9, balance" in output and f"account {FOREIGN}, balance" not in output
    assert "transfer settled" in network.run_command("verify paid.json")

    rows = "".join(f"row-{index},{9 + 3 * (index % 2)},{FOREIGN},1\n" for index in range(40))
    (directory / "file.csv").write_text("id,from,to,amount\n" + rows)
    for _ in range(2):
        network.run_command(f"pay file.csv --batch-id=first --total=40 --timeout=120 {created}")
    assert json.loads(network.run_command("balance 12 --json"))["balance"] == str(
        network.operator.get_account(12).balance
    )
    assert network.run_command("statement 12").count(",debit,1,") == 20
    assert "verified at height" in network.run_command("cutoff supply")

    order = f"--from=9 --reference={secrets.token_hex(16)} --created-at=2026-01-01T00:00:00Z --timeout=120"
    network.run_command(f"transfer {order} --to={FOREIGN} --amount=1 --receipt=expired.json", expected_status=1)
    assert isinstance(json.loads((directory / "expired.json").read_text())["absence"], str)
    assert "order expired" in network.run_command("verify expired.json")


def test_observer_with_one_small_validator_relays_reads(network: Network) -> None:
    network.cluster.start_nodes(OBSERVER)
    client = create_client(network.cluster, [OBSERVER], token=TOKENS["member"], timeout_s=120)
    assert wait_for_value(lambda: client.get_account(15)).member == 1


@pytest.mark.bug(1800)
def test_own_stream_starts_while_a_listed_node_is_down(network: Network) -> None:
    receipt = network.execute_action(network.operator, FOREIGN, Transfer(18, 1))
    nodes = TOKEN_NODES[0], f"http://{network.cluster.reserve_address()}"
    client = create_client(network.cluster, nodes, "node-down", token=TOKENS["member"], timeout_s=120)
    event = next(client.stream_own_receipts([18], Cursor(receipt.height)))
    assert isinstance(event, Receipt) and event.id == receipt.id


@pytest.mark.bug(1802)
def test_refusal_of_whole_blocks_does_not_weaken_a_stream(network: Network) -> None:
    with pytest.raises(ApiError, match="forbidden"):
        next(network.member.stream_receipts([OWN], Cursor(1)))


@pytest.mark.bug(1801)
@pytest.mark.parametrize(("state", "paid", "expected_status"), [("posted", 6, 0), ("voided", 0, 1)])
def test_payee_reads_the_state_of_a_released_hold(
    network: Network, state: str, paid: int, expected_status: int
) -> None:
    hold = network.execute_action(network.operator, FOREIGN, Hold(21, 7))
    action = Post(hold.reference, paid) if paid else Void(hold.reference)
    release = network.execute_action(network.operator, FOREIGN, action)
    wait_for_value(lambda: network.member.get_latest_header().height >= release.height)
    view = network.member.get_payment_view(hold)
    assert (view.state, view.paid) == (state, paid) and view == network.operator.get_payment_view(hold)
    assert state in network.run_command(f"receipt {hold.id.hex()} --timeout=120", expected_status)
    assert not paid or "6 paid" in network.run_command(f"receipt {release.id.hex()} --timeout=120")


@pytest.mark.bug(1801)
@mark_known_bug(1801)
def test_payee_proves_that_a_hold_is_open(network: Network) -> None:
    hold = network.execute_action(network.operator, FOREIGN, Hold(21, 7))
    wait_for_value(lambda: network.member.get_latest_header().height >= hold.height)
    view = network.member.get_payment_view(hold)
    with check_regression():
        assert (view.state, view.is_complete) == ("held", True)


@pytest.mark.bug(1680)
@mark_known_bug(1680)
def test_member_verifies_its_own_balances_at_a_cutoff(network: Network) -> None:
    command_line = "cutoff balances 1 --timeout=120"
    assert network.cluster.run_command(command_line, f"--token={TOKENS['auditor']}", nodes=TOKEN_NODES)
    result = network.cluster.try_command(f"{command_line} --token={TOKENS['member']}", nodes=TOKEN_NODES)
    with check_regression():
        assert result.returncode == 0, result.stderr
