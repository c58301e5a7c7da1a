"""Processes that share a state directory must not keep deleting each other's pending files (K2)."""

import os
import subprocess
import sys

import pytest

import qledger
from cluster import Cluster
from process_faults import build_slow_sync_environment

PROCESS_COUNT, TRANSITION_COUNT, SYNC_DELAY_MS, TIMEOUT_S = 8, 4, 50, 30
LONG_SYNC_DELAY_S = 1
SDK_PROGRAM = f"""
import sys
from qledger import Client, read_genesis
with Client(read_genesis("genesis.json"), sys.argv[1:], timeout_s={TIMEOUT_S}) as client:
    client.get_account(1)
"""


@pytest.fixture(scope="module")
def cluster():
    with Cluster() as cluster:
        cluster.start_network()
        for account in range(20, 20 + TRANSITION_COUNT):
            cluster.record_change(f"membership propose member bank-{account} --account={account}")
        yield cluster


def add_sdk_path(environment):
    return environment | {"PYTHONPATH": os.path.dirname(qledger.__path__[0])}


def build_command(cluster, caller):
    if caller == "command":
        return [cluster.program, "balance", "1", f"--timeout={TIMEOUT_S}"]
    return [sys.executable, "-c", SDK_PROGRAM, cluster.get_url(0)]


@pytest.mark.bug(949)
@pytest.mark.parametrize("caller", ["command", "sdk"])
def test_concurrent_processes_store_the_head_on_a_slow_disk(cluster, caller):
    (signal_path := cluster.directory / "slow").touch()
    environment = cluster.build_environment([0], machine=caller)
    environment |= build_slow_sync_environment(signal_path, SYNC_DELAY_MS)
    command, environment = build_command(cluster, caller), add_sdk_path(environment)
    processes = [subprocess.Popen(command, cwd=cluster.directory, env=environment) for _ in range(PROCESS_COUNT)]
    assert [process.wait() for process in processes] == [0] * PROCESS_COUNT
    assert len(list(cluster.directory.glob(f"state-{caller}/**/transition-*.json"))) == TRANSITION_COUNT


@pytest.mark.bug(959)
@pytest.mark.parametrize("caller", ["command", "sdk"])
def test_no_sync_separates_the_renames_of_transitions(cluster, caller):
    """Another writer can interrupt a write from its first rename to its last, so that time must not grow."""
    (signal_path := cluster.directory / "slow").touch()
    environment = cluster.build_environment([0], machine=f"{caller}-959")
    environment |= build_slow_sync_environment(signal_path, 1000 * LONG_SYNC_DELAY_S)
    subprocess.run(build_command(cluster, caller), cwd=cluster.directory, env=add_sdk_path(environment), check=True)
    paths = list(cluster.directory.glob(f"state-{caller}-959/**/transition-*.json"))
    rename_times = [path.stat().st_ctime for path in paths]
    assert len(paths) == TRANSITION_COUNT and max(rename_times) - min(rename_times) < 2 * LONG_SYNC_DELAY_S
