"""Times a validator's first start, checkpoint, restart and state sync, an executor's restart, and a halt's backlog.

See docs/performance.md. With two validators the chain halts while one is down, so their restarts are not under load.
"""

import argparse
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from datetime import datetime
from pathlib import Path
from typing import Any

TIMEOUT_SECONDS = 600
POLL_INTERVAL_SECONDS = 0.02
AGING_RATE = 200_000
BACKLOG_METRIC = "backlog_transactions"
FIRST_VOTE = "cast the first vote"
IMPORTED = "executor reproduced the certified root"
# The log messages that end each phase of a start.
PHASES = {
    "download": "state sync progress",
    "verified": "verified the checkpoint",
    "replica": "starting the replica",
    "imported": IMPORTED,
}


def wait_until(description: str, condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"not within {TIMEOUT_SECONDS} s: {description}")
        time.sleep(POLL_INTERVAL_SECONDS)


@contextmanager
def run_process(command: list[str], log_path: Path) -> Iterator[subprocess.Popen[bytes]]:
    with log_path.open("ab") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            yield process
        finally:
            process.kill()


def has_exited(pid: int) -> bool:
    """True once every thread has exited, so that the process holds no lock or port."""
    try:
        is_zombie = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] == "Z"
        return is_zombie and len(os.listdir(f"/proc/{pid}/task")) == 1
    except (FileNotFoundError, ProcessLookupError):
        return True


class Validator:
    """Reads its log from the last call of `reset_log` on."""

    def __init__(self, entry: dict[str, Any], cores: str, processes: ExitStack) -> None:
        self.entry, self.cores, self.processes = entry, cores, processes
        self.pid, self.data_directory = int(entry["pid"]), Path(entry["data_dir"])
        self.log_path, self.log_offset = self.data_directory.with_name("node.log"), 0
        self.start_time = self.list_events("node started")[0][0]

    def reset_log(self) -> None:
        self.log_offset, self.start_time = self.log_path.stat().st_size, time.time()

    def list_events(self, message: str) -> list[tuple[float, str]]:
        """Returns the Unix time and the text of each line with `message`."""
        lines = self.log_path.read_bytes()[self.log_offset :].decode().split("\n")[:-1]
        return [(datetime.fromisoformat(line.split()[0]).timestamp(), line) for line in lines if message in line]

    def wait_for_event(self, message: str) -> tuple[float, str]:
        """Returns the seconds since `reset_log`, and the line."""
        wait_until(f"{self.log_path} has {message!r}", lambda: self.list_events(message))
        event_time, line = self.list_events(message)[0]
        return event_time - self.start_time, line

    def list_executors(self) -> dict[str, int]:
        paths = Path(f"/proc/{self.pid}/task").glob("*/children")
        pids = [int(pid) for path in paths if path.exists() for pid in path.read_text().split()]
        return {Path(f"/proc/{pid}/cmdline").read_text().split("\0")[-2]: pid for pid in pids}

    def describe_start(self) -> str:
        elapsed_seconds, phases = self.wait_for_event(FIRST_VOTE)[0], []
        for name, message in PHASES.items():
            times = [f"{event_time - self.start_time:.1f}" for event_time, _ in self.list_events(message)]
            phases += [f"{name} " + "/".join(times[:1] + times[1:][-1:])] if times else []
        return f"{elapsed_seconds:.2f} s ({', '.join(phases)})"

    def restart_node(self, erase_disk: bool) -> str:
        pids = [self.pid, *self.list_executors().values()]
        os.kill(self.pid, signal.SIGKILL)
        wait_until("the node and its executors have exited", lambda: all(map(has_exited, pids)))
        if erase_disk:
            shutil.rmtree(self.data_directory)
            os.sync()
        self.reset_log()
        command = ["taskset", "-c", self.cores, *self.entry["command"]]
        self.pid = self.processes.enter_context(run_process(command, self.log_path)).pid
        return self.describe_start()

    def read_metric(self, name: str) -> float:
        with urllib.request.urlopen(f"{self.entry['api'].rstrip('/')}/metrics", timeout=30) as response:
            lines = response.read().decode().splitlines()
        return next(float(line.split()[-1]) for line in lines if line.startswith(f"qledger_{name} "))

    def halt_chain(self, seconds: float, observer: "Validator", rate: int) -> str:
        """Pauses this validator, and times the backlog until `observer` has less than one second of load left."""
        os.kill(self.pid, signal.SIGSTOP)
        try:
            time.sleep(seconds)
            backlog_count = observer.read_metric(BACKLOG_METRIC)
        finally:
            os.kill(self.pid, signal.SIGCONT)
        start_time = time.monotonic()
        wait_until("the backlog has settled", lambda: observer.read_metric(BACKLOG_METRIC) < rate)
        return f"{time.monotonic() - start_time:.2f} s ({backlog_count:.0f} transactions)"

    def restart_executor(self) -> str:
        name = self.entry["implementation"]
        self.reset_log()
        os.kill(self.list_executors()[name], signal.SIGKILL)
        elapsed_seconds, line = self.wait_for_event(f'{IMPORTED} implementation="{name}"')
        start_seconds = self.wait_for_event("starting an executor")[0]
        durations = " ".join(re.findall(r"[a-z]+_ms=[0-9]+", line))
        return f"{elapsed_seconds:.2f} s (started {start_seconds:.1f}, {durations})"


def measure_network(options: argparse.Namespace, account_count: int, directory: Path, processes: ExitStack) -> None:
    devnet = ["taskset", "-c", options.validator_cores, options.binary, "devnet", "--dir", str(directory / "devnet")]
    # Aging fills the windows with bulks, which need shared keys and large blocks.
    devnet += [f"--accounts={account_count}", "--custody-keys=64", f"--window-limit={2**29}"]
    if options.validators == 2:
        devnet += ["--validators=2", "--stake=flat=50,sharded=50", "--min-implementations=2"]
        devnet += ["--set=replica.warm_cross_checks=false"]
    supervisor = processes.enter_context(run_process(devnet, directory / "devnet.log"))
    manifest_path = directory / "devnet/devnet.json"
    wait_until("the devnet is ready", lambda: manifest_path.exists() or supervisor.poll() is not None)
    if supervisor.poll() is not None:
        raise RuntimeError(f"the devnet exited: {(directory / 'devnet.log').read_text()}")
    entries = json.loads(manifest_path.read_text())["nodes"]
    validators = [Validator(entry, options.restart_cores, processes) for entry in entries]
    largest, smallest, entry_node = validators[0], validators[-1], validators[options.validators // 4]
    print(f"{account_count} accounts\nfirst start: {smallest.describe_start()}", flush=True)
    # An empty disk then needs a state sync.
    (directory / "devnet/genesis.checkpoint").unlink()

    bench = ["taskset", "-c", options.load_cores, options.binary, "bench", "--devnet", str(directory / "devnet")]
    bench += ["--unique", f"--node={entry_node.entry['api']}"]
    aging = [f"--rate={AGING_RATE}", f"--seconds={options.transfers // AGING_RATE}", f"--bulk={options.bulk}"]
    subprocess.run(bench + aging, check=True, stdout=subprocess.DEVNULL)
    smallest.wait_for_event("wrote a checkpoint")
    durations = [int(line.rpartition("elapsed_ms=")[2]) for _, line in smallest.list_events("wrote a checkpoint")]
    print(f"checkpoints: {len(durations)}, the longest {max(durations) / 1000:.2f} s", flush=True)

    sync_seconds, sync_count = (
        smallest.read_metric(f'step_seconds_{name}{{step="signing_record"}}') for name in ("sum", "count")
    )
    print(f"mean sync of the signing record: {1000 * sync_seconds / sync_count:.1f} ms", flush=True)

    if options.validators == 4:
        load = [f"--rate={options.rate}", f"--seconds={TIMEOUT_SECONDS}", f"--drain-timeout={TIMEOUT_SECONDS}"]
        processes.enter_context(run_process(bench + load, directory / "bench.log"))
    steps: list[tuple[str, Validator, Callable[[], str]]] = [
        ("restart", smallest, lambda: smallest.restart_node(erase_disk=False)),
        ("executor", smallest, smallest.restart_executor),
        ("empty disk", smallest, lambda: smallest.restart_node(erase_disk=True)),
    ]
    if options.validators == 4:
        steps += [("executor", largest, largest.restart_executor)]
        steps += [("restart", largest, lambda: largest.restart_node(erase_disk=False))]
        if options.halt_seconds:
            steps += [("halt", largest, lambda: largest.halt_chain(options.halt_seconds, entry_node, options.rate))]
    for name, validator, run_step in steps:
        time.sleep(options.pause_seconds)
        print(f"{name}, {validator.entry['implementation']}: {run_step()}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("accounts", type=int, nargs="+", help="the account count of each network")
    parser.add_argument("--validators", type=int, choices=[2, 4], default=4)
    parser.add_argument("--transfers", type=int, default=12_000_000, help="the transfers that age the ledger")
    parser.add_argument("--bulk", type=int, default=1000, help="how many of them share a signature")
    parser.add_argument("--rate", type=int, default=15_000, help="the load during the restarts")
    parser.add_argument("--halt-seconds", type=float, default=0, help="finally pause the largest validator")
    parser.add_argument("--pause-seconds", type=float, default=8, help="the time before each restart")
    parser.add_argument("--binary", default="target/release/qledger")
    parser.add_argument("--validator-cores", default="0-15")
    parser.add_argument("--restart-cores", default="0-15", help="the cores of a restarted validator")
    parser.add_argument("--load-cores", default="16-31")
    parser.add_argument("--work-directory", type=Path, default=Path("target/benchmarks"))
    options = parser.parse_args()
    options.work_directory.mkdir(parents=True, exist_ok=True)
    for account_count in options.accounts:
        with tempfile.TemporaryDirectory(dir=options.work_directory) as directory, ExitStack() as processes:
            measure_network(options, account_count, Path(directory), processes)


if __name__ == "__main__":
    main()
