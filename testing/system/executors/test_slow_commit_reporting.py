"""The status and the metrics must name a primary executor whose `commit` is slower than the block interval."""

import pytest

from cluster import Cluster
from cluster_operations import wrap_tree_executor
from polling import poll_until
from regression import check_regression

COMMIT_FRAME_TYPE = 5
WRAPPER_SOURCE = f"""
import struct, subprocess, sys, time
child = subprocess.Popen([sys.argv[1]], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
while header := sys.stdin.buffer.read(9):
    if header[0] == {COMMIT_FRAME_TYPE}:
        time.sleep(3)
    child.stdin.write(header + sys.stdin.buffer.read(struct.unpack("<BQ", header)[1]))
    child.stdin.flush()
    header = child.stdout.read(9)
    sys.stdout.buffer.write(header + child.stdout.read(struct.unpack("<BQ", header)[1]))
    sys.stdout.buffer.flush()
"""


@pytest.mark.bug(1131)
def test_primary_with_a_slow_commit_is_named() -> None:
    with Cluster(interval_ms=1000) as cluster:
        wrap_tree_executor(cluster, WRAPPER_SOURCE, [3])
        # Without validator 2, the quorum needs validator 3.
        cluster.start_network()
        cluster.stop_processes(2)
        cluster.wait_for_blocks(0, 5)
        assert not cluster.poll_for_blocks(0, 6, 10), "the executor does not slow the chain"
        with check_regression():
            assert poll_until(lambda: cluster.get_metric(3, 'executor_slow{implementation="tree"}') == 1, 15)
            assert "executor tree is slow" in cluster.try_command("status", nodes=[3]).stdout
