"""Two versions of a payment file must not report opposite statuses for equal rows."""

import csv

from cluster import Cluster, finish_command
from cluster_clients import open_account


def test_bug_851_two_versions_do_not_exchange_the_statuses_of_equal_rows():
    with Cluster(interval_ms=500) as cluster:
        cluster.start_network()
        sender = open_account(cluster, 1)
        labels = {"a": ["invoice-1", "invoice-2"], "b": ["invoice-2", "invoice-1"]}

        def start_pay(machine, flags=""):
            rows = "".join(f"7,100,{label}\n" for label in labels[machine])
            (cluster.directory / f"{machine}.csv").write_text(f"to,amount,reference\n{rows}")
            options = f"--batch-id=invoices --from={sender.id} --total={100 * len(labels[machine])} {flags}"
            return cluster.start_command(f"pay {machine}.csv {options} --key", sender.key_path, machine=machine)

        def read_statuses(machine):
            finish_command(start_pay(machine))
            rows = csv.DictReader((cluster.directory / f"{machine}.csv.result.csv").read_text().splitlines())
            return {row["reference"]: row["status"] for row in rows}

        assert [finish_command(start_pay(machine)).returncode for machine in "ab"] == [1, 1]
        labels["b"].append("invoice-3")
        assert finish_command(start_pay("b")).returncode == 1
        cluster.run_command(f"transfer --from=1 --to={sender.id} --amount=100")
        for process in [start_pay(machine, "--retry-rejected") for machine in "ab"]:
            finish_command(process)
        first, second = read_statuses("a"), read_statuses("b")
        assert cluster.get_balance(sender.id) == 1
        assert all({first[label], second[label]} != {"settled", "rejected"} for label in first), (first, second)
