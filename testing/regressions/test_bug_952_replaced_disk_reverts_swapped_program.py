"""The program of `swap --program` is recorded only in the data directory."""

import shutil
import subprocess

from cluster import Cluster
from devnet_process import find_program
from polling import poll_until, wait_for_value
from regression import check_regression, mark_known_bug

NODE = 3


def has_patched_executor(cluster: Cluster) -> bool:
    command = ["pgrep", "--parent", str(cluster.processes[NODE].pid), "--exact", "patched"]
    return subprocess.run(command, capture_output=True).returncode == 0


@mark_known_bug(952)
def test_bug_952_swapped_program_outlasts_a_replaced_disk():
    with Cluster() as cluster:
        cluster.start_network()
        program_path = shutil.copy(find_program("qledger-executor-tree"), cluster.directory / "patched")
        cluster.run_command(f"swap --config=nodes/{NODE}/node.toml --program", program_path)
        wait_for_value(lambda: has_patched_executor(cluster))
        cluster.stop_processes(NODE)
        shutil.rmtree(cluster.get_data_directory(NODE))
        cluster.start_nodes(NODE)
        cluster.wait_until_voting(NODE)
        with check_regression():
            assert poll_until(lambda: has_patched_executor(cluster), 2)
