"""Reordering a file must not move `settled` between two rows that differ only in their labels."""

import csv

from cluster import Cluster
from cluster_clients import format_current_time
from regression import check_regression, mark_known_bug

# The sender's balance covers one row.
AMOUNT = 600_000_000


@mark_known_bug(209)
def test_bug_209_reordered_rows_keep_their_statuses():
    with Cluster() as cluster:
        cluster.start_network()
        options = f"--batch-id=invoices-01 --created-at={format_current_time()} --from=1 --total={2 * AMOUNT}"
        statuses = []
        for labels in ("AB", "BA"):
            rows = "".join(f"7,{AMOUNT},invoice {label}\n" for label in labels)
            (cluster.directory / "invoices.csv").write_text(f"to,amount,reference\n{rows}")
            cluster.run_command(f"pay invoices.csv {options}", expected_status=1)
            with (cluster.directory / "invoices.csv.result.csv").open() as file:
                statuses.append({row["reference"]: row["status"] for row in csv.DictReader(file)})
        with check_regression():
            assert statuses[0] == statuses[1]
