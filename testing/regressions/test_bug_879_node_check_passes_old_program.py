"""On an upgraded chain, `node check` and the status must report an executor that lacks the chain's rule version."""

import pytest

from cluster import Cluster
from cluster_operations import get_earlier_program
from devnet_process import find_program
from polling import wait_for_value


@pytest.mark.extended("needs 04284e4")
def test_bug_879_outdated_primary_fails_node_check_and_readiness():
    with Cluster("--rule-version=1") as cluster:
        cluster.start_network()
        cluster.record_change("upgrade")
        cluster.wait_for_blocks(0, 20)
        cluster.run_command("node check --config=nodes/0/node.toml")
        cluster.stop_processes(0)
        program, arguments = get_earlier_program("QLEDGER_RELEASED_PROGRAM"), ["executor", "run", "flat"]
        cluster.configure_nodes({"executors.flat.path": str(program), "executors.flat.arguments": arguments}, 0)
        result = cluster.try_command("node check --config=nodes/0/node.toml")
        assert result.returncode == 1
        assert "implements rule version 2" in result.stderr
        cluster.start_nodes(0)
        wait_for_value(lambda: "lacks the chain's rule version" in str(cluster.get_status(0, "problem")))
        assert not cluster.is_ready(0)
        cluster.run_command(
            "swap --config=nodes/0/node.toml --program",
            find_program("qledger"),
            *(f"--program-argument={argument}" for argument in arguments),
        )
        cluster.wait_until_voting(0)
        cluster.wait_for_blocks(1, 4)
