"""A validator with a standby node must vote again after its remote signer restarts."""

import time

from cluster import Cluster
from cluster_operations import configure_remote_signer
from regression import check_regression

PRIMARY, STANDBY = 0, 4


def test_bug_405_signer_restart_does_not_deadlock_primary_and_standby():
    with Cluster(interval_ms=1000) as cluster:
        signer_command = configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY)
        cluster.start_process("signer", *signer_command)
        cluster.start_network()
        cluster.start_nodes(STANDBY)
        cluster.wait_for_blocks(0, 3)
        # After each restart, the node whose heartbeat comes first gets the signer.
        for restart_count in range(1, 9):
            cluster.stop_processes("signer")
            time.sleep(0.5 + restart_count * 0.07)
            cluster.start_process("signer", *signer_command)
            with check_regression():
                assert cluster.poll_for_blocks(1, 2, 45)
