"""`node rejoin` waits for the blocks that register the validator's key or its operator's key."""

import shutil
import signal
import time

import pytest

from cluster import Cluster, finish_command
from cluster_operations import rotate_validator_key

NODE = 2
# Stands for the duration of a state sync.
PAUSE_S = 1.5


@pytest.mark.bug(939)
@pytest.mark.parametrize("replaced_key", ["validator", "operator"])
def test_rejoin_waits_for_a_replaced_key(replaced_key):
    with Cluster(interval_ms=50) as cluster:
        cluster.start_network()
        operator_key_path = f"operators/{NODE}.key"
        if replaced_key == "validator":
            rotate_validator_key(cluster, NODE)
        else:
            operator_key_path = "new.key"
            cluster.run_command("key generate new.key")
            cluster.record_change(f"membership propose operator-key {NODE} new.key")
        cluster.wait_for_blocks(0, 20)
        cluster.kill_processes(NODE, 3)
        shutil.rmtree(cluster.get_data_directory(NODE))
        cluster.signal_processes(signal.SIGSTOP, 0, 1)
        cluster.start_nodes(NODE)
        cluster.wait_for_json(NODE, "/v1/status")
        command = cluster.start_command(
            f"node rejoin --config=nodes/{NODE}/node.toml --operator-key", operator_key_path
        )
        time.sleep(PAUSE_S)
        cluster.signal_processes(signal.SIGCONT, 0, 1)
        result = finish_command(command)
        assert result.returncode == 0, result.stderr
        cluster.wait_for_blocks(0, 5)
