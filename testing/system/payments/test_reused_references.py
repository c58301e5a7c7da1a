"""A caller reuses a reference, and still must not get exit status 1 for money that was paid."""

import struct
import uuid
from collections.abc import Iterator
from datetime import UTC, datetime, timedelta
from subprocess import CompletedProcess

import pytest

from cluster import Cluster
from cluster_clients import create_client
from devnet_keys import GenesisAccountKey
from polling import wait_for_value
from proxies import start_http_proxy
from qledger import (
    Cancelled,
    Group,
    Leg,
    Mismatch,
    Outcome,
    OutcomeUnknown,
    Payment,
    Post,
    Rejected,
    Settled,
    generate_reference,
)
from qledger.proofs import RESULT
from qledger.records import HOLD_ORDER_PREFIX
from qledger.transport import LIST_HEADER


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with Cluster("--max-lifetime-ms=10000", interval_ms=100) as cluster:
        cluster.start_network()
        yield cluster


def format_order(reference: uuid.UUID) -> str:
    return f"--reference={reference} --created-at={datetime.now(UTC).isoformat()}"


@pytest.mark.bug(1344)
@pytest.mark.parametrize("is_reused", [False, True])
def test_repeated_post_of_a_later_hold_is_settled(cluster, is_reused):
    # A node admits the second hold without a search, because its reference gives its time (O17).
    reuse_time = datetime.now(UTC) + timedelta(seconds=55)
    first = generate_reference(reuse_time)
    cluster.run_command(f"hold create --from=10 --to=1 --amount=9 {format_order(first)}")
    cluster.run_command(f"hold void {first} --from=10")
    end_ms = datetime.now(UTC).timestamp() * 1000 + 2000
    wait_for_value(lambda: cluster.get_status(0, "floor_ms") > end_ms)
    second, created_at = (first, reuse_time) if is_reused else (uuid.uuid4(), datetime.now(UTC))
    order = f"--reference={second} --created-at={created_at.isoformat()}"
    cluster.run_command(f"hold create --from=10 --to=1 --amount=9 {order}")
    for _ in range(2):
        cluster.run_command(f"hold post {second} --from=10 --amount=4")
    cluster.run_command(f"payment --from=10 {order}")
    # With a reused reference, the void may be that of the first hold, which has settled.
    cluster.run_command(f"hold void {second} --from=10", expected_status=3 if is_reused else 1)

    client, key = create_client(cluster), GenesisAccountKey(10)
    posts = [
        Payment(10, HOLD_ORDER_PREFIX + uuid.uuid4().bytes[:10], Post(second, amount), created_at=datetime.now(UTC))
        for amount in (4, 5)
    ]
    assert list(map(type, client.send_payments(key, posts))) == [Settled, OutcomeUnknown if is_reused else Rejected]
    hold = client.cancel_payment(key, 10, second, created_at=created_at)
    assert isinstance(hold, Settled) and client.get_payment_view(hold.receipt).paid == 4


def send_second_group(
    cluster: Cluster, nodes: list[int | str], reference: uuid.UUID, created_at: datetime
) -> tuple[CompletedProcess[str], Outcome]:
    """Return the command's result, and the SDK's outcome."""
    (cluster.directory / "second.csv").write_text("from,to,amount\n20,1,5\n22,1,5\n")
    order, machine = f"--reference={reference} --created-at={created_at.isoformat()}", uuid.uuid4().hex
    result = cluster.try_command(f"group send second.csv --total=10 {order}", nodes=nodes, machine=machine)
    group = Group(reference, [Leg(20, 1, 5), Leg(22, 1, 5)], created_at=created_at)
    keys = {sender: GenesisAccountKey(sender) for sender in (20, 22)}
    return result, create_client(cluster, nodes, machine).send_group(keys, group)[0]


@pytest.mark.bug(1345)
@pytest.mark.parametrize("is_hidden", [False, True])
def test_cancelled_group_reports_a_leg_that_another_group_paid(cluster, is_hidden):
    def hide_first_result(path, body, forward):
        status, answer = forward(0)
        if is_hidden and answer.startswith(b"QLRS") and struct.unpack_from("<Q", answer, 8)[0] > 1:
            answer = answer[: LIST_HEADER.size] + bytes(RESULT.size) + answer[LIST_HEADER.size + RESULT.size :]
        return status, answer

    reference, created_at = uuid.uuid4(), datetime.now(UTC)
    order = f"--reference={reference} --created-at={created_at.isoformat()}"
    (cluster.directory / "first.csv").write_text("from,to,amount\n20,1,5\n21,1,5\n")
    cluster.run_command(f"group send first.csv --total=10 {order}")
    cluster.run_command(f"cancel --from=22 {order}")
    nodes = [start_http_proxy(cluster, hide_first_result), 1]
    result, outcome = send_second_group(cluster, nodes, reference, created_at)
    assert result.returncode == 5 and isinstance(outcome, Mismatch), (result, outcome)


@pytest.mark.bug(1345)
def test_open_leg_of_a_cancelled_group_needs_every_node_or_a_proof(cluster):
    # A creation time in the future keeps the first leg open for the whole test.
    reference, created_at = uuid.uuid4(), datetime.now(UTC) + timedelta(seconds=55)
    order = f"--reference={reference} --created-at={created_at.isoformat()}"
    cluster.run_command(f"cancel --from=22 {order}")
    result, outcome = send_second_group(cluster, [0, 1], reference, created_at)
    assert result.returncode == 1 and isinstance(outcome, Cancelled), (result, outcome)

    nodes = [0, start_http_proxy(cluster, lambda path, _, forward: None if "orders/lookup" in path else forward(1))]
    result, outcome = send_second_group(cluster, nodes, reference, created_at)
    assert result.returncode == 3 and isinstance(outcome, OutcomeUnknown), (result, outcome)
    assert all("can never settle" in text and "indexes [0]" in text for text in (result.stderr, outcome.reason))

    cluster.run_command(f"cancel --from=20 {order}")
    result, outcome = send_second_group(cluster, nodes, reference, created_at)
    assert result.returncode == 1 and isinstance(outcome, Cancelled), (result, outcome)
