"""A copy with one of two equal rows must not report the other label's payment as its own."""

import csv

from cluster import Cluster
from cluster_clients import open_account


def test_bug_882_copies_report_one_status_for_a_label():
    with Cluster() as cluster:
        cluster.start_network()
        sender = open_account(cluster, 1)

        def pay_rows(machine, labels, flags=""):
            rows = "".join(f"7,100,{label}\n" for label in labels)
            (cluster.directory / f"{machine}.csv").write_text(f"to,amount,reference\n8,1,first\n{rows}")
            options = f"--batch-id=invoices --from={sender.id} --total={1 + 100 * len(labels)} {flags}"
            cluster.try_command(f"pay {machine}.csv {options} --key", sender.key_path, machine=machine)
            results = csv.DictReader((cluster.directory / f"{machine}.csv.result.csv").read_text().splitlines())
            return {row["reference"]: row["status"] for row in results}

        assert pay_rows("a", []) == pay_rows("b", []) == {"first": "settled"}
        assert pay_rows("a", ["invoice-1"])["invoice-1"] == "rejected"
        pay_rows("b", ["invoice-2", "invoice-1"])
        cluster.run_command(f"transfer --from=1 --to={sender.id} --amount=100")
        second = pay_rows("b", ["invoice-2", "invoice-1"], "--retry-rejected")
        first = pay_rows("a", ["invoice-1"])
        assert {first["invoice-1"], second["invoice-1"]} != {"settled", "rejected"}
        cluster.run_command(f"transfer --from=1 --to={sender.id} --amount=200")
        assert set(pay_rows("b", ["invoice-2", "invoice-1"], "--retry-rejected").values()) == {"settled"}
        assert pay_rows("a", ["invoice-1"])["invoice-1"] == "settled"
        assert cluster.get_balance(sender.id) == 100
