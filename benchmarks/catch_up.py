"""Restricts the CPU time of one of five validators, and reports its lag and CPU time (journal/catch-up.md)."""

import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import threading
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from run_local import Case, fetch_metrics, read_cpu_ticks, start_devnet

SAMPLE_INTERVAL_SECONDS = 3
THROTTLE_PERIOD_SECONDS = 0.02


def read_counter(node: dict[str, Any], name: str) -> int:
    (value,) = re.findall(rf"^qledger_{name} (\d+)", fetch_metrics(node), re.MULTILINE)
    return int(value)


def set_affinity(process_id: int, cores: set[int]) -> set[int]:
    """Also restricts the child processes of `process_id`, and returns the ids of all restricted processes."""
    process_ids = {process_id}
    for task in Path(f"/proc/{process_id}/task").iterdir():
        try:
            os.sched_setaffinity(int(task.name), cores)
            for child in (task / "children").read_text().split():
                process_ids |= set_affinity(int(child), cores)
        except (FileNotFoundError, ProcessLookupError):
            continue  # The thread exited during the iteration.
    return process_ids


def throttle_processes(process_ids: set[int], run_share: float, is_finished: threading.Event) -> None:
    """Like a virtual machine's steal time, a pause affects threads of every priority."""
    while run_share < 1 and not is_finished.is_set():
        for signal_number, share in (signal.SIGSTOP, 1 - run_share), (signal.SIGCONT, run_share):
            for process_id in process_ids:
                with suppress(ProcessLookupError):
                    os.kill(process_id, signal_number)
            time.sleep(THROTTLE_PERIOD_SECONDS * share)


def print_usage(label: str, node: dict[str, Any], ticks: Counter[tuple[str, str]]) -> None:
    transfer_count = read_counter(node, "finalized_transactions_total")
    verified_count = read_counter(node, "verified_signatures_total")
    microseconds_per_tick = 1e6 / os.sysconf("SC_CLK_TCK") / max(transfer_count, 1)
    by_thread = {name: (ticks[name, "user"] + ticks[name, "system"]) * microseconds_per_tick for name, _ in ticks}
    print(
        f"{label}: {transfer_count} transfers, {verified_count} signatures, {sum(by_thread.values()):.1f} us:", end=""
    )
    print("", *(f"{name}={cost:.1f}" for name, cost in sorted(by_thread.items()) if cost >= 0.2))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/qledger")
    parser.add_argument("--validator-cores", default="0-19")
    parser.add_argument("--load-cores", default="20-27")
    parser.add_argument("--slow-cores", type=int, nargs="+", default=[28, 29, 30, 31])
    parser.add_argument("--run-share", type=float, default=0.25, help="the fraction of the time in which it runs")
    parser.add_argument("--rate", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=24)
    parser.add_argument("--work-directory", type=Path, default=Path("target/benchmarks"), help="caches genesis states")
    options = parser.parse_args()
    options.work_directory.mkdir(parents=True, exist_ok=True)
    with (
        tempfile.TemporaryDirectory(dir=options.work_directory) as directory,
        start_devnet(options, Case(validators=5, accounts=4_000_000), Path(directory)) as nodes,
        ExitStack() as cleanup,
    ):
        measured = {"unrestricted": nodes[0], "restricted": nodes[-1]}
        process_ids, is_finished = set_affinity(nodes[-1]["pid"], set(options.slow_cores)), threading.Event()
        throttle = threading.Thread(target=throttle_processes, args=(process_ids, options.run_share, is_finished))
        cleanup.callback(throttle.join)
        cleanup.callback(is_finished.set)
        throttle.start()
        ticks_before = {label: read_cpu_ticks(node["pid"]) for label, node in measured.items()}
        command = ["taskset", "-c", options.load_cores, options.binary, "bench", "--devnet", directory, "--json"]
        command += ["--rate", str(options.rate), "--seconds", str(options.seconds), "--drain-timeout", "20"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as load:
            while read_counter(nodes[0], "finalized_transactions_total") == 0 and load.poll() is None:
                time.sleep(0.1)
            lags_seconds = []
            for _ in range(options.seconds // SAMPLE_INTERVAL_SECONDS):
                time.sleep(SAMPLE_INTERVAL_SECONDS)
                counts = [read_counter(node, "finalized_transactions_total") for node in measured.values()]
                lags_seconds.append(round((counts[0] - counts[1]) / options.rate, 1))
            for label, node in measured.items():
                print_usage(label, node, read_cpu_ticks(node["pid"]) - ticks_before[label])
            report = json.loads(load.communicate()[0])
        print(*(f"{key}={report[key]}" for key in ("sent", "resent", "p50_ms", "p99_ms")), f"status={load.returncode}")
        print("lag in seconds of load:", *lags_seconds)


if __name__ == "__main__":
    main()
