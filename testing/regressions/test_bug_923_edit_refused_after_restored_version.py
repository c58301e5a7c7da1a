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
