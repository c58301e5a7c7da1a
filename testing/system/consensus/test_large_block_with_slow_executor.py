"""A backlog must settle if a needed executor takes 25 us per transaction, half of its documented limit."""

import pytest

from cluster import Cluster
from cluster_operations import wrap_tree_executor
from polling import poll_until, wait_for_value
from regression import check_regression

WRAPPER_SOURCE = """
import struct, subprocess, sys, time
executor = subprocess.Popen([sys.argv[1]], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
while len(header := sys.stdin.buffer.read(9)) == 9:
    start_time, (frame_type, length) = time.monotonic(), struct.unpack("<BQ", header)
    payload = sys.stdin.buffer.read(length)
    executor.stdin.write(header + payload)
    executor.stdin.flush()
    reply = executor.stdout.read(9)
    reply += executor.stdout.read(struct.unpack("<BQ", reply)[1])
    if frame_type in (4, 8, 9, 11, 13):
        time.sleep(max(0, start_time + struct.unpack_from("<I", payload, 17)[0] * 25e-6 - time.monotonic()))
    sys.stdout.buffer.write(reply)
    sys.stdout.buffer.flush()
"""


@pytest.mark.bug(404)
@pytest.mark.extended("takes about three minutes")
def test_backlog_settles_with_a_slow_executor():
    with Cluster("--custody-keys=1", account_count=10_000, interval_ms=1000) as cluster:
        wrap_tree_executor(cluster, WRAPPER_SOURCE)
        cluster.start_network()
        cluster.kill_processes(2)
        cluster.wait_for_blocks(3, 2)
        cluster.stop_processes(3)
        cluster.start_load(
            "--rate=15000 --seconds=18 --bulk=64 --shape=uniform --threads=2 --drain-timeout=300", [0, 1]
        )
        wait_for_value(lambda: cluster.get_metric(0, "backlog_transactions") > 265_000)
        cluster.start_nodes(3)
        with check_regression():
            assert poll_until(lambda: cluster.get_status(0, "backlog_count") == 0, 150)
