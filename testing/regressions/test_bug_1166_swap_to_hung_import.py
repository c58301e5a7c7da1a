"""`swap` must not select a cross-check whose import is overdue, while another one is ready."""

import pytest

from executor_faults import ExecutorFaultCluster
from polling import wait_for_value
from regression import check_regression, mark_known_bug


@pytest.mark.extended("waits for an import timeout of 30 s")
@pytest.mark.parametrize("lists_own_node", [True, pytest.param(False, marks=mark_known_bug(1166))])
def test_bug_1166_default_swap_keeps_a_live_chain_finalizing(lists_own_node: bool) -> None:
    with ExecutorFaultCluster() as cluster:
        cluster.install_proxies("tree")
        cluster.configure_nodes({"executors.tree.path": None, "executors.tree.arguments": None}, 1, 2, 3)
        cluster.set_fault("tree", "hung_import")
        cluster.start_network()
        # The node has logged the import's timeout, and has restarted the executor.
        wait_for_value(lambda: cluster.get_metric(0, "executor_failures_total") >= 1)
        cluster.wait_for_blocks(0, 25)
        nodes = (1, 0) if lists_own_node else (1, 2)
        result = cluster.try_command("swap --from=flat --operator-key=operators/0.key", nodes=nodes)
        with check_regression():
            assert cluster.poll_for_blocks(1, 5, 25), f"the chain halted after swap exited with {result.returncode}"
