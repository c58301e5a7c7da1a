"""A run that is killed between two rounds of label markers must not block the other copies of its file (K22)."""

import itertools
import threading

from cluster import Cluster, finish_command
from cluster_clients import create_client
from cluster_payments import derive_row_reference, read_row_statuses
from devnet_keys import GenesisAccountKey
from polling import SETUP_TIMEOUT_S
from proxies import is_submission, start_http_proxy
from qledger import Payment, Settled, Transfer
from qledger.transactions import TRANSACTION_SIZE

# Their markers need two rounds.
LABELS = [f"invoice-{index}" for index in range(600)]


def start_copy(cluster, machine, labels, **options):
    lines = (f"1,5,1,{label}\n" for label in labels)
    (cluster.directory / f"{machine}.csv").write_text("from,to,amount,reference\n" + "".join(lines))
    command_line = f"pay {machine}.csv --batch-id=payroll-01 --total={len(labels)}"
    return cluster.start_command(command_line, machine=machine, **options)


def run_copy(cluster, machine, labels):
    return finish_command(start_copy(cluster, machine, labels)).returncode


def kill_before_round(cluster, machine, labels, round_index):
    counter, indexes_by_body, has_reached_round = itertools.count(), {}, threading.Event()

    def handle_request(path, body, forward):
        is_bulk = is_submission(path, body) and len(body) >= 2 * TRANSACTION_SIZE
        if is_bulk and indexes_by_body.setdefault(body, next(counter)) >= round_index:
            has_reached_round.set()
            return None
        return forward(0)

    process = start_copy(cluster, machine, labels, nodes=[start_http_proxy(cluster, handle_request)])
    assert has_reached_round.wait(SETUP_TIMEOUT_S)
    process.kill()
    process.wait()


def test_bug_991_added_row_takes_no_occurrence_of_the_first_file():
    with Cluster() as cluster:
        cluster.start_network()
        balance, latest_labels = cluster.get_balance(5), ["added-invoice", *LABELS]
        kill_before_round(cluster, "a", LABELS, 0)
        kill_before_round(cluster, "b", LABELS[::-1], 1)
        assert run_copy(cluster, "a", latest_labels) == 0
        assert [run_copy(cluster, machine, labels) for machine in "bc" for labels in (LABELS, latest_labels)] == [0] * 4
        assert cluster.get_balance(5) - balance == len(latest_labels)


def test_bug_992_identical_copy_reports_the_rows_that_an_earlier_release_paid():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        balance = cluster.get_balance(5)
        kill_before_round(cluster, "a", LABELS, 1)
        payments = [Payment(1, derive_row_reference(1, 5, 1, 0, index), Transfer(5, 1)) for index in range(len(LABELS))]
        outcomes = create_client(cluster, [0], "b").send_payments(GenesisAccountKey(1), payments)
        assert set(map(type, outcomes)) == {Settled}
        assert (run_copy(cluster, "c", LABELS), set(read_row_statuses(cluster, "c"))) == (0, {"settled"})
        assert run_copy(cluster, "d", ["other-invoice", *LABELS[1:]]) == 3
        assert cluster.get_balance(5) - balance == len(LABELS)
