#!/usr/bin/env python3
"""Run each seeded defect of the guard on every validator of a devnet under load.

The outcome must be normal operation or a halt with an alert, and never a wrong receipt or a fork.
"""

import argparse
import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

DEFECTS_DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DEFECTS_DIRECTORY.parents[2]
CONTROL = "none"
VALIDATOR_COUNT = 4
GUARD_COUNT = 2 * VALIDATOR_COUNT
TIMEOUT_SECONDS = 180
# The chain operates normally if it finalizes this many blocks with the defect.
NORMAL_BLOCK_COUNT = 40
LOAD_SECONDS = 30


class CheckError(Exception):
    """A run violated the expected outcome."""


def require_condition(condition: bool, message: str) -> None:
    if not condition:
        raise CheckError(message)


def wait_until(description: str, predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate():
        require_condition(time.monotonic() < deadline, f"timeout after {TIMEOUT_SECONDS} s: {description}")
        time.sleep(0.25)


def run_command(*command: str | Path, cwd: Path | None = None) -> str:
    result = subprocess.run(command, cwd=cwd, capture_output=True, text=True, check=False)
    require_condition(result.returncode == 0, f"{command} exited with {result.returncode}: {result.stderr[-2000:]}")
    return result.stdout


def build_guards(names: list[str], output_directory: Path) -> None:
    """Build output_directory/guard-NAME for each name, in a copy of the tracked files."""
    source_directory = output_directory / "source"
    shutil.rmtree(source_directory, ignore_errors=True)
    source_directory.mkdir(parents=True)
    run_command("git", "checkout-index", "--all", f"--prefix={source_directory}/", cwd=REPOSITORY)
    run_command("git", "init", "--quiet", cwd=source_directory)
    for name in names:
        # `copy` updates each modification time, so Cargo rebuilds the files that the previous patch changed.
        guard_source = source_directory / "independent/guard/src"
        shutil.copytree(DEFECTS_DIRECTORY.parent / "src", guard_source, dirs_exist_ok=True, copy_function=shutil.copy)
        if name != CONTROL:
            run_command("git", "apply", DEFECTS_DIRECTORY / f"{name}.patch", cwd=source_directory)
        target_directory = output_directory / "target"
        cargo_arguments = ["--release", "--package=qledger-guard", f"--target-dir={target_directory}"]
        run_command("cargo", "build", *cargo_arguments, cwd=source_directory)
        shutil.copy(target_directory / "release/qledger-guard", output_directory / f"guard-{name}")


@contextlib.contextmanager
def start_process(command: list[str | Path], log_path: Path) -> Iterator[subprocess.Popen[bytes]]:
    with log_path.open("wb") as stdout, log_path.with_suffix(".stderr").open("wb") as stderr:
        process = subprocess.Popen(command, stdout=stdout, stderr=stderr)
    try:
        yield process
    finally:
        process.terminate()
        process.wait()


def list_descendants(pid: int) -> list[int]:
    children: list[int] = []
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for path in Path(f"/proc/{pid}/task").glob("*/children"):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                children += map(int, path.read_text().split())
    return children + [descendant for child in children for descendant in list_descendants(child)]


@dataclass
class Devnet:
    qledger: str
    directory: Path
    guard_path: Path
    pid: int
    urls: list[str]

    def read_status(self) -> Any:
        # The exit code is not 0 during a halt.
        command = [self.qledger, "status", f"--devnet={self.directory}", "--json"]
        return json.loads(subprocess.run(command, capture_output=True, check=False).stdout)

    def read_heights(self) -> list[int]:
        return [(node.get("status") or {}).get("height", 0) for node in self.read_status()["nodes"]]

    def read_guard_alerts(self) -> Counter[str]:
        """Sum the counters of QledgerGuardRefused and QledgerGuardFailed over all nodes."""
        alerts: Counter[str] = Counter()
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        for url in self.urls:
            with opener.open(f"{url}/metrics", timeout=TIMEOUT_SECONDS) as response:
                metrics = response.read().decode()
            pattern = r'^qledger_guard_(refusals|failures)_total(?:\{check="(\w+)"\})? (\d+)$'
            for kind, check, count in re.findall(pattern, metrics, re.MULTILINE):
                alerts[f"{kind} {check}".strip()] += int(count)
        return alerts

    def list_guards(self, program: Path) -> list[int]:
        pids = []
        for pid in list_descendants(self.pid):
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                if Path(f"/proc/{pid}/exe").samefile(program):
                    pids.append(pid)
        return pids

    def replace_guard(self, program: Path) -> None:
        """Point guard_path to program, and kill the running guards, which the nodes then start again."""
        previous_program = self.guard_path.resolve()
        new_link = self.guard_path.with_suffix(".new")
        new_link.symlink_to(program)
        new_link.replace(self.guard_path)
        for pid in self.list_guards(previous_program):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)

    def wait_for_blocks(self, block_count: int) -> None:
        height = max(self.read_heights()) + block_count
        wait_until(f"all nodes at height {height}", lambda: min(self.read_heights()) >= height)


@contextlib.contextmanager
def start_devnet(qledger: str, program: Path, run_directory: Path) -> Iterator[Devnet]:
    guard_path, directory, log_path = run_directory / "guard", run_directory / "devnet", run_directory / "devnet.log"
    guard_path.symlink_to(program)
    command: list[str | Path] = [qledger, "devnet", f"--dir={directory}", f"--validators={VALIDATOR_COUNT}"]
    command += ["--accounts=1000", "--custody-keys=1", "--cores-per-node=2", "--block-interval-ms=500"]
    command += [f"--set=guard.path={json.dumps(str(guard_path))}", "--set=archive=true"]
    with start_process(command, log_path) as process:
        wait_until("the devnet's start", lambda: "Ctrl-C" in log_path.read_text() or process.poll() is not None)
        require_condition(process.poll() is None, f"the devnet exited with {process.returncode}")
        yield Devnet(qledger, directory, guard_path, process.pid, re.findall(r"http://\S+", log_path.read_text()))


def observe_defect(devnet: Devnet, program: Path) -> str:
    """Install program, and describe the outcome after a halt or after NORMAL_BLOCK_COUNT blocks."""
    devnet.replace_guard(program)
    start_height = max(devnet.read_heights())

    def is_halted() -> bool:
        halt = devnet.read_status()["halt"]
        return bool(halt["is_halted"] and halt["finality_age_ms"] >= 20_000)

    def count_blocks() -> int:
        return max(devnet.read_heights()) - start_height

    wait_until("a halt or normal operation", lambda: is_halted() or count_blocks() >= NORMAL_BLOCK_COUNT)
    # Each guard that replace_guard killed counts as one failure.
    alerts = devnet.read_guard_alerts() - Counter(failures=GUARD_COUNT)
    if is_halted():
        require_condition(bool(alerts), "the chain halted without a guard alert")
        return f"halt after {count_blocks()} blocks, alerts {dict(alerts)}"
    guard_count = len(devnet.list_guards(program))
    require_condition(guard_count == GUARD_COUNT, f"{guard_count} guards run {program}, expected {GUARD_COUNT}")
    return f"normal operation, alerts {dict(alerts)}"


def audit_nodes(devnet: Devnet) -> int:
    """Audit each node's history up to one height, at which all must have the same header. Return that height."""
    height = min(devnet.read_heights())
    genesis = f"--genesis={devnet.directory}/genesis.json"
    headers = {run_command(devnet.qledger, "header", str(height), genesis, f"--node={url}") for url in devnet.urls}
    require_condition(len(headers) == 1, f"fork at height {height}: {headers}")
    for index in range(VALIDATOR_COUNT):
        data_directory = devnet.directory / f"nodes/{index}/data"
        run_command(devnet.qledger, "audit", data_directory, f"--devnet={devnet.directory}", f"--to-height={height}")
    return height


def run_defect(qledger: str, name: str, output_directory: Path) -> str:
    """Install the defect under load, restore the correct guard, and check all receipts and histories."""
    run_directory = output_directory / f"run-{name}"
    shutil.rmtree(run_directory, ignore_errors=True)
    run_directory.mkdir()
    correct_program, program = output_directory / f"guard-{CONTROL}", output_directory / f"guard-{name}"
    with start_devnet(qledger, correct_program, run_directory) as devnet:
        command: list[str | Path] = [qledger, "bench", f"--devnet={devnet.directory}", "--json", "--seed=1"]
        command += ["--rate=2000", f"--seconds={LOAD_SECONDS}", "--bulk=100", "--threads=2"]
        command += [f"--drain-timeout={2 * TIMEOUT_SECONDS}"]
        with start_process(command, run_directory / "bench.json") as bench:
            devnet.wait_for_blocks(6)
            outcome = observe_defect(devnet, program)
            devnet.replace_guard(correct_program)
            devnet.wait_for_blocks(3)
            require_condition(bench.wait() == 0, f"{outcome}; bench exited with {bench.returncode}")
        report = json.loads((run_directory / "bench.json").read_text())
        require_condition(report["check"]["passed"], f"{outcome}; bench's check failed: {report['check']}")
        require_condition(report["unresolved"] == 0, f"{outcome}; {report['unresolved']} transfers are unresolved")
        height = audit_nodes(devnet)
    require_condition(name != CONTROL or outcome == "normal operation, alerts {}", f"the correct guard gave: {outcome}")
    shutil.rmtree(devnet.directory)
    return f"{outcome}; {report['check']['receipts_checked']} receipts checked; audited through height {height}"


def main() -> int:
    all_names = [CONTROL, *sorted(path.stem for path in DEFECTS_DIRECTORY.glob("*.patch"))]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help=f"the defects to run (default: {', '.join(all_names)})")
    parser.add_argument("--qledger", default="qledger", help="the qledger program (default: from PATH)")
    parser.add_argument("--output-directory", type=Path, default=REPOSITORY / "target/guard-defects")
    parser.add_argument("--no-build", action="store_true", help="use the guards of an earlier run")
    arguments = parser.parse_args()
    names, output_directory = arguments.names or all_names, arguments.output_directory.resolve()
    if unknown_names := set(names) - set(all_names):
        parser.error(f"unknown defects {sorted(unknown_names)}, expected some of {all_names}")
    if shutil.which(arguments.qledger) is None:
        parser.error(f"--qledger: {arguments.qledger} is no executable program")
    if not arguments.no_build:
        build_guards(sorted({CONTROL, *names}), output_directory)
    failure_count = 0
    for name in names:
        try:
            print(f"{name}: {run_defect(arguments.qledger, name, output_directory)}", flush=True)
        except CheckError as error:
            failure_count += 1
            print(f"{name}: FAILED: {error}; the logs are in {output_directory}/run-{name}", flush=True)
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
