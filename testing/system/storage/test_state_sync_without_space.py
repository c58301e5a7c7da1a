"""A state sync that does not fit on the disk stops no node that can fetch blocks instead."""

import os
import subprocess

import pytest

from cluster import Cluster
from polling import wait_for_value
from regression import check_regression

LAGGING_INDEX = 3
# Above the 256 heights that a node fetches as blocks, and the two checkpoints that peers offer.
OUTAGE_HEIGHT_COUNT = 320


@pytest.mark.bug(3040)
@pytest.mark.extended("mounts a tmpfs")
@pytest.mark.skipif(os.geteuid() != 0, reason="mounting a tmpfs requires root")
def test_node_without_space_for_a_download_fetches_blocks() -> None:
    with Cluster(account_count=10_000, interval_ms=50) as cluster:
        cluster.configure_nodes({"storage.checkpoint_interval": 1})
        cluster.start_network()
        cluster.stop_processes(LAGGING_INDEX)
        directory = cluster.get_data_directory(LAGGING_INDEX) / "download"
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "tmpfs", directory], check=True)
        cluster.resources.callback(lambda: subprocess.call(["umount", "--lazy", directory]))
        height = cluster.get_height(0) + OUTAGE_HEIGHT_COUNT
        cluster.wait_for_height(height, 0)
        cluster.start_nodes(LAGGING_INDEX)
        process = cluster.processes[LAGGING_INDEX]
        wait_for_value(lambda: process.poll() is not None or cluster.get_height(LAGGING_INDEX) >= height)
        with check_regression():
            assert process.poll() is None, cluster.read_log(LAGGING_INDEX)
