"""`swap` through the API must not confirm the declaration of a validator that has not caught up."""

import shutil
import signal

import pytest

from cluster import Cluster
from polling import wait_for_value

SOCKET_SWAP_COMMAND = "swap --config=nodes/0/node.toml --operator-key=operators/0.key --allow-no-quorum --to"
STALE_NODE = 3


def retry_swap(cluster: Cluster, target: str) -> None:
    wait_for_value(lambda: cluster.try_command(SOCKET_SWAP_COMMAND, target).returncode == 0, 30)


@pytest.mark.bug(996)
def test_api_reports_a_void_swap_as_unknown():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        cluster.wait_for_blocks(STALE_NODE, 5)
        connected_count = max(cluster.get_status(index, "connected_validator_count") for index in range(4))
        cluster.signal_processes(signal.SIGSTOP, STALE_NODE)
        wait_for_value(
            lambda: all(cluster.get_status(index, "connected_validator_count") < connected_count for index in range(3))
        )
        for target in ("tree", "flat"):
            retry_swap(cluster, target)
            cluster.wait_for_height(cluster.get_height(1) + 8, 1)
        cluster.kill_processes(0, 1, 2)
        shutil.rmtree(cluster.get_data_directory(0))
        cluster.signal_processes(signal.SIGCONT, STALE_NODE)
        cluster.start_nodes(0)
        wait_for_value(lambda: cluster.get_height(0) >= cluster.get_height(STALE_NODE) > 0)
        wait_for_value(lambda: cluster.get_status(STALE_NODE, "state") == "halted")

        # This machine has no stored header that would expose the stale nodes.
        command_line = "swap --from=flat --to=paged --operator-key=operators/0.key"
        assert cluster.try_command(command_line, nodes=(0, STALE_NODE), machine="b").returncode == 3
