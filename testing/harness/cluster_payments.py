"""Runs `qledger pay` on a `Cluster`."""

import csv
import struct
import subprocess
from collections.abc import Mapping, Sequence
from typing import Any

from cluster import Cluster, finish_command
from qledger.commitments import compute_hash

Rows = Sequence[tuple[int, int, int]]


def start_pay(cluster: Cluster, machine: str, rows: Rows, flags: str = "", **options: Any) -> subprocess.Popen[str]:
    """Write the machine's file of one batch, and start `pay`. Each row has a sender, a recipient and an amount."""
    path = cluster.directory / f"{machine}.csv"
    text = "from,to,amount\n" + "".join(f"{sender},{recipient},{amount}\n" for sender, recipient, amount in rows)
    if not path.exists() or path.read_text() != text:
        path.write_text(text)
    command_line = f"pay {path.name} --batch-id=payroll-01 --total={sum(row[2] for row in rows)} {flags}"
    return cluster.start_command(command_line, machine=machine, **options)


def pay_rows(cluster: Cluster, machine: str, rows: Rows, flags: str = "", **options: Any) -> int:
    """Return the exit status."""
    return finish_command(start_pay(cluster, machine, rows, flags, **options)).returncode


def derive_row_reference(sender: int, recipient: int, amount: int, generation: int, occurrence: int = 0) -> str:
    data = struct.pack("<I10sIIQII", 10, b"payroll-01", sender, recipient, amount, occurrence, generation)
    return compute_hash(0x31, data)[:16].hex()


def add_row_as_earlier_release(cluster: Cluster, sender: int, recipient: int, amount: int, generation: int = 0) -> None:
    """04284e4 sent only the row (K22), and recorded no version."""
    reference = derive_row_reference(sender, recipient, amount, generation)
    cluster.run_command(f"transfer --from={sender} --to={recipient} --amount={amount} --reference={reference}")


def pay_invoices(
    cluster: Cluster, machine: str, rows: Mapping[str, tuple[int, int, int]], flags: str = ""
) -> dict[str, str]:
    """Pay `rows`, whose keys are their labels, and return the result file's statuses by label."""
    path, total = cluster.directory / f"{machine}.csv", sum(row[2] for row in rows.values())
    lines = (",".join(map(str, [*row, label])) + "\n" for label, row in rows.items())
    path.write_text("from,to,amount,reference\n" + "".join(lines))
    cluster.try_command(f"pay {path.name} --batch-id=invoices-01 --total={total} {flags}", machine=machine)
    return {row["reference"]: row["status"] for row in read_result_rows(cluster, machine)}


def read_result_rows(cluster: Cluster, machine: str) -> list[dict[str, str]]:
    path = cluster.directory / f"{machine}.csv.result.csv"
    return list(csv.DictReader(path.read_text().splitlines())) if path.exists() else []


def read_row_statuses(cluster: Cluster, machine: str) -> list[str]:
    return [row["status"] for row in read_result_rows(cluster, machine)]
