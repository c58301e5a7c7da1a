"""Measures finality at 15,000 transfers/s beside stream subscribers and statement exports, and times the SDK.

Run from the repository root: PYTHONPATH=sdk/python:testing/harness python benchmarks/api_load.py
"""

import argparse
import json
import selectors
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import httpx

from devnet_process import find_program, run_devnet
from qledger import Settled, Transfer
from qledger.devnet import Devnet

ACCOUNT_COUNT = 100_000
SUBSCRIBER_COUNT = 1000
STATEMENT_ACCOUNT = 7
STATEMENT_ENTRY_COUNT = 1_000_000
FILL_RATE = 50_000

# Runs against one node's URL until the event is set, and returns a summary.
Load = Callable[[str, threading.Event], str]


def run_bench(devnet: Devnet, *arguments: str) -> Any:
    command = [str(find_program("qledger")), "bench", f"--devnet={devnet.directory}", "--json", *arguments]
    return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)


def fill_statement(devnet: Devnet) -> None:
    trace_path = devnet.directory / "statement.csv"
    with trace_path.open("w") as file:
        for row in range(STATEMENT_ENTRY_COUNT):
            file.write(f"{row * 1000 // FILL_RATE},{row % 4},{1000 + row % 50_000},{STATEMENT_ACCOUNT},1,\n")
    run_bench(devnet, f"--trace={trace_path}")


def read_streams(is_filtered: bool, url: str, stop: threading.Event) -> str:
    """With filters, the subscribers partition all accounts, so each transfer gives up to two events."""
    address, byte_count, closed_count, buffer = httpx.URL(url), 0, 0, bytearray(1 << 20)
    with ExitStack() as stack, selectors.DefaultSelector() as selector:
        for index in range(SUBSCRIBER_COUNT):
            accounts = ",".join(map(str, range(index, ACCOUNT_COUNT, SUBSCRIBER_COUNT)))
            query = f"?accounts={accounts}" if is_filtered else ""
            connection = stack.enter_context(socket.create_connection((address.host, address.port)))
            connection.sendall(f"GET /v1/stream{query} HTTP/1.1\r\nHost: {address.host}\r\n\r\n".encode())
            selector.register(connection, selectors.EVENT_READ, connection)
        start = time.monotonic()
        while not stop.is_set():
            for key, _ in selector.select(0.1):
                length = key.data.recv_into(buffer)
                byte_count += length
                if length == 0 or buffer.find(b'{"error"', 0, min(length, 256)) >= 0:
                    selector.unregister(key.data)
                    closed_count += 1
        return f"{byte_count / 1e6 / (time.monotonic() - start):.0f} MB/s, {closed_count} streams ended"


def export_statements(url: str, stop: threading.Event) -> str:
    durations: list[float] = []
    with httpx.Client(base_url=url, trust_env=False, timeout=30) as client:
        while not stop.is_set():
            start, row_count = time.monotonic(), 0
            while row_count < STATEMENT_ENTRY_COUNT:
                path = f"/v1/accounts/{STATEMENT_ACCOUNT}/statement?format=csv&limit=50000&after_entry={row_count}"
                row_count += client.get(path).raise_for_status().content.count(b"\n") - 1
            durations.append(time.monotonic() - start)
    return f"{len(durations)} exports of {min(durations):.1f} to {max(durations):.1f} s"


def time_block_reads(url: str, stop: threading.Event) -> str:
    """A verifying client reads a certificate before it accepts a receipt, so this adds to its latency."""
    durations: list[float] = []
    with httpx.Client(base_url=url, trust_env=False, timeout=30) as client:
        while not stop.wait(0.05):
            durations.append(client.get("/v1/blocks/latest").raise_for_status().elapsed.total_seconds())
    durations.sort()
    return f"block read p50 {1000 * durations[len(durations) // 2]:.0f} ms, max {1000 * durations[-1]:.0f} ms"


def measure_finality(devnet: Devnet, name: str, loads: Sequence[Load], seconds: int) -> None:
    stop = threading.Event()
    with ThreadPoolExecutor(len(loads) + 1) as pool:
        futures = [pool.submit(load, devnet.urls[0], stop) for load in [time_block_reads, *loads]]
        try:
            report = run_bench(devnet, "--rate=15000", f"--seconds={seconds}")
        finally:
            stop.set()
        summaries = "; ".join(future.result() for future in futures[:2])
    print(f"{name}: p50 {report['p50_ms']:.0f} ms, p99 {report['p99_ms']:.0f} ms; {summaries}", flush=True)


def time_sdk(devnet: Devnet) -> None:
    account, key = devnet.open_funded_account()
    with devnet.create_client() as client:
        for transfer_count in [1] * 5 + [100_000] * 3:
            start = time.monotonic()
            transactions = client.sign_transactions(key, account, [Transfer(1, 1)] * transfer_count)
            signed = time.monotonic()
            assert all(isinstance(outcome, Settled) for outcome in client.submit_transactions(transactions))
            print(
                f"SDK, {transfer_count}: signed in {signed - start:.3f} s, proved in {time.monotonic() - signed:.2f} s"
            )
        start = time.monotonic()
        entry_count = sum(1 for _ in client.iterate_statement(STATEMENT_ACCOUNT))
        print(f"SDK: {entry_count} statement entries proved in {time.monotonic() - start:.1f} s", flush=True)


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=30, help="the duration of each run")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    scenarios: dict[str, list[Load]] = {
        "baseline": [],
        "filtered streams": [partial(read_streams, True)],
        "unfiltered streams": [partial(read_streams, False)],
        "1 exporter": [export_statements],
        "8 exporters": [export_statements] * 8,
    }
    with tempfile.TemporaryDirectory() as directory:
        with run_devnet(Path(directory), "--cores-per-node=4", account_count=ACCOUNT_COUNT) as devnet:
            fill_statement(devnet)
            for _ in range(arguments.repeats):
                for name, loads in scenarios.items():
                    measure_finality(devnet, name, loads, arguments.seconds)
            time_sdk(devnet)


if __name__ == "__main__":
    run_benchmark()
