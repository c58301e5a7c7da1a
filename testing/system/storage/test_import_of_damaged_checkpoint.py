"""A flipped bit in a checkpoint file must not be blamed on the executor that imports it."""

import os
import signal
import time
from contextlib import suppress
from pathlib import Path

import pytest

from cluster import Cluster
from polling import wait_for_value
from process_faults import flip_bit
from regression import check_regression


def kill_executor(node_process_id, name):
    for path in Path(f"/proc/{node_process_id}/task").glob("*/children"):
        with suppress(FileNotFoundError, ProcessLookupError):
            for process_id in path.read_text().split():
                if name.encode() in Path(f"/proc/{process_id}/cmdline").read_bytes().split(b"\0"):
                    return os.kill(int(process_id), signal.SIGKILL)
    raise RuntimeError(f"the node runs no executor {name}")


@pytest.mark.bug(409)
def test_validator_votes_after_importing_a_damaged_checkpoint():
    with Cluster(account_count=100_000) as cluster:
        cluster.start_network()
        path = cluster.get_data_directory(0) / "checkpoints/000000000000.state"
        wait_for_value(path.with_suffix(".state.parity").exists)
        # The scrub's first pass ends, and its next one starts 10 s later.
        time.sleep(3)
        flip_bit(path, path.read_bytes().index(bytes.fromhex(cluster.wait_for_json(1, "/v1/accounts/50000")["key"])))
        # Every start of an executor imports the checkpoint.
        kill_executor(cluster.processes[0].pid, "flat")
        time.sleep(1)
        with check_regression():
            assert cluster.poll_for_blocks(1, 11, 40), cluster.get_status(0, "problem")
