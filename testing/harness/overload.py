"""Measures a light member's latency on a devnet with short blocks, while another member overloads the network."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import UTC, datetime
from pathlib import Path

import httpx

from api_node import encode_batch
from devnet_process import find_program, run_devnet, run_process, wait_until
from qledger.devnet import Devnet
from qledger.transactions import CONTINUED

LIGHT_TOKEN, HEAVY_TOKEN = "1" * 32, "2" * 32
ACCOUNT_COUNT = 100_000
PROBE_COUNT = 32
TRANSACTIONS_PER_PROBE = 4096
FILE_ROW_COUNT, FILE_SENDER_COUNT = 1_000_000, 1000
# Transfers per second of the light member throughout an overload.
BACKGROUND_RATE = 10
# The default of `nice`.
NICE_INCREMENT = 10
BULK_ARGUMENTS = ["bench", "--rate=1200000", "--bulk=1000"]
# The heavy member's command and entry nodes. The light member uses only node 0.
OVERLOADS = {
    "payment-file": (["pay"], [0, 1, 2, 3]),
    "bulks": (BULK_ARGUMENTS, [0, 1, 2, 3]),
    "bulks-at-other-nodes": (BULK_ARGUMENTS, [1, 2, 3]),
    "singles": (["bench", "--rate=200000"], [0]),
}


@dataclass
class Measurement:
    p50_ms: float
    p99_ms: float
    failed_request_count: int
    sent_count: int
    heavy_rate: int
    accepted_probe_count: int
    refusal_times_ms: list[float] = field(repr=False)


@contextmanager
def run_member_devnet(directory: Path) -> Iterator[Devnet]:
    tokens_file = directory / "tokens"
    tokens_file.write_text(f"light {LIGHT_TOKEN} operator\nheavy {HEAVY_TOKEN} operator\n")
    settings = [f'--set=api.tokens_file="{tokens_file}"', "--set=api.limits.transactions_per_second=10000000"]
    arguments = ["--cores-per-node=4", "--block-interval-ms=100", *settings]
    with run_devnet(directory / "devnet", *arguments, account_count=ACCOUNT_COUNT) as devnet:
        yield devnet


def build_command(devnet: Devnet, token: str, node_indexes: list[int], *arguments: str) -> list[str]:
    urls = ",".join(devnet.urls[index] for index in node_indexes)
    connection = [f"--node={urls}", f"--genesis={devnet.directory / 'genesis.json'}", f"--token={token}"]
    return [str(find_program("qledger")), *arguments, *connection]


def read_node_counters(client: httpx.Client, devnet: Devnet, counter: str) -> list[int]:
    name = f"\nqledger_api_{counter}_total "
    return [int(client.get(f"{url}/metrics").text.split(name)[1].split()[0]) for url in devnet.urls]


def count_admissions(client: httpx.Client, devnet: Devnet) -> int:
    return sum(read_node_counters(client, devnet, "admitted_transactions"))


def create_heavy_client() -> httpx.Client:
    return httpx.Client(headers={"Authorization": f"Bearer {HEAVY_TOKEN}"}, trust_env=False, timeout=60)


@dataclass
class LightTraffic:
    """The transactions that no node paces. `sent_count` is complete once the overload has ended."""

    start_time: float
    sent_count: int = 0

    def compute_max_count(self) -> float:
        return self.sent_count + BACKGROUND_RATE * (time.monotonic() - self.start_time + 1)


@contextmanager
def run_background_flow(devnet: Devnet) -> Iterator[LightTraffic]:
    """A light flow is a neighbour at the other nodes for only 5 s (D3), and a client can take longer to start."""
    command = build_command(devnet, LIGHT_TOKEN, [0], "bench", f"--rate={BACKGROUND_RATE}", "--seconds=3600", "--json")
    with create_heavy_client() as client:
        initial_count, traffic = count_admissions(client, devnet), LightTraffic(time.monotonic())
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                wait_until(lambda: count_admissions(client, devnet) > initial_count)
                # Its receipts show that the blocks have light transfers again.
                first_count = measure_light_member(devnet, 1, rate=BACKGROUND_RATE).sent_count
                yield traffic
                process.send_signal(signal.SIGINT)
                traffic.sent_count += json.loads(process.communicate(timeout=120)[0])["sent"] + first_count
            finally:
                process.kill()


@contextmanager
def run_overload(devnet: Devnet, name: str, seconds: int) -> Iterator[LightTraffic]:
    """Enters once the heavy flow has begun."""
    arguments, node_indexes = OVERLOADS[name]
    if arguments == ["pay"]:
        path = devnet.directory / "payments.csv"
        rows = (
            f"{row},{1 + row * FILE_SENDER_COUNT // FILE_ROW_COUNT},{2000 + row % 90_000},1\n"
            for row in range(FILE_ROW_COUNT)
        )
        path.write_text("id,from,to,amount\n" + "".join(rows))
        options = [f"--batch-id={time.time_ns()}", f"--devnet={devnet.directory}", f"--token={HEAVY_TOKEN}"]
        options.append(f"--created-at={datetime.now(UTC).isoformat()}")
        command = [str(find_program("qledger")), "pay", str(path), f"--total={FILE_ROW_COUNT}", *options]
    else:
        command = build_command(devnet, HEAVY_TOKEN, node_indexes, *arguments, f"--seconds={seconds + 2}")
    with run_background_flow(devnet) as traffic, create_heavy_client() as client:
        initial_count = count_admissions(client, devnet)

        def has_further_admissions() -> bool:
            return count_admissions(client, devnet) > initial_count + traffic.compute_max_count()

        # A real client has its own machine, so the heavy flow has a lower priority than the nodes.
        # `pay` gets it only after preparing its rows, because other tests would starve that phase.
        prefix = [] if arguments == ["pay"] else ["nice"]
        with run_process(*prefix, *command, process_group=0) as process_id:
            if arguments == ["pay"]:
                # It first sends one batch record for each sender, which is a light flow (D1).
                wait_until(has_further_admissions)
                traffic.sent_count += FILE_SENDER_COUNT
            wait_until(has_further_admissions)
            os.setpriority(os.PRIO_PGRP, process_id, os.getpriority(os.PRIO_PROCESS, 0) + NICE_INCREMENT)
            yield traffic


def measure_light_member(
    devnet: Devnet, seconds: int, overload_name: str | None = None, rate: int = 15_000
) -> Measurement:
    """Sends `rate` transfers/s. Also times the refusals of requests that join the flow of `overload_name`."""
    command = build_command(devnet, LIGHT_TOKEN, [0], "bench", f"--rate={rate}", f"--seconds={seconds}", "--json")
    with create_heavy_client() as client:
        chain_id = bytes.fromhex(client.get(f"{devnet.urls[0]}/v1/status").json()["chain_id"])
        transaction = bytes(112) + (b"\1" * 64 if overload_name == "singles" else CONTINUED)
        body = encode_batch(chain_id, [transaction] * TRANSACTIONS_PER_PROBE)
        accepted_probe_count = 0
        initial_count, start, refusal_times_ms = count_admissions(client, devnet), time.monotonic(), []

        def send_probe(name: str, index: int) -> bool:
            time.sleep(index * 0.01)
            response = client.post(f"{devnet.urls[OVERLOADS[name][1][0]]}/v1/transactions/batch", content=body)
            if response.status_code == 429:
                refusal_times_ms.append(response.elapsed.total_seconds() * 1000)
            return response.is_success

        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            if overload_name:
                time.sleep(seconds / 2)
                # These fill the flow's queue, also if the heavy client keeps within its share.
                with ThreadPoolExecutor(PROBE_COUNT) as pool:
                    accepted_probe_count = sum(pool.map(send_probe, [overload_name] * PROBE_COUNT, range(PROBE_COUNT)))
            report = json.loads(process.communicate()[0])
        assert process.returncode == 0, report
        heavy_count = count_admissions(client, devnet) - initial_count - report["sent"]
    heavy_rate = round(heavy_count / (time.monotonic() - start))
    return Measurement(
        report["p50_ms"],
        report["p99_ms"],
        report["failed_requests"],
        report["sent"],
        heavy_rate,
        accepted_probe_count,
        refusal_times_ms,
    )
