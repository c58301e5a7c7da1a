"""Random corrections, retries, cancels and signals. No invoice is paid twice, and no status is false.

`QLEDGER_PAY_SEEDS` selects other seeds, as in `10..50`. A seed fixes the steps, but not the timing of the signals and
of concurrent runs.
"""

import csv
import os
import random
import shutil
import signal
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import NamedTuple

import pytest

from cluster import Cluster, finish_command
from cluster_payments import BATCH_CREATED_AT
from pay_oracle import Fields, Report, Settlement, check_history

SEEDS = range(*map(int, os.environ.get("QLEDGER_PAY_SEEDS", "0..3").split("..")))
STEP_COUNT = 24
LIFETIME_MS = 4000
MACHINES = "abc"
# A genesis account can pay one such row, and each deposit one more.
AMOUNT = 600_000_000
ACCOUNTS_PER_BATCH = 40
FLAGS = ["", "", "--retry-rejected", "--retry-rejected", "--cancel"]


class Row(NamedTuple):
    invoice: int
    label: str
    fields: Fields


File = tuple[Row, ...]


class Run(NamedTuple):
    machine: str
    file: File
    process: subprocess.Popen[str]
    start_height: int
    earlier_result_time_ns: int


class Batch:
    def __init__(self, cluster: Cluster, seed: int, first_account: int) -> None:
        self.cluster, self.random, self.name = cluster, random.Random(seed), f"batch-{first_account}"
        self.accounts = range(first_account, first_account + ACCOUNTS_PER_BATCH)
        self.senders, self.depositors = self.accounts[:2], list(self.accounts[6:])
        self.reports: list[Report] = []
        self.exit_counts = Counter[int]()
        self.sent_fields: dict[int, set[Fields]] = defaultdict(set)
        self.amount_count = 0
        senders = [self.random.choice(self.senders) for _ in range(self.random.randint(2, 6))]
        file: File = ()
        for invoice, sender in enumerate(senders):
            file += (Row(invoice, f"invoice-{invoice}", self.select_fields(file, sender)),)
        self.files = [file]
        # The newest version for which a run has decided every row.
        self.latest_file = file

    # Edits

    def select_fields(self, file: File, sender: int) -> Fields:
        """Often those of another row."""
        self.amount_count += 1
        unique_amount = self.random.choice([AMOUNT, AMOUNT, 10]) + self.amount_count
        choices = [row.fields for row in file if row.fields.sender == sender]
        return self.random.choice([*choices, Fields(sender, self.random.choice(self.accounts[2:6]), unique_amount)])

    def list_correctable(self, file: File, statuses: set[str]) -> list[Row]:
        """Rows that had one of `statuses`."""
        invoices = {(report.invoice, report.fields) for report in self.reports if report.status in statuses}
        return [row for row in file if (row.invoice, row.fields) in invoices]

    def edit_file(self, file: File, correctable: list[Row], edit_names: list[str]) -> File:
        name = self.random.choice(edit_names)
        if name == "correct" and correctable:
            row = self.random.choice(correctable)
            corrected = row._replace(fields=self.select_fields(file, row.fields.sender))
            return tuple(corrected if other == row else other for other in file)
        if name == "relabel":
            row = self.random.choice(file)
            return tuple(other._replace(label=f"{other.label}x") if other == row else other for other in file)
        return tuple(self.random.sample(file, len(file)))

    # Machines

    def get_path(self, machine: str, suffix: str = "") -> Path:
        return self.cluster.directory / f"{self.name}-{machine}.csv{suffix}"

    def get_result_time_ns(self, machine: str) -> int:
        path = self.get_path(machine, ".result.csv")
        return path.stat().st_mtime_ns if path.exists() else 0

    def get_final_height(self) -> int:
        return int(self.cluster.wait_for_json(0, f"/v1/accounts/{self.senders[0]}")["height"])

    def deposit_funds(self) -> None:
        sender = self.random.choice(self.senders)
        self.cluster.run_command(f"transfer --from={self.depositors.pop()} --to={sender} --amount={AMOUNT + 1000}")

    def delete_state(self, machine: str) -> None:
        shutil.rmtree(self.cluster.directory / f"state-{self.name}-{machine}", ignore_errors=True)

    def start_run(self, machine: str, file: File, flags: str) -> Run:
        print(f"{machine} runs {[(row.label, *row.fields) for row in file]} {flags}")
        lines = (f"{row.invoice},{row.label},{','.join(map(str, row.fields))}\n" for row in file)
        self.get_path(machine).write_text("id,reference,from,to,amount\n" + "".join(lines))
        for row in file:
            self.sent_fields[row.invoice].add(row.fields)
        height, time_ns = self.get_final_height(), self.get_result_time_ns(machine)
        options = (
            f"--batch-id={self.name} --total={sum(row.fields.amount for row in file)} --created-at={BATCH_CREATED_AT}"
        )
        command_line = f"pay {self.get_path(machine).name} {options} {flags}"
        process = self.cluster.start_command(command_line, machine=f"{self.name}-{machine}")
        return Run(machine, file, process, height, time_ns)

    def finish_run(self, run: Run) -> dict[int, str]:
        """Return the status of each invoice, or nothing if the run wrote no result file."""
        exit_status, statuses = finish_command(run.process).returncode, {}
        self.exit_counts[exit_status] += 1
        if self.get_result_time_ns(run.machine) != run.earlier_result_time_ns:
            results = csv.DictReader(self.get_path(run.machine, ".result.csv").read_text().splitlines())
            heights = run.start_height, self.get_final_height()
            for row, result in zip(run.file, results, strict=True):
                assert result["reference"] == row.label
                statuses[row.invoice] = result["status"]
                self.reports.append(
                    Report(row.invoice, row.fields, result["status"], result["transaction_id"], *heights)
                )
        print(f"{run.machine} reports {statuses}")
        assert exit_status in (0, 1, 3, 5) or exit_status < 0
        assert exit_status != 0 or set(statuses.values()) == {"settled"}
        assert exit_status != 1 or set(statuses.values()) - {"settled"} == {"rejected"}
        if exit_status in (0, 1) and run.file in self.files[self.files.index(self.latest_file) :]:
            self.latest_file = run.file
        return statuses

    def run_file(self, machine: str, file: File, flags: str = "") -> dict[int, str]:
        return self.finish_run(self.start_run(machine, file, flags))

    def check_ledger(self) -> None:
        settlements = [
            Settlement(Fields(sender, entry["counterparty"], int(entry["amount"])), entry["height"], entry["id"])
            for sender in self.senders
            for entry in self.cluster.wait_for_json(0, f"/v1/accounts/{sender}/statement?limit=10000")["entries"]
            if (entry["kind"], entry["direction"]) == ("transfer", "debit")
        ]
        check_history(settlements, self.reports, self.sent_fields)

    # Steps

    def select_file(self) -> File:
        return self.random.choice(self.random.choice([[self.latest_file]] * 3 + [self.files[-2:], self.files]))

    def create_version(self, file: File) -> File:
        correctable = self.list_correctable(
            file, {"rejected", "unknown"} if self.random.random() < 0.8 else {"settled"}
        )
        self.files.append(self.edit_file(file, correctable, ["correct"] * 4 + ["reorder", "relabel"]))
        return self.files[-1]

    def run_with_faults(self) -> None:
        machines = self.random.sample(MACHINES, self.random.choice([1, 1, 1, 2, 3]))
        files = [self.select_file() for _ in machines]
        for index, file in enumerate(files):
            if self.random.random() < 0.5:
                files[index] = self.create_version(file)
        runs = [self.start_run(*pair, self.random.choice(FLAGS)) for pair in zip(machines, files, strict=True)]
        signal_number = self.random.choice([0] * 4 + [signal.SIGKILL, signal.SIGINT, signal.SIGSTOP, signal.SIGSTOP])
        if signal_number:
            time.sleep(self.random.uniform(0, 0.25))
            runs[0].process.send_signal(signal_number)
        for run in runs[1:]:
            self.finish_run(run)
        if signal_number == signal.SIGSTOP and len(runs) == 1:
            self.run_file(min(set(MACHINES) - set(machines)), self.select_file(), self.random.choice(FLAGS))
        runs[0].process.send_signal(signal.SIGCONT)
        self.finish_run(runs[0])

    def run_step(self) -> None:
        name = self.random.choice(["run"] * 7 + ["deposit", "state", "expiry"])
        machine = self.random.choice(MACHINES)
        if name == "deposit":
            self.deposit_funds()
        elif name == "run":
            self.run_with_faults()
        elif name == "state":
            self.delete_state(machine)
        else:
            time.sleep(LIFETIME_MS / 1000 + 1)


@pytest.fixture(scope="module")
def cluster():
    with Cluster(
        f"--max-lifetime-ms={LIFETIME_MS}", interval_ms=50, account_count=2 * ACCOUNTS_PER_BATCH * len(SEEDS)
    ) as cluster:
        cluster.start_network()
        yield cluster


@pytest.mark.parametrize("seed", SEEDS)
def test_no_invoice_is_paid_twice_and_no_status_is_false(cluster, seed):
    batch = Batch(cluster, seed, 2 * ACCOUNTS_PER_BATCH * SEEDS.index(seed))
    for machine in batch.random.sample(MACHINES, batch.random.randint(1, 3)):
        batch.run_file(machine, batch.files[0])
    for _ in range(STEP_COUNT):
        batch.run_step()
        batch.check_ledger()
    cluster.wait_for_blocks(0, 3)
    batch.check_ledger()
    print(f"exit statuses: {dict(batch.exit_counts)}")


@pytest.mark.parametrize("seed", SEEDS)
def test_one_machine_decides_every_row_and_a_second_one_agrees(cluster, seed):
    batch = Batch(cluster, seed, ACCOUNTS_PER_BATCH * (2 * SEEDS.index(seed) + 1))
    file = batch.files[0]
    for _ in range(STEP_COUNT // 2):
        statuses = batch.run_file("a", file, batch.random.choice(FLAGS))
        assert statuses and "unknown" not in statuses.values()
        batch.files.append(file)
        if batch.random.random() < 0.3:
            batch.deposit_funds()
        correctable = [row for row in file if statuses[row.invoice] == "rejected"]
        file = batch.edit_file(file, correctable, ["correct", "correct", "reorder"])
    assert batch.run_file("b", batch.files[-1]) == statuses
    batch.check_ledger()
