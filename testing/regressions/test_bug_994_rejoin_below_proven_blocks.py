"""`node rejoin` must not start a second history below blocks that a connected peer can prove."""

import shutil

import pytest

from cluster import Cluster, finish_command
from cluster_operations import add_observer
from polling import poll_until, wait_for_value

OBSERVER = 4


@pytest.mark.parametrize("is_pruned", [False, pytest.param(True, marks=pytest.mark.extended("waits for pruning"))])
@pytest.mark.parametrize("has_trusted_header", [False, True])
def test_bug_994_rejoin_waits_while_a_peer_proves_later_blocks(is_pruned, has_trusted_header):
    with Cluster("--max-lifetime-ms=5000", interval_ms=50) as cluster:
        add_observer(cluster, OBSERVER)
        cluster.configure_nodes({"storage.checkpoint_interval": 4, "storage.retain_heights": 128}, OBSERVER)
        cluster.start_nodes(OBSERVER)
        cluster.start_network()
        cluster.wait_for_height(5, OBSERVER)
        if is_pruned:
            cluster.record_change("membership propose stake 3 71000")
            wait_for_value(lambda: cluster.send_request(OBSERVER, "/v1/blocks/1").status != 200)
        cluster.stop_processes(OBSERVER)
        genesis_header = f"0:{cluster.get_status(0, 'chain_id')}"
        fork_height = cluster.get_height(0) + 50
        cluster.stop_processes(*range(4))
        # The validators fetch no block of the observer (F7), and need a rejoin without validator 3.
        cluster.configure_nodes({"replica.resolved_fork_height": fork_height}, *range(5))
        # F8 would refuse the rejoin by itself, unless the operators name the genesis as the kept head.
        cluster.configure_nodes({"trusted_header": genesis_header if has_trusted_header else None})
        for index in range(3):
            shutil.rmtree(cluster.get_data_directory(index))
        cluster.start_nodes(0, 1, 2, OBSERVER)
        wait_for_value(lambda: cluster.get_status(OBSERVER, "connected_validator_count") == 3)

        commands = [
            cluster.start_command(f"node rejoin --config=nodes/{index}/node.toml --operator-key=operators/{index}.key")
            for index in range(3)
        ]
        assert not poll_until(lambda: cluster.get_height(0) > 0, 10), "the validators restarted from the genesis"
        if not has_trusted_header:
            return

        cluster.stop_processes(OBSERVER)
        assert [finish_command(command).returncode for command in commands] == [0, 0, 0]
        cluster.wait_for_height(3, 0)
