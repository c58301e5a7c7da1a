"""A journal that is rebuilt from a file's first and latest versions must not exchange the statuses of equal rows."""

from cluster import Cluster
from cluster_payments import pay_invoices
from regression import check_regression, mark_known_bug

ROWS = [("INV-8", (1, 8, 10)), ("INV-9", (1, 7, 600_000_000)), ("INV-10", (1, 7, 600_000_000))]


@mark_known_bug(828)
def test_bug_828_rebuilt_journal_keeps_the_statuses_of_equal_rows():
    with Cluster() as cluster:
        cluster.start_network()
        for row_count in (1, 2, 3):
            statuses = pay_invoices(cluster, "a", dict(ROWS[:row_count]))
        assert statuses["INV-9"] == "settled"
        for row_count in (1, 3):
            statuses = pay_invoices(cluster, "b", dict(ROWS[:row_count]))
        with check_regression():
            assert statuses.get("INV-9") != "rejected" and statuses.get("INV-10") != "settled", statuses
