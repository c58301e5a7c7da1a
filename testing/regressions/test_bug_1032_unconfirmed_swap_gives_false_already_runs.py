"""While a swap is unconfirmed, `swap` must not report that the node runs the previous implementation."""

from cluster import Cluster
from cluster_operations import configure_remote_signer
from polling import wait_for_value
from regression import check_regression, mark_known_bug

SWAP_COMMAND = "swap --config=nodes/0/node.toml --operator-key=operators/0.key --allow-no-quorum --to={}"


@mark_known_bug(1032)
def test_bug_1032_revert_of_an_unconfirmed_swap_names_no_wrong_implementation():
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), 0))
        cluster.start_network()
        # Without the signer, no swap is confirmed.
        cluster.stop_processes("signer")
        cluster.start_command(SWAP_COMMAND.format("tree"))
        wait_for_value(lambda: cluster.get_status(0, "implementation") == "tree")
        revert = cluster.try_command(SWAP_COMMAND.format("flat"))
        implementation = wait_for_value(lambda: cluster.get_status(0, "implementation"))
        with check_regression():
            assert implementation == "flat" or "already runs flat" not in revert.stderr, (implementation, revert.stderr)
