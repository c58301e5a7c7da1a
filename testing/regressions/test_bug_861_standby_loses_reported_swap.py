"""A swap that the signer has not stored must not be reported as done, because a standby would vote without it."""

from cluster import Cluster
from cluster_operations import configure_remote_signer
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug

PRIMARY, STANDBY = 0, 4
SWAP_COMMAND = "swap --to=sharded --allow-no-quorum --operator-key=operators/0.key --config=nodes/{}/node.toml"


def fail_over_after_unconfirmed_swap(cluster):
    signer_command = configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY)
    cluster.start_process("signer", *signer_command)
    cluster.start_network()
    cluster.stop_processes("signer")
    wait_for_value(lambda: cluster.get_status(PRIMARY, "state") != "live")
    for _ in range(2):
        assert "have not stored the swap" in cluster.run_command(SWAP_COMMAND.format(PRIMARY), expected_status=3)
    cluster.stop_processes(PRIMARY)
    cluster.start_process("signer", *signer_command)
    cluster.start_nodes(STANDBY)
    cluster.wait_until_voting(STANDBY)


def test_bug_861_swap_is_confirmed_only_by_the_node_that_holds_the_signer():
    with Cluster(interval_ms=500) as cluster:
        fail_over_after_unconfirmed_swap(cluster)
        assert "Swapped 1 of 1" in cluster.run_command(SWAP_COMMAND.format(STANDBY))


@mark_known_bug(861)
def test_bug_861_standby_gets_an_unconfirmed_swap_without_its_repetition():
    with Cluster(interval_ms=500) as cluster:
        fail_over_after_unconfirmed_swap(cluster)
        with check_regression():
            assert poll_until(lambda: cluster.get_status(STANDBY, "implementation") == "sharded", 5)


def test_bug_861_swap_through_the_api_reaches_the_standby_that_takes_the_signer():
    with Cluster(interval_ms=500) as cluster:
        signer_command = configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY)
        cluster.start_process("signer", *signer_command)
        cluster.start_network()
        cluster.stop_processes("signer")
        wait_for_value(lambda: cluster.get_status(PRIMARY, "state") != "live")
        command = "swap --validators=0 --to=sharded --allow-no-quorum --operator-key=operators/0.key"
        assert "Outcome unknown" in cluster.run_command(command, nodes=[PRIMARY, 1], expected_status=3)
        cluster.stop_processes(PRIMARY)
        cluster.start_process("signer", *signer_command)
        cluster.start_nodes(STANDBY)
        cluster.wait_until_voting(STANDBY)
        assert "Swapped 1 of 1" in cluster.run_command(command, nodes=[1])
        wait_for_value(lambda: cluster.get_status(STANDBY, "implementation") == "sharded")
