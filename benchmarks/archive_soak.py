"""Checks that a node with an archive store keeps a flat disk and memory under load, and still proves its first receipt.

Only node 0 archives, because each node stores its own copy. The others use `retain_heights`, and are the control.
The archive needs about 150 bytes per transfer, plus one checkpoint.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from run_local import HIGH_RATE, fetch_metrics, parse_case, start_devnet

BLOCK_INTERVAL_MS = 500
VOLUME_HEIGHTS = 64
SAMPLE_COUNT = 360
# The peak of the last third of the run may exceed that of the middle third by this factor.
MAX_GROWTH = 1.1
MIB = 1 << 20


@dataclass(frozen=True)
class Sample:
    elapsed_seconds: float
    # By name, then by node.
    mebibytes: dict[str, list[int]]


def count_file_bytes(directory: Path) -> int:
    byte_count = 0
    for path in directory.rglob("*"):
        with suppress(FileNotFoundError):  # The node pruned or renamed the file.
            byte_count += path.stat().st_blocks * 512
    return byte_count


def read_anonymous_bytes(pid: int) -> int:
    return 1024 * int(re.findall(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[0])


def read_metric(node: dict[str, Any], name: str) -> int:
    return int(float(re.findall(rf"^qledger_{name} (\S+)", fetch_metrics(node), re.MULTILINE)[0]))


def configure_nodes(nodes: list[dict[str, Any]], archive_directory: str, local_seconds: int) -> None:
    for index, node in enumerate(nodes):
        path = Path(node["data_dir"]).with_name("node.toml")
        text = path.read_text()
        if index == 0:
            text += f"\n[archive_store]\ndirectory = {json.dumps(archive_directory)}\n"
            text += f"local_seconds = {local_seconds}\nvolume_heights = {VOLUME_HEIGHTS}\n"
        else:
            retain_heights = local_seconds * 1000 // BLOCK_INTERVAL_MS
            text = text.replace("[storage]\n", f"[storage]\nretain_heights = {retain_heights}\n")
        path.write_text(text)


def run_load(
    options: argparse.Namespace, directory: Path, nodes: list[dict[str, Any]]
) -> tuple[dict[str, Any], list[Sample]]:
    """Returns the report of `qledger bench`, and the samples that were taken while it ran."""
    command = ["taskset", "-c", options.load_cores, options.binary, "bench", f"--devnet={directory}", "--json"]
    command += ["--unique", f"--rate={options.rate}", f"--seconds={options.seconds}"]
    samples, start_time = [], time.monotonic()
    with tempfile.TemporaryFile("w+") as output, subprocess.Popen(command, stdout=output) as bench:
        try:
            while bench.poll() is None:
                mebibytes = {
                    "disk": [count_file_bytes(Path(node["data_dir"])) // MIB for node in nodes],
                    "anonymous memory": [read_anonymous_bytes(node["pid"]) // MIB for node in nodes],
                }
                samples.append(Sample(time.monotonic() - start_time, mebibytes))
                lag = read_metric(nodes[0], "height") - read_metric(nodes[0], "archive_released_height")
                print(f"{samples[-1].elapsed_seconds:.0f} s, MiB: {mebibytes}; {lag} unreleased heights", flush=True)
                time.sleep(max(1, options.seconds / SAMPLE_COUNT))
        finally:
            bench.kill()
        output.seek(0)
        return json.load(output), samples


def check_flatness(samples: list[Sample], name: str, seconds: int) -> bool:
    """Prints every node's peak in each third of the run. Only node 0 decides the result."""
    thirds = [[sample for sample in samples if 3 * sample.elapsed_seconds // seconds == index] for index in range(3)]
    peaks = [list(map(max, zip(*(sample.mebibytes[name] for sample in third), strict=True))) for third in thirds]
    print(f"peak {name} in MiB, by third of the run and by node: {peaks}")
    return bool(peaks[2][0] <= MAX_GROWTH * peaks[1][0])


def run_client(options: argparse.Namespace, *arguments: str) -> dict[str, Any]:
    """Starts from the genesis, with no verified header of an earlier command."""
    with tempfile.TemporaryDirectory() as state_directory:
        environment = {**os.environ, "XDG_STATE_HOME": state_directory}
        output = subprocess.check_output([options.binary, *arguments, "--json"], env=environment)
    return dict(json.loads(output))


def run_checks(options: argparse.Namespace, directory: Path, nodes: list[dict[str, Any]]) -> dict[str, bool]:
    first = run_client(options, "transfer", f"--devnet={directory}", "--from=1", "--to=2", "--amount=700")
    report, samples = run_load(options, directory, nodes)
    print({key: report[key] for key in ("sent", "settled", "transfers_per_s", "p50_ms", "p99_ms", "max_ms")})
    print(f"archive: {read_metric(nodes[0], 'archive_uploaded_bytes_total') // MIB} MiB")
    first_stored_height = min(int(path.stem) for path in Path(nodes[0]["data_dir"], "blocks").iterdir())
    # The command verifies the receipt's proof and its block's certificate.
    network = [f"--node={nodes[0]['api']}", f"--genesis={directory / 'genesis.json'}"]
    return {
        "every transfer has a checked receipt": report["check"]["passed"] and report["unresolved"] == 0,
        "the disk is flat": check_flatness(samples, "disk", options.seconds),
        "anonymous memory is flat": check_flatness(samples, "anonymous memory", options.seconds),
        "no archive operation failed": read_metric(nodes[0], "archive_errors_total") == 0,
        "the first receipt's block is pruned": first_stored_height > first["height"],
        "the first receipt is served and verifies": run_client(options, "receipt", first["id"], *network) == first,
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=100_000)
    parser.add_argument("--seconds", type=int, default=1800, help="the first third must fill the 60 s windows")
    parser.add_argument("--accounts", type=int, default=40_000_000)
    parser.add_argument("--local-seconds", type=int, default=30, help="the history that each node keeps on its disk")
    parser.add_argument("--binary", default="target/release/qledger")
    parser.add_argument("--validator-cores", default="0-15")
    parser.add_argument("--load-cores", default="16-31")
    parser.add_argument("--work-directory", type=Path, default=Path("target/benchmarks"), help="caches genesis states")
    parser.add_argument("--archive-directory", type=Path, help="holds the archive during the run [--work-directory]")
    options = parser.parse_args()
    options.work_directory.mkdir(parents=True, exist_ok=True)
    archive_parent = (options.archive_directory or options.work_directory).resolve()
    case = parse_case(f"accounts={options.accounts},--block-interval-ms={BLOCK_INTERVAL_MS},{HIGH_RATE}")
    with (
        tempfile.TemporaryDirectory(prefix="archive-", dir=archive_parent) as archive_directory,
        tempfile.TemporaryDirectory(prefix="devnet-", dir=options.work_directory) as directory_name,
    ):
        directory = Path(directory_name)
        # `devnet --set` applies to every node, so the network is resumed with edited configurations.
        with start_devnet(options, case, directory) as nodes:
            configure_nodes(nodes, archive_directory, options.local_seconds)
        (directory / "devnet.json").unlink(missing_ok=True)
        with start_devnet(options, replace(case, settings=()), directory) as nodes:
            results = run_checks(options, directory, nodes)
    for name, is_passed in results.items():
        print("passed:" if is_passed else "FAILED:", name)
    return 0 if all(results.values()) else 1


if __name__ == "__main__":
    sys.exit(main())
