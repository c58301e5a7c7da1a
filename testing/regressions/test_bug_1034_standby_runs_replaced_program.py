"""The program of `swap --program` must stay in effect when the validator's standby gets the signer (O40)."""

import pytest

from cluster import Cluster
from cluster_operations import configure_remote_signer, has_dispute
from devnet_process import find_program
from polling import wait_for_value
from regression import check_regression, mark_known_bug

PRIMARY, STANDBY = 0, 4
# `qledger-bug-flat-shared-mint` computes a wrong result for this amount.
TRANSFER_COMMAND = "transfer --from={} --to=2 --amount=7777777 --timeout=300"


@pytest.mark.parametrize("swapped_nodes", [(PRIMARY, STANDBY), pytest.param((PRIMARY,), marks=mark_known_bug(1034))])
def test_bug_1034_swapped_program_stays_in_effect_after_a_failover(swapped_nodes):
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-flat-shared-mint")}, PRIMARY, STANDBY)
        cluster.start_network()
        cluster.start_nodes(STANDBY)
        wait_for_value(lambda: cluster.get_metric(STANDBY, "standby") == 1)
        wait_for_value(lambda: cluster.get_metric(STANDBY, "validator") == 1)
        patched_program = find_program("qledger-executor-flat")
        for node in swapped_nodes:
            cluster.run_command(f"swap --config=nodes/{node}/node.toml --program", patched_program)
        cluster.run_command(TRANSFER_COMMAND.format(1), nodes=[1])
        cluster.stop_processes(PRIMARY)
        transfer = cluster.start_command(TRANSFER_COMMAND.format(3), nodes=[1])
        wait_for_value(lambda: transfer.poll() is not None or has_dispute(cluster, 1))
        with check_regression():
            assert transfer.poll() == 0, cluster.get_json(1, "/v1/halt").get("cause")
