"""A majority executor that lacks a rule of version 3 must halt a chain that has not yet left that version."""

import sys
from pathlib import Path

import pytest

from cluster import Cluster
from cluster_clients import create_genesis_sender
from cluster_operations import has_dispute
from devnet_process import find_program
from polling import wait_for_value
from qledger import Freeze, Transfer, generate_reference
from unchecked_intake import append_to_lane, sign_earlier_bulk, start_with_unchecked_intake

# Passes the frames to the executor in argv[1], but has it execute blocks of version 3 under version 2.
STALE_EXECUTOR = """
import subprocess, sys
child = subprocess.Popen(sys.argv[1:], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
def copy_frame(source, target, types):
    if not (header := source.read(9)):
        sys.exit()
    target.write(bytes([types.get(header[0], header[0])]) + header[1:])
    target.write(source.read(int.from_bytes(header[1:], "little")))
    target.flush()
while True:
    copy_frame(sys.stdin.buffer, child.stdin, {9: 8})
    copy_frame(child.stdout, sys.stdout.buffer, {8: 9})
"""


@pytest.mark.bug(102)
@pytest.mark.parametrize(
    ("action", "body_version"), [(Transfer(1, 500), 1), (Freeze(20, debits=None), 2)], ids=["V28", "V29"]
)
def test_majority_executor_without_a_new_rule_halts_finality(action, body_version):
    with Cluster("--rule-version=3") as cluster:
        (path := cluster.directory / "wrapper/executor.py").parent.mkdir()
        path.write_text(STALE_EXECUTOR)
        arguments = ["-I", "-S", path, find_program("qledger-executor-flat")]
        cluster.configure_nodes(
            {"executors.flat.path": Path(sys.executable).resolve(), "executors.flat.arguments": arguments}
        )
        start_with_unchecked_intake(cluster)
        sender = create_genesis_sender(cluster, 10)
        [trigger] = sign_earlier_bulk(cluster, sender, [action], generate_reference().bytes, body_version)
        append_to_lane(cluster, trigger.data)
        wait_for_value(lambda: all(has_dispute(cluster, index) for index in cluster.indexes))
        assert not cluster.poll_for_blocks(0, 1, 3)
        for index in cluster.indexes:
            answer = cluster.get_json(index, f"/v1/transactions/{trigger.id.hex()}?min_height=0")
            assert not answer.get("receipt")
