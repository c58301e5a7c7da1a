"""A second dispute must not make the saved one unavailable."""

import pytest

from cluster import Cluster
from cluster_operations import has_dispute
from devnet_process import find_program
from polling import wait_for_value


def cause_dispute(cluster, recipient):
    """Return once node 0 has pruned the disputed block."""
    # Without validator 3, no block is finalized before the wrong prevote has arrived.
    cluster.stop_processes(3)
    cluster.start_command(f"transfer --from=5 --to={recipient} --amount=7777777", nodes=[0])
    wait_for_value(lambda: has_dispute(cluster, 1))
    height = cluster.get_height(0) + 1
    cluster.start_nodes(3)
    cluster.wait_for_pruning(height, 0)


@pytest.mark.bug(884)
def test_saved_dispute_is_exported_after_a_second_one():
    with Cluster(interval_ms=100) as cluster:
        settings = {"storage.checkpoint_interval": 1, "storage.retain_heights": 64}
        cluster.configure_nodes({"executors.sharded.path": find_program("qledger-bug-sharded-shared-mint"), **settings})
        cluster.start_network()
        cluster.wait_for_height(20, 1)
        cause_dispute(cluster, 6)
        cluster.restart_node(1)
        cluster.wait_until_voting(1)
        cause_dispute(cluster, 7)
        results = [cluster.try_command(f"dispute out-{index} --config=nodes/{index}/node.toml") for index in range(3)]
        assert any("7777777" in result.stdout.replace(",", "") for result in results)
