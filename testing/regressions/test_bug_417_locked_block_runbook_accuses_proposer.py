"""The runbook's procedure for a lost locked block must convict no proposer when an absent validator returns."""

import shutil
import time

import pytest

from cluster import Cluster
from cluster_operations import list_evidence, rejoin_until_progress, wait_for_round
from regression import check_regression


def cause_locked_block_halt(cluster):
    """Every disk loses its latest writes, except the lock on a block whose batch is then nowhere."""
    cluster.start_load("--rate=20 --seconds=60 --threads=1", [3])
    cluster.wait_for_blocks(0, 2)
    time.sleep(0.3)
    height = cluster.get_height()
    for index in cluster.indexes:
        cluster.copy_data_directory(index, cluster.get_node_directory(index) / "copy")
    cluster.wait_for_height(height + 1, *cluster.indexes)
    cluster.kill_processes("bench", *cluster.indexes)
    for index in cluster.indexes:
        directory = cluster.get_data_directory(index)
        for path in set(directory.iterdir()) - {directory / "signing"}:
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        for path in directory.with_name("copy").iterdir():
            if path.name != "signing":
                path.rename(directory / path.name)
    cluster.start_nodes(*cluster.indexes)
    wait_for_round(cluster, 3, 10)
    assert cluster.get_height() == height


@pytest.mark.extended("needs idle cores, because the copies must fit between two blocks")
def test_bug_417_locked_block_procedure_convicts_no_proposer():
    with Cluster(interval_ms=2000) as cluster:
        cluster.start_network()
        cause_locked_block_halt(cluster)
        height = cluster.get_height() + 1
        cluster.stop_processes(*cluster.indexes)
        for index in range(3):
            directory = cluster.get_data_directory(index)
            cluster.run_command(f"node abandon-block --genesis=genesis.json --data-dir={directory} --height={height}")
        cluster.start_nodes(0, 1, 2)
        rejoin_until_progress(cluster, range(3))
        cluster.wait_for_blocks(0, 1)
        cluster.start_nodes(3)
        cluster.wait_for_blocks(3, 4)
        with check_regression():
            assert list_evidence(cluster, 0) == []
