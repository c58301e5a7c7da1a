#!/usr/bin/env python3
"""Shows where the time of a block goes on separate machines. It needs only the standard library.

Give the nodes of `run_hosts.py` the log filter `info,qledger_node::session::latency_trace=debug`. Run `serve-clock` on
one host, and `record` on every validator host while the load runs. Then collect the records, and run `report`.
"""

import argparse
import gzip
import hashlib
import json
import os
import re
import socket
import statistics
import struct
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from datetime import datetime
from pathlib import Path
from typing import Any

CLOCK_PORT = 7299
CLOCK_QUERY_COUNT = 25
SECTOR_BYTES = 512
BLOCK_PATTERN = re.compile(
    r"^(\S+) DEBUG block is durable height=(\d+) round=(\d+) receipt_count=(\d+) ages_us=\{(.*)\}", re.MULTILINE
)
# Each phase ends at its stage. The last one ends when the line is logged.
PHASES = {
    "ProposalReceived": "waiting for the proposal",
    "BatchesResolved": "waiting for the parent and the batches",
    "Executed": "executing",
    "Prevoted": "checking, syncing and signing the prevote",
    "Precommitted": "waiting for a prevote quorum, and signing",
    "Finalized": "waiting for a precommit quorum",
    "Durable": "writing the block",
}
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
Record = dict[str, Any]


def serve_clock(_: argparse.Namespace) -> None:
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as server:
        server.bind(("", CLOCK_PORT))
        while True:
            query, address = server.recvfrom(8)
            server.sendto(query + struct.pack("d", time.time()), address)


def measure_clock_offset(host: str) -> float:
    """Returns the seconds by which `host`'s clock is ahead, from the query with the shortest round trip."""
    samples = []
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as client:
        client.settimeout(1)
        for _ in range(CLOCK_QUERY_COUNT):
            client.sendto(struct.pack("d", time.time()), (host, CLOCK_PORT))
            try:
                send_time, remote_time = struct.unpack("dd", client.recv(16))
            except TimeoutError:
                continue
            round_trip = time.time() - send_time
            samples.append((round_trip, remote_time - send_time - round_trip / 2))
    return float(min(samples)[1])


def measure_hash_seconds() -> float:
    """Returns the CPU time of a fixed computation, which compares the hosts' processors."""
    start = time.thread_time()
    hashlib.pbkdf2_hmac("sha512", b"password", b"salt", 100_000)
    return time.thread_time() - start


def read_counters(node_process_id: int) -> Counter[str]:
    """Returns the host's cumulative seconds and bytes, and the node's CPU seconds by thread name."""
    tick_seconds = 1 / os.sysconf("SC_CLK_TCK")
    cpu_ticks = Path("/proc/stat").read_text().split()[1:]
    counters: Counter[Any] = Counter()
    counters.update({f"cpu.{state}": int(cpu_ticks[index]) * tick_seconds for index, state in enumerate(CPU_STATES)})
    for fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if re.fullmatch(r"[sv]d[a-z]|nvme\d+n\d+", fields[2]):
            counters.update({"disk.busy": int(fields[12]) / 1000, "disk.written_bytes": int(fields[9]) * SECTOR_BYTES})
    for task in Path(f"/proc/{node_process_id}/task").iterdir():
        try:
            name = (task / "comm").read_text().strip().rstrip("-0123456789")
            children = [Path(f"/proc/{child}") for child in (task / "children").read_text().split()]
            for label, directory in [(name, task), *(("child processes", child) for child in children)]:
                fields = (directory / "stat").read_text().rpartition(")")[2].split()
                counters.update({f"thread.{label}": (int(fields[11]) + int(fields[12])) * tick_seconds})
        except (FileNotFoundError, ProcessLookupError):
            continue  # The thread exited during the iteration.
    return counters


def record_host(arguments: argparse.Namespace) -> None:
    (process_id_path,) = arguments.directory.glob("nodes/*/pid")
    process_id = int(process_id_path.read_text())
    first_offset, hash_seconds = measure_clock_offset(arguments.clock_host), measure_hash_seconds()
    start, before = time.time(), read_counters(process_id)
    time.sleep(arguments.seconds)
    end, counters = time.time(), read_counters(process_id) - before
    drift = (measure_clock_offset(arguments.clock_host) - first_offset) / (end - start)
    blocks = []
    log_text = process_id_path.with_name("node.log").read_text()
    for timestamp, height, round_number, receipt_count, ages in BLOCK_PATTERN.findall(log_text):
        local_time = datetime.fromisoformat(timestamp).timestamp()
        if start <= local_time <= end:
            durable_ms = round((local_time + first_offset + drift * (local_time - start)) * 1000, 1)
            ages_ms = {stage: round(int(age) / 1000, 1) for stage, age in re.findall(r"(\w+): (\d+)", ages)}
            ordered_ages = [ages_ms.get(stage) for stage in list(PHASES)[:-1]]
            blocks.append([int(height), int(round_number), int(receipt_count), durable_ms, *ordered_ages])
    record = {"index": int(process_id_path.parent.name), "seconds": end - start, "hash_seconds": hash_seconds}
    arguments.output.write_bytes(gzip.compress(json.dumps(record | {"counters": counters, "blocks": blocks}).encode()))


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(len(ordered) * fraction), len(ordered) - 1)]


def format_percentiles(values: Iterable[float], fractions: Iterable[float] = (0.5, 0.9, 1)) -> str:
    samples = list(values)
    return " | ".join(f"{get_percentile(samples, fraction):.4g}" for fraction in fractions)


def collect_end_times(records: list[Record]) -> dict[int, dict[int, list[float]]]:
    """Returns each phase's end by height and node, in ms after the first node had that height's proposal."""
    heights: dict[int, dict[int, list[float]]] = defaultdict(dict)
    for record in records:
        for height, _, _, durable_ms, *ages_ms in record["blocks"]:
            # A node that skipped a stage gets the time of its next one.
            end_times = [durable_ms]
            for age_ms in reversed(ages_ms):
                end_times.insert(0, end_times[0] if age_ms is None else min(durable_ms - age_ms, end_times[0]))
            heights[height][record["index"]] = end_times
    complete = {height: nodes for height, nodes in heights.items() if len(nodes) == len(records)}
    for nodes in complete.values():
        start = min(times[0] for times in nodes.values())
        nodes.update({index: [end - start for end in times] for index, times in nodes.items()})
    return complete


def get_durations(end_times: list[float]) -> list[float]:
    return [end - start for start, end in zip([0, *end_times], end_times, strict=False)]


def print_phases(heights: dict[int, dict[int, list[float]]]) -> None:
    """Prints when each phase ends, and how long it takes on the nine tenths of the nodes that are durable first."""
    print("| Phase, in ms | Median block: 50% of the nodes | 90% | last | Slowest 1%: 50% | 90% | last | Mean length |")
    early_durations = [
        get_durations(times)
        for nodes in heights.values()
        for times in sorted(nodes.values(), key=lambda times: times[-1])[: len(nodes) * 9 // 10]
    ]
    for index, phase in enumerate(PHASES.values()):
        cells = [
            get_percentile(
                (get_percentile((times[index] for times in nodes.values()), share) for nodes in heights.values()), rank
            )
            for rank in (0.5, 0.99)
            for share in (0.5, 0.9, 1)
        ]
        cells.append(statistics.fmean(durations[index] for durations in early_durations))
        print(f"| {phase} | {' | '.join(f'{cell:.0f}' for cell in cells[:-1])} | {cells[-1]:.1f} |")


def print_tail(heights: dict[int, dict[int, list[float]]], records: list[Record], region_count: int) -> None:
    """Attributes the last tenth of each height to the phase in which it lost most, and to regions and hosts."""
    for title, tail_count in [("last tenth", max(len(records) // 10, 1)), ("last node", 1)]:
        phase_counts: Counter[str] = Counter()
        node_counts: Counter[int] = Counter()
        for nodes in heights.values():
            durations = {index: get_durations(times) for index, times in nodes.items()}
            medians = [statistics.median(column) for column in zip(*durations.values(), strict=True)]
            for index in sorted(nodes, key=lambda index: nodes[index][-1])[-tail_count:]:
                excesses = [duration - median for duration, median in zip(durations[index], medians, strict=True)]
                phase_counts[list(PHASES.values())[excesses.index(max(excesses))]] += 1
                node_counts[index] += 1
        total = node_counts.total()
        slow_records = sorted(records, key=lambda record: record["hash_seconds"])[-max(len(records) // 10, 1) :]
        region_counts = Counter(index % region_count for index in node_counts.elements())
        print(f"The {title} lost most in:", *(f"{name} {n / total:.0%};" for name, n in phase_counts.most_common()))
        print("  By region:", *(f"{region_counts[region] / total:.0%}" for region in range(region_count)))
        print(f"  On the slowest tenth of the CPUs: {sum(node_counts[r['index']] for r in slow_records) / total:.0%}")
        print("  Most frequent nodes:", *(f"{index} {n / total:.0%};" for index, n in node_counts.most_common(5)))


def print_report(arguments: argparse.Namespace) -> None:
    records = [json.loads(gzip.decompress(path.read_bytes())) for path in arguments.records]
    heights, blocks = collect_end_times(records), records[0]["blocks"]
    intervals = [later[3] - earlier[3] for earlier, later in zip(blocks, blocks[1:], strict=False)]
    late_count = sum(block[1] > 0 for block in blocks)
    print(f"{len(records)} nodes, {len(heights)} heights on all of them, {late_count} of {len(blocks)} after round 0")
    print("Time between blocks in ms, p50 | p99 | maximum:", format_percentiles(intervals, (0.5, 0.99, 1)))
    print("Transfers per block:", format_percentiles((block[2] for block in blocks), (0.5, 0.99, 1)))
    print_phases(heights)
    print_tail(heights, records, arguments.regions)
    print("| Per second | Median host | 90% | highest |")
    for name in sorted({name for record in records for name in record["counters"]}):
        rates = [record["counters"].get(name, 0) / record["seconds"] for record in records]
        if max(rates) >= 0.01:
            print(f"| {name} | {format_percentiles(rates)} |")
    print("| CPU seconds of the fixed computation |", format_percentiles(r["hash_seconds"] for r in records), "|")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(required=True)
    commands.add_parser("serve-clock", help=f"tell the time on UDP port {CLOCK_PORT}").set_defaults(run=serve_clock)
    record = commands.add_parser("record", help="record the stages and resource use of this host's one node")
    record.add_argument("--directory", type=Path, required=True, help="as for `run_hosts.py start`")
    record.add_argument("--clock-host", required=True, help="the host of `serve-clock`")
    record.add_argument("--seconds", type=float, required=True)
    record.add_argument("--output", type=Path, required=True)
    record.set_defaults(run=record_host)
    report = commands.add_parser("report", help="print the tables for all hosts' records")
    report.add_argument("--regions", type=int, default=4)
    report.add_argument("records", type=Path, nargs="+")
    report.set_defaults(run=print_report)
    return parser.parse_args()


if __name__ == "__main__":
    parsed_arguments = parse_arguments()
    parsed_arguments.run(parsed_arguments)
