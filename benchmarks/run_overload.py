"""Finds a pinned devnet's peak rate, offers a multiple of it, and measures the recovery. See docs/performance.md."""

import argparse
import json
import re
import signal
import statistics
import struct
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from run_local import HIGH_RATE, Case, fetch_metrics, parse_case, start_devnet

RAMP_FACTOR = 1.2
RAMP_STEP_SECONDS = 7
# The start of each load is excluded from its rate.
WARMUP_SECONDS = 2
SUSTAINED_SECONDS = 20
RECOVERY_SECONDS = 5
SAMPLE_INTERVAL_SECONDS = 0.25
PROBE_TRANSACTION_COUNT = 64
UNVERIFIED_SERIES = 'queue_length{queue="verification_transactions"}'


def read_series(metrics: str, name: str) -> float:
    match = re.search(rf"^qledger_{re.escape(name)} (\S+)$", metrics, re.MULTILINE)
    assert match, f"the metrics have no series {name}"
    return float(match[1])


@dataclass(frozen=True)
class Sample:
    time_s: float
    finalized_count: float
    signature_count: float
    verified_count: float
    unverified_count: float


@dataclass(frozen=True)
class Network:
    options: argparse.Namespace
    case: Case
    directory: Path
    nodes: list[dict[str, Any]]

    def read_sample(self) -> Sample:
        metrics = fetch_metrics(self.nodes[0])
        return Sample(
            time.monotonic(),
            read_series(metrics, "finalized_transactions_total"),
            read_series(metrics, "verified_signatures_total"),
            read_series(metrics, "backlog_transactions"),
            read_series(metrics, UNVERIFIED_SERIES),
        )

    def collect_samples(self, seconds: float, refusal_times_ms: list[float] | None = None) -> list[Sample]:
        """Returns the samples after the warm-up, from the first block to the last."""
        end_s, samples = time.monotonic() + seconds, list[Sample]()
        time.sleep(WARMUP_SECONDS)
        previous = self.read_sample()
        while time.monotonic() < end_s:
            if (sample := self.read_sample()).finalized_count > previous.finalized_count:
                samples.append(previous := sample)
            if refusal_times_ms is None:
                time.sleep(SAMPLE_INTERVAL_SECONDS / 10)
            else:
                refusal_times_ms += self.time_refusal()
                time.sleep(SAMPLE_INTERVAL_SECONDS)
        return samples

    def time_refusal(self) -> list[float]:
        """Sends malformed transactions of the load's request class. Returns the milliseconds to a 429, if any."""
        url = self.nodes[0]["api"].rstrip("/")
        with urllib.request.urlopen(f"{url}/v1/status", timeout=10) as response:
            chain_id = bytes.fromhex(json.load(response)["chain_id"])
        transaction = bytes(112) + (b"\1" if self.case.bulk == 1 else b"\xff") * 64
        header = struct.pack("<4sHHQQ32s", b"QLTX", 1, 0, PROBE_TRANSACTION_COUNT, 0, chain_id)
        start_s = time.monotonic()
        try:
            urllib.request.urlopen(f"{url}/v1/transactions/batch", header + transaction * PROBE_TRANSACTION_COUNT, 10)
        except urllib.error.HTTPError as error:
            if error.code == 429:
                return [1000 * (time.monotonic() - start_s)]
        return []

    @contextmanager
    def run_load(self, rate: float, seconds: float) -> Iterator[subprocess.Popen[bytes]]:
        command = ["taskset", "-c", self.options.load_cores, self.options.binary, "bench", "--json"]
        command += [f"--devnet={self.directory}", f"--rate={rate:.0f}", f"--seconds={seconds}"]
        command += [f"--shape={self.case.shape}", f"--bulk={self.case.bulk}", f"--window-seconds={RECOVERY_SECONDS}"]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                yield process
            finally:
                process.kill()

    def measure_rate(self, offered_rate: float, seconds: float) -> float:
        with self.run_load(offered_rate, seconds + 1):
            rate = compute_rate(self.collect_samples(seconds))
        while self.read_sample().verified_count:
            time.sleep(SAMPLE_INTERVAL_SECONDS)
        return rate

    def find_peak_rate(self) -> float:
        """Raises the load from the case's rate until the network falls behind. Returns the highest finalized rate."""
        offered_rate, peak_rate = float(self.case.rate), 0.0
        while True:
            rate = self.measure_rate(offered_rate, RAMP_STEP_SECONDS)
            peak_rate = max(peak_rate, rate)
            if rate < 0.9 * offered_rate:
                return peak_rate
            offered_rate *= RAMP_FACTOR

    def measure_p99_ms(self, rate: float) -> list[float | None]:
        """Returns the p99 of two consecutive windows of `RECOVERY_SECONDS`."""
        with self.run_load(rate, 2 * RECOVERY_SECONDS) as process:
            return [window["p99_ms"] and round(window["p99_ms"]) for window in read_report(process)["windows"][:2]]


def compute_rate(samples: list[Sample]) -> float:
    return (samples[-1].finalized_count - samples[0].finalized_count) / (samples[-1].time_s - samples[0].time_s)


def read_report(process: subprocess.Popen[bytes]) -> dict[str, Any]:
    if not (output := process.communicate()[0]):
        raise RuntimeError(f"qledger bench exited with status {process.returncode} and no report")
    report: dict[str, Any] = json.loads(output)
    if not report["check"]["passed"]:
        raise RuntimeError(f"the check of the receipts failed: {report['check']}")
    return report


def measure_overload(network: Network) -> dict[str, Any]:
    peak_rate = network.options.peak_rate or network.find_peak_rate()
    # The network sustains less than the search's short steps show.
    sustained_rate = network.measure_rate(peak_rate, SUSTAINED_SECONDS)
    usual_p99_ms, refusal_times_ms = network.measure_p99_ms(peak_rate / 2)[1], list[float]()
    with network.run_load(network.options.factor * peak_rate, network.case.seconds) as process:
        samples = network.collect_samples(network.case.seconds, refusal_times_ms)
        # Its retries would prolong the overload by the clients' timeout.
        process.send_signal(signal.SIGSTOP)
        recovery_p99_ms = network.measure_p99_ms(peak_rate / 2)
        process.send_signal(signal.SIGCONT)
        report = read_report(process) if network.options.check else {}
    rate, (first, *_, last) = compute_rate(samples), samples
    transfer_count = last.finalized_count + last.verified_count - first.finalized_count - first.verified_count
    backlogs_s = [(sample.verified_count + sample.unverified_count) / rate for sample in samples]
    return {
        "peak_rate": round(peak_rate),
        "sustained_rate": round(sustained_rate),
        "overloaded_rate": round(rate),
        "signatures_per_transfer": round((last.signature_count - first.signature_count) / transfer_count, 3),
        "median_backlog_s": round(statistics.median(backlogs_s), 1),
        "max_backlog_s": round(max(backlogs_s), 1),
        "refusal_count": len(refusal_times_ms),
        "median_refusal_ms": round(statistics.median(refusal_times_ms or [0])),
        "max_refusal_ms": round(max(refusal_times_ms, default=0)),
        "usual_p99_ms": usual_p99_ms,
        "recovery_p99_ms": recovery_p99_ms,
        **{key: report[key] for key in ("sent", "settled", "refused", "unresolved") if report},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="+", help="as in run_local.py; `rate` starts the search for the peak rate")
    parser.add_argument("--binary", default="target/release/qledger")
    parser.add_argument("--validator-cores", default="0-15")
    parser.add_argument("--load-cores", default="16-31")
    parser.add_argument("--work-directory", type=Path, default=Path("target/benchmarks"), help="caches genesis states")
    parser.add_argument("--factor", type=float, default=2, help="the offered rate, as a multiple of the peak rate")
    parser.add_argument("--peak-rate", type=float, help="skips the search")
    parser.add_argument("--check", action=argparse.BooleanOptionalAction, default=True, help="the overload's receipts")
    options = parser.parse_args()
    options.work_directory.mkdir(parents=True, exist_ok=True)
    for text in options.cases:
        case = parse_case(f"seconds=120,{HIGH_RATE},{text}")
        with (
            tempfile.TemporaryDirectory(
                prefix="devnet-", dir=options.work_directory, ignore_cleanup_errors=True
            ) as path,
            start_devnet(options, case, Path(path)) as nodes,
        ):
            print(json.dumps(measure_overload(Network(options, case, Path(path), nodes))), flush=True)


if __name__ == "__main__":
    main()
