"""Measures one member's p99 at 15,000 transfers/s, and the entry node's memory, beside each kind of abusive client.

Run from the repository root: PYTHONPATH=sdk/python:testing/harness python benchmarks/api_fairness.py
"""

import argparse
import itertools
import json
import statistics
import subprocess
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import httpx
from api_load import Load

from api_node import build_batch_head, encode_batch, open_socket, raise_descriptor_limit, restart_node
from devnet_process import find_program, run_devnet
from overload import OVERLOADS, measure_light_member, run_member_devnet, run_overload
from qledger import Action, OpenAccount, SecretKey, Transfer, sign_transaction
from qledger.devnet import Devnet

HONEST_TOKEN, ABUSIVE_TOKEN = "1" * 32, "2" * 32
SENDER_THREAD_COUNT = 16
MEMORY_RELEASE_SECONDS = 5
RESULT_NAMES = {0: "admitted", 1: "settled", 2: "rejected", 5: "refused"}
# The goals of an overload, on 16 idle cores. A missed goal sets the exit status to 1.
MAX_MEDIAN_LATENCY_RATIO = 2
MIN_HEAVY_RATE = 8000
MAX_MEDIAN_REFUSAL_MS = 50


@dataclass(frozen=True)
class Signer:
    chain_id: bytes
    key_path: Path
    account: int

    def build_request(self, action: Action, invalid_share: float, transaction_count: int) -> bytes:
        key = SecretKey.read_file(self.key_path)
        sign_action = partial(sign_transaction, self.chain_id, key, self.account, action)
        records = [sign_action().data for _ in range(transaction_count)]
        # Another body's signature decodes, so it costs a whole verification.
        other_signature = sign_action().data[-64:]
        for index in range(0, transaction_count, round(1 / invalid_share)) if invalid_share else ():
            records[index] = records[index][:-64] + other_signature
        return encode_batch(self.chain_id, records)


def prepare_submissions(
    action: Action, rate: int, request_size: int, invalid_share: float, devnet: Devnet, seconds: int
) -> Load:
    account, key = devnet.open_funded_account(10_000_000)
    key_path = devnet.directory / f"{account}.key"
    key.write_file(key_path)
    status = httpx.get(f"{devnet.urls[1]}/v1/status", trust_env=False).json()
    signer = Signer(bytes.fromhex(status["chain_id"]), key_path, account)
    sizes = [request_size] * (rate * (seconds + 3) // request_size)
    with ProcessPoolExecutor(8) as pool:
        requests = list(pool.map(partial(signer.build_request, action, invalid_share), sizes))
    return partial(send_requests, requests, request_size / rate)


def send_requests(requests: list[bytes], interval_s: float, url: str, stop: threading.Event) -> str:
    start = time.monotonic()

    def send_request(index: int, body: bytes) -> Counter[str]:
        if stop.wait(start + index * interval_s - time.monotonic()):
            return Counter()
        response = client.post("/v1/transactions/batch", content=body)
        if response.is_success:
            return Counter({RESULT_NAMES[code]: count for code, count in Counter(response.content[56::16]).items()})
        return Counter({f"HTTP {response.status_code}": len(body) // 176})

    headers = {"Authorization": f"Bearer {ABUSIVE_TOKEN}"}
    with httpx.Client(base_url=url, headers=headers, trust_env=False, timeout=60) as client:
        with ThreadPoolExecutor(SENDER_THREAD_COUNT) as pool:
            return str(dict(sum(pool.map(send_request, itertools.count(), requests), Counter[str]())))


def hold_sockets(request: str, socket_count: int, url: str, stop: threading.Event) -> str:
    with ExitStack() as sockets:
        for _ in range(socket_count):
            sockets.enter_context(open_socket(url, request))
        stop.wait()
    return f"{socket_count} sockets"


SCENARIOS: dict[str, Callable[[Devnet, int], Load]] = {
    "baseline": lambda *_: partial(hold_sockets, "", 0),
    "invalid": partial(prepare_submissions, Transfer(1, 1), 9000, 16_384, 1),
    "invalid-small-requests": partial(prepare_submissions, Transfer(1, 1), 9000, 45, 1),
    "one-percent-invalid": partial(prepare_submissions, Transfer(1, 1), 45_000, 16_384, 0.01),
    "idle-connections": lambda *_: partial(hold_sockets, "", 8200),
    "partial-requests": lambda *_: partial(hold_sockets, "GET /", 8200),
    "headers": lambda *_: partial(hold_sockets, build_batch_head(ABUSIVE_TOKEN, 2 << 20), 128),
    "rejections": partial(prepare_submissions, Transfer(1, 1 << 60), 45_000, 4096, 0),
    "openings": partial(prepare_submissions, OpenAccount(SecretKey(bytes(32)).public_key, 1), 45_000, 4096, 0),
}


def read_memory_mib(process_id: int) -> float:
    """Without mapped files."""
    return int(Path(f"/proc/{process_id}/status").read_text().split("RssAnon:")[1].split()[0]) / 1024


def measure_scenario(name: str, seconds: int) -> float:
    """Returns the p99 in milliseconds. Each run has a new network, so that memory is comparable with the baseline's."""
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        devnet = stack.enter_context(run_devnet(directory, "--cores-per-node=4", account_count=100_000))
        load, stop, tokens_file = SCENARIOS[name](devnet, seconds), threading.Event(), directory / "tokens"
        tokens_file.write_text(f"honest {HONEST_TOKEN} operator\nabusive {ABUSIVE_TOKEN} operator\n")
        node = stack.enter_context(restart_node(devnet, 0, {"tokens_file": tokens_file}, stderr=subprocess.DEVNULL))
        summary = stack.enter_context(ThreadPoolExecutor(1)).submit(load, devnet.urls[0], stop)
        # The abusive client gets the first claim on every limit.
        time.sleep(1)
        try:
            arguments = ["--rate=15000", f"--seconds={seconds}", f"--token={HONEST_TOKEN}"]
            # Only the entry node is listed, so that the benchmark cannot avoid it.
            arguments += [f"--node={devnet.urls[0]}", f"--genesis={directory / 'genesis.json'}", "--json"]
            output = subprocess.run([find_program("qledger"), "bench", *arguments], stdout=subprocess.PIPE)
            loaded_mib = read_memory_mib(node.pid)
        finally:
            stop.set()
        time.sleep(MEMORY_RELEASE_SECONDS)
        p99_ms = float(json.loads(output.stdout)["p99_ms"] if output.returncode == 0 else "inf")
        memory = f"{loaded_mib:.0f} MiB, then {read_memory_mib(node.pid):.0f} MiB"
        print(f"{name}: p99 {p99_ms:.0f} ms; {memory}; {summary.result()}", flush=True)
        return p99_ms


def measure_overload(name: str, seconds: int) -> list[str]:
    """Returns the missed goals. Uses 100 ms blocks, and takes the usual latency from the same network."""
    with tempfile.TemporaryDirectory() as directory, run_member_devnet(Path(directory)) as devnet:
        usual = measure_light_member(devnet, seconds)
        with run_overload(devnet, name, seconds):
            loaded = measure_light_member(devnet, seconds, name)
    print(
        f"{name}: p50 {usual.p50_ms:.0f} to {loaded.p50_ms:.0f} ms; p99 {usual.p99_ms:.0f} to {loaded.p99_ms:.0f} ms "
        f"({loaded.p99_ms / usual.p99_ms:.2f} times); {loaded.heavy_rate}/s for the heavy member; "
        f"slowest of {len(loaded.refusal_times_ms)} refusals {max(loaded.refusal_times_ms, default=0):.0f} ms",
        flush=True,
    )
    refusal_ms = statistics.median(loaded.refusal_times_ms or [0])
    goals = {
        f"p50 ratio below {MAX_MEDIAN_LATENCY_RATIO}": loaded.p50_ms < MAX_MEDIAN_LATENCY_RATIO * usual.p50_ms,
        "no failed request of the light member": loaded.failed_request_count == 0,
        f"over {MIN_HEAVY_RATE}/s for the heavy member": loaded.heavy_rate > MIN_HEAVY_RATE,
        f"median refusal within {MAX_MEDIAN_REFUSAL_MS} ms": refusal_ms < MAX_MEDIAN_REFUSAL_MS,
    }
    return [f"{name}: {goal}" for goal, is_met in goals.items() if not is_met]


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=20, help="the duration of each run")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scenarios", nargs="+", choices=[*SCENARIOS, *OVERLOADS], default=[*SCENARIOS, *OVERLOADS])
    arguments = parser.parse_args()
    raise_descriptor_limit()
    results, missed_goals = defaultdict(list), []
    baseline = ["baseline"] if SCENARIOS.keys() & arguments.scenarios else []
    for _, name in itertools.product(range(arguments.repeats), dict.fromkeys(baseline + arguments.scenarios)):
        if name in OVERLOADS:
            missed_goals += measure_overload(name, arguments.seconds)
        else:
            results[name].append(measure_scenario(name, arguments.seconds))
    medians = {name: statistics.median(values) for name, values in results.items()}
    for name, median in medians.items():
        print(f"{name}: median p99 {median:.0f} ms, {median / medians['baseline'] - 1:+.1%}")
    if missed_goals:
        raise SystemExit("missed goals: " + "; ".join(missed_goals))


if __name__ == "__main__":
    run_benchmark()
