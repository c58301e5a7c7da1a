"""A trusted header must not disable the listed nodes' confirmation of an archive's last block."""

import re
import shutil

import pytest

from cluster import Cluster


@pytest.mark.bug(817)
def test_listed_nodes_refute_an_archive_with_the_trusted_header():
    with Cluster() as cluster:
        cluster.start_network()
        cluster.wait_for_height(3, 3)
        genesis_header = cluster.run_command("header 0").split()[0]
        cluster.stop_processes(*cluster.indexes)
        cluster.copy_data_directory(3, cluster.directory / "abandoned")
        for index in cluster.indexes:
            shutil.rmtree(cluster.get_data_directory(index))
        command_line = f"audit abandoned --trusted-header={genesis_header}"
        output = cluster.run_command(command_line, nodes=[], machine="b")
        cluster.start_network()
        cluster.wait_for_height(int(re.search(r"heights 1 to (\d+)", output)[1]) + 2, 0, 1)
        result = cluster.try_command(command_line, machine="c")
        assert result.returncode == 1 and "CONFLICT" in result.stderr
