"""A standby that has the signer and reaches no validator must report its connections as the problem."""

from cluster import Cluster
from cluster_operations import configure_remote_signer, override_address
from polling import poll_until, wait_for_value
from regression import check_regression

PRIMARY, STANDBY = 0, 4


def test_bug_1135_problem_names_the_isolation():
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        for peer in (1, 2, 3):
            override_address(cluster, STANDBY, peer, cluster.reserve_address())
            # Keeps the peer from dialing the standby (N26).
            override_address(cluster, peer, PRIMARY, cluster.mesh_addresses[PRIMARY])
        cluster.start_network()
        cluster.wait_for_blocks(PRIMARY, 5)
        cluster.start_nodes(STANDBY)
        cluster.stop_processes(PRIMARY)
        wait_for_value(lambda: "connected to the signer" in cluster.read_log(STANDBY))
        wait_for_value(lambda: cluster.get_status(STANDBY, "is_isolated"))
        assert cluster.get_status(STANDBY, "connected_validator_count") == 0

        def has_isolation_problem():
            problem = cluster.get_status(STANDBY, "problem") or ""
            return "reaches no validator" in problem or "reaches too few validators" in problem

        # The first statuses can precede the signer's reply, which names its latest block.
        poll_until(lambda: "signer has seen blocks" in (cluster.get_status(STANDBY, "problem") or ""), 5)
        with check_regression():
            assert poll_until(has_isolation_problem, 5), cluster.get_status(STANDBY, "problem")
