"""Runs `qledger bench` against a fresh, pinned devnet for each case. See docs/performance.md."""

import argparse
import csv
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

STARTUP_TIMEOUT_SECONDS = 900
POLL_INTERVAL_SECONDS = 0.2
SHAPES = "zipf uniform few-senders few-receivers moving-hot-set bursts retries one-entry two-entries".split()
# A block holds at most 245,760 transfers, and `window_limit` must cover a lifetime of full blocks.
HIGH_RATE = "unique=1,--max-lifetime-ms=60000,--window-limit=134217728"
SUITES = {
    "rate": [f"rate=400000,seconds=300,--block-interval-ms=500,{HIGH_RATE}"],
    "cpu": [f"rate=300000,seconds=120,--block-interval-ms=500,{HIGH_RATE}"],
    "bulks": [f"rate=1000000,seconds=120,bulk=1000,custody_keys=64,--block-interval-ms=200,{HIGH_RATE}"],
    "latency": ["rate=15000,seconds=60,reads=45000"],
    "load": [f"rate={rate}" for rate in (15_000, 60_000, 100_000, 140_000, 180_000, 220_000, 300_000, 400_000)],
    "shapes": [f"rate=120000,seconds=10,shape={shape}" for shape in SHAPES],
}
TIMING_PATTERN = re.compile(r"^qledger_(stage|step|executor)_seconds_(sum|count)\{(.*)\} (\S+)$", re.MULTILINE)
SIGNATURE_PATTERN = re.compile(r"^qledger_verified_signatures_total (\d+)$", re.MULTILINE)
IMPORT_PATTERN = re.compile(r'^qledger_executor\{.*state="importing".*\} 1', re.MULTILINE)


@dataclass(frozen=True)
class Case:
    rate: int = 15_000
    seconds: int = 20
    shape: str = "zipf"
    reads: int = 0
    validators: int = 4
    accounts: int = 40_000_000
    bulk: int = 1
    unique: int = 0
    custody_keys: int = 0
    linked_state: int = 0
    settings: tuple[str, ...] = ()


def parse_case(text: str) -> Case:
    """Parses `KEY=VALUE,...`. Any key that `Case` lacks is a node setting, or with `--` an option of `devnet`."""
    fields: dict[str, Any] = {}
    settings = {}
    for assignment in text.split(","):
        key, _, value = assignment.partition("=")
        if key not in vars(Case()):
            settings[key] = assignment
        else:
            fields[key] = value if key == "shape" else int(value)
    return Case(settings=tuple(settings.values()), **fields)


def parse_cases(text: str) -> list[Case]:
    """Parses one case, or `SUITE[,KEY=VALUE,...]`, whose assignments replace those of the suite."""
    name, separator, overrides = text.partition(",")
    if name not in SUITES:
        return [parse_case(text)]
    return [parse_case(case + separator + overrides) for case in SUITES[name]]


def fetch_metrics(node: dict[str, Any]) -> str:
    with urllib.request.urlopen(f"{node['api'].rstrip('/')}/metrics", timeout=10) as response:
        return str(response.read().decode())


def has_redundancy(directory: Path) -> bool:
    """Whether every file of the genesis state has its parity. A node writes the copies, if any, right after."""
    paths = [*directory.glob("*.state"), *directory.glob("*.part")]
    return all(Path(f"{path}.parity").exists() for path in paths)


def link_genesis_state(binary: str, directory: Path) -> None:
    """Gives all nodes hard links to one node's copy of the genesis state, so that a large one fits one machine."""
    # `devnet generate` prepares the API for other hosts, unlike a local devnet.
    for path in directory.glob("api.*"):
        path.unlink()
    for path in directory.glob("nodes/*/node.toml"):
        path.write_text(re.sub(r"(?m)^(tls_certificate|tls_key|tokens_file) = .*\n", "", path.read_text()))
    first, *others = sorted((directory / "nodes").iterdir())
    command = [binary, "node", "run", "--config", str(first / "node.toml")]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr
        is_ready = any("reproduced the certified root" in line for line in process.stderr)
        while is_ready and not has_redundancy(first / "data/checkpoints"):
            time.sleep(POLL_INTERVAL_SECONDS)
        process.kill()
    if not is_ready:
        raise RuntimeError(f"{command} exited with status {process.returncode}")
    for node in others:
        shutil.copytree(first / "data/checkpoints", node / "data/checkpoints", copy_function=os.link)
        shutil.copy(first / "data/format", node / "data")


@contextmanager
def start_devnet(options: argparse.Namespace, case: Case, directory: Path) -> Iterator[list[dict[str, Any]]]:
    """Yields the manifest's nodes once every executor has imported the genesis state."""
    command = ["taskset", "-c", options.validator_cores, options.binary, "devnet", "--dir", str(directory)]
    command += ["--validators", str(case.validators), "--accounts", str(case.accounts)]
    command += ["--checkpoint", str(options.work_directory / f"genesis-{case.accounts}-{case.custody_keys}.checkpoint")]
    command += [f"--custody-keys={case.custody_keys}"] if case.custody_keys else []
    command += [setting if setting.startswith("--") else f"--set={setting}" for setting in case.settings]
    if case.linked_state:
        subprocess.run(
            [*command[:5], "generate", "--hosts=127.0.0.1", *command[5:]], check=True, stdout=subprocess.DEVNULL
        )
        link_genesis_state(options.binary, directory)
    manifest_path, deadline = directory / "devnet.json", time.monotonic() + STARTUP_TIMEOUT_SECONDS
    with tempfile.TemporaryFile("w+") as log, subprocess.Popen(command, stdout=log, stderr=log) as process:
        try:
            nodes: list[dict[str, Any]] = []
            while not nodes or any(IMPORT_PATTERN.search(fetch_metrics(node)) for node in nodes):
                if process.poll() is not None or time.monotonic() > deadline:
                    log.seek(0)
                    raise RuntimeError(f"the devnet exited or exceeded {STARTUP_TIMEOUT_SECONDS} s: {log.read()}")
                time.sleep(POLL_INTERVAL_SECONDS)
                nodes = json.loads(manifest_path.read_text())["nodes"] if manifest_path.exists() else []
            yield nodes
        finally:
            process.send_signal(signal.SIGINT)


def read_timings(nodes: list[dict[str, Any]]) -> Counter[tuple[str, str]]:
    """Returns each histogram's sum and count over all nodes, keyed by `(name, "sum" or "count")`."""
    totals: Counter[tuple[str, str]] = Counter()
    for node in nodes:
        for _, kind, labels, value in TIMING_PATTERN.findall(fetch_metrics(node)):
            name = ".".join(re.findall(r'"(.*?)"', labels))
            totals[name, kind] += round(float(value) * 1e6)
    return totals


def read_cpu_ticks(pid: int) -> Counter[tuple[str, str]]:
    """Returns user and system clock ticks by thread name for a node, and by implementation for its executors."""
    ticks: Counter[tuple[str, str]] = Counter()

    def add_ticks(name: str, directory: Path, sign: int = 1) -> None:
        fields = (directory / "stat").read_text().rpartition(")")[2].split()
        ticks[name, "user"] += sign * int(fields[11])
        ticks[name, "system"] += sign * int(fields[12])

    add_ticks("exited", Path(f"/proc/{pid}"))
    for task in Path(f"/proc/{pid}/task").iterdir():
        try:
            add_ticks((task / "comm").read_text().strip().rstrip("-0123456789"), task)
            add_ticks("exited", task, -1)
            for child in (task / "children").read_text().split():
                add_ticks(Path(f"/proc/{child}/cmdline").read_text().split("\0")[-2], Path(f"/proc/{child}"))
        except (FileNotFoundError, ProcessLookupError, IndexError):
            continue  # The thread exited during the iteration, or its child did and has an empty `cmdline`.
    return ticks


def run_case(options: argparse.Namespace, case: Case) -> dict[str, Any]:
    directory = Path(tempfile.mkdtemp(prefix="devnet-", dir=options.work_directory))
    command = ["taskset", "-c", options.load_cores, options.binary, "bench", "--devnet", str(directory), "--json"]
    command += ["--rate", str(case.rate), "--seconds", str(case.seconds), "--shape", case.shape]
    command += ["--read-rate", str(case.reads), "--drain-timeout", "20"]
    command += ([f"--bulk={case.bulk}"] if case.bulk > 1 else []) + (["--unique"] if case.unique else [])
    try:
        with start_devnet(options, case, directory) as nodes:
            timings_before = read_timings(nodes)
            ticks_before = sum((read_cpu_ticks(node["pid"]) for node in nodes), Counter[tuple[str, str]]())
            result = subprocess.run(command, capture_output=True, text=True, check=False)
            if not result.stdout:
                raise RuntimeError(f"qledger bench exited with status {result.returncode}: {result.stderr}")
            ticks = sum((read_cpu_ticks(node["pid"]) for node in nodes), Counter[tuple[str, str]]()) - ticks_before
            timings = read_timings(nodes) - timings_before
            verified_count = sum(
                int(count) for node in nodes for count in SIGNATURE_PATTERN.findall(fetch_metrics(node))
            )
    finally:
        shutil.rmtree(directory)
    report = json.loads(result.stdout)
    microseconds_per_tick = 1e6 / os.sysconf("SC_CLK_TCK") / report["sent"] / len(nodes)
    return {
        "case": vars(case),
        "passed": result.returncode == 0,
        "report": report,
        "verifications_per_transfer": round(verified_count / report["sent"] / len(nodes), 2),
        "signatures_per_verification_group": round(verified_count * 1e6 / max(timings["verification", "count"], 1)),
        "mean_ms": {
            name: round(1000 * timings[name, "sum"] / count, 1)
            for (name, kind), count in sorted(timings.items())
            if kind == "count"
        },
        "cpu_us": {
            name: [round(ticks[name, kind] * microseconds_per_tick, 2) for kind in ("user", "system")]
            for name in sorted({name for name, _ in ticks})
        },
    }


def summarize_result(result: dict[str, Any]) -> dict[str, Any]:
    """Returns one CSV row. A latency of `inf` means that the percentile includes transfers without a receipt."""
    report, validators = result["report"], result["report"]["validators"]

    def format_latency(value: float | None) -> str:
        return "inf" if value is None else f"{value:.0f}"

    return {
        **result["case"],
        "settings": " ".join(result["case"]["settings"]),
        "seed": report["seed"],
        "passed": int(result["passed"]),
        **{key: format_latency(report[key]) for key in ("p50_ms", "p99_ms", "max_ms", "max_lateness_ms")},
        "read_p99_ms": format_latency(report["reads"]["p99_ms"]) if report["reads"] else "",
        "resent": report["resent"],
        "verifications_per_transfer": result["verifications_per_transfer"],
        "cpu_us": round(sum(usage["cpu_us_per_transfer"] or 0 for usage in validators) / len(validators), 1),
        "max_cpu_us": round(max(usage["cpu_us_per_transfer"] or 0 for usage in validators), 1),
        "node_mib": max(usage["node_peak_anonymous_mib"] for usage in validators),
        "executor_mib": max(usage["executor_peak_resident_mib"] for usage in validators),
    }


def print_timings(result: dict[str, Any]) -> None:
    print("# mean ms:", *(f"{name}={value:g}" for name, value in result["mean_ms"].items() if value >= 0.5))
    usage = result["cpu_us"].items()
    print("# CPU us, user+system:", *(f"{name}={user}+{system}" for name, (user, system) in usage), flush=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", help=f"a suite ({', '.join(SUITES)}) and/or KEY=VALUE,... of {Case()}")
    parser.add_argument("--binary", default="target/release/qledger")
    parser.add_argument("--validator-cores", default="0-15")
    parser.add_argument("--load-cores", default="16-31")
    parser.add_argument("--work-directory", type=Path, default=Path("target/benchmarks"), help="caches genesis states")
    parser.add_argument("--output", type=Path, help="append each full result to this file as a line of JSON")
    parser.add_argument("--quiet", action="store_true", help="print only CSV rows, without header or stage timings")
    options = parser.parse_args()
    try:
        cases = [case for text in options.cases for case in parse_cases(text)]
    except ValueError as error:
        parser.error(f"invalid case: {error}")
    options.work_directory.mkdir(parents=True, exist_ok=True)
    writer, failure_count = csv.writer(sys.stdout, lineterminator="\n"), 0
    for index, case in enumerate(cases):
        result = run_case(options, case)
        row = summarize_result(result)
        if index == 0 and not options.quiet:
            writer.writerow(row)
        writer.writerow(row.values())
        if not options.quiet:
            print_timings(result)
        if options.output:
            with options.output.open("a") as output:
                print(json.dumps(result), file=output)
        failure_count += not result["passed"]
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
