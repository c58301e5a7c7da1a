"""Runs `qledger pay` on a `Cluster`. Each machine has its own copy of the file, and its own client state."""

import csv
import subprocess
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Any

from cluster import Cluster, finish_command

Rows = Sequence[tuple[int, int, int]]

# One time for every run of a test process, so that a batch keeps its date across midnight.
BATCH_CREATED_AT = datetime.now(UTC).isoformat()


def start_pay(cluster: Cluster, machine: str, rows: Rows, flags: str = "", **options: Any) -> subprocess.Popen[str]:
    """Write the machine's file, and start `pay`. A row is `from, to, amount`, and its index is its id."""
    path = cluster.directory / f"{machine}.csv"
    text = "id,from,to,amount\n" + "".join(f"{index},{row[0]},{row[1]},{row[2]}\n" for index, row in enumerate(rows))
    if not path.exists() or path.read_text() != text:
        path.write_text(text)
    defaults = {"--batch-id": "payroll-01", "--created-at": BATCH_CREATED_AT, "--total": sum(row[2] for row in rows)}
    flags += "".join(f" {name}={value}" for name, value in defaults.items() if name not in flags)
    return cluster.start_command(f"pay {path.name} {flags}", machine=machine, **options)


def pay_rows(cluster: Cluster, machine: str, rows: Rows, flags: str = "", **options: Any) -> int:
    """Return the exit status."""
    return finish_command(start_pay(cluster, machine, rows, flags, **options)).returncode


def read_result_rows(cluster: Cluster, machine: str) -> list[dict[str, str]]:
    path = cluster.directory / f"{machine}.csv.result.csv"
    return list(csv.DictReader(path.read_text().splitlines())) if path.exists() else []


def read_row_statuses(cluster: Cluster, machine: str) -> list[str]:
    return [row["status"] for row in read_result_rows(cluster, machine)]
