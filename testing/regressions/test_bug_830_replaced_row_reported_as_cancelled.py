"""A copy of the first file must not report a row as `rejected` after its correction has settled."""

from cluster import Cluster
from cluster_payments import pay_invoices
from regression import check_regression, mark_known_bug

AMOUNT = 1_500_000_000
ROWS = {"INV-0": (1, 8, 10), "INV-1": (1, 7, AMOUNT)}


@mark_known_bug(830)
def test_bug_830_replaced_row_is_not_reported_as_rejected():
    with Cluster() as cluster:
        cluster.start_network()
        assert pay_invoices(cluster, "a", ROWS)["INV-1"] == "rejected"
        cluster.run_command("transfer --from=3 --to=2 --amount=900000000")
        assert pay_invoices(cluster, "a", ROWS | {"INV-1": (2, 7, AMOUNT)})["INV-1"] == "settled"
        statuses = [pay_invoices(cluster, "b", ROWS, flags).get("INV-1") for flags in ("", "--cancel")]
        with check_regression():
            assert "rejected" not in statuses
