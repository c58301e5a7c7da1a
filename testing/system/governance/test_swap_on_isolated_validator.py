"""An isolated validator cannot tell a halt from its own disconnection, so `swap --config` must not skip its check."""

import pytest

from cluster import Cluster
from cluster_operations import override_address
from devnet_process import find_program
from polling import wait_for_value


@pytest.mark.bug(896)
def test_swap_through_the_socket_of_an_isolated_validator_is_refused():
    with Cluster() as cluster:
        cluster.start_network()
        cluster.stop_processes(2)
        for peer in (0, 1, 3):
            override_address(cluster, 2, peer, cluster.reserve_address())
        cluster.configure_nodes({"network.listen_address": cluster.reserve_address()}, 2)
        cluster.start_nodes(2)
        wait_for_value(lambda: cluster.get_status(2, "is_isolated"))
        cluster.wait_for_blocks(0, 2)
        command = "swap --config=nodes/2/node.toml --to=sharded --operator-key=operators/2.key"
        result = cluster.try_command(command)
        assert result.returncode == 1
        assert "no listed node knows which validators vote" in result.stderr
        assert "which no listed node knows" in cluster.run_command(command, "--allow-no-quorum", "--dry-run")
        cluster.replace_program(2, "paged", find_program("qledger-executor-paged"))
