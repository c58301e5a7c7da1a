"""Small bugs in the timeouts and errors of both client libraries."""

import json
import time
from collections.abc import Iterator
from contextlib import suppress

import pytest

from cluster import Cluster
from cluster_clients import (
    create_client,
    create_genesis_sender,
    open_account,
    store_signed_transfer,
)
from isolation import start_call
from proxies import is_submission, start_http_proxy
from qledger import (
    Group,
    Leg,
    OutcomeUnknown,
    Payment,
    RotateKey,
    SecretKey,
    Settled,
    Transfer,
    UnavailableError,
    WrongChainError,
    generate_reference,
)

TIMEOUT_S = 12
# The first step ends after 9 s, so a new timeout for the second one would make a call take 21 s.
OUTAGE_S, MAX_DURATION_S = 9, 18
OVERLOADED = 503, b'{"error":{"code":"overloaded","message":"try later"}}'


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with Cluster() as cluster:
        cluster.start_network()
        yield cluster


def start_late_proxy(cluster):
    """It refuses every request for OUTAGE_S after the first, and always those for an account or a submission."""
    start_times = []

    def handle_request(path, body, forward):
        start_times.append(time.monotonic())
        is_refused = start_times[-1] < start_times[0] + OUTAGE_S or is_submission(path, body) or "/accounts/" in path
        return OVERLOADED if is_refused else forward(0)

    return start_http_proxy(cluster, handle_request)


def measure_call(function):
    start = time.monotonic()
    try:
        return function(), time.monotonic() - start
    except UnavailableError as error:
        return error, time.monotonic() - start


@pytest.mark.bug(883)
def test_steps_of_an_sdk_call_share_its_timeout(cluster):
    sender = create_genesis_sender(cluster, 3)
    transaction = sender.sign_transaction()
    functions = [
        lambda client: client.get_account(1),
        lambda client: client.send_payment(sender.key, sender.create_payment()),
        lambda client: client.send_payment(sender.key, Payment(sender.id, generate_reference(), Transfer(1, 5))),
        lambda client: client.send_payments(sender.key, [sender.create_payment()])[0],
        lambda client: client.submit_transaction(transaction),
    ]

    def run_function(function):
        client = create_client(
            cluster, [start_late_proxy(cluster)], machine=str(generate_reference()), timeout_s=TIMEOUT_S
        )
        return start_call(measure_call, lambda: function(client))

    results, durations_s = zip(*(call.result() for call in list(map(run_function, functions))), strict=True)
    assert list(map(type, results)) == [UnavailableError] + [OutcomeUnknown] * 4
    assert min(durations_s) >= TIMEOUT_S and max(durations_s) < MAX_DURATION_S, durations_s


@pytest.mark.bug(883)
def test_sdk_call_leaves_a_batch_of_later_calls_at_its_timeout(cluster):
    sender = create_genesis_sender(cluster, 4)
    client = create_client(cluster, [start_late_proxy(cluster)], machine=str(generate_reference()), timeout_s=TIMEOUT_S)
    calls = []
    for _ in range(2):
        transaction = sender.sign_transaction()
        calls.append(start_call(measure_call, lambda item=transaction: client.submit_transaction(item)))
        time.sleep(OUTAGE_S - 1)
    for outcome, duration_s in (call.result() for call in calls):
        assert isinstance(outcome, OutcomeUnknown) and TIMEOUT_S <= duration_s < MAX_DURATION_S


@pytest.mark.bug(883)
def test_steps_of_a_rust_call_share_its_timeout(cluster):
    sender = open_account(cluster, 100)
    # A command without an answer leaves its signed transaction.
    path = store_signed_transfer(
        cluster,
        f"transfer --from={sender.id} --to=1 --amount=5 --timeout=3 --key={sender.key_path}",
        start_http_proxy(cluster, lambda path, body, forward: OVERLOADED if is_submission(path, body) else forward(0)),
    )

    def run_line(line):
        options = {"nodes": [start_late_proxy(cluster)], "machine": str(generate_reference())}
        return start_call(measure_call, lambda: cluster.try_command(f"{line} --timeout={TIMEOUT_S}", **options))

    transfer_line = f"transfer --from=1 --to=2 --amount=5 --reference={generate_reference()}"
    calls = [run_line("balance 1"), run_line(f"transfer --resend={path}"), run_line(transfer_line)]
    results, durations_s = zip(*(call.result() for call in calls), strict=True)
    assert [result.returncode for result in results] == [1, 3, 3]
    assert min(durations_s) >= TIMEOUT_S and max(durations_s) < MAX_DURATION_S, durations_s


@pytest.mark.bug(3000)
def test_key_check_of_cancel_and_group_send_shares_the_timeout(cluster):
    """The node takes submissions only after the timeout and its grace period, so a slow machine also gives status 3."""

    def run_line(line):
        request_times = []

        def handle_request(path, body, forward):
            request_times.append(time.monotonic())
            outage_s = MAX_DURATION_S if is_submission(path, body) else OUTAGE_S
            return OVERLOADED if request_times[-1] < request_times[0] + outage_s else forward(0)

        options = {"nodes": [start_http_proxy(cluster, handle_request)], "machine": str(generate_reference())}
        command_line = f"{line} --reference={generate_reference()} --timeout={TIMEOUT_S}"
        return start_call(lambda: cluster.try_command(command_line, **options))

    (cluster.directory / "late-legs.csv").write_text("from,to,amount\n1,2,5\n")
    calls = [run_line("cancel --from=1"), run_line("group send late-legs.csv --total=5")]
    assert [call.result().returncode for call in calls] == [3, 3]


@pytest.mark.bug(1051)
def test_wait_for_a_silent_node_leaves_time_for_the_lookup_of_a_post(cluster):
    sender, reference = open_account(cluster, 100), generate_reference()
    options = f"--from={sender.id} --amount=3"
    cluster.run_command(f"hold create {options} --to=2 --reference={reference} --key={sender.key_path}")
    cluster.run_command(f"hold post {reference} {options} --key={sender.key_path}")
    nodes = [cluster.get_url(0), start_http_proxy(cluster, lambda *_: time.sleep(20))]
    # Without the key, only the lookup can report the post.
    cluster.run_command(f"hold post {reference} {options} --timeout=6", nodes=nodes)


@pytest.mark.bug(923)
def test_lookup_and_submission_of_a_post_share_its_timeout(cluster):
    url = start_http_proxy(cluster, lambda path, body, forward: OVERLOADED if body else forward(0))
    line = f"hold post {generate_reference()} --from=1 --amount=3 --timeout={TIMEOUT_S}"
    result, duration_s = measure_call(lambda: cluster.try_command(line, nodes=[url], machine=str(generate_reference())))
    assert result.returncode == 3 and TIMEOUT_S <= duration_s < MAX_DURATION_S


@pytest.mark.bug(883)
def test_sdk_statement_above_the_entry_count_is_an_error(cluster):
    client, account = create_client(cluster), open_account(cluster, 100).id
    assert list(client.iterate_statement(account, 1)) == []
    with pytest.raises(ValueError, match="has only 1 entries"):
        list(client.iterate_statement(account, 2))


@pytest.mark.bug(883)
def test_sdk_statement_passes_a_rate_limit(cluster):
    sender, client = create_genesis_sender(cluster, 6), create_client(cluster)
    assert all(isinstance(client.send_payment(sender.key, sender.create_payment()), Settled) for _ in range(16))
    paths = []

    def refuse_every_eighth_request(path, body, forward):
        paths.append(path)
        return (503, b"<html>limit_req</html>") if len(paths) % 8 == 0 else forward(0)

    client = create_client(cluster, [start_http_proxy(cluster, refuse_every_eighth_request)], timeout_s=10)
    assert [entry.entry for entry in client.iterate_statement(sender.id)] == list(range(1, 17))


@pytest.mark.bug(883)
def test_sdk_names_another_chain_that_is_below_its_head(cluster):
    with Cluster(interval_ms=1000) as other:
        other.start_network()
        client = create_client(cluster, [other.get_url(0)], min_height=10_000, timeout_s=20)
        with pytest.raises(WrongChainError):
            client.get_account(1)


@pytest.mark.bug(883)
def test_transfer_prints_json_for_a_reference_with_other_fields(cluster):
    command_line = f"transfer --from=1 --to=2 --reference={generate_reference()} --json"
    first = json.loads(cluster.run_command(f"{command_line} --amount=5"))
    document = json.loads(cluster.run_command(f"{command_line} --amount=6", expected_status=5))
    assert list(document) == ["mismatch"] and document["mismatch"]["id"] == first["id"]


@pytest.mark.bug(883)
def test_retry_with_a_rotated_key_does_not_wait_for_a_node_that_is_down(cluster):
    sender, nodes = open_account(cluster, 100), [0, f"http://{cluster.reserve_address()}"]
    client, payment = create_client(cluster, nodes, timeout_s=60), sender.create_payment()
    line = f"transfer --from={sender.id} --to=1 --amount=1 --reference={generate_reference()} --key={sender.key_path}"
    url = start_http_proxy(cluster, lambda path, body, forward: OVERLOADED if is_submission(path, body) else forward(0))
    path = store_signed_transfer(cluster, f"{line} --timeout=3", url)
    # A later signing has other bytes, and pays the stored order.
    cluster.run_command(f"{line} --deadline=2100-01-01T00:00:00Z", machine="b")
    first = client.send_payment(sender.key, payment)
    rotation = sender.create_payment(RotateKey(SecretKey.generate_key().public_key))
    assert isinstance(client.send_payment(sender.key, rotation), Settled)

    retry = sender.sign_transaction(reference=payment.reference, deadline_ms=1 << 62)
    outcome, duration_s = measure_call(lambda: client.submit_transaction(retry))
    assert outcome == first and duration_s < 30
    command_line = f"transfer --resend={path} --timeout=60"
    assert measure_call(lambda: cluster.run_command(command_line, nodes=nodes))[1] < 30


@pytest.mark.bug(883)
@pytest.mark.parametrize("call", ["send_payments", "send_group", "group submit"])
def test_retry_of_a_unit_with_a_rotated_key_does_not_wait_for_a_node_that_is_down(cluster, call):
    sender, nodes = open_account(cluster, 100), [0, f"http://{cluster.reserve_address()}"]
    client = create_client(cluster, nodes, timeout_s=60)
    references, legs = [generate_reference(), generate_reference()], [Leg(sender.id, 1, 2), Leg(sender.id, 2, 3)]
    (cluster.directory / "legs.csv").write_text(f"from,to,amount\n{sender.id},1,2\n{sender.id},2,3\n")
    order, path = f"--reference={references[0]}", f"{sender.id}.json"
    cluster.run_command(f"group prepare legs.csv --total=5 {order} --output={path}")
    cluster.run_command(f"group sign {path} --legs=legs.csv {order} --key", sender.key_path)

    def send_unit(deadline_ms):
        """Each `deadline_ms` gives the same payments other bytes."""
        if call == "group submit":
            return cluster.run_command(f"group submit {path} --timeout=60", nodes=nodes)
        if call == "send_group":
            outcomes = client.send_group(sender.key, Group(references[0], legs, deadline_ms=deadline_ms))
        else:
            payments = [
                Payment(sender.id, reference, Transfer(1, 5), deadline_ms=deadline_ms) for reference in references
            ]
            outcomes = client.send_payments(sender.key, payments)
        assert list(map(type, outcomes)) == [Settled] * 2
        return outcomes

    first = send_unit(0)
    rotation = sender.create_payment(RotateKey(SecretKey.generate_key().public_key))
    assert isinstance(client.send_payment(sender.key, rotation), Settled)
    result, duration_s = measure_call(lambda: send_unit(1 << 62))
    assert result == first and duration_s < 30


@pytest.fixture(scope="module")
def epoch_count(cluster):
    for account in 20, 21:
        cluster.record_change(f"membership propose member bank-{account} --account={account}")
    cluster.wait_for_blocks(0, 2)
    return 2


@pytest.mark.bug(883)
@pytest.mark.parametrize("has_trusted_header", [False, True])
@pytest.mark.parametrize("library", ["rust", "python"])
def test_timeout_keeps_the_verified_transitions(cluster, epoch_count, library, has_trusted_header):
    """A transition below a trusted header is not verified until that header is."""
    machine, trusted_header = str(generate_reference()), cluster.run_command("header") if has_trusted_header else None

    def read_account(served_epoch):
        """Return whether a new client succeeds, if the node serves only the transition that ends `served_epoch`."""

        def handle_request(path, body, forward):
            if "/transitions" not in path:
                return forward(0)
            if f"after_epoch={served_epoch}" not in path:
                return OVERLOADED
            page = json.loads(forward(0).body)
            return 200, json.dumps(page | {"transitions": page["transitions"][:1]}).encode()

        nodes = [start_http_proxy(cluster, handle_request)]
        if library == "rust":
            line = "balance 1 --timeout=5" + (f" --trusted-header={trusted_header}" if trusted_header else "")
            return {0: True, 1: False}[cluster.try_command(line, nodes=nodes, machine=machine).returncode]
        with suppress(UnavailableError):
            client = create_client(cluster, nodes, machine, timeout_s=5, trusted_header=trusted_header)
            return client.get_account(1).id == 1
        return False

    assert not read_account(0)
    if has_trusted_header:
        assert not list(cluster.directory.glob(f"state-{machine}/**/transition-*.json"))
    else:
        assert read_account(epoch_count - 1)
