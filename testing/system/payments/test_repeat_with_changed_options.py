"""A repeated command pays nothing again if its `--created-at` or `--from` differs."""

import json
import re
import uuid
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta

import pytest

from cluster import Cluster
from cluster_clients import (
    create_client,
    create_genesis_sender,
    format_current_time,
    settle_transactions,
    submit_transactions,
    wait_for_expiry,
)
from polling import SETUP_TIMEOUT_S, wait_for_value
from process_faults import build_slow_read_environment
from proxies import is_submission, start_http_proxy
from qledger import Group, Leg, Mismatch, OutcomeUnknown, Payment, Settled, Transfer, generate_reference
from qledger.actions import CANCEL_KIND
from qledger.proofs import UNKNOWN
from qledger.transport import LIST_HEADER
from regression import check_regression, mark_known_bug

SENDER, RECIPIENT = 2, 3
TRANSFER = Transfer(RECIPIENT, 9)
TIMEOUT_OPTION = f"--timeout={SETUP_TIMEOUT_S}"
FORBIDDEN_RESPONSE = 403, b'{"error": {"code": "forbidden", "message": "refused by the proxy"}}'


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with Cluster("--max-lifetime-ms=5000", account_count=16) as cluster:
        cluster.start_network()
        yield cluster


@pytest.fixture(scope="module")
def references(cluster: Cluster) -> dict[int, list[uuid.UUID]]:
    """By UUID version. Each has settled for `SENDER`, and the state has forgotten it."""
    client, key = create_client(cluster, timeout_s=SETUP_TIMEOUT_S), create_genesis_sender(cluster, SENDER).key

    def settle_references() -> list[uuid.UUID]:
        created_at = datetime.now(UTC)
        batch = [uuid.uuid4() for _ in range(16)] + [generate_reference(created_at)]
        outcomes = client.send_payments(key, [Payment(SENDER, item, TRANSFER, created_at=created_at) for item in batch])
        return batch if all(isinstance(outcome, Settled) for outcome in outcomes) else []

    # On a loaded machine, an order can expire within the short lifetime.
    batch = wait_for_value(settle_references)
    for index in cluster.indexes:
        wait_for_expiry(cluster, index)
    return {4: batch[:-1], 7: batch[-1:]}


def get_retry_time() -> datetime:
    """A time in the future keeps the retry executable despite the short lifetime."""
    return datetime.now(UTC) + timedelta(seconds=50)


def read_balance(cluster: Cluster, account: int = RECIPIENT) -> int:
    cluster.wait_for_blocks(0, 2)
    return cluster.get_balance(account)


@pytest.mark.bug(3330)
@pytest.mark.parametrize(
    ("command_line", "uuid_version"),
    [
        (f"transfer --from={SENDER} --to={RECIPIENT} --amount=9", 4),
        (f"transfer --from={SENDER} --to={RECIPIENT} --amount=9", 7),
        (f"hold create --from={SENDER} --to={RECIPIENT} --amount=9", 4),
        ("group send legs.csv --total=10", 4),
        (f"cancel --from={SENDER}", 4),
    ],
)
def test_retry_with_another_creation_time_pays_once(cluster, references, command_line, uuid_version):
    (cluster.directory / "legs.csv").write_text(f"from,to,amount\n5,{RECIPIENT},1\n{SENDER},{RECIPIENT},9\n")
    expected_balance = read_balance(cluster, SENDER)
    order = f"--reference={references[uuid_version].pop()} --created-at={get_retry_time().isoformat()}"
    # The second run finds the cancel that the first one has sent.
    statuses = [cluster.try_command(f"{command_line} {order} {TIMEOUT_OPTION}").returncode for _ in range(2)]
    assert (statuses, read_balance(cluster, SENDER)) == ([5, 5], expected_balance)


@pytest.mark.bug(3330)
def test_sdk_pays_the_other_rows_of_a_bulk_with_a_repeated_reference(cluster, references):
    client, key = create_client(cluster, timeout_s=SETUP_TIMEOUT_S), create_genesis_sender(cluster, SENDER).key
    expected_balance, created_at = read_balance(cluster) + 2 * 9, get_retry_time()
    batch = [uuid.uuid4(), references[4].pop(), uuid.uuid4()]
    for _ in range(2):
        outcomes = client.send_payments(key, [Payment(SENDER, item, TRANSFER, created_at=created_at) for item in batch])
        assert list(map(type, outcomes)) == [Settled, Mismatch, Settled]
        assert outcomes[1].receipt.is_settlement()
    assert read_balance(cluster) == expected_balance


@pytest.mark.bug(3330)
def test_sdk_pays_no_leg_of_a_group_with_a_repeated_reference(cluster, references):
    keys = {sender: create_genesis_sender(cluster, sender).key for sender in (5, SENDER)}
    group = Group(references[4].pop(), [Leg(sender, RECIPIENT, 9) for sender in keys], created_at=get_retry_time())
    expected_balance = read_balance(cluster)
    outcomes = create_client(cluster, timeout_s=SETUP_TIMEOUT_S).send_group(keys, group)
    assert (list(map(type, outcomes)), read_balance(cluster)) == ([Mismatch, Mismatch], expected_balance)


@pytest.mark.bug(3330)
def test_stored_bytes_with_a_repeated_reference_are_unknown_until_their_cancel(cluster, references):
    client, sender = create_client(cluster, timeout_s=SETUP_TIMEOUT_S), create_genesis_sender(cluster, SENDER)
    transaction = sender.sign_transaction(TRANSFER, reference=references[4].pop(), created_at=get_retry_time())
    expected_balance = read_balance(cluster)
    assert submit_transactions(cluster, 0, [transaction])[0].outcome == "refused"
    outcome = client.submit_transaction(transaction)
    # Where the order has expired meanwhile, the proof of absence gives Mismatch.
    assert isinstance(outcome, Mismatch) or "under another creation time" in outcome.reason
    assert isinstance(client.cancel_transaction(sender.key, transaction), Mismatch)
    assert read_balance(cluster) == expected_balance


@pytest.mark.bug(3330)
def test_refusal_of_a_repeat_is_not_final_without_a_cancel(cluster, references):
    sender = create_genesis_sender(cluster, SENDER)

    def drop_cancels(path, body, forward):
        if is_submission(path, body) and body[LIST_HEADER.size + 1] == CANCEL_KIND:
            return FORBIDDEN_RESPONSE
        return forward(0)

    client = create_client(cluster, [start_http_proxy(cluster, drop_cancels)], "b", timeout_s=SETUP_TIMEOUT_S)
    payment = Payment(SENDER, references[4].pop(), TRANSFER, created_at=get_retry_time())
    assert isinstance(client.send_payment(sender.key, payment), OutcomeUnknown)


@mark_known_bug(3525, is_strict=True)
def test_lookup_by_the_id_of_a_cancel_shows_the_paid_reference(cluster, references):
    client, sender = create_client(cluster, timeout_s=SETUP_TIMEOUT_S), create_genesis_sender(cluster, SENDER)
    reference, created_at = references[4].pop(), get_retry_time()
    assert isinstance(
        client.send_payment(sender.key, Payment(SENDER, reference, TRANSFER, created_at=created_at)), Mismatch
    )
    receipts = (entry.receipt for entry in client.iterate_statement(SENDER))
    (cancel,) = (receipt for receipt in receipts if (receipt.kind, receipt.reference) == ("cancel", reference.bytes))
    outcome = client.wait_for_outcome(cancel.id)
    with check_regression():
        assert isinstance(outcome, Mismatch)


@pytest.mark.bug(3520)
def test_slow_read_does_not_hide_the_payment_of_a_generated_reference(cluster):
    client, sender = create_client(cluster, timeout_s=SETUP_TIMEOUT_S), create_genesis_sender(cluster, SENDER)

    def settle_reference() -> uuid.UUID | None:
        payment = Payment(SENDER, reference := generate_reference(), TRANSFER)
        return reference if isinstance(client.send_payment(sender.key, payment), Settled) else None

    reference, signal_path = wait_for_value(settle_reference), cluster.directory / "slow-read"
    wait_for_expiry(cluster, 3)
    expected_balance = read_balance(cluster)
    # The restart empties the block cache. The delay exceeds the search's timeout of 2 s.
    cluster.stop_processes(3)
    cluster.start_nodes(3, environment=build_slow_read_environment(signal_path, 2500))
    cluster.wait_until_voting(3)

    def delay_submissions(path, body, forward):
        if is_submission(path, body) and not delayed_paths:
            delayed_paths.append(path)
            signal_path.touch()
        return forward(3)

    delayed_paths, retry = [], Payment(SENDER, reference, TRANSFER, created_at=get_retry_time())
    client = create_client(cluster, [start_http_proxy(cluster, delay_submissions)], "c", timeout_s=SETUP_TIMEOUT_S)
    assert (type(client.send_payment(sender.key, retry)), read_balance(cluster)) == (Mismatch, expected_balance)


@pytest.fixture(scope="module")
def file_cluster() -> Iterator[Cluster]:
    with Cluster(account_count=16) as cluster:
        cluster.start_network()
        yield cluster


def build_pay_command(cluster: Cluster, batch_id: str, recipient: int = RECIPIENT, amount: int = 10) -> str:
    (cluster.directory / f"{batch_id}.csv").write_text(f"id,to,amount\nrow-1,{recipient},{amount}\n")
    options = f"--batch-id={batch_id} --created-at={format_current_time()} --total={amount} {TIMEOUT_OPTION}"
    return f"pay {batch_id}.csv {options}"


@pytest.mark.bug(3331)
@pytest.mark.parametrize("machine", ["a", "b"])
def test_file_with_another_default_sender_is_paid_once(file_cluster, machine):
    cluster, batch_id = file_cluster, f"payroll-{machine}"
    command_line, result_path = build_pay_command(cluster, batch_id), cluster.directory / f"{batch_id}.csv.result.csv"

    def conceal_statements(path, _, forward):
        return FORBIDDEN_RESPONSE if machine == "a" and "/statement" in path else forward(0)

    # Machine a has only its stored senders, and machine b only the recipient's statement.
    nodes = [start_http_proxy(cluster, conceal_statements)]
    cluster.run_command(f"{command_line} --from=2", nodes=nodes)
    expected = (3, read_balance(cluster), result_path.read_text())
    result = cluster.try_command(f"{command_line} --from=4", nodes=nodes, machine=machine)
    assert (result.returncode, read_balance(cluster), result_path.read_text()) == expected
    assert "account 2" in result.stderr
    cluster.run_command(f"{command_line} --from=2", nodes=nodes, machine=machine)


@pytest.mark.bug(3331)
def test_batch_id_stays_free_after_a_missing_key_and_for_another_payers_file(file_cluster):
    command_line = build_pay_command(file_cluster, "rent")
    file_cluster.run_command(f"{command_line} --from=4 --key=missing.key", expected_status=3)
    file_cluster.run_command(f"{command_line} --from=2")
    file_cluster.run_command(f"{build_pay_command(file_cluster, 'rent', recipient=6)} --from=4")


@pytest.mark.bug(3451)
def test_file_is_not_paid_until_a_node_shows_the_recipients_statement(file_cluster):
    cluster, command_line = file_cluster, build_pay_command(file_cluster, "unavailable")
    cluster.run_command(f"{command_line} --from=2")
    expected_balance = read_balance(cluster)

    def start_failing_proxy(status, code):
        response = status, b'{"error": {"code": "%s", "message": "refused by the proxy"}}' % code
        return start_http_proxy(cluster, lambda path, _, forward: response if "/statement" in path else forward(0))

    def pay_again(nodes, machine):
        result = cluster.try_command(f"{command_line} --from=4", nodes=nodes, machine=machine)
        assert (result.returncode, read_balance(cluster)) == (3, expected_balance)
        return result.stderr

    assert "account 2" in pay_again([start_failing_proxy(503, b"overloaded"), 1], "failover")
    # The client does not retry this code, so the search fails without a timeout.
    assert "nothing was sent" in pay_again([start_failing_proxy(400, b"invalid_request")], "single")


@pytest.mark.bug(3451)
@pytest.mark.parametrize("pruned_count", [1, 5])
def test_pruned_entries_do_not_hide_a_paid_row(file_cluster, pruned_count):
    cluster, recipient = file_cluster, 8 + pruned_count
    settle_transactions(
        cluster, 0, [create_genesis_sender(cluster, 7).sign_transaction(Transfer(recipient, 1)) for _ in range(5)]
    )
    command_line = build_pay_command(cluster, f"pruned-{pruned_count}", recipient)
    cluster.run_command(f"{command_line} --from=2")

    def prune_entries(path, _, forward):
        if (match := re.search(r"/statement\?.*after_entry=(\d+)", path)) and int(match[1]) < pruned_count:
            return 410, b'{"error": {"code": "history_unavailable", "message": "pruned by the proxy"}}'
        return forward(0)

    result = cluster.try_command(
        f"{command_line} --from=4", nodes=[start_http_proxy(cluster, prune_entries)], machine="b"
    )
    assert (result.returncode, "account 2" in result.stderr) == (3, True)


@pytest.mark.bug(3458)
def test_gap_in_a_statement_does_not_hide_a_later_paid_row(file_cluster):
    cluster, recipient, missing_entries = file_cluster, 10, range(3, 5)
    settle_transactions(
        cluster, 0, [create_genesis_sender(cluster, 7).sign_transaction(Transfer(recipient, 1)) for _ in range(5)]
    )
    command_line = build_pay_command(cluster, "gap", recipient)
    cluster.run_command(f"{command_line} --from=2")

    def omit_entries(path, _, forward):
        match = re.search(r"/statement\?.*after_entry=(\d+)", path)
        if not match or (first_entry := int(match[1]) + 1) >= missing_entries.stop:
            return forward(0)
        if first_entry in missing_entries:
            return 410, b'{"error": {"code": "history_unavailable", "message": "omitted by the proxy"}}'
        status, body = forward(0)
        if status != 200:
            return status, body
        page = json.loads(body)
        entries = page["entries"][: missing_entries.start - first_entry]
        return status, json.dumps(page | {"entries": entries}).encode()

    result = cluster.try_command(
        f"{command_line} --from=4", nodes=[start_http_proxy(cluster, omit_entries)], machine="b"
    )
    assert (result.returncode, "account 2" in result.stderr) == (3, True)


def start_pruned_proxy(cluster: Cluster) -> str:
    response = 410, b'{"error": {"code": "history_unavailable", "message": "pruned by the proxy"}}'
    return start_http_proxy(cluster, lambda path, _, forward: response if "/statement" in path else forward(0))


def start_complete_proxy(cluster: Cluster, hides_receipts: bool = False) -> str:
    def omit_receipts(path, _, forward):
        status, body = forward(0)
        if status != 200 or not (hides_receipts and "/payments/lookup" in path):
            return status, body
        payments = [payment | {"status": "unknown", "receipt": None} for payment in json.loads(body)["payments"]]
        return status, json.dumps({"payments": payments}).encode()

    return start_http_proxy(cluster, omit_receipts)


@pytest.mark.bug(3570)
def test_second_node_shows_the_paid_row_that_the_first_one_lacks(file_cluster):
    cluster, command_line = file_cluster, build_pay_command(file_cluster, "second-node")
    cluster.run_command(f"{command_line} --from=2", nodes=[start_pruned_proxy(cluster)])
    expected = (3, read_balance(cluster))
    nodes = [start_pruned_proxy(cluster), start_complete_proxy(cluster)]
    result = cluster.try_command(f"{command_line} --from=4", nodes=nodes, machine="b")
    assert (result.returncode, read_balance(cluster)) == expected
    assert "account 2" in result.stderr


@pytest.mark.bug(3571)
def test_entry_without_a_receipt_does_not_count_as_unpaid(file_cluster):
    cluster, command_line = file_cluster, build_pay_command(file_cluster, "no-receipt")
    cluster.run_command(f"{command_line} --from=2")
    expected = (3, read_balance(cluster))
    nodes = [start_complete_proxy(cluster, hides_receipts=True)]
    result = cluster.try_command(f"{command_line} --from=4", nodes=nodes, machine="b")
    assert (result.returncode, read_balance(cluster)) == expected
    assert "no node supplies that receipt" in result.stderr


@pytest.mark.bug(3452)
@pytest.mark.parametrize("machine", ["a", "b"])
def test_cancelled_batch_is_not_paid_after_another_sender_has_paid_it(file_cluster, machine):
    cluster, command_line = file_cluster, build_pay_command(file_cluster, f"cancelled-{machine}")
    cluster.try_command(f"{command_line} --from=4 --cancel", machine="b")
    assert ",cancelled" in (cluster.directory / f"cancelled-{machine}.csv.result.csv").read_text()
    cluster.run_command(f"{command_line} --from=2")
    expected = (3, read_balance(cluster))
    result = cluster.try_command(f"{command_line} --from=4 --retry-rejected", machine=machine)
    assert (result.returncode, read_balance(cluster)) == expected
    assert "account 2" in result.stderr


@pytest.mark.bug(3064)
def test_rejected_row_is_retried_although_its_lookup_has_timed_out(file_cluster):
    cluster, command_line = file_cluster, f"{build_pay_command(file_cluster, 'archived', recipient=15)} --from=2"
    cluster.run_command(f"{command_line} --deadline=2020-01-01T00:00:00Z", nodes=[0], expected_status=1)
    expected_balance = read_balance(cluster, 15) + 10

    def time_out_lookups(path, _, forward):
        status, body = forward(0)
        if status != 200 or "/orders/lookup" not in path:
            return status, body
        return status, body[: LIST_HEADER.size] + bytes([UNKNOWN]).ljust(16, b"\0")

    result = cluster.try_command(
        f"{command_line} --retry-rejected", nodes=[start_http_proxy(cluster, time_out_lookups)]
    )
    assert (result.returncode, read_balance(cluster, 15)) == (0, expected_balance)


@pytest.mark.bug(3457)
def test_another_payers_file_with_equal_row_ids_and_recipients_is_paid(file_cluster):
    file_cluster.run_command(f"{build_pay_command(file_cluster, 'tax')} --from=2")
    file_cluster.run_command(f"{build_pay_command(file_cluster, 'tax', amount=11)} --from=4")


@mark_known_bug(3331, is_strict=True)
@pytest.mark.parametrize("cause", ["pruned", "unsampled"])
def test_row_is_paid_once_if_no_sampled_statement_shows_it(file_cluster, cause):
    cluster, recipient = file_cluster, 14
    # Rows 0, 2, 4, 6 and 8 are the sample. A row is rejected if its account does not exist.
    recipients = [recipient] if cause == "pruned" else [999, recipient, *[999] * 7]
    rows = "".join(f"row-{index},{account},1\n" for index, account in enumerate(recipients))
    (cluster.directory / f"{cause}.csv").write_text(f"id,to,amount\n{rows}")
    options = f"--batch-id={cause} --created-at={format_current_time()} --total={len(recipients)} {TIMEOUT_OPTION}"
    expected_balance = read_balance(cluster, recipient) + 1
    cluster.try_command(f"pay {cause}.csv {options} --from=2")
    assert read_balance(cluster, recipient) == expected_balance
    nodes = [start_pruned_proxy(cluster) if cause == "pruned" else 0]
    cluster.try_command(f"pay {cause}.csv {options} --from=4", nodes=nodes, machine="b")
    with check_regression():
        assert read_balance(cluster, recipient) == expected_balance


@mark_known_bug(3330, is_strict=True)
def test_retry_pays_once_at_a_node_without_the_first_block():
    with Cluster("--max-lifetime-ms=5000", interval_ms=50, account_count=16) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 2, "storage.retain_heights": 64}, 3)
        cluster.start_network()
        client, key = create_client(cluster, [0], timeout_s=SETUP_TIMEOUT_S), create_genesis_sender(cluster, SENDER).key

        def settle_reference() -> uuid.UUID | None:
            payment = Payment(SENDER, reference := uuid.uuid4(), TRANSFER, created_at=datetime.now(UTC))
            return reference if isinstance(client.send_payment(key, payment), Settled) else None

        reference = wait_for_value(settle_reference)
        expected_balance = read_balance(cluster)
        cluster.wait_for_pruning(cluster.get_height(), 3)
        wait_for_expiry(cluster, 3)
        retry = Payment(SENDER, reference, TRANSFER, created_at=get_retry_time())
        outcome = create_client(cluster, [3], "b", timeout_s=SETUP_TIMEOUT_S).send_payment(key, retry)
        with check_regression():
            assert (type(outcome), read_balance(cluster)) == (Mismatch, expected_balance)
