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


def race_copies(cluster, rows_of_a, rows_of_b):
    """Return both exit statuses.

    Both copies sign their markers. One request of `a` settles first, then all of `b`, and then the others of `a`.
    """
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

    process = start_copy(cluster, "a", rows_of_a, handle_bulk_of_a)
    status = finish_command(start_copy(cluster, "b", rows_of_b, handle_bulk_of_b)).returncode
    b_has_exited.set()
    return finish_command(process).returncode, status


@pytest.mark.parametrize("group_size", [2, 300, ROW_COUNT])
def test_bug_937_racing_copies_pay_every_row(group_size):
    rows = [(1 + index % (ROW_COUNT // group_size), f"invoice-{index}") for index in range(ROW_COUNT)]
    with Cluster() as cluster:
        cluster.start_network()
        balance = cluster.get_balance(5)
        assert race_copies(cluster, rows, rows[::-1]) == (0, 0)
        assert read_row_statuses(cluster, "a") == read_row_statuses(cluster, "b") == ["settled"] * ROW_COUNT
        assert cluster.get_balance(5) - balance == sum(amount for amount, _ in rows)


def test_bug_937_relabelled_copy_does_not_split_the_markers():
    rows_of_a, rows_of_b = ([(1, f"{prefix}-{index}") for index in range(ROW_COUNT)] for prefix in ("invoice", "order"))
    with Cluster() as cluster:
        cluster.start_network()
        balance = cluster.get_balance(5)
        assert race_copies(cluster, rows_of_a, rows_of_b) == (0, 3)
        assert read_row_statuses(cluster, "a") == ["settled"] * ROW_COUNT
        assert cluster.get_balance(5) - balance == ROW_COUNT
