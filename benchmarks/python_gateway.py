"""Measures one Python process that sends one payment per call, by threads or futures, and verifies every receipt.

The load is open-loop: latency runs from the scheduled time. Senders and recipients are Zipf-distributed. The
senders have --keys keys, and each is opened by a genesis account of the test network. Run from the repository root:

    PYTHONPATH=sdk/python:testing/harness python benchmarks/python_gateway.py --genesis FILE --node URL,URL
"""

import argparse
import gc
import json
import math
import os
import queue
import random
import sys
import threading
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from datetime import UTC, datetime
from functools import partial
from itertools import cycle, islice
from pathlib import Path
from typing import TypeVar

from devnet_keys import GenesisAccountKey
from qledger import Client, OpenAccount, Outcome, OutcomeUnknown, Payment, SecretKey, Settled, Transfer, read_genesis
from qledger.devnet import Devnet

SENDER_COUNT = 2000
SENDER_BALANCE = 100_000_000
MAX_RECIPIENTS = 100_000
ZIPF_EXPONENT = 1.1
# A payment that has not started this long after the schedule's end is not sent, and has infinite latency.
DRAIN_TIMEOUT_S = 5
# The time for starting the threads.
START_DELAY_S = 1

T = TypeVar("T")


@dataclass(slots=True)
class Row:
    offset_s: float
    key: SecretKey
    sender: int
    reference: bytes
    transfer: Transfer
    status: str = "not_sent"
    latency_s: float = math.inf


def open_senders(client: Client, account_count: int, key_count: int) -> list[tuple[int, SecretKey]]:
    funding_keys = {
        account: GenesisAccountKey(account)
        for account in random.sample(range(account_count), min(account_count, SENDER_COUNT))
    }
    keys = list(islice(cycle(SecretKey.generate_key() for _ in range(key_count)), len(funding_keys)))
    payments = [
        client.create_payment(account, OpenAccount(key.public_key, SENDER_BALANCE))
        for account, key in zip(funding_keys, keys, strict=True)
    ]
    senders = []
    for outcome, key in zip(client.send_payments(funding_keys, payments), keys, strict=True):
        if not isinstance(outcome, Settled) or outcome.receipt.recipient is None:
            sys.exit(f"opening a sender's account gave {outcome}")
        senders.append((outcome.receipt.recipient, key))
    return senders


def draw_zipf(items: Sequence[T], count: int) -> list[T]:
    return random.choices(items, [rank**-ZIPF_EXPONENT for rank in range(1, len(items) + 1)], k=count)


def build_schedule(client: Client, account_count: int, arguments: argparse.Namespace) -> list[Row]:
    rate, seconds, accounts = arguments.rate, arguments.seconds, open_senders(client, account_count, arguments.keys)
    senders = islice(cycle(accounts), rate * seconds) if arguments.round_robin else draw_zipf(accounts, rate * seconds)
    recipients = draw_zipf(random.sample(range(account_count), min(account_count, MAX_RECIPIENTS)), rate * seconds)
    return [
        Row(index / rate, key, sender, os.urandom(16), Transfer(recipients[index], random.randint(1, 100)))
        for index, (sender, key) in enumerate(senders)
    ]


def build_payment(row: Row) -> Payment:
    return Payment(row.sender, row.reference, row.transfer, created_at=datetime.now(UTC))


def send_row(client: Client, row: Row, mode: str) -> Outcome:
    if mode == "two-step":
        transaction = client.sign_transaction(
            row.key, row.sender, row.transfer, reference=row.reference, created_at=datetime.now(UTC)
        )
        return client.submit_transaction(transaction)
    return client.send_payment(row.key, build_payment(row))


def compute_status(row: Row, outcome: Outcome) -> str:
    """Return `settled` only if the verified receipt has the row's fields."""
    if not isinstance(outcome, Settled):
        return outcome.reason[:60] if isinstance(outcome, OutcomeUnknown) else type(outcome).__name__.lower()
    receipt, expected = outcome.receipt, (row.sender, row.reference, row.transfer.recipient, row.transfer.amount)
    is_expected = (receipt.sender, receipt.reference, receipt.recipient, receipt.amount) == expected
    return "settled" if is_expected else "wrong_receipt"


def record_outcome(row: Row, start_time: float, outcome: Outcome) -> None:
    row.status = compute_status(row, outcome)
    if row.status == "settled":
        row.latency_s = time.monotonic() - start_time - row.offset_s


def run_futures(client: Client, rows: list[Row]) -> float:
    """Start every payment from this thread. Return the elapsed seconds."""
    start_time, finished = time.monotonic(), queue.SimpleQueue[None]()

    def finish_row(row: Row, future: Future[Outcome]) -> None:
        try:
            record_outcome(row, start_time, future.result())
        finally:
            finished.put(None)

    for row in rows:
        if (delay_s := start_time + row.offset_s - time.monotonic()) > 0:
            time.sleep(delay_s)
        client.start_payment(row.key, build_payment(row)).add_done_callback(partial(finish_row, row))
    for _ in rows:
        finished.get()
    return time.monotonic() - start_time


def run_schedule(client: Client, rows: list[Row], thread_count: int, mode: str) -> float:
    """Return the elapsed seconds."""
    pending_rows, start_time = iter(rows), time.monotonic() + START_DELAY_S

    def send_rows() -> None:
        for row in pending_rows:
            if (elapsed_s := time.monotonic() - start_time) > rows[-1].offset_s + DRAIN_TIMEOUT_S:
                return
            if row.offset_s > elapsed_s:
                time.sleep(row.offset_s - elapsed_s)
            record_outcome(row, start_time, send_row(client, row, mode))

    threads = [threading.Thread(target=send_rows, daemon=True) for _ in range(thread_count)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    return time.monotonic() - start_time


def compute_percentile_ms(rows: list[Row], fraction: float) -> int | None:
    """Return None if that payment did not settle."""
    latency_s = sorted(row.latency_s for row in rows)[math.ceil(fraction * len(rows)) - 1]
    return None if math.isinf(latency_s) else round(1000 * latency_s)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    network = parser.add_mutually_exclusive_group(required=True)
    network.add_argument("--devnet", type=Path, help="the directory of a running devnet")
    network.add_argument("--genesis", type=Path, help="the genesis of a test network; needs --node")
    parser.add_argument("--node", help="node URLs, separated by commas. QLEDGER_TOKEN gives the token")
    parser.add_argument("--ca-certificate", type=Path)
    parser.add_argument("--rate", type=int, default=5000, help="payments per second")
    parser.add_argument("--seconds", type=int, default=120)
    parser.add_argument("--window-seconds", type=int, default=5)
    parser.add_argument("--threads", type=int, default=1000, help="must exceed the rate times the mean latency")
    parser.add_argument("--keys", type=int, default=SENDER_COUNT, help="1 for a bank's custody key")
    parser.add_argument("--round-robin", action="store_true", help="use the senders in turn, so no calls share a key")
    parser.add_argument("--mode", choices=["created-at", "two-step", "futures"], default="created-at")
    arguments = parser.parse_args()
    if arguments.genesis and not arguments.node:
        parser.error("--genesis needs --node")
    if min(arguments.rate, arguments.seconds, arguments.window_seconds, arguments.threads, arguments.keys) < 1:
        parser.error("--rate, --seconds, --window-seconds, --threads and --keys must be at least 1")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    genesis = read_genesis(arguments.genesis or arguments.devnet / "genesis.json")
    urls = arguments.node.split(",") if arguments.node else Devnet(arguments.devnet).urls
    token = os.environ.get("QLEDGER_TOKEN")
    with Client(genesis, urls, token=token, ca_certificate=arguments.ca_certificate) as client:
        rows = build_schedule(client, genesis.account_count, arguments)
        # The schedule is no part of a gateway, so the garbage collector should not scan it.
        gc.freeze()
        start_cpu_s = time.process_time()
        if arguments.mode == "futures":
            elapsed_s = run_futures(client, rows)
        else:
            elapsed_s = run_schedule(client, rows, arguments.threads, arguments.mode)
        cpu_s = time.process_time() - start_cpu_s
    statuses, window_size = Counter(row.status for row in rows), arguments.rate * arguments.window_seconds
    windows = [rows[start : start + window_size] for start in range(0, len(rows), window_size)]
    report = {
        "settled_per_second": round(statuses["settled"] / elapsed_s),
        "p50_ms": compute_percentile_ms(rows, 0.5),
        "p99_ms": compute_percentile_ms(rows, 0.99),
        "max_ms": compute_percentile_ms(rows, 1),
        "cpu_us_per_payment": round(1e6 * cpu_s / max(1, statuses["settled"])),
        "statuses": statuses,
        "window_p99_ms": [compute_percentile_ms(window, 0.99) for window in windows],
    }
    print(json.dumps(report))
    sys.exit(statuses["settled"] != len(rows))


if __name__ == "__main__":
    main()
