"""Two copies of a file with different row orders must not give one label to two of its equal rows."""

import threading

import pytest

from cluster import Cluster, finish_command
from cluster_payments import read_row_statuses
from polling import SETUP_TIMEOUT_S
from proxies import is_submission, start_http_proxy
from qledger.transactions import TRANSACTION_SIZE

# Their markers need more than one request of 4,096 transactions.
ROW_COUNT = 4200


def start_copy(cluster, machine, rows, handle_bulk):
    """`handle_bulk(forward)` answers each submission of several transactions."""

    def handle_request(path, body, forward):
        is_bulk = is_submission(path, body) and len(body) >= 2 * TRANSACTION_SIZE
        return handle_bulk(forward) if is_bulk else forward(0)

    lines = (f"1,5,{amount},{label}\n" for amount, label in rows)
    (cluster.directory / f"{machine}.csv").write_text("from,to,amount,reference\n" + "".join(lines))
    line = f"pay {machine}.csv --batch-id=rent --total={sum(amount for amount, _ in rows)}"
    return cluster.start_command(line, machine=machine, nodes=[start_http_proxy(cluster, handle_request)])


@pytest.mark.parametrize("group_size", [2, 300, ROW_COUNT])
def test_bug_937_racing_copies_pay_every_row(group_size):
    """Both copies sign their markers. One request of `a` settles first, then all of `b`, and then the others of `a`."""
    rows = [(1 + index % (ROW_COUNT // group_size), f"invoice-{index}") for index in range(ROW_COUNT)]
    first_request = threading.Lock()
    b_has_signed, a_has_result, b_has_exited = (threading.Event() for _ in range(3))

    def handle_bulk_of_a(forward):
        is_first = first_request.acquire(blocking=False)
        (b_has_signed if is_first else b_has_exited).wait(SETUP_TIMEOUT_S)
        response = forward(0)
        a_has_result.set()
        return response

    def handle_bulk_of_b(forward):
        b_has_signed.set()
        a_has_result.wait(SETUP_TIMEOUT_S)
        return forward(0)

    with Cluster() as cluster:
        cluster.start_network()
        balance, process = cluster.get_balance(5), start_copy(cluster, "a", rows, handle_bulk_of_a)
        status = finish_command(start_copy(cluster, "b", rows[::-1], handle_bulk_of_b)).returncode
        b_has_exited.set()
        assert (finish_command(process).returncode, status) == (0, 0)
        assert read_row_statuses(cluster, "a") == read_row_statuses(cluster, "b") == ["settled"] * ROW_COUNT
        assert cluster.get_balance(5) - balance == sum(amount for amount, _ in rows)
