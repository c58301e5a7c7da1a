"""After a swap, a standby must accept a patched program of the implementation that it will run (O40)."""

import json

from cluster import Cluster
from cluster_operations import configure_remote_signer
from devnet_process import find_program
from regression import check_regression

PRIMARY, STANDBY = 0, 4


def test_bug_1110_standby_accepts_the_program_of_the_swapped_implementation() -> None:
    with Cluster() as cluster:
        cluster.start_process("signer", *configure_remote_signer(cluster, cluster.reserve_address(), PRIMARY, STANDBY))
        cluster.start_network()
        cluster.start_nodes(STANDBY)
        cluster.wait_for_blocks(PRIMARY, 10)
        cluster.run_command(f"swap --config=nodes/{PRIMARY}/node.toml --to=tree --operator-key=operators/0.key")
        cluster.wait_for_blocks(PRIMARY, 10)
        program_option = "--program", find_program("qledger-executor-tree")
        cluster.run_command(f"swap --config=nodes/{PRIMARY}/node.toml", *program_option)
        result = cluster.try_command(f"swap --config=nodes/{STANDBY}/node.toml", *program_option)
        with check_regression():
            assert result.returncode == 0, result
        replacements = json.loads((cluster.get_data_directory(STANDBY) / "programs.json").read_text())["replacements"]
        assert list(replacements) == ["tree"]
        cluster.kill_processes(PRIMARY)
        cluster.wait_until_voting(STANDBY)
        assert f"program={program_option[1]}" in cluster.read_log(STANDBY)
