"""After a rejected row is removed, a copy of the file must not pay the equal row that has settled again."""

from cluster import Cluster
from cluster_payments import pay_invoices
from regression import check_regression

AMOUNT = 1_200_000_000
OTHER_ROW, ROW = (1, 8, 10), (1, 7, AMOUNT)


def test_bug_827_copy_does_not_repeat_the_remaining_equal_row():
    with Cluster() as cluster:
        cluster.start_network()
        balance, latest = cluster.get_balance(7), {"INV-0": OTHER_ROW, "INV-2": ROW}
        assert pay_invoices(cluster, "a", {"INV-0": OTHER_ROW, "INV-1": ROW})["INV-1"] == "rejected"
        for sender in (2, 3):
            cluster.run_command(f"transfer --from={sender} --to=1 --amount=900000000")
        pay_invoices(cluster, "a", {"INV-0": OTHER_ROW, "INV-1": ROW, "INV-2": ROW})
        for machine, flags in [("a", ""), ("b", ""), ("b", "--retry-rejected")]:
            pay_invoices(cluster, machine, latest, flags)
        with check_regression():
            assert cluster.get_balance(7) - balance <= AMOUNT
