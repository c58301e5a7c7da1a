"""`swap --program` must refuse an executor that lacks the chain's rule version."""

import pytest

from cluster import Cluster
from cluster_operations import get_earlier_program
from regression import check_regression


@pytest.mark.extended("needs 63c837c")
def test_bug_807_swap_refuses_a_program_of_older_rules():
    with Cluster() as cluster:
        cluster.start_network()
        arguments = [f"--program-argument={argument}" for argument in ("executor", "run", "flat")]
        program = get_earlier_program("QLEDGER_FIRST_PROGRAM")
        result = cluster.try_command("swap --config=nodes/0/node.toml --program", program, *arguments)
        with check_regression():
            assert result.returncode == 1
            assert "implements rule version 1" in result.stderr
            assert cluster.poll_for_blocks(1, 4, 12)
            assert "only rule version 1" in cluster.run_command("executor check", program, "executor", "run", "flat")
