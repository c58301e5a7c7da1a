"""A standby must accept `swap --program`, although it cannot know whether its earlier swap still applies (O40)."""

from cluster import Cluster
from cluster_operations import configure_remote_signer
from devnet_process import find_program
from polling import wait_for_value
from regression import check_regression

PRIMARY, STANDBY = 0, 4
SWAP_COMMAND = "swap --config=nodes/{}/node.toml --operator-key=operators/0.key --to={}"


def test_bug_1092_former_primary_with_an_obsolete_swap_accepts_a_patched_program():
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-flat-shared-mint")}, PRIMARY, STANDBY)
        cluster.start_network()
        cluster.start_nodes(STANDBY)
        # No block of the primary records the swap.
        cluster.stop_processes(1, 2)
        wait_for_value(lambda: cluster.get_status(PRIMARY, "state") == "halted")
        cluster.run_command(SWAP_COMMAND.format(PRIMARY, "tree"))
        cluster.stop_processes(PRIMARY)
        wait_for_value(lambda: "connected to the signer" in cluster.read_log(STANDBY))
        cluster.start_nodes(PRIMARY, 1, 2)
        wait_for_value(lambda: cluster.get_metric(PRIMARY, "validator") == cluster.get_metric(PRIMARY, "standby") == 1)
        cluster.wait_for_blocks(STANDBY, 10)
        program_option = "--program", find_program("qledger-executor-flat")
        cluster.run_command(SWAP_COMMAND.format(STANDBY, "flat"), *program_option)
        cluster.wait_for_blocks(STANDBY, 10)
        revert = cluster.try_command(SWAP_COMMAND.format(PRIMARY, "flat"))
        patch = cluster.try_command(SWAP_COMMAND.format(PRIMARY, "flat"), *program_option)
        with check_regression():
            assert (patch.returncode, "only replaces the program" in patch.stderr) == (0, True), patch
            assert (revert.returncode, "the node is a standby" in revert.stderr) == (1, True), revert
        cluster.stop_processes(STANDBY)
        cluster.wait_until_voting(PRIMARY)
        # The faulty program would dispute this amount.
        cluster.run_command("transfer --from=1 --to=2 --amount=7777777", nodes=[1])
        assert cluster.get_status(PRIMARY, "implementation") == "flat"
