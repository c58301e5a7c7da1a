"""A failover keeps a confirmed swap, and is refused while the spare's program would halt the chain."""

import sys
from pathlib import Path

import pytest

from cluster import Cluster
from cluster_failover import NodePair, build_assign_command, start_pair
from cluster_operations import has_dispute
from devnet_process import find_program
from polling import wait_for_value
from process_faults import build_slow_sync_environment

SWAP_COMMAND = "swap --config=nodes/{}/node.toml --operator-key=operators/0.key --allow-no-quorum --to={}"
# `qledger-bug-flat-shared-mint` computes a wrong result for this amount.
TRANSFER_COMMAND = "transfer --from=1 --to=2 --amount=7777777"
# Answers only the hello, as a `flat` that implements rule versions 1 to 3.
OUTDATED_SOURCE = """
import struct, sys
payload = sys.stdin.buffer.read(struct.unpack("<BQ", sys.stdin.buffer.read(9))[1])
frame_type, reply = (255, b"unknown version") if payload[0] > 3 else (1, payload[:4] + b"flat")
sys.stdout.buffer.write(struct.pack("<BQ", frame_type, len(reply)) + reply)
sys.stdout.buffer.flush()
sys.exit(1) if frame_type == 255 else sys.stdin.buffer.read(1)
"""


def test_unrecorded_swap_survives_a_failover_in_a_halt_and_a_spare_accepts_none() -> None:
    with Cluster() as cluster:
        pair = start_pair(cluster)
        # No block can record a swap before the failover.
        cluster.stop_processes(2, 3)
        refusal = cluster.try_command(SWAP_COMMAND.format(pair.spare, "paged"))
        assert (refusal.returncode, "assigned to another node" in refusal.stderr) == (1, True)
        cluster.run_command(SWAP_COMMAND.format(pair.primary, "tree"))
        cluster.restart_node(pair.spare)
        cluster.kill_processes(pair.primary)
        pair.wait_until_spare(pair.spare)
        pair.assign_signer(pair.spare)
        wait_for_value(lambda: cluster.get_status(pair.spare, "implementation") == "tree")
        pending = cluster.wait_for_json(pair.spare, "/v1/halt")["declarations"]
        assert pending == [{"validator": 0, "implementation": 3, "sequence": 1}]
        cluster.start_nodes(pair.primary, 2, 3)
        cluster.wait_until_voting(pair.spare)
        cluster.run_command(SWAP_COMMAND.format(pair.spare, "flat"))
        pair.assign_signer(pair.primary)
        cluster.wait_until_voting(pair.primary)
        assert cluster.get_status(pair.primary, "implementation") == "flat"


def test_swap_with_a_new_operator_key_survives_a_failover_from_a_slow_disk() -> None:
    with Cluster() as cluster:
        pair, signal_path = NodePair(cluster), cluster.directory / "slow-sync"
        environment = build_slow_sync_environment(signal_path, 4000) | {"SYNC_DELAY_FILTER": "/blocks/"}
        cluster.start_nodes(pair.primary, environment=environment)
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_voting(*cluster.indexes)
        pair.start_spare()
        cluster.stop_processes(pair.spare)
        cluster.run_command("key generate new.key")
        options = "--genesis=genesis.json --validator=0 --operator-key=new.key --replaced-key --output=swap.json"
        cluster.run_command(f"swap sign --to=tree {options}")
        cluster.run_command("membership propose operator-key 0 new.key --output=change.json")
        for index in (0, 1):
            cluster.run_command("membership approve change.json --operator-key", cluster.get_operator_key_path(index))
        signal_path.touch()
        cluster.run_command("membership submit change.json --config=nodes/1/node.toml", nodes=[1])
        # No block can record the swap, and the spare lacks the block with the new key.
        cluster.kill_processes(1, 2, 3)
        cluster.run_command("swap --config=nodes/0/node.toml --declaration=swap.json --allow-no-quorum")
        cluster.kill_processes(pair.primary)
        cluster.start_nodes(pair.spare)
        wait_for_value(lambda: cluster.get_height(pair.spare))
        cluster.run_command(build_assign_command(pair.spare), "--force")
        wait_for_value(lambda: cluster.get_status(pair.spare, "implementation"))
        assert cluster.try_command(SWAP_COMMAND.format(pair.spare, "paged")).returncode != 0
        cluster.start_nodes(1, 2, 3)
        cluster.wait_until_voting(pair.spare)
        cluster.wait_for_blocks(pair.spare, 5)
        assert cluster.get_status(pair.spare, "implementation") == "tree"


@pytest.mark.parametrize("uses_api", [False, True])
def test_swap_without_the_signer_is_not_reported_and_its_repetition_ends_the_dispute(uses_api: bool) -> None:
    with Cluster(interval_ms=500) as cluster:
        pair = NodePair(cluster)
        faulty_program = find_program("qledger-bug-flat-shared-mint")
        cluster.configure_nodes({"executors.flat.path": faulty_program}, pair.primary, pair.spare)
        cluster.start_network()
        pair.start_spare()
        cluster.start_command(TRANSFER_COMMAND, nodes=[1])
        wait_for_value(lambda: has_dispute(cluster, 1))
        cluster.stop_processes(pair.signer_name)
        api_command = "swap --validators=0 --to=sharded --allow-no-quorum --operator-key=operators/0.key"
        commands = [api_command if uses_api else SWAP_COMMAND.format(index, "sharded") for index in (0, pair.spare)]
        assert cluster.try_command(commands[0]).returncode in (1, 3)
        assert cluster.get_status(pair.primary, "implementation") != "sharded"
        cluster.stop_processes(pair.primary)
        pair.start_signer()
        pair.assign_signer(pair.spare)
        wait_for_value(lambda: cluster.get_status(pair.spare, "implementation") == "flat")
        assert "Swapped 1 of 1" in cluster.run_command(commands[1], nodes=[1])
        cluster.wait_for_blocks(1, 2)


def test_spare_with_the_replaced_program_is_refused_until_it_has_the_patched_one() -> None:
    with Cluster() as cluster:
        pair = NodePair(cluster)
        faulty_program = find_program("qledger-bug-flat-shared-mint")
        cluster.configure_nodes({"executors.flat.path": faulty_program}, pair.primary, pair.spare)
        cluster.start_network()
        pair.start_spare()
        patch = {"executors.flat.path": find_program("qledger-executor-flat")}
        cluster.restart_node(pair.primary, patch)
        wait_for_value(lambda: cluster.get_metric(pair.spare, "spare_ready") == 0)
        cluster.wait_until_voting(pair.primary)
        cluster.kill_processes(pair.primary, pair.signer_name)
        pair.start_signer()
        refusal = cluster.try_command(build_assign_command(pair.spare))
        wait_for_value(lambda: "the assigned node's is" in str(cluster.get_status(pair.spare, "problem")))
        assert (refusal.returncode, pair.count_assignments()) == (1, 0)
        cluster.restart_node(pair.spare, patch)
        pair.wait_until_spare(pair.spare)
        pair.assign_signer(pair.spare)
        cluster.run_command(TRANSFER_COMMAND, nodes=[1])


def test_spare_whose_program_lacks_the_new_rules_reports_it_after_the_upgrade() -> None:
    with Cluster("--rule-version=3") as cluster:
        pair = NodePair(cluster)
        script_path = cluster.directory / "wrapper/executor.py"
        script_path.parent.mkdir()
        script_path.write_text(OUTDATED_SOURCE)
        arguments = ["-I", "-S", script_path]
        settings = {"executors.flat.path": Path(sys.executable).resolve(), "executors.flat.arguments": arguments}
        cluster.configure_nodes(settings, pair.spare)
        cluster.start_network()
        cluster.start_nodes(pair.spare)
        wait_for_value(lambda: "the assigned node's is built in" in str(cluster.get_status(pair.spare, "problem")))
        cluster.record_change("upgrade")
        wait_for_value(lambda: "rule version" in str(cluster.get_status(pair.spare, "problem")))
        assert "rule version" in cluster.try_command(build_assign_command(pair.spare)).stderr
        cluster.wait_for_blocks(1, 5)
        assert pair.count_assignments() == 0
