"""Finality must resume after a failback if only the standby has the newest blocks (P4)."""

import shutil

from cluster import Cluster
from cluster_operations import configure_remote_signer
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug

PRIMARY, STANDBY, LAGGING_VALIDATOR, RESTORED_VALIDATORS = 0, 4, 1, (2, 3)


@mark_known_bug(1165)
def test_bug_1165_chain_resumes_while_only_the_standby_has_the_newest_blocks() -> None:
    with Cluster() as cluster:
        signer_command = configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY)
        cluster.start_process("signer", *signer_command)
        cluster.start_network()
        cluster.wait_for_blocks(PRIMARY, 3)
        cluster.stop_processes(*cluster.indexes)
        for index in RESTORED_VALIDATORS:
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")

        cluster.start_nodes(STANDBY, *RESTORED_VALIDATORS)
        cluster.wait_until_voting(STANDBY, *RESTORED_VALIDATORS)
        cluster.wait_for_blocks(STANDBY, 10)
        standby_height = cluster.get_height(STANDBY)
        cluster.stop_processes(STANDBY, *RESTORED_VALIDATORS)
        for index in RESTORED_VALIDATORS:
            shutil.rmtree(cluster.get_data_directory(index))
            shutil.copytree(cluster.directory / f"backup-{index}", cluster.get_data_directory(index))

        cluster.start_nodes(*cluster.indexes)
        wait_for_value(lambda: all(map(cluster.get_height, cluster.indexes)))
        # A node reports its stored height before it has the signer, which each mesh handshake needs.
        wait_for_value(lambda: cluster.get_status(PRIMARY, "connected_validator_count"))
        cluster.start_nodes(STANDBY)
        wait_for_value(lambda: cluster.get_metric(STANDBY, "standby") == 1)
        has_resumed = poll_until(lambda: cluster.get_height(LAGGING_VALIDATOR) >= standby_height + 5, 20)

        # Another failover ends the halt, which rules out any other cause.
        cluster.stop_processes(PRIMARY)
        cluster.wait_for_height(standby_height + 5, LAGGING_VALIDATOR)
        with check_regression():
            assert has_resumed
