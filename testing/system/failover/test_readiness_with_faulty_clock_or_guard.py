"""A spare or a validator that could not vote does not report that it is ready (G16, C34)."""

import sys
from pathlib import Path
from typing import Any

import pytest

from cluster import Cluster
from cluster_failover import NodePair
from polling import SETUP_TIMEOUT_S, poll_until, wait_for_value
from process_faults import build_fixed_clock_environment
from regression import check_regression

FAILING_GUARD_SETTINGS = {"guard.path": "/bin/false"}
# It answers the first frame, and exits at the second.
CRASHING_GUARD_SOURCE = """
import struct, sys
kind, length = struct.unpack("<BQ", sys.stdin.buffer.read(9))
sys.stdin.buffer.read(length)
sys.stdout.buffer.write(struct.pack("<BQ", kind, 0))
sys.stdout.buffer.flush()
sys.stdin.buffer.read(9)
sys.exit(1)
"""
CRASHING_GUARD_SETTINGS = {
    "guard.path": Path(sys.executable).resolve(),
    "guard.arguments": ["-I", "-S", "-c", CRASHING_GUARD_SOURCE],
}


def wait_for_problem(cluster: Cluster, index: int, cause: str) -> None:
    """A node needs several clock samples, or two failures of its guard."""
    is_reported = poll_until(lambda: cause in (cluster.get_status(index, "problem") or ""), SETUP_TIMEOUT_S)
    with check_regression():
        assert is_reported, cluster.get_status(index, "problem")


@pytest.mark.bug(3303)
@pytest.mark.parametrize("fault", ["clock", "guard"])
def test_spare_that_could_not_vote_is_not_ready(fault: str) -> None:
    with Cluster(account_count=16) as cluster:
        pair = NodePair(cluster)
        cluster.configure_nodes(FAILING_GUARD_SETTINGS if fault == "guard" else {}, pair.spare)
        cluster.start_network()
        cluster.start_nodes(pair.spare, environment=build_fixed_clock_environment("-60s") if fault == "clock" else {})
        cluster.wait_for_blocks(pair.spare, 20)
        wait_for_problem(cluster, pair.spare, fault)
        is_ready = poll_until(lambda: cluster.get_metric(pair.spare, "spare_ready") == 1, 10)
        with check_regression():
            assert not is_ready


@pytest.mark.bug(3303, 3641)
@pytest.mark.parametrize("settings", [FAILING_GUARD_SETTINGS, CRASHING_GUARD_SETTINGS], ids=["start", "block"])
def test_validator_whose_block_guard_fails_is_not_ready(settings: dict[str, Any]) -> None:
    with Cluster(account_count=16) as cluster:
        validator = NodePair(cluster, 3).primary
        cluster.configure_nodes(settings, validator)
        cluster.start_nodes(*cluster.indexes)
        wait_for_value(lambda: "the block guard gave no verdict" in cluster.read_log(validator))
        cluster.wait_for_blocks(validator, 10)
        wait_for_problem(cluster, validator, "guard")
        is_ready = poll_until(lambda: cluster.is_ready(validator), 10)
        with check_regression():
            assert not is_ready
