"""A swap that is reported while the remote signer is down must survive a restart."""

import time

from cluster import Cluster
from cluster_operations import configure_remote_signer, has_dispute
from devnet_process import find_program
from polling import wait_for_value
from regression import check_regression


def test_bug_602_reported_swap_survives_a_restart():
    with Cluster(interval_ms=1000) as cluster:
        signer_command = configure_remote_signer(cluster, cluster.reserve_address(), 0)
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-flat-shared-mint")}, 0)
        cluster.start_process("signer", *signer_command)
        cluster.start_network()
        cluster.start_command("transfer --from=1 --to=2 --amount=7777777", nodes=[1])
        wait_for_value(lambda: has_dispute(cluster, 1))
        # No block can record the swap until validator 3 returns.
        cluster.kill_processes(3)
        cluster.stop_processes("signer")
        result = cluster.try_command("swap --config=nodes/0/node.toml --to=sharded --operator-key=operators/0.key")
        time.sleep(2)
        cluster.stop_processes(0)
        cluster.start_process("signer", *signer_command)
        cluster.start_nodes(0, 3)
        with check_regression():
            assert result.returncode in (0, 3) and cluster.poll_for_blocks(1, 2, 25)
