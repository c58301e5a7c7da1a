"""Upgrades a loaded network of release c2c08686 by the steps of CHANGELOG.md, and checks that each order is paid once.

Run from the repository root: PYTHONPATH=sdk/python:testing/harness python benchmarks/upgrade_under_load.py OLD_QLEDGER

The members skip their first step, so orders and payment files are in flight when the nodes stop, and the old clients
keep sending until after the activation. Sender, recipient and amount identify an order in the verified receipts.
"""

import argparse
import csv
import io
import json
import random
import signal
import subprocess
import sys
import threading
import time
import uuid
from collections import Counter, defaultdict
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import redirect_stdout
from dataclasses import dataclass
from itertools import count
from pathlib import Path

from cluster import Cluster, finish_command
from cluster_clients import create_client, format_current_time, upgrade_rules
from cluster_operations import add_observer, build_archive_settings, configure_remote_signer
from devnet_process import find_program
from polling import wait_for_value
from qledger import BlockEnd, Cursor

# Sender, recipient and amount.
OrderKey = tuple[int, int, int]

ARCHIVING_INDEX, OBSERVER_INDEX = 3, 4
ALL_INDEXES = range(5)
KILLED_FILE_SENDER, RUNNING_FILE_SENDER, ORDER_SENDER, ORDER_RECIPIENT, FIRST_LOAD_ACCOUNT = 1, 2, 3, 4, 10
WORKER_COUNT = 4
OLD_LOAD_SECONDS, NEW_LOAD_SECONDS = 150, 30


@dataclass
class Order:
    amount: int
    command_line: str
    is_old: bool
    phase: str
    first_status: int = 3

    def get_key(self) -> OrderKey:
        return ORDER_SENDER, ORDER_RECIPIENT, self.amount


def build_order(amount: int, is_old: bool, phase: str) -> Order:
    options = f"--amount={amount} --reference={uuid.uuid4()} --created-at={format_current_time()}"
    return Order(amount, f"transfer --from={ORDER_SENDER} --to={ORDER_RECIPIENT} {options}", is_old, phase)


def read_csv(text: str) -> list[dict[str, str]]:
    return list(csv.DictReader(io.StringIO(text)))


class UpgradeRun:
    def __init__(self, cluster: Cluster, arguments: argparse.Namespace, new_program: Path) -> None:
        self.cluster, self.arguments = cluster, arguments
        self.old_program, self.new_program = cluster.program, new_program
        self.signer_command = configure_remote_signer(cluster, cluster.reserve_address(), 0)
        self.load_amounts, self.order_amounts = count(1), count(1)
        self.load_keys: dict[str, list[OrderKey]] = {}
        self.orders: list[Order] = []
        self.report: dict[str, object] = {}
        self.file_created_at = format_current_time()
        self.phase, self.stop_height = "before the stop", 0
        self.stops_workers = threading.Event()

    def start_network(self, program: Path) -> None:
        self.cluster.program = program
        self.cluster.start_process("signer", program, *self.signer_command[1:])
        self.cluster.start_nodes(*ALL_INDEXES)
        self.cluster.wait_until_voting(*self.cluster.indexes)

    def start_load(self, name: str, duration_s: int) -> None:
        rate, accounts = self.arguments.rate, range(FIRST_LOAD_ACCOUNT, self.arguments.accounts)
        pairs = (random.sample(accounts, 2) for _ in range(rate * duration_s))
        self.load_keys[name] = keys = [(sender, recipient, next(self.load_amounts)) for sender, recipient in pairs]
        rows = (f"{row * 1000 // rate},{row % 5},{key[0]},{key[1]},{key[2]},\n" for row, key in enumerate(keys))
        (self.cluster.directory / f"{name}.csv").write_text("".join(rows))
        urls = ",".join(map(self.cluster.get_url, ALL_INDEXES))
        options = f"--node={urls}", f"--trace={name}.csv", f"--receipts={name}.receipts.csv", "--threads=4"
        self.cluster.start_process(name, self.cluster.program, "bench", *options)

    def send_orders(self, program: Path) -> None:
        while not self.stops_workers.wait(0.1):
            self.orders.append(order := build_order(next(self.order_amounts), program == self.old_program, self.phase))
            result = self.cluster.try_command(f"{order.command_line} --timeout=5", program=program)
            order.first_status = result.returncode

    def list_file_keys(self, sender: int) -> list[OrderKey]:
        return [(sender, FIRST_LOAD_ACCOUNT + row, 1) for row in range(self.arguments.file_rows)]

    def write_file(self, name: str, keys: Iterable[OrderKey], created_at: str) -> str:
        """Return the command line that pays the file, with `name` as its batch id."""
        rows = [f"row-{recipient},{sender},{recipient},{amount}\n" for sender, recipient, amount in keys]
        (self.cluster.directory / f"{name}.csv").write_text("id,from,to,amount\n" + "".join(rows))
        return f"pay {name}.csv --batch-id={name} --total={len(rows)} --created-at={created_at}"

    def start_file(self, sender: int) -> tuple[str, subprocess.Popen[str]]:
        """Return once some rows are paid."""
        balance = self.cluster.get_balance(sender)
        command_line = self.write_file(f"file-{sender}", self.list_file_keys(sender), self.file_created_at)
        process = self.cluster.start_command(command_line)
        wait_for_value(lambda: self.cluster.get_balance(sender) < balance)
        return command_line, process

    def read_settlements(self) -> dict[OrderKey, list[tuple[int, int]]]:
        """The height and index of every settled transfer, from the verified receipts of all blocks."""
        client, settlements = create_client(self.cluster, machine="auditor", timeout_s=120), defaultdict(list)
        last_height = client.get_latest_header().height
        for event in client.stream_receipts(cursor=Cursor(1)):
            if isinstance(event, BlockEnd):
                if event.height == last_height:
                    break
            elif event.kind == "transfer" and event.reason is None and event.recipient is not None:
                settlements[event.sender, event.recipient, event.amount].append((event.height, event.index))
        return dict(settlements)

    def read_debits(self, sender: int) -> set[OrderKey]:
        entries = read_csv(self.cluster.run_command(f"statement {sender}"))
        return {(sender, int(row["counterparty"]), int(row["amount"])) for row in entries if row["kind"] == "transfer"}

    def upgrade_network(self, executor: ThreadPoolExecutor) -> dict[int, str]:
        """Return the command line of each unfinished file, by its sender."""
        cluster = self.cluster
        self.start_network(self.old_program)
        self.start_load("old-load", OLD_LOAD_SECONDS)
        workers = [executor.submit(self.send_orders, self.old_program) for _ in range(WORKER_COUNT)]
        cluster.run_command("transfer --from=5 --to=6 --amount=1 --receipt=receipt.json")
        cluster.wait_for_blocks(0, 15)
        killed_line, killed_file = self.start_file(KILLED_FILE_SENDER)
        killed_file.kill()
        running_line, running_file = self.start_file(RUNNING_FILE_SENDER)

        # The operators stop at different times, so the last ones keep a backlog.
        start_time, stop_signal = time.monotonic(), signal.SIGKILL if self.arguments.kill else signal.SIGTERM
        self.phase = "in the upgrade"
        cluster.stop_processes(2, 3, signal_number=stop_signal)
        wait_for_value(lambda: cluster.get_status(0, "backlog_count") > self.arguments.rate)
        self.report["backlog_at_stop"], self.stop_height = cluster.get_status(0, "backlog_count"), cluster.get_height()
        cluster.stop_processes(0, 1, OBSERVER_INDEX, "signer", signal_number=stop_signal)
        self.start_network(self.new_program)
        self.report["seconds_until_voting"] = round(time.monotonic() - start_time, 1)
        workers += [executor.submit(self.send_orders, self.new_program) for _ in range(WORKER_COUNT)]
        upgrade_rules(cluster)
        self.phase = "after the activation"
        self.report["seconds_until_orders_execute"] = round(time.monotonic() - start_time, 1)

        self.start_load("new-load", NEW_LOAD_SECONDS)
        cluster.wait_for_blocks(0, 10)
        self.stops_workers.set()
        for worker in workers:
            worker.result()
        # The first signal ends the schedule, and the second the wait for results.
        while cluster.processes["old-load"].poll() is None:
            cluster.signal_processes(signal.SIGINT, "old-load")
            time.sleep(1)
        self.report["exit_status_of_running_file"] = finish_command(running_file).returncode
        return {KILLED_FILE_SENDER: killed_line, RUNNING_FILE_SENDER: running_line}

    def resend_orders(self, executor: ThreadPoolExecutor) -> None:
        """Resend each order with both releases, and replace those that the statement shows to be unpaid."""

        def resend_order(order: Order) -> int:
            if order.is_old:
                self.cluster.try_command(f"{order.command_line} --timeout=2", program=self.old_program)
            return self.cluster.try_command(f"{order.command_line} --timeout=10", machine="b").returncode

        statuses, debits = list(executor.map(resend_order, self.orders)), self.read_debits(ORDER_SENDER)
        outcome_counts: Counter[str] = Counter()
        for order, status in zip(self.orders, statuses, strict=True):
            assert (status == 0) == (order.get_key() in debits), (order, status)
            assert status == 0 or order.first_status != 0, (order, status)
            release = "old" if order.is_old else "new"
            outcome_counts[f"{release} command {order.phase}: exit {order.first_status}, then {status}"] += 1
        unpaid_amounts = [order.amount for order in self.orders if order.get_key() not in debits]

        def replace_order(amount: int) -> None:
            self.cluster.run_command(build_order(amount, False, self.phase).command_line)

        list(executor.map(replace_order, unpaid_amounts))
        self.report["orders"] = dict(sorted(outcome_counts.items()))

    def finish_file(self, sender: int, command_line: str) -> None:
        cluster, debits = self.cluster, self.read_debits(sender)
        cluster.try_command(f"{command_line} --timeout=5", program=self.old_program)
        cluster.run_command(f"{command_line} --result=new.result.csv", expected_status=3)
        assert self.read_debits(sender) == debits, f"a rerun has paid rows of sender {sender}"
        attempts = read_csv(cluster.run_command(f"pay file-{sender}.csv.pay-journal --print-journal"))
        settled_keys = {(sender, int(row["to"]), int(row["amount"])) for row in attempts if row["status"] == "settled"}
        assert settled_keys <= debits, f"the journal of sender {sender} has settled rows that its statement lacks"
        unpaid_keys = [key for key in self.list_file_keys(sender) if key not in debits]
        assert unpaid_keys, f"the old release has finished the file of sender {sender}; raise --file-rows"
        cluster.run_command(self.write_file(f"rest-{sender}", unpaid_keys, format_current_time()))
        self.report[f"file_of_sender_{sender}"] = {
            "journal": Counter(row["status"] for row in attempts),
            "paid_by_old_release": len(debits),
            "paid_in_new_batch": len(unpaid_keys),
        }

    def check_ledger(self) -> None:
        cluster = self.cluster
        assert cluster.processes["new-load"].wait() == 0, cluster.read_log("new-load")
        settlements = self.read_settlements()
        assert not (repeated := [key for key, positions in settlements.items() if len(positions) > 1]), repeated[:10]
        expected_keys = [order.get_key() for order in self.orders] + self.load_keys["new-load"]
        expected_keys += self.list_file_keys(KILLED_FILE_SENDER) + self.list_file_keys(RUNNING_FILE_SENDER)
        assert not (unpaid_keys := [key for key in expected_keys if key not in settlements]), unpaid_keys[:10]
        for name, keys in self.load_keys.items():
            rows = read_csv((cluster.directory / f"{name}.receipts.csv").read_text())
            for row in (row for row in rows if row["status"] == "settled"):
                assert settlements.get(keys[int(row["row"])]) == [(int(row["height"]), int(row["index"]))], (name, row)
            self.report[name] = Counter(
                f"{row['status']}, {'paid' if keys[int(row['row'])] in settlements else 'unpaid'}" for row in rows
            )
        old_heights = (settlements[key][0][0] for key in self.load_keys["old-load"] if key in settlements)
        self.report["old_load_paid_after_stop"] = sum(height > self.stop_height for height in old_heights)
        self.report["settled_transfers"] = len(settlements)

        cluster.wait_for_height(cluster.get_height(), *ALL_INDEXES)
        cluster.wait_until_voting(*cluster.indexes)
        assert all(path.exists() for path in self.list_guard_paths()), "a validator runs without a guard"
        assert not cluster.wait_for_json(0, "/v1/evidence?min_height=0")["evidence"]
        cluster.run_command("verify receipt.json")
        for source in "nodes/1/data", "store":
            self.report[f"audit of {source}"] = cluster.run_command(f"audit {source}").splitlines()[0]

    def list_guard_paths(self) -> list[Path]:
        directories = [self.cluster.directory / "signer-data", *map(self.cluster.get_data_directory, (1, 2, 3))]
        return [directory / "signing-guard" for directory in directories]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("old_program", type=Path)
    parser.add_argument("--rate", type=int, default=15_000)
    parser.add_argument("--accounts", type=int, default=1_000_000)
    parser.add_argument("--file-rows", type=int, default=400_000)
    parser.add_argument("--kill", action="store_true", help="stop the old release with SIGKILL instead of SIGTERM")
    arguments = parser.parse_args()
    cluster = Cluster(account_count=arguments.accounts, interval_ms=1000, program=arguments.old_program.absolute())
    with redirect_stdout(sys.stderr), cluster, ThreadPoolExecutor(2 * WORKER_COUNT) as executor:
        cluster.configure_nodes(build_archive_settings(cluster.directory / "store", local_seconds=1), ARCHIVING_INDEX)
        add_observer(cluster, OBSERVER_INDEX)
        run = UpgradeRun(cluster, arguments, find_program("qledger"))
        try:
            file_lines = run.upgrade_network(executor)
        finally:
            run.stops_workers.set()
        run.resend_orders(executor)
        for sender, command_line in file_lines.items():
            run.finish_file(sender, command_line)
        run.check_ledger()
    print(json.dumps(run.report, indent=2))


if __name__ == "__main__":
    main()
