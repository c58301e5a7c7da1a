"""`swap` must not promote a cross-check that the node has seen fail at every import."""

import pytest

from cluster import Cluster
from cluster_operations import FAILING_IMPORT_SOURCE, has_dispute, wrap_tree_executor
from devnet_process import find_program
from polling import wait_for_value
from regression import check_regression


def start_network_with_failing_cross_check(cluster: Cluster) -> None:
    wrap_tree_executor(cluster, FAILING_IMPORT_SOURCE, [0])
    cluster.start_network()
    wait_for_value(lambda: cluster.get_metric(0, "executor_failures_total") >= 4)
    cluster.wait_for_blocks(0, 5)


@pytest.mark.parametrize("options", ["", "--to=tree", "--to=tree --config=nodes/0/node.toml"])
def test_bug_1130_swap_keeps_a_live_chain_finalizing(options: str) -> None:
    with Cluster() as cluster:
        start_network_with_failing_cross_check(cluster)
        result = cluster.try_command(f"swap --from=flat --operator-key=operators/0.key {options}")
        with check_regression():
            assert cluster.poll_for_blocks(1, 5, 20), f"the chain halted after swap exited with {result.returncode}"
            assert result.returncode == (1 if options else 0), result


def test_bug_1130_runbook_swap_ends_a_dispute() -> None:
    with Cluster() as cluster:
        cluster.configure_nodes({"executors.flat.path": find_program("qledger-bug-flat-shared-mint")})
        start_network_with_failing_cross_check(cluster)
        cluster.start_command("transfer --from=1 --to=2 --amount=7777777")
        wait_for_value(lambda: has_dispute(cluster, 1))
        cluster.run_command("swap --from=flat --operator-key=operators/0.key")
        with check_regression():
            assert cluster.poll_for_blocks(1, 5, 20), "the halt continues after swap exited with 0"


def test_bug_1130_swap_replaces_the_program_of_a_failing_cross_check() -> None:
    with Cluster() as cluster:
        start_network_with_failing_cross_check(cluster)
        options = "--to=tree --config=nodes/0/node.toml --operator-key=operators/0.key --program"
        cluster.run_command(f"swap --from=flat {options}", find_program("qledger-executor-tree"))
        cluster.wait_for_blocks(1, 5)
