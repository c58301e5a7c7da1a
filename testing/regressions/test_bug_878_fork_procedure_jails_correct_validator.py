"""The runbook's fork procedure must not get a correct validator of the abandoned branch jailed."""

import shutil
import signal
import time

import pytest

from cluster import Cluster
from cluster_operations import list_evidence, rejoin_until_progress
from polling import wait_for_value

KEPT = (0, 1, 2)
# Validator 3 does not always have the same slot on both branches.
ATTEMPT_COUNT = 6


def try_ending_branch(cluster):
    """Kill the other validators if only validator 3 has voted for a proposal of round 0, which is then its own."""
    cluster.wait_for_blocks(3, 3)
    cluster.signal_processes(signal.SIGSTOP, *KEPT)
    time.sleep(0.6)
    results = cluster.wait_for_json(3, "/v1/halt")["votes"]["results"]
    if cluster.get_status(3, "round") == 0 and [item["validators"] for item in results if item["result"]] == [[3]]:
        cluster.kill_processes(*KEPT)
        return True
    cluster.signal_processes(signal.SIGCONT, *KEPT)
    return False


def build_fork_with_pending_proposal(cluster):
    """Return the height of validator 3's branch."""
    cluster.start_network()
    cluster.wait_for_blocks(3, 5)
    cluster.stop_processes(*cluster.indexes)
    for index in KEPT:
        cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
    cluster.start_network()
    # The kept branch penalizes the absent validator 3. That must have ended at the abandoned height.
    cluster.wait_for_blocks(3, 260)
    wait_for_value(lambda: try_ending_branch(cluster))
    abandoned_height = cluster.get_height(3)
    cluster.signal_processes(signal.SIGSTOP, 3)
    # `Cluster` queries every process that has an integer name.
    cluster.processes["paused"] = cluster.processes.pop(3)
    for index in KEPT:
        shutil.rmtree(cluster.get_data_directory(index))
        shutil.copytree(cluster.directory / f"backup-{index}", cluster.get_data_directory(index))
    cluster.start_nodes(*KEPT)
    rejoin_until_progress(cluster, KEPT)
    cluster.wait_for_blocks(0, 10)
    cluster.processes[3] = cluster.processes.pop("paused")
    cluster.signal_processes(signal.SIGCONT, 3)
    wait_for_value(lambda: all(cluster.get_status(index, "state") == "forked" for index in cluster.indexes))
    time.sleep(2)
    return abandoned_height


@pytest.mark.extended("takes over a minute per attempt")
@pytest.mark.parametrize("attempt_index", range(ATTEMPT_COUNT))
def test_bug_878_fork_procedure_convicts_no_correct_validator(attempt_index):
    with Cluster(interval_ms=100) as cluster:
        # A larger stake makes validator 3 the proposer more often.
        for validator, stake in zip(cluster.genesis["validators"], (40, 20, 11, 29), strict=True):
            validator["stake"] = stake * 10_000
        cluster.write_genesis()
        abandoned_height = build_fork_with_pending_proposal(cluster)
        cluster.stop_processes(*cluster.indexes)
        cluster.configure_nodes({"replica.resolved_fork_height": abandoned_height})
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.start_nodes(*cluster.indexes)
        cluster.wait_for_height(abandoned_height + 10, 3)
        assert 3 not in [offender for offender, _, _ in list_evidence(cluster, 0)]
