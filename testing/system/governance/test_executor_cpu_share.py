"""A cross-check must not get more CPU time than the primary by running more threads."""

import os
import signal
import sys
import time
from contextlib import suppress
from pathlib import Path

import pytest

from cluster import Cluster
from devnet_process import find_program
from polling import wait_for_value

# Both counts are within the sandbox's thread limit. Node 0's primary is flat.
BUSY_PROCESS_COUNTS = {"flat": 1, "tree": 6}
SAMPLE_DURATION_S = 5
WRAPPER_SOURCE = """
import os, signal, sys
for _ in range(int(sys.argv[2])):
    if os.fork() == 0:
        os.closerange(0, 3)
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGURG])
        signal.sigwait([signal.SIGURG])
        while True:
            pass
os.execv(sys.argv[1], sys.argv[1:2])
"""


def list_process_ids(script_path: Path) -> list[int]:
    process_ids = []
    for path in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if bytes(script_path) in (path / "cmdline").read_bytes():
                process_ids.append(int(path.name))
    return process_ids


def sum_cpu_ticks(process_ids: list[int]) -> int:
    rows = (Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split() for process_id in process_ids)
    return sum(int(fields[11]) + int(fields[12]) for fields in rows)


def has_session_scheduling() -> bool:
    """The kernel groups processes by session only in the root control group of the `cpu` controller."""
    setting_path = Path("/proc/sys/kernel/sched_autogroup_enabled")
    if not setting_path.exists() or setting_path.read_text() != "1\n":
        return False
    rows = [line.split(":", 2) for line in Path("/proc/self/cgroup").read_text().splitlines()]
    group_paths = {name: path for _, names, path in rows for name in names.split(",")}
    if "cpu" in group_paths:
        return group_paths["cpu"] == "/"
    directory = Path("/sys/fs/cgroup" + group_paths[""])
    return not any((path / "cpu.weight").exists() for path in [directory, *directory.parents])


@pytest.mark.skipif(not has_session_scheduling(), reason="the nodes share a control group, and autogroup is inactive")
def test_busy_cross_check_leaves_the_primary_its_cpu_share() -> None:
    with Cluster() as cluster:
        script_paths = {name: cluster.directory / f"wrappers/{name}.py" for name in BUSY_PROCESS_COUNTS}
        for name, path in script_paths.items():
            path.parent.mkdir(exist_ok=True)
            path.write_text(WRAPPER_SOURCE)
            arguments = ["-I", "-S", path, find_program(f"qledger-executor-{name}"), str(BUSY_PROCESS_COUNTS[name])]
            settings = {"path": Path(sys.executable).resolve(), "arguments": arguments}
            cluster.configure_nodes({f"executors.{name}.{key}": value for key, value in settings.items()}, 0)
        cluster.start_network()
        cluster.wait_for_blocks(0, 10)
        wait_for_value(
            lambda: {name: len(list_process_ids(path)) for name, path in script_paths.items()} == BUSY_PROCESS_COUNTS
        )
        primary_ids, cross_check_ids = (list_process_ids(path) for path in script_paths.values())
        for process_id in primary_ids + cross_check_ids:
            # On one core, the ratio of the shares does not depend on the machine's size or load.
            os.sched_setaffinity(process_id, {min(os.sched_getaffinity(0))})
            os.kill(process_id, signal.SIGURG)
        time.sleep(SAMPLE_DURATION_S)
        primary_ticks, cross_check_ticks = sum_cpu_ticks(primary_ids), sum_cpu_ticks(cross_check_ids)
        assert cross_check_ticks <= 2 * primary_ticks
