"""A node that is still opening its files has no validator session, and must not report one to its signer."""

from cluster import Cluster
from cluster_operations import configure_remote_signer, override_address
from polling import wait_for_value
from process_faults import build_slow_sync_environment

PRIMARY, STANDBY = 0, 4


def test_bug_941_primary_replaces_an_isolated_standby_that_started_slowly():
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        for peer in (1, 2, 3):
            override_address(cluster, STANDBY, peer, cluster.reserve_address())
        cluster.start_network()
        cluster.wait_for_blocks(1, 5)
        signal_path = cluster.directory / "slow-disk"
        environment = build_slow_sync_environment(signal_path, 100)
        signal_path.touch()
        cluster.stop_processes(PRIMARY)
        cluster.start_nodes(STANDBY, environment=environment)
        wait_for_value(
            lambda: all(text in cluster.read_log(STANDBY) for text in ("connected to the signer", "node started"))
        )
        signal_path.unlink()
        cluster.start_nodes(PRIMARY)
        assert cluster.poll_for_blocks(1, 5, 60)
