"""One crash of a spare's executor does not prevent the failover that ends a halt."""

import os
import signal
import subprocess
from contextlib import suppress

import pytest

from cluster import Cluster
from cluster_failover import start_pair
from polling import wait_for_value


def list_executor_ids(process_id: int) -> list[int]:
    command = ["pgrep", f"--parent={process_id}", "--full", "executor run flat"]
    return list(map(int, subprocess.run(command, capture_output=True, check=False).stdout.split()))


@pytest.mark.bug(3362)
def test_failover_follows_one_crash_of_the_spare_executor() -> None:
    with Cluster() as cluster:
        pair = start_pair(cluster)
        for executor_id in wait_for_value(lambda: list_executor_ids(cluster.processes[pair.spare].pid)):
            with suppress(ProcessLookupError):
                os.kill(executor_id, signal.SIGKILL)
        wait_for_value(lambda: "executor stopped" in cluster.read_log(pair.spare))
        # No quorum exists without validator 0.
        cluster.kill_processes(pair.primary)
        pair.start_timers()
        wait_for_value(pair.count_assignments)
        cluster.wait_for_blocks(1, 3)
