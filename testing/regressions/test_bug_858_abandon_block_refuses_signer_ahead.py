"""The runbook's procedure for lost blocks must resume finality, also if a remote signer has seen several finalized."""

import re
import shutil

from cluster import Cluster
from cluster_operations import configure_remote_signer
from polling import wait_for_value


def test_bug_858_procedure_resumes_finality_with_a_signer_ahead():
    with Cluster(interval_ms=500) as cluster:
        signer_command = configure_remote_signer(cluster, cluster.reserve_address(), 0)
        cluster.start_process("signer", *signer_command)
        cluster.start_network()
        cluster.wait_for_blocks(0, 2)
        cluster.stop_processes(*cluster.indexes)
        for index in cluster.indexes:
            cluster.copy_data_directory(index, cluster.directory / f"backup-{index}")
        cluster.start_network()
        cluster.wait_for_blocks(0, 5)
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
        cluster.wait_for_height(height + 7, *cluster.indexes)
        assert "its signer has seen blocks that this node lacks" in problem
