"""A rebuilt journal can correct the latest file, also if a removal has made that file equal to an earlier version."""

from cluster import Cluster
from cluster_payments import pay_rows
from regression import check_regression, mark_known_bug


@mark_known_bug(923)
def test_bug_923_rebuilt_journal_corrects_a_file_that_equals_an_earlier_version():
    paid_row, rejected_row, removed_row = (1, 5, 1), (1, 6, 2_000_000_000), (1, 7, 3_000_000_000)
    latest_rows = [paid_row, rejected_row]
    with Cluster() as cluster:
        cluster.start_network()
        versions = [paid_row], latest_rows, [*latest_rows, removed_row], latest_rows
        assert [pay_rows(cluster, "a", rows) for rows in versions] == [0, 1, 1, 1]
        assert [pay_rows(cluster, "b", rows) for rows in versions[:2]] == [0, 1]
        status = pay_rows(cluster, "b", [paid_row, (1, 6, 20)])
        with check_regression():
            assert status == 0


def test_bug_923_version_with_the_removed_row_ends_the_refusal():
    first_rows, added_row = [(1, 5, 1)], (1, 7, 3_000_000_000)
    with Cluster() as cluster:
        cluster.start_network()
        balance, corrected_rows = cluster.get_balance(7), [*first_rows, (1, 7, 30)]
        versions = first_rows, [*first_rows, added_row], first_rows
        assert [pay_rows(cluster, "a", rows) for rows in versions] == [0, 1, 0]
        versions = first_rows, corrected_rows, [*first_rows, added_row], corrected_rows
        assert [pay_rows(cluster, "b", rows) for rows in versions] == [0, 3, 1, 0]
        assert cluster.get_balance(7) - balance == 30
