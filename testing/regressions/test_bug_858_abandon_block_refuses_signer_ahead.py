"""The runbook's procedure for lost blocks must resume finality, also if a remote signer has seen several finalized."""

import re
import shutil

import pytest

from cluster import Cluster
from cluster_operations import configure_remote_signer, wait_for_round
from polling import wait_for_value


def back_up_nodes(cluster: Cluster) -> None:
    cluster.stop_processes(*cluster.indexes)
    for index in cluster.indexes:
        cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")


def restore_and_abandon(cluster: Cluster, signer_command: list[object]) -> tuple[int, str]:
    """Restore every node but not the signer, and follow the runbook. Return the abandoned height and the problem."""
    cluster.kill_processes(*cluster.indexes)
    directories = list(map(cluster.get_data_directory, cluster.indexes))
    for index, directory in enumerate(directories):
        shutil.rmtree(directory)
        shutil.copytree(cluster.directory / f"backup-{index}", directory)
    cluster.start_nodes(*cluster.indexes)
    wait_for_value(lambda: re.search("signer (has seen|is recovering)", cluster.get_status(0, "problem") or ""))
    wait_for_value(lambda: len(set(map(cluster.get_height, cluster.indexes))) == 1)
    height, problem = cluster.get_height() + 1, cluster.get_status(0, "problem")
    cluster.stop_processes(*cluster.indexes, "signer")
    for directory in [*directories, cluster.directory / "signer-data"]:
        cluster.run_command(f"node abandon-block --genesis=genesis.json --data-dir={directory} --height={height}")
    cluster.start_process("signer", *signer_command)
    cluster.start_nodes(*cluster.indexes)
    return height, problem


def test_bug_858_procedure_resumes_finality_with_a_signer_ahead():
    with Cluster(interval_ms=500) as cluster:
        signer_command = configure_remote_signer(cluster, cluster.reserve_address(), 0)
        cluster.start_process("signer", *signer_command)
        cluster.start_network()
        cluster.wait_for_blocks(0, 2)
        back_up_nodes(cluster)
        cluster.start_network()
        cluster.wait_for_blocks(0, 5)
        height, problem = restore_and_abandon(cluster, signer_command)
        cluster.wait_for_height(height + 7, *cluster.indexes)
        assert "its signer has seen blocks that this node lacks" in problem


def get_certified_round(cluster: Cluster, height: int) -> int:
    return int(cluster.wait_for_json(0, f"/v1/blocks/{height}")["certificate"]["round"])


@pytest.mark.extended("waits for 20 failed rounds, which can take over two minutes")
def test_bug_858_signer_signs_no_round_of_an_abandoned_height_again():
    """Every certificate has the vote of validator 0, which takes part in each round up to the first certificate's."""
    with Cluster(interval_ms=500) as cluster:
        signer_command = configure_remote_signer(cluster, cluster.reserve_address(), 0)
        cluster.start_process("signer", *signer_command)
        cluster.start_network()
        cluster.wait_for_blocks(0, 4)
        cluster.stop_processes(2, 3)
        wait_for_round(cluster, 0, 2)
        height = cluster.get_height() + 1
        cluster.stop_processes(0, 1)
        for index in cluster.indexes:
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_nodes(0, 1)
        wait_for_round(cluster, 0, 20)
        cluster.start_nodes(2, 3)
        cluster.wait_for_height(height + 4, *cluster.indexes)
        signed_round = get_certified_round(cluster, height)
        assert restore_and_abandon(cluster, signer_command)[0] == height
        cluster.wait_for_height(height, 0)
        assert get_certified_round(cluster, height) > signed_round
