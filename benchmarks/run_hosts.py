#!/usr/bin/env python3
"""Runs one benchmark case on separate machines. It needs only the standard library.

Create the network with `qledger devnet generate --checkpoint PATH`, listing the hosts so that consecutive ones are in
consecutive regions, and copy it everywhere. Run `start` on every validator host, then `load` on one more host in each
region, at the same time. Give `--wait` only to a warm-up, or one lagging node delays its region's load.
"""

import argparse
import json
import os
import re
import resource
import select
import shutil
import signal
import ssl
import subprocess
import sys
import time
import tomllib
import urllib.request
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

READY_TIMEOUT_S = 600
REQUEST_TIMEOUT_S = 10
Metrics = dict[str, float]


def stop_nodes(directory: Path) -> None:
    for path in directory.glob("nodes/*/pid"):
        # A power loss leaves the file empty.
        with suppress(OSError, ValueError):
            process_id = int(path.read_text())
            if str(directory) in Path(f"/proc/{process_id}/cmdline").read_text():
                descriptor = os.pidfd_open(process_id)
                signal.pidfd_send_signal(descriptor, signal.SIGKILL)
                # Its ports stay in use until it has exited.
                select.select([descriptor], [], [], READY_TIMEOUT_S)
                os.close(descriptor)


def prepare_genesis_state(arguments: argparse.Namespace, node_directory: Path, account_count: int) -> None:
    config_path = node_directory / "node.toml"
    config_text = config_path.read_text()
    checkpoint_path = Path(tomllib.loads(config_text)["genesis_checkpoint_path"])
    if not checkpoint_path.exists():
        command = [arguments.program, "devnet", "checkpoint", "--accounts", str(account_count), checkpoint_path]
        subprocess.run(command, check=True, capture_output=True)
    if arguments.move_genesis:
        moved_path = node_directory / "data/download/genesis.checkpoint"
        moved_path.parent.mkdir(parents=True)
        checkpoint_path.rename(moved_path)
        config_path.write_text(config_text.replace(str(checkpoint_path), str(moved_path)))


def start_nodes(arguments: argparse.Namespace) -> None:
    directory: Path = arguments.directory.resolve()
    stop_nodes(directory)
    if not arguments.keep_data:
        shutil.rmtree(directory, ignore_errors=True)
        shutil.copytree(arguments.network, directory, dirs_exist_ok=True)
        os.sync()
    genesis = json.loads((directory / "genesis.json").read_text())
    for index, validator in enumerate(genesis["validators"]):
        if validator["address"].rpartition(":")[0] == arguments.host:
            node_directory = directory / f"nodes/{index}"
            if not arguments.keep_data:
                prepare_genesis_state(arguments, node_directory, genesis["account_count"])
            command = [arguments.program, "node", "run", "--config", node_directory / "node.toml"]
            with (node_directory / "node.log").open("ab") as log:
                process = subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
            (node_directory / "pid").write_text(str(process.pid))


class Region:
    def __init__(self, network: Path, region_index: int, region_count: int) -> None:
        self.urls = (network / "api.urls").read_text().split()[region_index::region_count]
        self.token = (network / "api.tokens").read_text().split()[1]
        self.context = ssl.create_default_context(cafile=network / "api.crt")

    def fetch_texts(self, path: str) -> list[str]:
        """Returns each node's answer, or an empty string after a failure."""

        def fetch_text(url: str) -> str:
            request = urllib.request.Request(url + path, headers={"Authorization": f"Bearer {self.token}"})
            try:
                with urllib.request.urlopen(request, timeout=REQUEST_TIMEOUT_S, context=self.context) as response:
                    return str(response.read().decode())
            except OSError:
                return ""

        with ThreadPoolExecutor(32) as pool:
            return list(pool.map(fetch_text, self.urls))

    def wait_until_live(self) -> None:
        deadline = time.monotonic() + READY_TIMEOUT_S
        while (live_count := sum(map(is_live, self.fetch_texts("/v1/status")))) < len(self.urls):
            if time.monotonic() > deadline:
                sys.exit(f"only {live_count} of {len(self.urls)} nodes are live after {READY_TIMEOUT_S} s")
            time.sleep(1)

    def fetch_metrics(self) -> list[Metrics]:
        pattern = re.compile(r"^qledger_(\S+) (\S+)$", re.MULTILINE)
        return [{name: float(value) for name, value in pattern.findall(text)} for text in self.fetch_texts("/metrics")]


def is_live(status_text: str) -> bool:
    status = json.loads(status_text or "{}")
    is_voting = status.get("state") == "live" and status["height"] > 3
    return is_voting and all(executor["state"] == "ready" for executor in status["executors"])


def summarize_metrics(before: list[Metrics], after: list[Metrics], seconds: float) -> dict[str, str]:
    """Each histogram's mean in ms and rate, and each byte rate, as the median and 90th percentile over the nodes."""
    values: dict[str, list[float]] = defaultdict(list)
    for first, last in zip(before, after, strict=True):
        change = {name: value - first.get(name, 0) for name, value in last.items()}
        for name, value in change.items():
            if "_seconds_sum" in name and (count := change[name.replace("_sum", "_count")]):
                label = ".".join([name.partition("_seconds")[0], *re.findall(r'"([^"]*)"', name)])
                values[f"{label}_ms"].append(1000 * value / count)
                if label == "step.replica":
                    values["replica_steps_per_s"].append(count / seconds)
            elif name.startswith("network_") and name.endswith("_bytes_total"):
                values[name.replace("bytes_total", "mb_per_s")].append(value / seconds / 1e6)
            elif name.startswith("failed_rounds") and value:
                values["failed_rounds"].append(value)
    ordered = {name: sorted(samples) for name, samples in sorted(values.items())}
    return {name: f"{row[len(row) // 2]:.4g}/{row[len(row) * 9 // 10]:.4g}" for name, row in ordered.items()}


def send_load(arguments: argparse.Namespace) -> None:
    network: Path = arguments.network
    region = Region(network, arguments.region, arguments.regions)
    if arguments.wait:
        region.wait_until_live()
    command = [arguments.program, "bench", "--json", f"--node={','.join(region.urls)}", *arguments.bench_options]
    command += [f"--genesis={network / 'genesis.json'}", f"--ca-certificate={network / 'api.crt'}"]
    before, start = region.fetch_metrics(), time.monotonic()
    result = subprocess.run(command, env=os.environ | {"QLEDGER_TOKEN": region.token}, capture_output=True, text=True)
    if not result.stdout:
        sys.exit(result.stderr)
    report = json.loads(result.stdout)
    report["nodes"] = summarize_metrics(before, region.fetch_metrics(), time.monotonic() - start)
    if arguments.output:
        arguments.output.write_text(json.dumps(report))
    names = ["sent", "settled", "p50_ms", "p99_ms", "max_ms", "resent", "start_unix_ms", "block_interval", "reads"]
    summary = {name: report[name] for name in names} | {"passed": report["check"]["passed"]}
    summary["window_p99_ms"] = [window["p99_ms"] and round(window["p99_ms"]) for window in report["windows"]]
    print(json.dumps(summary | (report["nodes"] if arguments.region == 0 else {})).replace('"', ""))
    sys.exit(result.returncode)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", required=True, help="the qledger binary")
    parser.add_argument("--network", type=Path, required=True, help="the output of `devnet generate`")
    commands = parser.add_subparsers(required=True)
    start = commands.add_parser(
        "start", help="replace this host's nodes of an earlier case, and leave new ones running"
    )
    start.add_argument("--host", required=True, help="this host's name in the genesis")
    start.add_argument("--directory", type=Path, required=True, help="the nodes' working copy; it is deleted first")
    start.add_argument("--keep-data", action="store_true", help="restart the nodes of the existing working copy")
    start.add_argument(
        "--move-genesis",
        action="store_true",
        help="let the node consume the genesis state, so that it is on the disk once",
    )
    start.set_defaults(run=start_nodes)
    load = commands.add_parser("load", help="run `qledger bench` against one region's nodes")
    load.add_argument("--region", type=int, required=True, help="from 0")
    load.add_argument("--regions", type=int, default=4)
    load.add_argument("--wait", action="store_true", help="first wait until each node of the region is live")
    load.add_argument("--output", type=Path, help="the file for the whole report")
    load.add_argument("bench_options", nargs="+", help="after `--`, the options of `qledger bench`")
    load.set_defaults(run=send_load)
    return parser.parse_args()


if __name__ == "__main__":
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    parsed_arguments = parse_arguments()
    parsed_arguments.run(parsed_arguments)
