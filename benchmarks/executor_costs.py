"""Compares the executors' CPU time for upgrades and for blocks with many buckets with the goals of their protocol.

Run from the repository root, on idle cores. A missed goal sets the exit status to 1.
PYTHONPATH=sdk/python:testing/harness:testing/model:testing/model/tests python benchmarks/executor_costs.py
"""

import argparse
import tempfile
from pathlib import Path

from block_costs import BUCKET_COUNT, HEIGHT, WORKLOADS, Workload
from executor_process import EXECUTOR_NAMES, THREAD_COUNT, import_checkpoint

from devnet_process import find_program
from qledger_model.protocol import COMMIT
from qledger_model.version4.checkpoint import encode_checkpoint

# 0.3 s of elapsed time for 40M accounts, during which every thread may be busy.
UPGRADE_NS_PER_ACCOUNT = 0.3e9 * THREAD_COUNT / 40e6
# The number of items, and the most CPU time for each in nanoseconds.
GOALS = {
    # 2.5 ms for a block, on a CPU with SHA instructions.
    "version-2-buckets": (BUCKET_COUNT, 250),
    "version-4-buckets": (BUCKET_COUNT, 250),
    "version-2-upgrade-accounts": (2_000_000, UPGRADE_NS_PER_ACCOUNT),
    # V6 and V35 each have the same allowance.
    "version-4-upgrade-accounts": (2_000_000, 2 * UPGRADE_NS_PER_ACCOUNT),
    # 30 ns of elapsed time, during which four threads may be busy.
    "version-4-upgrade-hashes": (4_000_000, 30 * 4),
}


def measure_block_ns(executor_name: str, workload: Workload, checkpoint_path: Path) -> int:
    command = [find_program(f"qledger-executor-{executor_name}")]
    with import_checkpoint(command, checkpoint_path, workload.get_version(), HEIGHT) as executor:
        executor.settings = workload.earlier_settings
        executor.run_blocks([[]])
        executor.settings = workload.settings
        return executor.measure_blocks([[]], [COMMIT])


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--repeats", type=int, default=4, help="interference only adds time, so the minimum counts")
    parser.add_argument("--executors", nargs="+", choices=EXECUTOR_NAMES, default=EXECUTOR_NAMES)
    parser.add_argument("--workloads", nargs="+", choices=WORKLOADS, default=WORKLOADS)
    arguments, missed_goals = parser.parse_args(), []
    for workload_name in arguments.workloads:
        workload, (item_count, max_ns) = WORKLOADS[workload_name], GOALS[workload_name]
        with tempfile.TemporaryDirectory() as directory:
            (path := Path(directory, "checkpoint")).write_bytes(encode_checkpoint(workload.build_state(item_count)))
            for name in arguments.executors:
                times_ns = [measure_block_ns(name, workload, path) / item_count for _ in range(arguments.repeats)]
                summary = f"{min(times_ns):.2f} to {max(times_ns):.2f} ns for each of {item_count} items"
                print(f"{workload_name}, {name}: {summary}; the goal is {max_ns:.0f}", flush=True)
                if min(times_ns) > max_ns:
                    missed_goals.append(f"{workload_name}, {name}")
    if missed_goals:
        raise SystemExit("missed goals: " + "; ".join(missed_goals))


if __name__ == "__main__":
    run_benchmark()
