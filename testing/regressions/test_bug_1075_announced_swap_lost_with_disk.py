"""A confirmed swap that running peers have received must survive the loss of its validator's disk."""

import shutil
import time

from cluster import Cluster
from polling import wait_for_value
from regression import check_regression, mark_known_bug

# It exceeds the round deadline, so validator 1 has sent both votes of the round before its swap.
ROUND_DURATION_S = 5


@mark_known_bug(1075)
def test_bug_1075_announced_swap_survives_a_disk_loss():
    with Cluster(interval_ms=500) as cluster:
        cluster.start_network()
        cluster.wait_for_blocks(1, 3)
        # Without validator 0 no round ends, so no vote carries the declaration.
        cluster.stop_processes(0)
        time.sleep(ROUND_DURATION_S)
        command_line = "swap --validators=1 --to=tree --allow-no-quorum --operator-key"
        cluster.run_command(command_line, cluster.get_operator_key_path(1), nodes=[2])
        wait_for_value(lambda: all(cluster.wait_for_json(peer, "/v1/halt")["declarations"] for peer in (2, 3)))
        cluster.kill_processes(1)
        shutil.rmtree(cluster.get_data_directory(1))
        cluster.start_nodes(1, 0)
        cluster.wait_until_voting(0, 1)
        cluster.wait_for_blocks(1, 10)
        with check_regression():
            assert cluster.get_status(1, "implementation") == "tree"
