"""An edit must be refused if an earlier release has paid only the last of many equal rows that it added."""

import pytest

from cluster import Cluster
from cluster_clients import create_client
from cluster_payments import derive_row_reference, pay_rows
from devnet_keys import GenesisAccountKey
from qledger import Payment, Rejected, Settled, Transfer
from regression import check_regression, mark_known_bug

FIRST_ROWS, EDITED_ROWS = [(1, 5, 10)], [(1, 5, 10), (3, 6, 700)]
LAST_OCCURRENCE = 40


def send_occurrences(cluster, sender, occurrences, expected_type):
    references = [derive_row_reference(sender, 6, 700, 0, occurrence) for occurrence in occurrences]
    options = {"deadline_ms": 1} if expected_type is Rejected else {}
    payments = [Payment(sender, reference, Transfer(6, 700), **options) for reference in references]
    outcomes = create_client(cluster, [0], "a").send_payments(GenesisAccountKey(sender), payments)
    assert set(map(type, outcomes)) == {expected_type}


@pytest.mark.parametrize(
    ("sender", "has_rejections"), [(1, True), (2, True), pytest.param(2, False, marks=mark_known_bug(990))]
)
def test_bug_990_settlement_of_a_high_occurrence_stops_the_edit(sender, has_rejections):
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        assert pay_rows(cluster, "b", FIRST_ROWS) == 0
        send_occurrences(cluster, sender, [LAST_OCCURRENCE], Settled)
        if has_rejections:
            send_occurrences(cluster, sender, range(LAST_OCCURRENCE), Rejected)
        balance, status = cluster.get_balance(6), pay_rows(cluster, "b", EDITED_ROWS)
        with check_regression():
            assert (status, cluster.get_balance(6)) == (3, balance)


def test_bug_990_rejections_alone_do_not_stop_the_edit():
    with Cluster("--rule-version=2") as cluster:
        cluster.start_network()
        assert pay_rows(cluster, "b", FIRST_ROWS) == 0
        send_occurrences(cluster, 2, range(LAST_OCCURRENCE), Rejected)
        assert pay_rows(cluster, "b", EDITED_ROWS) == 0
