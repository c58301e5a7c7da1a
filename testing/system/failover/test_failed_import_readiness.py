"""A node whose executor has not reproduced the certified root is not ready to vote (C34, G16)."""

import sys
from pathlib import Path

import pytest

from cluster import Cluster
from cluster_failover import NodePair, build_assign_command
from cluster_operations import add_observer
from devnet_process import find_program
from polling import wait_for_value

NEW_NODE = 4
# Forwards every frame to the real executor. The fault affects only an import from the data directory of NEW_NODE.
WRAPPER_SOURCE = """
import struct, subprocess, sys
IMPORT_FRAME_TYPE, fault = 2, sys.argv[2]
child = subprocess.Popen([sys.argv[1]], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
while header := sys.stdin.buffer.read(9):
    payload = sys.stdin.buffer.read(struct.unpack("<BQ", header)[1])
    is_affected = header[0] == IMPORT_FRAME_TYPE and b"nodes/4/" in payload
    if is_affected and fault == "exit":
        sys.exit(1)
    child.stdin.write(header + payload)
    child.stdin.flush()
    header = child.stdout.read(9)
    reply = bytearray(child.stdout.read(struct.unpack("<BQ", header)[1]))
    if is_affected and fault == "wrong_root":
        reply[0] ^= 1
    sys.stdout.buffer.write(header + reply)
    sys.stdout.buffer.flush()
"""
FAULTS = ["exit", "wrong_root"]


def wrap_flat_executor(cluster: Cluster, fault: str, *indexes: int) -> None:
    path = cluster.directory / "wrapper/executor.py"
    path.parent.mkdir()
    path.write_text(WRAPPER_SOURCE)
    arguments = "-I", "-S", path, find_program("qledger-executor-flat"), fault
    for index in indexes:
        cluster.configure_program(index, "flat", Path(sys.executable).resolve(), *arguments)


@pytest.mark.bug(3302)
@pytest.mark.parametrize("fault", FAULTS)
def test_rotation_to_a_node_whose_import_fails_halts_no_chain(fault: str) -> None:
    with Cluster() as cluster:
        add_observer(cluster, NEW_NODE)
        wrap_flat_executor(cluster, fault, NEW_NODE)
        cluster.start_network()
        cluster.start_nodes(NEW_NODE)
        wait_for_value(lambda: cluster.is_ready(NEW_NODE))
        options = f"--validator-key=nodes/{NEW_NODE}/validator.key --address={cluster.mesh_addresses[NEW_NODE]}"
        cluster.run_command(f"membership rotate 0 {options} --operator-key=operators/0.key --output=rotation.json")
        submit_command = "membership submit rotation.json --config=nodes/1/node.toml --timeout=600"
        process = cluster.start_command(submit_command)
        wait_for_value(lambda: "executor stopped" in cluster.read_log(NEW_NODE))
        # A ready node's rotation would take effect after two blocks, and halt the chain.
        cluster.wait_for_blocks(1, 10)
        assert process.poll() is None, "the rotation has taken effect"


@pytest.mark.bug(3302)
@pytest.mark.parametrize("fault", FAULTS)
def test_spare_whose_import_fails_gets_no_signer(fault: str) -> None:
    with Cluster() as cluster:
        pair = NodePair(cluster)
        wrap_flat_executor(cluster, fault, pair.primary, pair.spare)
        cluster.start_network()
        cluster.start_nodes(pair.spare)
        wait_for_value(lambda: "executor stopped" in cluster.read_log(pair.spare))

        def is_refused_for_the_executor() -> bool:
            result = cluster.try_command(build_assign_command(pair.spare))
            assert result.returncode != 0, "the spare has been assigned"
            return any(text in result.stderr for text in ("its executor has failed", "its executor contradicts"))

        wait_for_value(is_refused_for_the_executor)
        assert cluster.get_metric(pair.spare, "spare_ready") == 0
