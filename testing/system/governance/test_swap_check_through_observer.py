"""With validator 3 down, `swap` through an observer's API must refuse a swap that needs validator 3."""

import pytest

from cluster import Cluster
from cluster_operations import add_observer

OBSERVER = 4


@pytest.mark.bug(875)
def test_swap_through_an_observer_considers_stopped_validators():
    with Cluster() as cluster:
        add_observer(cluster, OBSERVER)
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        cluster.stop_processes(3)
        cluster.wait_for_blocks(OBSERVER, 20)
        command = "swap --validators=2 --to=sharded --operator-key=operators/2.key"
        for nodes, expected in ([OBSERVER], "no listed node knows"), ([OBSERVER, 0], "validators [3] are disconnected"):
            result = cluster.try_command(command, nodes=nodes)
            assert result.returncode == 1
            assert expected in result.stderr
        assert cluster.poll_for_blocks(0, 10, 20)
        assert cluster.try_command(command, "--allow-no-quorum", "--dry-run", nodes=[OBSERVER]).returncode == 0
