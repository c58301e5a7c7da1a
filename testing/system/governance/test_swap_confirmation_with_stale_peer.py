"""A validator that is behind must not confirm a swap because its only peer is equally far behind."""

import shutil
import time

import pytest

from cluster import Cluster, finish_command
from polling import wait_for_value

SWAP_COMMAND = "swap --config=nodes/0/node.toml --operator-key=operators/0.key --allow-no-quorum --to={}"
STALE_NODE = 3


def retry_swap(cluster: Cluster, target: str) -> None:
    wait_for_value(lambda: cluster.try_command(SWAP_COMMAND.format(target)).returncode == 0, 30)


def swap_after_disk_loss(cluster: Cluster, has_stale_peer: bool) -> tuple[int, str]:
    """Return the exit status of a swap of validator 0 to `paged`, and its implementation after it has caught up."""
    cluster.start_network()
    cluster.wait_for_blocks(STALE_NODE, 5)
    if has_stale_peer:
        cluster.stop_processes(STALE_NODE)
    for target in ("tree", "flat"):
        retry_swap(cluster, target)
        cluster.wait_for_blocks(1, 8)
    cluster.kill_processes(*cluster.processes)
    shutil.rmtree(cluster.get_data_directory(0))
    cluster.start_nodes(0, STALE_NODE)
    # Validators 0 and 3 have 69% of the stake, which is a supermajority.
    wait_for_value(lambda: cluster.get_height(0) >= cluster.get_height(STALE_NODE) > 0)
    exit_status = cluster.try_command(SWAP_COMMAND.format("paged")).returncode
    cluster.start_nodes(1, 2)
    cluster.wait_until_voting(*cluster.indexes)
    cluster.wait_for_blocks(0, 20)
    return exit_status, cluster.get_status(0, "implementation")


@pytest.mark.bug(974)
def test_swap_that_exits_with_0_takes_effect():
    with Cluster(interval_ms=100) as cluster:
        exit_status, implementation = swap_after_disk_loss(cluster, has_stale_peer=True)
        assert exit_status != 0 or implementation == "paged"


@pytest.mark.bug(974)
def test_rejoin_waits_for_an_operator_key_that_the_stale_peer_lacks():
    with Cluster(interval_ms=100) as cluster:
        cluster.start_network()
        cluster.wait_for_blocks(STALE_NODE, 5)
        cluster.stop_processes(STALE_NODE)
        cluster.run_command("key generate new.key")
        cluster.record_change("membership propose operator-key 0 new.key")
        cluster.wait_for_blocks(1, 8)
        cluster.kill_processes(*cluster.processes)
        shutil.rmtree(cluster.get_data_directory(0))
        cluster.start_nodes(0, STALE_NODE)
        wait_for_value(lambda: cluster.get_height(0) >= cluster.get_height(STALE_NODE) > 0)
        command = cluster.start_command("node rejoin --config=nodes/0/node.toml --operator-key=new.key")
        # The command judges its first status within this time.
        time.sleep(1.5)
        cluster.start_nodes(1, 2)
        result = finish_command(command)
        assert result.returncode == 0, result.stderr
