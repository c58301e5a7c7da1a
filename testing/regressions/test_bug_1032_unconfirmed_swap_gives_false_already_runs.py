"""While a swap is unconfirmed, `swap` must not report that the node runs the previous implementation."""

from cluster import Cluster
from cluster_operations import configure_remote_signer
from devnet_process import find_program
from polling import wait_for_value
from regression import check_regression

SWAP_COMMAND = "swap --config=nodes/0/node.toml --operator-key=operators/0.key --allow-no-quorum --to={}"


def test_bug_1032_revert_of_an_unconfirmed_swap_names_no_wrong_implementation():
    with Cluster() as cluster:
        signer_command = configure_remote_signer(cluster, cluster.reserve_address(), 0)
        cluster.start_process("signer", *signer_command)
        cluster.start_network()
        # Without the signer, no swap is confirmed.
        cluster.stop_processes("signer")
        cluster.start_command(SWAP_COMMAND.format("tree"))
        wait_for_value(lambda: cluster.get_status(0, "implementation") == "tree")
        revert = cluster.try_command(SWAP_COMMAND.format("flat"))
        implementation = wait_for_value(lambda: cluster.get_status(0, "implementation"))
        with check_regression():
            assert implementation == "flat" or "already runs flat" not in revert.stderr, (implementation, revert.stderr)
            assert "runs tree by a swap that its signer has not confirmed" in revert.stderr
            # Without a declaration, this would replace an idle program and report a swap.
            patch = cluster.try_command(SWAP_COMMAND.format("flat"), "--program", find_program("qledger-executor-flat"))
            assert (patch.returncode, "runs tree" in patch.stderr) == (1, True), patch
            api_command = "swap --validators=0 --operator-key=operators/0.key --allow-no-quorum --to=flat"
            assert "confirmed implementation" in cluster.try_command(api_command, nodes=[1]).stderr
        cluster.start_process("signer", *signer_command)
        cluster.wait_until_voting(0)
        cluster.wait_for_blocks(0, 3)
        cluster.run_command(SWAP_COMMAND.format("flat"))
        wait_for_value(lambda: cluster.get_status(0, "implementation") == "flat")
