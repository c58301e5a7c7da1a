"""Equal rows must keep their statuses in a copy without the journal whose new labels sort in another order."""

import csv

from cluster import Cluster
from regression import check_regression, mark_known_bug


@mark_known_bug(209)
def test_bug_209_relabelled_copy_keeps_the_statuses_of_equal_rows():
    with Cluster() as cluster:
        cluster.start_network()
        amount, statuses = cluster.get_balance(1), {}
        for machine, labels in (("a", "AB"), ("b", "YX")):
            rows = "".join(f"1,7,{amount},{label}\n" for label in labels)
            (cluster.directory / f"{machine}.csv").write_text(f"from,to,amount,reference\n{rows}")
            command = f"pay {machine}.csv --batch-id=invoices-01 --total={2 * amount}"
            cluster.run_command(command, machine=machine, expected_status=1)
            with (cluster.directory / f"{machine}.csv.result.csv").open() as file:
                statuses[machine] = [row["status"] for row in csv.DictReader(file)]
        with check_regression():
            assert statuses["a"] == statuses["b"]
