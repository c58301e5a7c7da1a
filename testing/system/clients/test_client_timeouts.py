"""Every command and SDK call that asks a node ends near its timeout, with a documented outcome, whatever the node does.

The API's tests/api/client_timeouts.rs covers the Rust library, and the test of bug 520 a name server that is silent.
"""

import socket
import threading
import time
from concurrent.futures import wait

import pytest

from cluster import Cluster, finish_command
from cluster_clients import create_client, format_current_time, open_account, store_signed_transfer
from isolation import start_call
from polling import SETUP_TIMEOUT_S
from proxies import is_submission, start_http_proxy
from qledger import (
    Cursor,
    Group,
    Hold,
    Leg,
    MemberSnapshot,
    OutcomeUnknown,
    Payment,
    Transfer,
    UnavailableError,
    generate_reference,
)

TIMEOUT_S = 1
# Below the default timeout of one request, which must not be what ends a call.
MAX_DURATION_S = 9
OPERATOR_MARGIN_S = 20
# A label of over 63 bytes fails in the resolver library, without a query.
UNRESOLVABLE_URL = f"http://{'a' * 64}.invalid"
FAULTS = ["silent", "slow header", "slow body", "malformed", "unresolvable"]
GROUP_REFERENCE = generate_reference()
MALFORMED_RESPONSES = [
    b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n-ffffffffffffffffff\r\n",
    b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n{}",
    b"\xff\x00\r\n",
]


def generate_response(fault, request_count, has_ended):
    if fault == "malformed":
        yield MALFORMED_RESPONSES[request_count % len(MALFORMED_RESPONSES)]
        return
    yield {
        "silent": b"",
        "slow header": b"HTTP/1.1 200 OK\r\nX-Padding: ",
        "slow body": b"HTTP/1.1 200 OK\r\nContent-Length: 100000\r\n\r\n",
    }[fault]
    while not has_ended.wait(0.1):
        yield b"" if fault == "silent" else b" "


def write_input_files(cluster, sender, receipt):
    read_only = start_http_proxy(cluster, lambda path, body, forward: None if is_submission(path, body) else forward(0))
    stored_path = store_signed_transfer(cluster, "transfer --from=1 --to=2 --amount=5 --timeout=2", read_only)
    stored_path.rename(cluster.directory / "transfer.json")
    (cluster.directory / "legs.csv").write_text(f"from,to,amount\n{sender.id},2,5\n")
    cluster.run_command(f"group prepare legs.csv --total=5 --reference={GROUP_REFERENCE} --output=group.json")
    cluster.run_command(f"group sign group.json --legs=legs.csv --reference={GROUP_REFERENCE} --key", sender.key_path)
    cluster.try_command(f"receipt {receipt.id.hex()} --output=receipt.json")
    assert (cluster.directory / "receipt.json").exists()
    cluster.run_command("membership propose stake 3 8 --output=change.json")


@pytest.fixture(scope="module")
def network():
    with Cluster() as cluster:
        cluster.start_network()
        cluster.record_change("membership propose member bank --account=10")
        sender = open_account(cluster)
        receipt = create_client(cluster).send_payment(sender.key, sender.create_payment(Hold(1, 5))).receipt
        write_input_files(cluster, sender, receipt)
        yield cluster, sender, receipt


def start_faulty_node(cluster, fault, has_ended):
    paths = []

    def handle_request(path, body, forward):
        paths.append(path)
        if fault.endswith("survey") and path.startswith(("/v1/blocks/latest", "/v1/status")):
            return forward(0)
        return generate_response(fault.removesuffix(" after the survey"), len(paths), has_ended)

    return UNRESOLVABLE_URL if fault == "unresolvable" else start_http_proxy(cluster, handle_request)


@pytest.fixture
def has_ended():
    yield (event := threading.Event())
    event.set()


@pytest.fixture(params=[*FAULTS, "silent after the survey"])
def url(request, network, has_ended):
    return start_faulty_node(network[0], request.param, has_ended)


def test_every_operator_command_ends_near_its_timeout(network, has_ended):
    """Their timeouts are fixed, so all faults run at once."""
    cluster, operator_key = network[0], f"--operator-key={network[0].get_operator_key_path(3)}"
    timeouts_s = {
        "status": 2,
        "verify receipt.json": 10,
        "audit nodes/0/data --to-height=2": 10,
        "evidence list": 30,
        "quorum analyze": 10,
        "membership list": 30,
        "membership propose stake 3 8 --output=other.json": 30,
        f"membership approve change.json {operator_key}": 30,
        f"membership rotate 3 --address=127.0.0.1:1 --output=other.json {operator_key}": 30,
        "upgrade --output=other.json": 30,
        f"swap --validators=3 --to=flat {operator_key}": 30,
    }

    def run_command(line, url):
        start_time = time.monotonic()
        result = finish_command(cluster.start_command(line, nodes=[url], machine=generate_reference()))
        return result.returncode, time.monotonic() - start_time, result.stderr

    urls = {fault: start_faulty_node(cluster, fault, has_ended) for fault in FAULTS}
    calls = {(line, fault): start_call(run_command, line, urls[fault]) for line in timeouts_s for fault in urls}
    failures = []
    for (line, fault), call in calls.items():
        status, duration_s, message = call.result(SETUP_TIMEOUT_S)
        if status != 1 or duration_s > timeouts_s[line] + OPERATOR_MARGIN_S:
            failures.append((line, fault, status, duration_s, message))
    assert not failures


def test_every_command_ends_near_its_timeout(network, url):
    cluster, sender, receipt = network
    reference, key = generate_reference(), sender.key.public_key.hex()
    order, rows_name = f"--reference={reference} --created-at={format_current_time()}", f"{reference}.csv"
    (cluster.directory / rows_name).write_text("from,to,amount\n1,2,5\n")
    (cluster.directory / f"pay-{rows_name}").write_text("id,from,to,amount\na,1,2,5\n")
    sending_lines = [
        f"transfer --from=1 --to=2 --amount=5 {order}",
        f"transfer --from=1 --to=2 --amount=5 --reference={reference}",
        f"pay pay-{rows_name} --batch-id={reference} --total=5 --created-at={format_current_time()}",
        f"payment --from=1 {order}",
        f"cancel --from=1 {order}",
        f"hold create --from=1 --to=2 --amount=5 {order}",
        f"hold post {reference} --from=1 --amount=5",
        f"hold void {reference} --from=1",
        f"group send {rows_name} --total=5 {order}",
        f"group prepare {rows_name} --total=5 --reference={reference} --output={reference}.json",
        "group submit group.json",
        "transfer --resend=transfer.json",
        f"fund 2 --from=1 --amount=5 {order}",
        f"defund 2 --from=1 --amount=5 {order}",
        f"account open --from=1 --amount=5 --new-key={key} {order}",
        f"account rotate-key 1 --new-key={key} {order}",
        f"account join 1 --member=1 {order}",
        f"account freeze 2 --from=10 {order}",
        f"account unfreeze 2 --from=10 {order}",
        f"account replace-key 2 --from=10 --new-key={key} {order}",
        f"receipt {receipt.id.hex()}",
    ]
    reading_lines = ["balance 1", "statement 1", "header 1", "cutoff height --at=2020-01-01T00:00:00Z"]
    reading_lines += [f"cutoff {name} --at=1" for name in ("balance 1", "supply", "balances 1", "holds 1")]
    reading_lines += ["cutoff statement 1 --after=1"]

    def run_command(line):
        start_time = time.monotonic()
        result = finish_command(cluster.start_command(f"{line} --timeout={TIMEOUT_S}", nodes=[url], machine=reference))
        return result.returncode, time.monotonic() - start_time, result.stderr

    for lines, expected_status in [(sending_lines, 3), (reading_lines, 1)]:
        for line, call in [(line, start_call(run_command, line)) for line in lines]:
            status, duration_s, message = call.result(SETUP_TIMEOUT_S)
            assert (status, duration_s < MAX_DURATION_S) == (expected_status, True), (line, duration_s, message)


def test_every_sdk_call_ends_near_its_timeout(network, url, monkeypatch):
    cluster, sender, receipt = network
    key, payment, has_ended = sender.key, sender.create_payment(), threading.Event()
    if url == UNRESOLVABLE_URL:
        url = "http://node.invalid"

        def delay_lookup(*_):
            has_ended.wait()
            raise socket.gaierror(socket.EAI_AGAIN, "the name server is silent")

        monkeypatch.setattr(socket, "getaddrinfo", delay_lookup)
    client = create_client(cluster, [url], machine=str(generate_reference()), timeout_s=TIMEOUT_S)
    group, transaction = Group(generate_reference(), [Leg(sender.id, 1, 5)]), sender.sign_transaction()
    outcome_calls = [
        lambda: client.send_payment(key, payment),
        lambda: client.send_payment(key, Payment(sender.id, generate_reference(), Transfer(1, 5))),
        lambda: client.send_payments(key, [payment])[0],
        lambda: client.cancel_payment(key, sender.id, generate_reference()),
        lambda: client.cancel_transaction(key, transaction),
        lambda: client.send_group(key, group)[0],
        lambda: client.submit_transaction(transaction),
        lambda: client.submit_transactions([transaction])[0],
        lambda: client.wait_for_outcome(receipt.id),
    ]
    raising_calls = [
        lambda: client.get_account(1),
        lambda: client.find_payment(sender.id, generate_reference()),
        lambda: client.get_payment_view(receipt),
        lambda: client.get_transaction_view(receipt.id),
        lambda: client.prepare_group(group),
        lambda: next(client.iterate_statement(sender.id)),
        lambda: next(client.stream_receipts(cursor=Cursor(1))),
        lambda: client.cutoff.find_height(1),
        lambda: client.cutoff.get_balance(1, 1),
        lambda: client.cutoff.get_supply(1),
        lambda: client.cutoff.get_member_snapshot(1, 1),
        lambda: next(client.cutoff.iterate_member_entries(MemberSnapshot(1, 1, {}, []))),
    ]
    calls = list(map(start_call, outcome_calls + raising_calls))
    wait(calls, MAX_DURATION_S)
    results = [type(call.exception() or call.result()) if call.done() else None for call in calls]
    has_ended.set()
    assert results == [OutcomeUnknown] * len(outcome_calls) + [UnavailableError] * len(raising_calls)
