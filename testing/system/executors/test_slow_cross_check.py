"""With `warm_cross_checks = false`, finality must continue if the 7% implementation delays each reply by 3 s."""

import pytest

from cluster import Cluster
from cluster_clients import format_current_time
from cluster_operations import wrap_tree_executor
from regression import check_regression

TRIGGER_REFERENCE = "5e" * 16
WRAPPER_SOURCE = f"""
import struct, subprocess, sys, time
executor, delay_s = subprocess.Popen([sys.argv[1]], stdin=subprocess.PIPE, stdout=subprocess.PIPE), 0
while len(header := sys.stdin.buffer.read(9)) == 9:
    payload = sys.stdin.buffer.read(struct.unpack("<BQ", header)[1])
    delay_s = 3 if bytes.fromhex({TRIGGER_REFERENCE!r}) in payload else delay_s
    executor.stdin.write(header + payload)
    executor.stdin.flush()
    reply = executor.stdout.read(9)
    reply += executor.stdout.read(struct.unpack("<BQ", reply)[1])
    time.sleep(delay_s)
    sys.stdout.buffer.write(reply)
    sys.stdout.buffer.flush()
"""


@pytest.mark.bug(802)
@pytest.mark.extended("takes over two minutes")
def test_slow_cross_check_does_not_halt_finality():
    with Cluster(interval_ms=1000) as cluster:
        cluster.configure_nodes({"replica.warm_cross_checks": False})
        wrap_tree_executor(cluster, WRAPPER_SOURCE, cluster.indexes)
        cluster.start_network()
        cluster.wait_for_height(3, *cluster.indexes)
        result = cluster.try_command(
            "transfer --from=1 --to=2 --amount=5 "
            f"--reference={TRIGGER_REFERENCE} --created-at={format_current_time()} --timeout=150"
        )
        with check_regression():
            assert result.returncode == 0, cluster.get_status(0, "state")
