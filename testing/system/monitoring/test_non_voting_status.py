"""A node's status names why it does not vote, and the operators' commands wait for the node or check it."""

import shutil
import sys
import time
from pathlib import Path

import pytest

from cluster import Cluster, finish_command
from cluster_operations import wrap_tree_executor
from polling import poll_until, wait_for_value

TIMEOUT_S = 60
# The executor imports the state, and exits at each request to execute a block.
CRASHING_SOURCE = """
import struct, subprocess, sys
executor = subprocess.Popen([sys.argv[1]], stdin=subprocess.PIPE)
while len(header := sys.stdin.buffer.read(9)) == 9:
    frame_type, length = struct.unpack("<BQ", header)
    if frame_type in (4, 8, 9, 11, 13):
        break
    executor.stdin.write(header + sys.stdin.buffer.read(length))
    executor.stdin.flush()
executor.kill()
"""


def poll_for_problem(cluster, index, text):
    return poll_until(lambda: text in str(cluster.get_status(index, "problem")), TIMEOUT_S)


@pytest.mark.bug(883)
def test_node_without_a_checkpoint_names_that_problem():
    with Cluster() as cluster:
        cluster.configure_nodes({"genesis_checkpoint_path": None})
        cluster.start_nodes(*cluster.indexes)
        assert poll_for_problem(cluster, 0, "no peer has offered a certified checkpoint")


@pytest.mark.bug(883)
def test_validator_whose_executor_fails_at_every_block_is_not_voting():
    with Cluster() as cluster:
        wrap_tree_executor(cluster, CRASHING_SOURCE)
        cluster.start_nodes(*cluster.indexes)
        cluster.wait_for_height(3, *cluster.indexes)
        cluster.stop_processes(2)
        assert poll_for_problem(cluster, 3, "its executor keeps failing")
        for _ in range(30):
            assert not cluster.get_status(3, "is_voting")
            time.sleep(0.1)
        wait_for_value(lambda: cluster.get_json(3, "/v1/halt").get("cause") == "dispute")


@pytest.mark.bug(883)
@pytest.mark.parametrize("has_warm_cross_checks", [False, True])
def test_swap_refuses_a_program_that_hangs_at_its_start(has_warm_cross_checks):
    with Cluster() as cluster:
        arguments = ["-I", "-S", "-c", "import time; time.sleep(600)"]
        for name in ("sharded", "paged", "tree"):
            settings = {
                f"executors.{name}.path": Path(sys.executable).resolve(),
                f"executors.{name}.arguments": arguments,
            }
            cluster.configure_nodes(settings, 0)
        cluster.configure_nodes({"replica.warm_cross_checks": has_warm_cross_checks}, 0)
        cluster.start_network()

        def is_refused(name):
            result = cluster.try_command(f"swap --validators=0 --to={name} --operator-key=operators/0.key --dry-run")
            return "has no program" in result.stderr

        # The timeout of one program's `hello` is 30 s.
        assert poll_until(lambda: all(map(is_refused, ("sharded", "paged", "tree"))), 20)


@pytest.mark.bug(883)
def test_rejoin_waits_for_a_node_that_is_loading_its_state():
    with Cluster() as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4})
        cluster.start_network()
        cluster.wait_for_height(12, *cluster.indexes)
        cluster.stop_processes(*cluster.indexes)
        shutil.rmtree(cluster.get_data_directory(2))
        cluster.configure_nodes({"genesis_checkpoint_path": None}, 2)
        cluster.start_nodes(2)
        wait_for_value(lambda: cluster.get_status(2, "state") == "syncing")
        process = cluster.start_command("node rejoin --config=nodes/2/node.toml --operator-key=operators/2.key")
        assert not poll_until(lambda: process.poll() is not None, 2)
        cluster.start_nodes(0, 1)
        assert finish_command(process).returncode == 0
        cluster.wait_for_blocks(0, 3)


@pytest.mark.bug(883)
def test_node_reports_required_blocks_that_no_peer_supplies():
    with Cluster(interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 64})
        cluster.start_network()
        cluster.stop_processes(3)
        cluster.wait_for_pruning(1, 0, 1, 2)
        shutil.rmtree(cluster.get_data_directory(3))
        cluster.configure_nodes({"archive": True, "storage.retain_heights": None, "genesis_checkpoint_path": None}, 3)
        cluster.start_nodes(3)
        assert poll_until(lambda: "backfill has stalled" in cluster.read_log(3), TIMEOUT_S)
        assert cluster.get_metric(3, "unfetched_blocks") > 0
        assert cluster.get_metric(0, "unfetched_blocks") == 0
