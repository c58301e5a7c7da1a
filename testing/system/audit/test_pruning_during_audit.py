"""`audit` must pass an intact backup whose last block the listed nodes served when the audit started (O64)."""

import signal
from pathlib import Path

import pytest

from cluster import Cluster, finish_command
from devnet_process import find_program
from polling import wait_for_value
from regression import check_regression

PRUNING_INDEXES = (0, 1)


def has_child_process(pid: int) -> bool:
    try:
        return any(path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children"))
    except OSError:  # A thread has exited during the scan.
        return False


def write_waiting_executor(signal_path: Path) -> Path:
    """Return the path of a program that runs an executor once `signal_path` exists."""
    path, executor_path = signal_path.with_name("executor.sh"), find_program("qledger-executor-tree")
    path.write_text(f'#!/bin/sh\nuntil [ -e "{signal_path}" ]; do sleep 0.1; done\nexec "{executor_path}"\n')
    path.chmod(0o755)
    return path


@pytest.mark.bug(1151)
@pytest.mark.parametrize("is_paused", [False, True], ids=["unpaused", "paused"])
def test_pruning_during_the_audit_does_not_fail_a_backup(is_paused: bool) -> None:
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 2})
        cluster.configure_nodes({"storage.retain_heights": 256}, *PRUNING_INDEXES)
        cluster.start_network()
        cluster.wait_for_height(200, *cluster.indexes)
        cluster.stop_processes(3)
        cluster.copy_data_directory(3, cluster.directory / "backup")
        last_height = cluster.get_height(0)
        # Without the wait, the audit can exit within 70 ms of the executor's start, and before SIGSTOP.
        signal_path = cluster.directory / "start-executor"
        options = ["--program", write_waiting_executor(signal_path)] if is_paused else []
        process = cluster.start_command("audit backup", *options, nodes=PRUNING_INDEXES, machine="auditor")
        if is_paused:
            # SIGSTOP after the executor's start simulates a re-execution that takes longer than the nodes' retention.
            wait_for_value(lambda: has_child_process(process.pid) or process.poll() is not None)
            process.send_signal(signal.SIGSTOP)
            signal_path.touch()
            cluster.wait_for_pruning(last_height + 64, *PRUNING_INDEXES)
            assert process.poll() is None
            process.send_signal(signal.SIGCONT)
        result = finish_command(process)
        with check_regression():
            assert result.returncode == 0, result.stderr
