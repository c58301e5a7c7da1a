"""A standby that reaches no validator must not keep the signer from a primary that has restarted."""

import time

import pytest

from cluster import Cluster
from cluster_operations import configure_remote_signer, override_address
from polling import wait_for_value
from regression import check_regression, mark_known_bug

PRIMARY, STANDBY = 0, 4
ISOLATION_TIMEOUT_S = 10
PARTIAL_ISOLATION_MARKS = [mark_known_bug(910), pytest.mark.extended("can take over two minutes")]


@pytest.mark.parametrize("unreachable_peers", [(1, 2, 3), pytest.param((1, 2), marks=PARTIAL_ISOLATION_MARKS)])
def test_bug_910_primary_replaces_an_isolated_standby_and_keeps_the_signer(unreachable_peers):
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        for peer in unreachable_peers:
            override_address(cluster, STANDBY, peer, cluster.reserve_address())
            # Keeps the peer from dialing the standby (N26).
            override_address(cluster, peer, PRIMARY, cluster.mesh_addresses[PRIMARY])
        cluster.start_network()
        cluster.start_nodes(STANDBY)
        cluster.stop_processes(PRIMARY)
        wait_for_value(lambda: "connected to the signer" in cluster.read_log(STANDBY))
        cluster.start_nodes(PRIMARY)
        with check_regression():
            assert cluster.poll_for_blocks(PRIMARY, 5, 90)
        admission_count = cluster.read_log("signer").count("a node connected")
        time.sleep(ISOLATION_TIMEOUT_S + 2)
        assert cluster.read_log("signer").count("a node connected") == admission_count


def test_bug_910_primary_replaces_an_isolated_standby_that_connected_first():
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        for peer in (1, 2, 3):
            override_address(cluster, STANDBY, peer, cluster.reserve_address())
        cluster.start_nodes(STANDBY)
        wait_for_value(lambda: "connected to the signer" in cluster.read_log(STANDBY))
        cluster.start_nodes(*cluster.indexes)
        assert cluster.poll_for_blocks(1, 5, 3 * ISOLATION_TIMEOUT_S)


def test_bug_910_second_standby_replaces_an_isolated_one():
    with Cluster() as cluster:
        second_standby = STANDBY + 1
        signer_command = configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY, second_standby)
        cluster.start_process("signer", *signer_command)
        for peer in (1, 2, 3):
            override_address(cluster, STANDBY, peer, cluster.reserve_address())
        cluster.start_network()
        cluster.stop_processes(PRIMARY)
        cluster.start_nodes(STANDBY)
        wait_for_value(lambda: "connected to the signer" in cluster.read_log(STANDBY))
        cluster.start_nodes(second_standby)
        wait_for_value(lambda: cluster.get_status(second_standby, "is_voting"), 6 * ISOLATION_TIMEOUT_S)


@mark_known_bug(910)
@pytest.mark.extended("waits for the timeout of a known bug")
def test_bug_910_primary_replaces_a_standby_that_connected_first_and_reaches_no_quorum():
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        for peer in (1, 2):
            override_address(cluster, STANDBY, peer, cluster.reserve_address())
            override_address(cluster, peer, PRIMARY, cluster.mesh_addresses[PRIMARY])
        cluster.start_nodes(STANDBY, 1, 2, 3)
        wait_for_value(lambda: "connected to the signer" in cluster.read_log(STANDBY))
        cluster.start_nodes(PRIMARY)
        with check_regression():
            assert cluster.poll_for_blocks(1, 5, 3 * ISOLATION_TIMEOUT_S)


@mark_known_bug(1093)
@pytest.mark.extended("waits for the timeout of a known bug")
def test_bug_1093_primary_replaces_a_standby_whose_peers_are_no_quorum_after_a_swap():
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        override_address(cluster, STANDBY, 2, cluster.reserve_address())
        override_address(cluster, 2, PRIMARY, cluster.mesh_addresses[PRIMARY])
        cluster.start_network()
        cluster.start_nodes(STANDBY)
        cluster.run_command("swap --config=nodes/1/node.toml --to=tree --operator-key=operators/1.key")
        cluster.wait_for_blocks(PRIMARY, 5)
        cluster.stop_processes(PRIMARY)
        wait_for_value(lambda: "connected to the signer" in cluster.read_log(STANDBY))
        cluster.start_nodes(PRIMARY)
        with check_regression():
            assert cluster.poll_for_blocks(1, 5, 3 * ISOLATION_TIMEOUT_S)
