"""An edit must be refused if an earlier release has paid only the last of many equal rows that it added."""

from uuid import uuid4

import pytest

from cluster import Cluster
from cluster_clients import create_client
from cluster_payments import derive_row_reference, pay_rows
from devnet_keys import GenesisAccountKey
from qledger import Payment, Rejected, Settled, Transfer
from regression import check_regression, mark_known_bug

FIRST_ROWS, EDITED_ROWS = [(1, 5, 10)], [(1, 5, 10), (3, 6, 700)]
LAST_OCCURRENCE = 40
MAX_UNDECIDED_ROWS = 32 * 4096


def send_occurrences(cluster, sender, occurrences, expected_type, generation=0):
    references = [derive_row_reference(sender, 6, 700, generation, occurrence) for occurrence in occurrences]
    options = {"deadline_ms": 1} if expected_type is Rejected else {}
    payments = [Payment(sender, reference, Transfer(6, 700), **options) for reference in references]
    outcomes = create_client(cluster, [0], "a").send_payments(GenesisAccountKey(sender), payments)
    assert set(map(type, outcomes)) == {expected_type}


@pytest.mark.parametrize(("sender", "has_rejections"), [(1, True), (2, True), (1, False), (2, False)])
def test_bug_990_settlement_of_a_high_occurrence_stops_the_edit(sender, has_rejections):
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        assert pay_rows(cluster, "b", FIRST_ROWS) == 0
        send_occurrences(cluster, sender, [LAST_OCCURRENCE], Settled)
        if has_rejections:
            send_occurrences(cluster, sender, range(LAST_OCCURRENCE), Rejected)
        balance, status = cluster.get_balance(6), pay_rows(cluster, "b", EDITED_ROWS)
        assert (status, cluster.get_balance(6)) == (3, balance)


def test_bug_990_retry_after_two_gaps_of_the_largest_size_stops_the_edit():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        assert pay_rows(cluster, "b", FIRST_ROWS) == 0
        occurrences = [MAX_UNDECIDED_ROWS - 1, 2 * MAX_UNDECIDED_ROWS - 1]
        send_occurrences(cluster, 2, occurrences, Rejected)
        send_occurrences(cluster, 2, occurrences[1:], Settled, generation=1)
        balance, status = cluster.get_balance(6), pay_rows(cluster, "b", EDITED_ROWS)
        assert (status, cluster.get_balance(6)) == (3, balance)


@pytest.mark.parametrize(
    ("edited_row", "other_count"),
    [((3, 6, 700), 300), ((3, 7, 750), 20), pytest.param((3, 6, 750), 300, marks=mark_known_bug(990))],
)
def test_bug_990_high_occurrence_among_other_transfers_stops_the_edit(edited_row, other_count):
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        assert pay_rows(cluster, "b", FIRST_ROWS) == 0
        send_occurrences(cluster, 2, [LAST_OCCURRENCE], Settled)
        payments = [Payment(4, uuid4(), Transfer(6, amount + 1)) for amount in range(other_count)]
        outcomes = create_client(cluster, [0], "a").send_payments(GenesisAccountKey(4), payments)
        assert set(map(type, outcomes)) == {Settled}
        balance, status = cluster.get_balance(3), pay_rows(cluster, "b", [*FIRST_ROWS, edited_row])
        with check_regression():
            assert (status, cluster.get_balance(3)) == (3, balance)


def test_bug_990_rejections_alone_do_not_stop_the_edit():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        assert pay_rows(cluster, "b", FIRST_ROWS) == 0
        send_occurrences(cluster, 2, range(LAST_OCCURRENCE), Rejected)
        assert pay_rows(cluster, "b", EDITED_ROWS) == 0
